package shop

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/driver"
	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
)

// passGap is the pause before keys that were amiss are read again.
const passGap = 250 * time.Millisecond

var wholeThread = [][]byte{[]byte("-"), []byte("+")}

// expectation is what one key must show in every region, once the regions have settled.
type expectation struct {
	verb      string
	key       []byte
	arguments [][]byte
	// fault says what is wrong with an answer, or nothing.
	fault func(resp.Value) string
}

// placedHold is a hold, and the version of its last acknowledged write.
type placedHold struct {
	key     []byte
	version uint64
}

// ReadBack looks in every region for this generator's acknowledged writes to listings, prices, carts, threads and holds.
// The books cover counts and stock. It returns how many keys it read. No Run may be in progress.
func (s *Shop) ReadBack(ctx context.Context, patience time.Duration) (keys int, wrong report.WrongAnswers, err error) {
	expected := s.expectations()
	wrong, err = await(ctx, s.cluster, expected, patience)
	return len(expected), wrong, err
}

// CartsInDoubt counts the carts that have a write in doubt. ReadBack allows either outcome of such a write.
func (s *Shop) CartsInDoubt() (count int) {
	for _, each := range s.shoppers {
		if each != nil && each.cart.inDoubt() {
			count++
		}
	}
	return count
}

func (s *Shop) expectations() (expected []expectation) {
	for item, owner := range s.sellers {
		if owner != nil && owner.listing > 0 {
			expected = append(expected, expectVersion(s.key(nil, "listing", item), owner.listing))
		}
		if owner != nil && owner.price > 0 {
			expected = append(expected, expectVersion(s.key(nil, "price", item), owner.price))
		}
	}
	for user, each := range s.shoppers {
		if each != nil && (each.cart.changed || each.cart.inDoubt()) {
			expected = append(expected, expectCart(s.key(nil, "cart", user), &each.cart))
		}
		if each != nil && len(each.messages) > 0 {
			expected = append(expected, expectMessages(s.key(nil, "thread", user), each.messages))
		}
	}
	for _, hold := range s.holds {
		expected = append(expected, expectVersion(hold.key, hold.version))
	}
	return expected
}

// expectVersion allows a later version, since that may be a write in doubt.
func expectVersion(key []byte, least uint64) expectation {
	return expectation{verb: "GET", key: key, fault: func(value resp.Value) string {
		if version, intact := unstamp(key, nil, value.Bytes); !intact || version < least {
			return fmt.Sprintf("has version %d (0 is absent), though %d was acknowledged", version, least)
		}
		return ""
	}}
}

func expectCart(key []byte, written *cart) expectation {
	return expectation{verb: "HGETALL", key: key, fault: func(value resp.Value) string {
		found := make([]uint64, len(written.lines))
		if !readLines(found, key, value) {
			return fmt.Sprintf("is %.60v", value)
		}
		for line, version := range written.lines {
			if !written.mayHave(line, found[line]) {
				return fmt.Sprintf("has version %d in line %d, not %d (0 is absent)", found[line], line, version)
			}
		}
		return ""
	}}
}

func expectMessages(key []byte, ids []command.EntryID) expectation {
	return expectation{verb: "XRANGE", key: key, arguments: wholeThread, fault: func(value resp.Value) string {
		byID := func(entry resp.Value, id command.EntryID) int {
			if len(entry.Elements) == 0 {
				return -1
			}
			return compareIDs(parseID(entry.Elements[0].Bytes), id)
		}
		for _, id := range ids {
			if _, found := slices.BinarySearchFunc(value.Elements, id, byID); !found {
				return fmt.Sprintf("lacks %v", id)
			}
		}
		return ""
	}}
}

// await reads keys in every region until all are as expected. Any still amiss after patience is wrong.
func await(ctx context.Context, cluster *driver.Cluster, amiss []expectation, patience time.Duration) (wrong report.WrongAnswers, err error) {
	for deadline := time.Now().Add(patience); len(amiss) > 0; time.Sleep(passGap) {
		lastPass, expected := time.Now().After(deadline), amiss
		faults := make([][hlc.Regions]string, len(expected))
		err := sweepEverywhere(ctx, cluster, len(expected),
			func(index int, call *driver.Call, guarantee driver.Guarantee) {
				call.Encode(guarantee, expected[index].verb, expected[index].key, expected[index].arguments...)
			},
			func(region hlc.Region, index int, value resp.Value) {
				faults[index][region] = expected[index].fault(value)
			})
		if err != nil {
			return nil, err
		}
		amiss = nil
		for index, each := range expected {
			region := slices.IndexFunc(faults[index][:], func(fault string) bool { return fault != "" })
			switch {
			case region < 0:
			case lastPass:
				example := fmt.Sprintf("%s in %s %s", each.key, cluster.Regions[region], faults[index][region])
				wrong.Add(report.Wrong{Check: checkKept, Count: 1, Example: example})
			default:
				amiss = append(amiss, each)
			}
		}
	}
	return wrong, nil
}
