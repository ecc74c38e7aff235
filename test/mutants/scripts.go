package main

func init() { mutants = append(mutants, scriptMutants...) }

var scriptMutants = []mutant{
	{"lua-span", "TestNoKeyExpiresInsideLua", "",
		"core/agreed/transaction.go", "t.end += scriptStamps", "t.end += 0"},
	{"lua-effort", "TestSlowLuaTakesAnEntryOfItsOwn", "",
		"core/agreed/script.go", "t.inHand.record.Handle(scripts.Meter().Effort())", ""},
	{"lua-keys", "TestLuaReachesOnlyWhatItHasDeclared", "",
		"model/command/script.go", "return string(use.Key) == string(c.Key)", "return true"},
	{"lua-read-only", "TestLuaReachesOnlyWhatItHasDeclared", "",
		"model/command/script.go", "s.Commands[declared].Operation != ScriptWrites", "false"},
	{"lua-forged-error", "TestLuaReachesOnlyWhatItHasDeclared", "",
		"core/script/redis.go", "slices.Contains(reservedClasses, class)", "slices.Contains(reservedClasses[:0], class)"},
	{"lua-commands", "TestLuaStopsAtItsLimitsAndKeepsItsWrites", "",
		"core/evaluate/script.go", "s.commands <= command.MaxSteps && ", ""},
	{"lua-amplified", "TestLuaStopsAtItsLimitsAndKeepsItsWrites", "",
		"core/evaluate/script.go", "s.amplified = amplified", ""},
	{"lua-later-steps", "TestLuaStopsAtItsLimitsAndKeepsItsWrites", "",
		"core/evaluate/script.go", "appendStep(reply, step, s.runWithinLimits)", "appendStep(reply, step, s.Run)"},
	{"lua-crowded", "TestLuaBeginsOnlyIfTombstonesLeaveItRoom", "",
		"core/evaluate/script.go", "lacksElements || lacksBytes", "lacksElements && lacksBytes && false"},
	{"lua-priced", "TestAFloodOfSlowLuaIsRationed", "",
		"core/replica/strong.go", " + r.agreed.ScriptsCost(&c.Command)", " + min(r.agreed.ScriptsCost(&c.Command), evaluate.Negligible)"},
	{"lua-charged", "TestAFloodOfSlowLuaIsRationed", "",
		"core/replica/strong.go", "r.chargeScripts(c, outcome.ScriptsCost)", ""},
	{"lua-cached-effort", "TestEffortDoesNotDependOnWhatIsCached", "",
		"core/script/compile.go", "clear(c.charged)", ""},
}
