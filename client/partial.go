package client

import "sync/atomic"

// PartialHeader is "1" in a response for which a call under Session.Partial has left something out.
const PartialHeader = "Tidemark-Partial"

// Partial runs some work for a user who may have come from a region that is now out of reach, and reports whether any
// of its calls left something out. The work must use the session that it is given, and end its calls before it returns.
//
// Where a call would fail with ErrBehind, because what the session has seen is stranded in that region, it acts on the
// rest. So the user may miss her latest changes and should be told so. What she writes is concurrent with those.
// The session keeps all its tokens, and acts on them whole once the region is back. Other calls fail until then.
func (s *Session) Partial(work func(*Session) error) (partial bool, err error) {
	view := *s
	view.leftOut = new(atomic.Bool)
	err = work(&view)
	if partial = view.leftOut.Load(); partial {
		s.noteAside() // for any Partial around this one
	}
	return partial, err
}

// noteAside takes a reply that has set a token aside. Outside Partial that is an eventual read's, which promised nothing of it.
func (s *Session) noteAside() {
	if s.leftOut == nil {
		return
	}
	s.leftOut.Store(true)
	if s.tidier != nil {
		s.tidier.leftOut.Store(true)
	}
}
