package clients

import (
	"fmt"
	"sync"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
)

type cases map[string]func(*testing.T, *driver)

var scriptedCases = cases{
	"error's token":   takesTheTokenOfAnError,
	"concurrent":      keepsTheTokensOfConcurrentCalls,
	"retry's tokens":  retriesWithTheTokensOfConcurrentCalls,
	"many tokens":     mergesManyTokensAndDropsNone,
	"one id":          repeatsAWriteWithOneIDAndTheWholeToken,
	"doubt":           letsNoRefusalLiftADoubt,
	"no resend":       sendsNothingOnceACallHasEnded,
	"close":           leavesAWriteInDoubtWhenItIsClosed,
	"pause":           sendsNoAttemptThatWaitedThroughAPause,
	"arguments":       ownsItsArguments,
	"withdrawal":      dropsAnAttemptThatWaitsWhenItsCallEnds,
	"endless reply":   waitsForNoEndlessReply,
	"one timeout":     countsTheMergingOfTokensInItsTimeout,
	"logged out":      leavesConnectionsThatWereLoggedOut,
	"behind NOAUTH":   leavesAWriteBehindALogoutInDoubt,
	"routes":          routesByShard,
	"region":          staysInItsRegion,
	"addresses":       asksItsAddressesOnceAllThatItLearntAreGone,
	"far away":        connectsFromFarAway,
	"costly":          shedsNoSmallCallForCostlyOnes,
	"hedge":           asksASecondNodeBesideASlowOne,
	"growth":          givesLaterAttemptsMoreTime,
	"budget":          retriesWithinOneBudget,
	"breakers":        failsFastWhileACutOrAnOverloadLasts,
	"travellers":      keepsTravellersOffOtherSessionsConnections,
	"eventual":        keepsOtherCallsOffConnectionsThatWaitForTokens,
	"lost place":      endsAFollowerThatHasLostItsPlace,
	"own connections": givesEachBlockingCallItsOwnConnection,
	"ranked":          ranksItsChoices,
	"middleware":      inEachInterface(carriesTokensOverHTTP),
	"stranded":        refusesAStrandedSessionAtOnce,
	"partial":         keepsWhatAPartialCallSetsAside,
	"partial site":    inEachInterface(keepsACookieForWhatIsSetAside),
	"late-calls":      refusesCallsThatNoCookieCanCarry,
	"cookies":         inEachInterface(keepsCookiesFew),
	"burst":           boundsTheTokensOfABurstWithNoNode,
	"strangers":       inEachInterface(givesNoVisitorAStrangersToken),
	"eras":            inEachInterface(keepsTheLatestTimesAndTheLatestEra),
	"overlaps":        inEachInterface(leavesFewCookiesAfterManyOverlappingResponses),
	"relayed":         inEachInterface(boundsTheCookiesOfOneResponse),
	"cookie options":  inEachInterface(setsOnlyCookiesThatABrowserKeeps),
	"full disks":      shedsNoRemovalForOtherWrites,
	"empty listing":   doesNotWaitAtTheEndOfAListing,
	"silent check":    runsAHandlerThoughNoNodeMergesItsCookies,
}

func TestEveryClientConforms(t *testing.T) {
	var drivers, pythons []*driver
	for _, installed := range installAll(t) {
		d := startDriver(t, installed)
		drivers = append(drivers, d)
		if d.extension == ".py" {
			pythons = append(pythons, d)
		}
	}
	t.Run("scripted", func(t *testing.T) { runAtOnce(t, drivers, scriptedCases) })
	for _, name := range []string{"stream", "asgi"} {
		inEach(t, pythons, name, func(t *testing.T, d *driver) {
			if output, err := d.command("test_" + name).CombinedOutput(); err != nil {
				t.Errorf("%v\n%s", err, output)
			}
		})
	}
	t.Run("real", func(t *testing.T) {
		c := startCluster(t)
		runAtOnce(t, drivers, cases{
			"logins": c.logins, "values": c.values, "conditions": c.conditions, "expiry": c.expiry, "hashes": c.hashes,
			"sets": c.sets, "scans": c.scans, "threads": c.threads, "feeds": c.feeds, "transactions": c.transactions,
			"scripts": c.scripts, "several keys": c.severalKeys, "outcomes": c.outcomes,
		})
		inEach(t, pythons, "hosting", c.hosting)
		t.Run("sessions", func(t *testing.T) { c.handsSessionsOn(t, drivers) })
		t.Run("cut", func(t *testing.T) { c.ridesOutACut(t, drivers) })
		t.Run("failover", func(t *testing.T) { c.failsOver(t, drivers) })
	})
}

// runAtOnce suits these cases, which mostly wait.
func runAtOnce(t *testing.T, drivers []*driver, all cases) {
	var running sync.WaitGroup
	for name, run := range all {
		running.Go(func() { inEach(t, drivers, name, run) })
	}
	running.Wait()
}

// BenchmarkAgainstBareLibraries prints what each client costs beside the library beneath it. Give it -benchtime 1x.
func BenchmarkAgainstBareLibraries(b *testing.B) {
	languages := installAll(b)
	// With one node in a region no request is forwarded, so that routing gains the clients nothing.
	nodes, err := devtest.Start(b, dev.Options{NodesPerRegion: 1}).Nodes()
	must(b, err)
	for b.Loop() {
		for _, installed := range languages[1:] {
			output, err := installed.command("timing", nodes[0].Addr).CombinedOutput()
			fmt.Printf("%s\n%s", installed.name, output)
			must(b, err)
		}
	}
}
