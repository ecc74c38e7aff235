package command

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/model/topology"
)

func TestAFeedCursorIsReadBackWholeOrRefused(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		key := make([]byte, random.IntN(2)*random.IntN(MaxKeyBytes+2))
		for index := range key {
			key[index] = byte(random.Uint32())
		}
		want := FeedCursor{FeedListing, topology.ShardID(random.Uint32()), random.Uint64(), random.Uint64(), string(key)}
		text := want.Text()
		if got, err := ParseFeedCursor(text); err != nil || got != want {
			t.Fatalf("%+v was read as %+v, %v", want, got, err)
		}
		mistyped := bytes.Clone(text)
		mistyped[random.IntN(len(text))] = byte('A' + random.IntN(26))
		for _, damaged := range [][]byte{mistyped, text[:random.IntN(len(text))]} {
			if got, err := ParseFeedCursor(damaged); err == nil && got != want {
				t.Fatalf("%s, damaged to %s, was taken for another cursor", text, damaged)
			}
		}
	}
}
