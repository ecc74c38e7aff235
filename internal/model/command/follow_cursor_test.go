package command

import (
	"math/rand/v2"
	"testing"
	"time"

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
		}
		unrounded := cursor.Reach
		cursor.FitText()
		for region, exact := range unrounded {
			beyond := exact - cursor.StampOf(region)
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

func TestACursorsTextNeverLowersWhatItHasSkipped(t *testing.T) {
	random, key := rand.New(rand.NewPCG(1, 3)), []byte("k")
	start := hlc.At(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
	for _, span := range []time.Duration{time.Second, time.Hour, 1000 * time.Hour} {
		for range 2000 {
			cursor := FollowCursor{Detailed: true}
			for origin := range cursor.Positions {
				cursor.Positions[origin] = uint64(start.Add(time.Duration(random.Int64N(int64(span))))) * cursorOrigins
				if random.IntN(3) == 0 {
					cursor.Skipped[origin] = cursor.Positions[origin] - random.Uint64N(uint64(span/time.Microsecond))
				}
			}
			for region := range cursor.Reach {
				cursor.RaiseReach(region, 0)
			}
			text := cursor.AppendText(nil, key)
			parsed, ok := ParseFollowCursor(text, key)
			for origin, skipped := range cursor.Skipped {
				got := parsed.Skipped[origin]
				if !ok || len(text) > 64 || got < skipped || (got == 0) != (skipped == 0) || (span == time.Second && got != skipped) {
					t.Fatalf("%+v came back from %s as %+v", cursor, text, parsed)
				}
			}
		}
	}
}

// A follower that pages has one position for all regions, unless entries have arrived behind it.
func TestACursorsTextHoldsAnyUsualReachExactly(t *testing.T) {
	random, key := rand.New(rand.NewPCG(1, 2)), []byte("k")
	start := hlc.At(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
	for stops, span := range []time.Duration{30 * 24 * time.Hour, 4 * time.Hour, 5 * time.Minute} {
		for range 5000 {
			var times [2*cursorOrigins - 1]hlc.Timestamp
			for index := range times {
				times[index] = start.Add(time.Duration(random.Int64N(int64(span))))
			}
			cursor := FollowCursor{Detailed: true}
			cursor.Positions[hlc.Regions] = uint64(times[hlc.Regions])*cursorOrigins + hlc.Regions
			for region := range cursor.Reach {
				cursor.Positions[region] = uint64(times[min(region, stops)])*cursorOrigins + 1
				cursor.RaiseReach(region, times[cursorOrigins+region])
			}
			if parsed, ok := ParseFollowCursor(cursor.AppendText(nil, key), key); !ok || parsed != cursor {
				t.Fatalf("within %v, %+v came back as %+v", span, cursor, parsed)
			}
		}
	}
}
