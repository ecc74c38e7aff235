package main

import (
	"slices"
	"strings"
)

// checkPromises says which promises of ../../docs/promises.md a violation of each check breaks. A violation can name more.
var checkPromises = map[string]string{
	"linearizable": "P1 P6",
	"oversold":     "P1 P6",
	"minority":     "P7",
	"causal":       "P1 P8 P9",
	"torn":         "P21",
	"order":        "P25",
	"phantom":      "P11",
	"lost":         "P3",
	"revived":      "P30",
	"converge":     "P12",
	"refused":      "P26",
	"once":         "P27",
	"timeout":      "P28",
	"token":        "P17",
	"protocol":     "P46",
	"crashed":      "P32",
	"stuck":        "P32",
	"mget":         "P49",
	"fresh":        "P120",
	"snapshot":     "P121",
	"del":          "P49",
	"expiry":       "P90",
	"follow":       "P110",
	"feed":         "P130",
	"sets":         "P140",
	"transaction":  "P1 P160 P166",
	"transfer":     "P162",
	"watch":        "P161",
	"scan":         "P50",
	"reserve":      "P1 P100",
	"backup":       "P56",
	"strong-only":  "P68",
	"status":       "P71",
	"bare":         "P1 P79",
	"bench":        "P1",

	// These name their own: available, barred, operate and wire.
	// These fail a run that proves nothing, and name none: progress, undecided and stopped.
}

// commandPromises is for an operator's command that fails.
var commandPromises = map[string]string{
	"trust-disks": "P37", "strike": "P38", "reload": "P66", "strong-only": "P68", "rolling-restart": "P72",
	"add": "P73", "drain": "P73", "remove": "P73", "replace": "P73", "token-key rotate": "P67", "token-key retire": "P67",
	"feed add": "P130", "release": "P87",
}

// broken lists, in order, the promises that some violations break.
func broken(found ...Violation) (list []string) {
	for _, v := range found {
		list = append(list, strings.Fields(checkPromises[v.Check]+" "+v.Promise)...)
	}
	slices.SortFunc(list, func(a, b string) int { return num(a[1:]) - num(b[1:]) })
	return slices.Compact(list)
}
