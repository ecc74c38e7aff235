package command

import (
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
)

func TestACursorsTextHoldsItsReachWithLittleToSpare(t *testing.T) {
	random, key := rand.New(rand.NewPCG(1, 1)), []byte("k")
	for range 10_000 {
		cursor := FollowCursor{Detailed: true, Strays: byte(random.Uint32())}
		for origin := range cursor.Positions {
			cursor.Positions[origin] = random.Uint64N(1 << (1 + random.IntN(54)))
		}
		for region := range cursor.Reach {
			beyond := hlc.Timestamp(random.Uint64N(1 << random.IntN(52)))
			exact := cursor.StampOf(region) + beyond
			cursor.RaiseReach(region, exact)
			cursor.Epochs[region] = cursor.TagOf(exact, random.IntN(300))
			if reach := cursor.Reach[region]; reach < exact || reach > exact+beyond/250 {
				t.Fatalf("%d, which is %d beyond its position, became %d", exact, beyond, reach)
			}
		}
		text := cursor.AppendText(nil, key)
		if parsed, ok := ParseFollowCursor(text, key); !ok || parsed != cursor || len(text) > 64 {
			t.Fatalf("%+v came back from %s as %+v", cursor, text, parsed)
		}
		text[random.IntN(len(text))] ^= 1
		if _, ok := ParseFollowCursor(text, key); ok {
			t.Fatalf("the damaged cursor %s was taken", text)
		}
	}
}
