package main

func init() { mutants = append(mutants, strongRunMutants...) }

// These are about a connection's strong reads that share their round trips.
var strongRunMutants = []mutant{
	{"run-confirmed", "TestARunOfStrongReadsKeepsItsOrderUnderFaults", "",
		"core/replica/strong_run.go", "ticket <= r.runs.confirmed", "0 < r.runs.confirmed"},
	{"run-changed", "TestAStrongReadTakesEffectAfterTheOneBeforeIt", "",
		"core/replica/strong_run.go", "max(changes.since, *changes.place(c.Key)) <= c.Ticket", "true"},
	{"run-after-write", "TestAStrongReadKeepsAnEarlyTicketOnlyBehindOneThatWasTrueAtItsOwn", "",
		"shell/server/session.go", "s.runTicket = response.TrueAt", "s.runTicket = max(s.runTicket, response.TrueAt)"},
}
