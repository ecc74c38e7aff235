package main

import "slices"

func init() { mutants = append(mutants, slices.Concat(storedRowMutants, restoredMutants)...) }

// Only the simulator's checks of the stored rows notice these in the named test.
var storedRowMutants = []mutant{
	{"rows-differ", "TestReplicasStoreTheSameRowsAndTotalsForARefilledKey", "",
		"storage/table/record.go", "digestKey := &r.table.cache.secrets.Digest", "digestKey := &r.table.cache.secrets.Memory"},
	{"rows-totals", "TestReplicasStoreTheSameRowsAndTotalsForARefilledKey", "",
		"storage/table/recount.go", "r.deadBytes = recounted.deadBytes", ""},
	{"rows-scores", "TestReplicasStoreTheSameRowsAndTotalsForARefilledKey", "",
		"storage/table/recount.go", "r.rescore(part.Name, part.Cell.Shown(&previous.From), part.Cell.Shown(&next.From))", ""},
}

var restoredMutants = []mutant{
	{"in-sync-not-exposed", "TestMembersOfAnInSyncSetAreNotExposedByWhatTheThirdMayHaveWrittenAlone", "",
		"core/consensus/recovery/check.go", "|| mayHaveGoneAlone", "|| mayHaveGoneAlone && false"},
	{"map-erases-after-a-restart", "TestAMapThatReturnsAtOnceTakesTheDataAlong", "",
		"core/consensus/leftover.go", "case stored.log.Last() == raftlog.Genesis:", "case true:"},
}
