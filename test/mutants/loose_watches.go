package main

func init() { mutants = append(mutants, looseWatchMutants...) }

var looseWatchMutants = []mutant{
	{"loose-watch-closed", "TestIoredisHasTransactionsRefusedAfterAnEventThatLosesWatches", "",
		"shell/server/connection.go", "defer c.noteAbandonedWatch()", ""},
	{"loose-watch-restart", "TestIoredisHasTransactionsRefusedAfterAnEventThatLosesWatches", "",
		"shell/server/loose_watches.go", "at = s.servingSince.Add(routesSettle)", ""},
	{"loose-watch-moved", "TestIoredisHasTransactionsRefusedAfterAnEventThatLosesWatches", "",
		"shell/server/loose_watches.go", "losses.movedAt[topology.ShardID(shard)] = now.Add(routesSettle)", ""},
	{"loose-watch-strayed", "TestAWatchThatIoredisLeftBehindCostsOneRound", "",
		"shell/server/loose_watches.go", "queued.Watches[0].State = nil", ""},
	{"loose-watch-rumour", "TestWordOfLooseWatchesOutlastsARestartAndThenDies", "",
		"core/peers/rumour.go", "r.inherited.Store(true)", ""},
}
