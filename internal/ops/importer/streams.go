package importer

import (
	"context"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/core/evaluate"
)

// Redis packs a stream into blocks, and keeps the names of fields once in each. A reply has them in every entry, so it
// can be hundreds of times the size of the stream. One that may not fit is read in pages.

const (
	// packedGrowth is the most that a reply takes for a byte of a packed value, with its framing and that of its name.
	packedGrowth = 8
	// mostSharedBytes bounds the names that the entries of a block share. It is Redis's stream-node-max-bytes.
	mostSharedBytes = 4096
)

// estimateStream bounds the reply for a stream that takes some memory.
func (f *fetched) estimateStream(memory int64) {
	f.entryBytes = framingBytes + min(memory, mostSharedBytes)
	f.mostBytes = memory*packedGrowth + f.length*f.entryBytes
}

// entriesThatFit returns how many of a stream's entries may be asked for at once. It is zero for another type.
func (f *fetched) entriesThatFit(bytes int64) int64 {
	if f.entryBytes == 0 {
		return 0
	}
	packed := f.mostBytes - f.length*f.entryBytes // any one page may have nearly all of that
	return max(bytes-packed, 0) / f.entryBytes
}

// readPages reads a stream, pageEntries at a time.
func (f *fetcher) readPages(ctx context.Context, key *fetched) error {
	var entries []any
	// Each later page begins with the last entry so far, since Redis 6.0 has no exclusive ranges.
	for from := "-"; ; {
		key.asked = redis.NewCmd(ctx, "xrange", key.Key, from, "+", "count", key.pageEntries)
		if err := f.send(ctx, key.asked); err != nil {
			return err
		}
		page, err := key.asked.Slice()
		isLast := err != nil || int64(len(page)) < key.pageEntries || len(entries) > evaluate.MaxCollectionElements
		if len(page) > 0 && idOf(page[0]) == from {
			page = page[1:]
		}
		entries = append(entries, page...)
		if isLast {
			key.asked.SetVal(entries)
			takeContent(key)
			key.asked = nil
			return nil
		}
		from = idOf(entries[len(entries)-1])
	}
}

func idOf(entry any) (id string) {
	if idAndWords, _ := entry.([]any); len(idAndWords) > 0 {
		id, _ = idAndWords[0].(string)
	}
	return id
}
