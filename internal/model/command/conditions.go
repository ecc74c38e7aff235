package command

import "cmp"

// Conditions are the options of a ZADD or an EXPIRE. A Command has them in its Number, so they are stored.
type Conditions int64

// The conditions. What is absent or present is a member for ZADD, and a deadline for EXPIRE.
const (
	IfAbsent      Conditions = 1 << iota // NX
	IfPresent                            // XX
	IfGreater                            // GT
	IfLess                               // LT
	CountsChanged                        // CH, which only changes the reply
)

var conditionsByName = map[string]Conditions{
	"NX": IfAbsent, "XX": IfPresent, "GT": IfGreater, "LT": IfLess, "CH": CountsChanged,
}

// takeConditions reads those with which some words begin.
func takeConditions(words [][]byte) (conditions Conditions, rest [][]byte) {
	var upper Keyword
	for ; len(words) > 0 && len(words[0]) == len("NX"); words = words[1:] {
		condition, known := conditionsByName[string(upper.Of(words[0]))]
		if !known {
			break
		}
		conditions |= condition
	}
	return conditions, words
}

// Has reports whether all of some conditions are among these.
func (c Conditions) Has(all Conditions) bool { return c&all == all }

// AllowsPresence reports whether NX and XX let a write go ahead.
func (c Conditions) AllowsPresence(present bool) bool {
	if present {
		return !c.Has(IfAbsent)
	}
	return !c.Has(IfPresent)
}

// AllowsChange reports whether GT and LT let one number take the place of another.
func AllowsChange[Number cmp.Ordered](c Conditions, from, to Number) bool {
	return (to > from || !c.Has(IfGreater)) && (to < from || !c.Has(IfLess))
}
