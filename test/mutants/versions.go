package main

func init() { mutants = append(mutants, versionMutants...) }

var versionMutants = []mutant{
	{"earlier-cluster", "TestANodeDoesNotStartBesideOneThatServesAnEarlierVersion", "",
		"shell/identity/earlier.go", "if len(names) == 0 {", "if true {"},
	{"counts-unread", "TestARegionThatCannotBeReadToItsEndDoesNotAgree", "",
		"ops/backup/counts.go", "if err != nil && err != stopped {", "if err != nil && false {"},
}
