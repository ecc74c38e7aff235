package main

func init() { mutants = append(mutants, stampMutants...) }

// These are about writes that would be stamped before they arrived.
var stampMutants = []mutant{
	{"stamp-slack", "TestAWriteWaitsOutAClockThatIsALittleSlow", "", "core/peers/unwitnessed.go", "micros(stampSlack)", "micros(clocksAgreeWithin)"},
	{"stamp-held", "TestAWriteWaitsOutAClockThatIsALittleSlow", "", "core/node/outage.go", "if n.stampLag() > longest {", "if true {"},
	{"stamp-unbounded", "TestAWriteAfterAnUnwitnessedOutageLastsThoughEveryClockReadsBeforeIt", "",
		"core/peers/unwitnessed.go", "return unbounded", "return 0"},
	{"stamp-word", "TestAWriteLastsAfterAnOperatorsWordThoughFastClocksWereSetRight", "",
		"core/peers/unwitnessed.go", "latest = p.latestBy(word.clock)", "return 0"},
	{"stamp-word-lag", "TestAWordLetsNoWriteBeStampedEarlyAfterAllClocksWereOff", "",
		"core/peers/unwitnessed.go", "p.latestBy(word.clock)", "word.clock.high"},
	{"stamp-word-confirmed", "TestATrueWordOnRightClocksHasWritesStampedOnTimeAndAtOnce", "",
		"core/peers/unwitnessed.go", "return max(kept, word.confirmed)", "return kept"},
	{"stamp-word-not-sure", "TestAWordForTwoRegionsLosesNothingThoughAClockIsALittleOff", "", "core/peers/time.go", " && !p.contradictsWord(estimate)", ""},
	{"stamp-word-exact", "TestAWordForTwoRegionsLosesNothingThoughAClockIsALittleOff", "", "core/peers/witness.go", "tolerance = 0", "_ = 0"},
	{"stamp-word-late", "TestAWordForTwoRegionsLosesNothingThoughAClockIsALittleOff", "", "core/peers/unwitnessed.go", "told.known && recalled.known", "false"},
	{"stamp-uptime", "TestOneUptimeOutweighsSlowClocksInTwoRegions", "", "core/peers/outage.go", "p.raiseToUptimes(told)", "told"},
	{"stamp-word-saved", "TestAnOperatorsClockOutlastsARestartOfEveryNode", "", "core/peers/outage.go", "if r.More() && measured {", "if false {"},
}
