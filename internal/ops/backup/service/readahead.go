package service

import "github.com/quayside/tidemark/internal/ops/backup/archive"

// readAhead gives a snapshot's pages, and can make the next one while the last is on its way to the tool. It holds one at most.
type readAhead struct {
	// expected is what the next request is likely to ask for. Its place is empty if there will be none.
	expected pageRequest
	prepared bool
	page     archive.Page
	next     string
}

type pageRequest struct {
	place     string
	mostBytes int
}

// take is snapshot.page. A request may be any other than the expected one, such as a repeat.
func (r *readAhead) take(from *snapshot, request pageRequest) (page archive.Page, next string) {
	page, next = r.page, r.next
	if !r.prepared || request != r.expected {
		page, next = from.page(request.place, request.mostBytes)
	}
	*r = readAhead{expected: pageRequest{next, request.mostBytes}}
	return page, next
}

func (r *readAhead) prepare(from *snapshot) {
	if r.prepared || r.expected.place == "" {
		return
	}
	r.page, r.next = from.page(r.expected.place, r.expected.mostBytes)
	r.prepared = true
}
