package backup

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
)

// countsOf gives each item a page of its own, and ends with an error unless that is nil.
func countsOf(items []archive.Item, failure error) iter.Seq2[archive.Item, error] {
	return countsIn(func(yield func(archive.Page, error) bool) {
		for _, item := range items {
			if !yield(archive.Page{}.Append(item), nil) {
				return
			}
		}
		yield(nil, failure)
	})
}

func TestCountsDifferOnlyWhereTwoRegionsShowDifferentIntegers(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var items [hlc.Regions][]archive.Item
		var want []Difference
		for number := range random.IntN(20) {
			expected := Difference{Key: fmt.Sprintf("key:%02d", number)}
			for region := range items {
				value := []string{"", "text", "1", "1", "-4"}[random.IntN(5)]
				if value != "" {
					items[region] = append(items[region], archive.Item{Key: []byte(expected.Key), Value: []byte(value)})
				}
				if value != "text" {
					expected.Counts[region] = value
				}
			}
			if slices.Contains(expected.Counts[:], "1") && slices.Contains(expected.Counts[:], "-4") {
				want = append(want, expected)
			}
		}
		got, err := compareCounts([...]iter.Seq2[archive.Item, error]{
			countsOf(items[0], nil), countsOf(items[1], nil), countsOf(items[2], nil),
		})
		if err != nil || !slices.Equal(got, want) {
			t.Fatalf("seed %d: got %v, %v, want %v", seed, got, err, want)
		}
	}
}

func TestARegionThatCannotBeReadToItsEndDoesNotAgree(t *testing.T) {
	lost := errors.New("the node has gone")
	items := []archive.Item{{Key: []byte("k"), Value: []byte("1")}}
	_, err := compareCounts([...]iter.Seq2[archive.Item, error]{countsOf(items, nil), countsOf(items, lost), countsOf(items, nil)})
	if !errors.Is(err, lost) {
		t.Errorf("got %v", err)
	}
}
