package main

func init() { mutants = append(mutants, scriptMutants...) }

var scriptMutants = []mutant{
	{"lua-span", "TestNoKeyExpiresInsideLua", "",
		"core/agreed/transaction.go", "return evaluate.MostCommands(steps)", "return commandsIn(steps)"},
	{"lua-effort", "TestSlowLuaTakesAnEntryOfItsOwn", "",
		"core/agreed/script.go", "t.inHand.record.Handle(running.Meter().Effort())", ""},
	{"lua-keys", "TestLuaReachesOnlyWhatItHasDeclared", "",
		"model/command/script.go", "case !declared:", "case !declared && false:"},
	{"lua-read-only", "TestLuaReachesOnlyWhatItHasDeclared", "",
		"model/command/script.go", "use != ScriptWrites", "use != use"},
	{"lua-forged-error", "TestLuaReachesOnlyWhatItHasDeclared", "",
		"core/script/redis.go", "strings.Fields(`NOQUORUM ", "strings.Fields(`"},
	{"lua-commands", "TestLuaStopsAtItsLimitsAndKeepsItsWrites", "",
		"core/evaluate/script.go", "t.commands > command.MaxSteps || ", ""},
	{"lua-amplified", "TestLuaStopsAtItsLimitsAndKeepsItsWrites", "",
		"core/evaluate/script.go", "t.amplified = amplified", ""},
	{"lua-later-steps", "TestLuaStopsAtItsLimitsAndKeepsItsWrites", "",
		"core/evaluate/script.go", "len(step.Commands) > 0 && !t.admits(step.Commands)", "false"},
	{"lua-crowded", "TestLuaBeginsOnlyIfTombstonesLeaveItRoom", "",
		"core/evaluate/transaction.go", "return crowdsScripts(recordOf, steps, active)", "return nil"},
	{"lua-priced", "TestAFloodOfSlowLuaIsRationed", "",
		"core/replica/strong.go", " + c.scriptsPrice", " + min(r.agreed.ScriptsCost(&c.Command), evaluate.Negligible)"},
	{"lua-charged", "TestAFloodOfSlowLuaIsRationed", "",
		"core/replica/strong.go", "r.chargeScripts(c, outcome.ScriptsCost)", ""},
	{"lua-cached-effort", "TestEffortDoesNotDependOnWhatIsCached", "",
		"core/script/compile.go", "clear(c.charged)", ""},
}
