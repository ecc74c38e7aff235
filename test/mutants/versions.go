package main

func init() { mutants = append(mutants, versionMutants...) }

var versionMutants = []mutant{
	{"earlier-cluster", "TestANodeDoesNotStartBesideOneThatServesAnEarlierVersion", "",
		"shell/identity/earlier.go", "if len(names) == 0 {", "if true {"},
	{"changeover", "TestAChangeoverSparesEveryTombstoneUntilAClockIsSure", "",
		"storage/table/changeover.go", "last > hlc.Timestamp(c) ||", "true ||"},
	{"changeover-copied", "TestAChangeoverOutlastsARestartAndTravelsInACopy", "",
		"core/regional/repair_copy.go", "r.data.changeover.Adopt(changeover)", "_ = changeover"},
	{"counts-unread", "TestARegionThatCannotBeReadToItsEndDoesNotAgree", "",
		"ops/backup/counts.go", "if err != nil && err != stopped {", "if err != nil && false {"},
}
