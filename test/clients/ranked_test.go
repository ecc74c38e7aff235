package clients

import (
	"slices"
	"testing"
)

type ranked struct {
	Value string
	Rank  int
}

func ranksItsChoices(t *testing.T, d *driver) {
	r := startRegion(t, succeed)
	s := r.connect(t, d).session()
	patient := s.with(order{Choices: []choice{{Level: strong}, {Level: causal}}})
	patient.call("", "get", "key").is(`{"value": "strong", "rank": 0}`)

	r.setData(firstThen(refusal("WRONGTYPE this key is a hash; token=3"), noQuorum))
	patient.call("", "get", "key").fails("WRONGTYPE")
	s.ask("token").is(`"3"`)

	hurried := s.with(order{Choices: []choice{
		{Level: strong, WithinMs: 100}, {Level: causal, FreshMs: 700, WithinMs: 300}, {Level: eventual},
	}})
	r.setData(func(q request) string {
		if q.level == strong {
			<-t.Context().Done()
		}
		if q.options["FRESH"] != "" {
			return refusal("BEHIND a region is silent")
		}
		return succeedAdding(q, 4)
	})
	hurried.call("", "get", "key").is(`{"value": "eventual", "rank": 2}`)
	s.ask("token").is(`"7"`)
	await(t, "the choices that keep failing are passed over", func() bool {
		before := len(r.requests())
		hurried.call("", "get", "key").is(`{"value": "eventual", "rank": 2}`)
		return !slices.ContainsFunc(r.requests()[before:], func(q request) bool { return q.level != eventual })
	})

	r.setData(func(q request) string {
		if q.level == strong || (q.level == causal && q.options["FRESH"] != "700") {
			return noQuorum
		}
		return succeed(q)
	})
	awaitRanked(hurried, "key", ranked{causal, 1})
	r.setData(succeed)
	awaitRanked(hurried, "key", ranked{strong, 0})
}

func awaitRanked(s handle, key string, want ranked) {
	s.t.Helper()
	await(s.t, "a read gives "+jsonOf(want), func() bool { return valueOf[ranked](s.call("", "get", key)) == want })
}
