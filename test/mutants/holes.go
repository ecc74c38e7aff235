package main

func init() { mutants = append(mutants, holeMutants...) }

const missingWriteTest = "TestATokenOfAWriteThatSnapshotsLackIsRefusedUntilItIsBackOrGivenUp"

// These are about writes that a recovery went on without, and the tokens that name them.
var holeMutants = []mutant{
	{"hole-unasked", missingWriteTest, "", "core/regional/holes.go", "last.unasked = !r.Purging()", "last.unasked = false"},
	{"hole-view", missingWriteTest, "", "core/regional/data_view.go", " || before.holes.Touch(past)", ""},
	{"hole-hidden", missingWriteTest, "", "core/replica/holes.go", "reply[origin] = token[origin]", "_ = reply"},
	{"hole-patience", "TestATokenOfALostWriteIsRefusedSoonAfterAnother", "",
		"core/replica/holes.go", "return q.askedAt - q.since", "return q.askedAt"},
	{"hole-vouched", "TestAnOutageThatLostNothingGetsNoTokenRefused", "",
		"core/replica/holes_book.go", "return true, nil", "continue"},
	{"hole-stop", "TestHostsThatTookOverInACutAnswerNoLaterToken", "", "core/regional/repair_reconcile.go", "r.noteStop()", ""},
	{"redo-given-up", "TestWritesThatAnOperatorGaveUpAfterTheRecoveryAreNotRedone", "",
		"core/regional/redo.go", "known && later.owes(ours)", "known"},
	{"redo-repeated", "TestALostWriteThatWasRepeatedCountsOnce", "", "core/regional/redo.go", "Repeated: repeated,", "Repeated: repeated && false,"},
	{"redo-forgotten", "TestALostWriteThatWasRepeatedCountsOnce", "", "core/regional/redo.go", "len(write.receipt.id) > 0 &&", "false &&"},
	{"reserve-doubt-remade", "TestALostEndIsFoundThoughItsKeyHadBeenDeletedAndMadeAgain", "", "core/agreed/reservations.go", " && !offered.Live()", ""},
	{"trace-value", "TestASetThatComesBackYieldsToALaterOneThatWasDeleted", "", "core/regional/data_deletions.go", "d.tracedSince()", "hlc.Never"},
	{"trace-expiry", "TestWritesThatComeBackYieldToALaterDeadlineThatHasPassed", "", "core/regional/redo.go", "chosen > old.Vector()[m.region]", "chosen == hlc.Never"},
	{"trace-expiry-tombstone", "TestWritesThatComeBackYieldToALaterDeadlineThatHasPassed", "", "core/regional/redo.go", `, record.Cell("").ExpiredByChoiceAt()`, ""},
	{"trace-lifetime", "TestASetThatComesBackYieldsToALaterOneThatWasDeleted", "", "core/evaluate/redo.go", `, trailOf("").Overwritten`, ""},
	{"trace-id", "TestALostWriteThatWasRepeatedCountsOnce", "", "core/regional/data_traces.go", "d.fileTrace(tableNumber, idTrace, key, scopedID, stamp)", ""},
	{"trace-copied", "TestTracesOutlastTheDisksThatFirstHadThem", "", "core/regional/repair_copy.go", "r.data.importTrace(number, name, row)", ""},
	{"trace-too-old", "TestALostIncrementNeverCountsTwiceOnceItsTraceIsGone", "", "core/regional/data_traces.go", " || now.Sub(lost) >= d.TraceLife", ""},
	{"trace-missed", "TestTracesOfIDsCountOnlyIfNoneIsMissing", "", "core/regional/data_traces.go", "return !missed", "return !missed || true"},
	{"redo-writes-wait", "TestARepeatDuringARedoCountsOnce", "", "core/replica/redo.go", "!l.regional.AmidRedo()", "true"},
	{"redo-order", "TestNobodySeesAWriteComeBackAndThenMissesItsCause", "",
		"core/regional/redo.go", "(wasLost || past[origin] > index.redos[origin].From)", "wasLost"},
	{"unlisted-machine", "TestSnapshotsFromBeforeAMachineWasAddedWaitForIt", "",
		"core/consensus/recover.go", "decision.MayLose() && !c.clearOfUnlisted()", "false"},
	{"leftover-kept", "TestALeftoverIsSetAsideAfterAnUncleanRecoveryOnlyIfThatMayLackSomeOfIt", "",
		"core/consensus/recovery/leftovers.go", "known && !dropped && judged", "known && !dropped && judged && false"},
	{"era", "TestAStruckMachineThatWasSuspendedWithItsClocksAnswersNoLaterToken", "",
		"core/replica/standing.go", "era == 0 || era <= s.regional.Era()", "true"},
}
