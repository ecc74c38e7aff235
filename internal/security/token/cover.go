package token

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// MaxCover is the most tokens that Cover keeps.
const MaxCover = 2 * hlc.Regions

// Cover picks a few of some tokens that together name all that they name, for a client that has no key to merge them.
// A merge takes the latest timestamp of each region, so only the tokens that have those matter. As in a merge, those
// that were set aside are kept apart. Of two with the same timestamps it picks the later in the list.
//
// It checks no signature, so a forged token can take the place of a real one. Text of an unknown form is returned apart.
func Cover(tokens []string) (cover, unknown []string) {
	var best [MaxCover]struct {
		single string
		times  []byte
	}
	for _, single := range tokens {
		raw, err := base64.RawURLEncoding.DecodeString(single)
		if err != nil || len(single) != Length || len(raw) != bodyBytes+macBytes || raw[0] != version {
			unknown = append(unknown, single)
			continue
		}
		times, rivals := raw[2:bodyBytes], best[:hlc.Regions]
		if raw[1]&asideMark != 0 {
			rivals = best[hlc.Regions:]
		}
		for region := range rivals {
			rival, at := &rivals[region], 8*region
			if rival.times == nil || cmp.Or(bytes.Compare(times[at:at+8], rival.times[at:at+8]), bytes.Compare(times, rival.times)) >= 0 {
				rival.single, rival.times = single, times
			}
		}
	}
	for _, each := range best {
		if each.times != nil {
			cover = append(cover, each.single)
		}
	}
	slices.Sort(cover)
	return slices.Compact(cover), unknown
}
