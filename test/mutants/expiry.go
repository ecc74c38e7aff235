package main

func init() { mutants = append(mutants, expiryMutants...) }

// These are about watches, counts and followers that meet concurrent writes.
var expiryMutants = []mutant{
	{"backdate", "TestAWatchedTransactionOverwritesNoWeakerSetThatOvertookIt", "",
		"core/agreed/backdating.go", "if last < m.clock {", "if false && last < m.clock {"},
	{"backdate-passed", "TestATransactionIsOfferedAgainIfItsKeyHasPassedItsStamps", "",
		"core/agreed/backdating.go", "else if lastChange(", "else if false && lastChange("},
	{"backdate-unwatched", "TestWatchedTransactionsShareAKeyThatTakesStrongWrites", "",
		"core/agreed/backdating.go", "last = max(last, m.lastChangeUnwatched(record))", "_ = record"},
	{"backdate-watch", "TestAWatchNoticesABackdatedWriteThatWasRemoved", "",
		"core/agreed/watch.go", "max(written[cell.Strong], m.floor)", "max(written[cell.Strong], m.clock)"},
	{"count-carries", "TestACountIsTheTrueSumOfItsIncrements", "",
		"model/cell/count.go", "!by.Carries || change == 0", "true"},
	{"split", "TestIncrementsFromBeforeAnUnheardDeadlineStopCounting", "",
		"model/cell/split.go", "before.live() && noted <", "false && noted <"},
	{"purge-kept-deadline", "TestAPurgeLeavesAFieldAStrongTTLThatWasRenewedSince", "",
		"model/cell/lease_repair.go", "added.knew < found.LostFrom || ", ""},
	{"transaction-awaits-ttl", "TestATTLThatATransactionSetsJustAfterAChangeOfLeaderEndsOnTime", "",
		"core/agreed/transaction.go", "asked.Kind == command.Relative && given", "false && given"},
	{"strong-term-ended", "TestAStrongFieldExpiresThoughAnEarlierOneRacedTheExpireAndWasRemoved", "",
		"model/cell/strong_terms.go", "&& added.stamp < first {", "&& false {"},
	{"cursor-aligned", "TestAFollowerPagesThroughAStreamThatWasRefilledInACut", "",
		"core/evaluate/follow_hidden.go", "*skipped != 0 && time < shown", "false && time < shown"},
}
