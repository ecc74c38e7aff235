package main

func init() { mutants = append(mutants, erasureMutants...) }

const erasureTest = "TestAnErasureLeavesNoLiveRowWithAValueThatHadGone"

var erasureMutants = []mutant{
	{"erasure-reclaims", erasureTest, "", "core/replica/erase_inquiry.go", "at == 0 || index.Earliest() > at", "true"},
	{"erasure-outdated", erasureTest, "", "storage/table/outdated.go", "!ours.Includes(theirs) &&", "false &&"},
	{"erasure-replies", erasureTest, "", "storage/once/once.go", "*q = q.join(l.quotingOf(id, reply, written))", ""},
	{"erasure-entries", erasureTest, "", "core/consensus/forget.go", "g.log.Base().Index >= f.through", "true"},
}
