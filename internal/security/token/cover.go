package token

import (
	"encoding/base64"
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// MaxCover is the most tokens that Cover keeps if none has an era. Eras can add two.
const MaxCover = 2 * hlc.Regions

// Cover picks a few of some tokens that together name all that they name, for a client that has no key to merge them.
// A merge takes the latest timestamp of each region and the latest era, so only the tokens that have those matter. As in
// a merge, those that were set aside are kept apart. Of two that name the same it picks the later in the list.
//
// It checks no signature, so a forged token can take the place of a real one. Text of an unknown form is returned apart.
func Cover(tokens []string) (cover, unknown []string) {
	const fields = hlc.Regions + 1 // the times, and the era
	var best [2 * fields]struct {
		single string
		rank   [1 + fields]uint64 // the field at stake, and then all of them
	}
	for _, single := range tokens {
		raw, err := base64.RawURLEncoding.DecodeString(single)
		if err != nil || len(single) != Length || len(raw) != bodyBytes+macBytes || raw[0] != version {
			unknown = append(unknown, single)
			continue
		}
		past, rivals := pastIn(raw), best[:fields]
		if raw[1]&asideMark != 0 {
			rivals = best[fields:]
		}
		rank := [1 + fields]uint64{fields: uint64(past.Era)}
		for region, timestamp := range past.Vector {
			rank[1+region] = uint64(timestamp)
		}
		if past.Era == 0 {
			rivals = rivals[:hlc.Regions]
		}
		for field := range rivals {
			rank[0] = rank[1+field]
			if rival := &rivals[field]; slices.Compare(rank[:], rival.rank[:]) >= 0 {
				rival.single, rival.rank = single, rank
			}
		}
	}
	for _, each := range best {
		if each.single != "" {
			cover = append(cover, each.single)
		}
	}
	slices.Sort(cover)
	return slices.Compact(cover), unknown
}
