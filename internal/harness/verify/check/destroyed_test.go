package check

import "testing"

func TestADestroyedWriteIsOwedUntilThenAndGoneAfterwards(t *testing.T) {
	run(t, []example{
		{"a token that names it is answered without it", nothing, `
			ann causal SET x a -> OK
			ann causal destroyed=2.7 SET x b -> OK
			ann causal GET x -> b
			ann causal GET x -> a
			ann strong GET x -> a
			bob eventual final GET x -> a`},
		{"it is owed until it is destroyed", Causal, `
			ann causal destroyed=2.7 SET x a -> OK
			ann causal @eu GET x -> nil`},
		{"a strong read owes it until then too", Linearizable, `
			ann causal destroyed=2.7 SET x a -> OK
			ann strong GET x -> nil`},
		{"a read that spans the moment may go either way", nothing, `
			ann causal destroyed=2.7 SET x a -> OK
			bob causal +ann 2-3 GET x -> a
			ann causal 2-3 GET x -> nil`},
		{"it does not come back", Gone, `
			ann causal destroyed=0.7 SET x a -> OK
			bob eventual @eu GET x -> a`},
		{"nor does it in a count", Written, `
			ann causal INCRBY n 1 -> 1
			ann causal destroyed=1.7 INCRBY n 1 -> 2
			bob eventual GET n -> 2`},
		{"nor in a number of fields", Written, `
			ann causal destroyed=0.7 HSET c hat a -> 1
			bob eventual HLEN c -> 1`},
		{"what a strong read has returned cannot have been destroyed", Linearizable, `
			ann causal destroyed=1.7 SET x a -> OK
			ann strong GET x -> a
			ann strong GET x -> nil`},
		{"a write that depended on it is shown without it", nothing, `
			ann causal destroyed=1.7 SET x a -> OK
			ann causal SET y b -> OK
			bob causal @eu GET y -> b
			bob causal @eu GET x -> nil`},
		{"a count falls by what was destroyed", nothing, `
			ann causal INCRBY n 1 -> 1
			ann causal destroyed=2.7 INCRBY n 1 -> 2
			ann causal GET n -> 2
			ann causal GET n -> 1`},
		{"what a destroyed deletion removed is back", nothing, `
			ann causal SET x a -> OK
			ann causal destroyed=2.7 DEL x -> 1
			ann causal GET x -> nil
			ann causal GET x -> a`},
	})
}

func TestTheDestructionOfOneWriteExcusesNoOtherLoss(t *testing.T) {
	run(t, []example{
		{"a loss that is not listed", Durable, `
			ann causal SET x a -> OK
			ann causal destroyed=1.7 SET y b -> OK
			bob eventual final GET x -> nil
			bob eventual final GET y -> nil`},
		{"the value that it overwrote", Causal, `
			ann causal SET x a -> OK
			ann causal destroyed=1.7 SET x b -> OK
			ann causal GET x -> nil`},
		{"a write that depended on it", Durable, `
			ann causal destroyed=1.7 SET x a -> OK
			ann causal SET y b -> OK
			bob eventual final GET x -> nil
			bob eventual final GET y -> nil`},
		{"a write that it depended on", Causal, `
			ann causal SET x a -> OK
			ann causal destroyed=2.7 SET y b -> OK
			bob causal GET y -> b
			bob causal GET x -> nil`},
		{"a strong write in the same token", Causal, `
			ann strong SET x a -> OK
			ann causal destroyed=1.7 SET y b -> OK
			ann causal GET x -> nil`},
		{"a destroyed deletion explains no absence", Causal, `
			ann causal SET x a -> OK
			bob causal +ann destroyed=1.7 DEL x -> 1
			ann causal GET x -> nil`},
		{"nor does it for strong reads", Linearizable, `
			ann strong SET x a -> OK
			bob causal destroyed=3.7 DEL x -> 1
			cat strong GET x -> nil`},
		{"a value that a surviving write replaced stays replaced", Causal, `
			ann causal HSET c hat a -> 1
			bob causal @eu HSET c hat b -> 1
			ann causal destroyed=3.7 HSET c bag c -> 1
			ann causal HGETALL c -> bag c hat b
			ann causal HGETALL c -> hat a`},
		{"a count falls by no more", Causal, `
			ann causal INCRBY n 1 -> 1
			ann causal INCRBY n 1 -> 2
			ann causal destroyed=3.7 INCRBY n 1 -> 3
			bob causal GET n -> 3
			bob causal GET n -> 1`},
		{"and not at all for a reader in another region", Causal, `
			ann causal INCRBY n 1 -> 1
			ann causal destroyed=2.7 INCRBY n 1 -> 2
			bob causal @eu GET n -> 1
			bob causal @eu GET n -> 0`},
	})
}

func TestATotalFallsOnlyByDestroyedWritesThatItsRegionHad(t *testing.T) {
	// The second and third increments are the ones that may be destroyed. bob has counted all three.
	counted := func(second, third string) string {
		return `
			ann causal INCRBY n 1 -> 1
			ann causal ` + second + ` INCRBY n 1 -> 2
			ann causal ` + third + ` INCRBY n 1 -> 3
			bob causal @eu GET n -> 3
			`
	}
	const both = "destroyed=3.7 eu=3.7"
	const listed = `
		ann causal XADD t * text a -> 1-0
		ann causal destroyed=2.7 eu=2.7 XADD t * text b -> 2-0
		bob causal @eu XLEN t -> 2
		`
	run(t, []example{
		{"two regions are destroyed together", nothing, counted(both, both) + "bob causal @eu GET n -> 1"},
		{"an increment counts on from the rest", nothing, counted(both, both) + "bob causal @eu INCRBY n 1 -> 2"},
		{"the reader's region is destroyed first", nothing,
			counted("", "destroyed=3.9 eu=3.7") + "bob causal @eu GET n -> 2"},
		{"nothing was destroyed", Causal, counted("", "") + "bob causal @eu GET n -> 1"},
		{"the fall is larger", Causal, counted("", both) + "bob causal @eu GET n -> 1"},
		{"a new increment hides a larger fall", Causal, counted("", both) + "bob causal @eu INCRBY n 1 -> 2"},
		{"so does one in the token", Causal, counted("", both) + `bob eventual @eu INCRBY n 1 -> 3
			bob causal @eu GET n -> 2`},
		{"the fall comes before the destruction", Causal,
			counted("", "destroyed=9 eu=3.7") + "bob causal @eu GET n -> 2"},
		{"only the reader's copy was destroyed", Causal, counted("", "eu=3.7") + "bob causal @eu GET n -> 2"},
		{"the write never reached the reader's region", Causal,
			counted("", "destroyed=3.7") + "bob causal @eu GET n -> 2"},
		{"that region had lost it before it was counted", Causal,
			counted("", "destroyed=3.7 eu=2.7") + "bob causal @eu GET n -> 2"},
		{"it reached some other region", Causal, `
			ann causal INCRBY n 1 -> 1
			ann causal destroyed=2.7 eu=2.7 INCRBY n 1 -> 2
			bob causal @ap GET n -> 1
			bob causal @ap GET n -> 0`},
		{"a thread gets shorter", nothing, listed + "bob causal @eu XLEN t -> 1"},
		{"and is listed so", nothing, listed + "bob causal @eu XRANGE t - + -> 1-0=a"},
		{"a thread gets too short", Causal, listed + "bob causal @eu XLEN t -> 0"},
	})
}

func TestAnAttemptInDoubtMayTakeEffectOnceItsRepeatIsDestroyed(t *testing.T) {
	// ann's write is in doubt, her repeat is answered, and the next line runs from second 2.
	repeated := func(first, second, words, reply string) string {
		return "ann causal once=1 " + first + " " + words + " -> UNKNOWN\n" +
			"ann causal once=1 " + second + " " + words + " -> " + reply + "\n"
	}
	entry := func(first, second string) string { return repeated(first, second, "XADD t * text a", "2-0") }
	const redone, destroyed = "redone=2.7", "destroyed=1.7"
	const missed = "ann causal XRANGE t - + ->\n"
	const late = "bob causal 5-6 XRANGE t - + -> "
	run(t, []example{
		{"an entry has another id", nothing, entry(redone, destroyed) + missed + late + "1-0=a"},
		{"the repeat's token does not name it", nothing, entry(redone, destroyed) + "ann causal 5-6 XLEN t -> 0"},
		{"a later repeat gets the new result", nothing,
			entry(redone, destroyed) + "ann causal once=1 redone=2.7 3-4 XADD t * text a -> 1-0"},
		{"it may be destroyed in its turn", nothing,
			entry(redone+" destroyed=7", destroyed) + late + "1-0=a\nbob causal 8-9 XLEN t -> 0"},
		{"a value", nothing, repeated(redone, destroyed, "SET x a", "OK") + `ann causal GET x -> nil
			ann strong GET x -> a`},
		{"a field", nothing, repeated(redone, destroyed, "HSET c f a", "1") + `ann causal HLEN c -> 0
			ann causal HGETALL c -> f a`},
		{"an increment that a total names", nothing,
			repeated(redone, destroyed, "INCRBY n 4", "4") + "ann causal GET n -> nil\nann causal GET n -> 4"},
		{"any other increment", nothing,
			repeated(redone, destroyed, "INCRBY n 3", "3") + "ann causal GET n -> nil\nann causal GET n -> 3"},
		{"a deletion", nothing, "ann causal SET x a -> OK\n" +
			repeated("redone=3.7", "destroyed=2.7", "DEL x", "1") + "ann causal GET x -> a\nann causal GET x -> nil"},

		{"two ids with no destruction", OneOrder, entry("", "") + late + "1-0=a"},
		{"a second effect with no destruction", Once, entry(redone, "") + late + "1-0=a"},
		{"a second effect before the destruction", Once, entry(redone, "destroyed=3") + late + "1-0=a"},
		{"a second effect that no reply shows", Once, repeated(redone, "", "SET x a", "OK")},
		{"two ids before the destruction", OneOrder, entry("redone=8", "destroyed=7") + late + "1-0=a"},
		{"it is back with no second effect", Gone, entry("", destroyed) + late + "1-0=a"},
		{"it is back before the second effect", Gone, entry("redone=7", destroyed) + late + "1-0=a"},
		{"it is back with the destroyed id", OneOrder, entry(redone, destroyed) + late + "2-0=a"},
		{"both entries are shown", Once, entry(redone, destroyed) + late + "1-0=a 2-0=a"},
		{"a third id", OneOrder, entry(redone, destroyed) + late + "1-0=a\ncat causal 7-8 XRANGE t - + -> 3-0=a"},
		{"a later repeat gets the destroyed result", OneOrder, entry(redone, destroyed) + late + `1-0=a
			ann causal once=1 redone=2.7 7-8 XADD t * text a -> 2-0`},
		{"the attempt had been refused", Refusal, `
			ann causal once=1 redone=2.7 XADD t * text a -> NOQUORUM
			ann causal once=1 destroyed=1.7 XADD t * text a -> 2-0
			` + late + "1-0=a"},
		{"the second effect is lost", Durable,
			entry(redone, destroyed) + late + "1-0=a\ncat eventual final 7-8 XRANGE t - + ->"},
		{"both increments are counted", Written,
			repeated(redone, destroyed, "INCRBY n 3", "3") + "bob causal 5-6 GET n -> 6"},
		{"even by a read that spans both", Written,
			repeated(redone, destroyed, "INCRBY n 3", "3") + "bob causal 1-6 GET n -> 6"},
		{"or that names them", Once, repeated(redone, destroyed, "INCRBY n 4", "4") + "bob causal 5-6 GET n -> 8"},
	})
}

func TestAnImpossibleSecondEffectIsNotPassed(t *testing.T) {
	for name, text := range map[string]string{
		"of a strong write": `
			ann strong once=1 SET x a -> OK
			ann strong once=1 redone=1.2 SET x a -> OK`,
		"with no first":    "ann causal once=1 redone=0.2 SET x a -> OK",
		"with no id":       "ann causal destroyed=0.7 SET x a -> OK\nann causal redone=1.2 SET x a -> OK",
		"after its answer": "ann causal once=1 destroyed=3 SET x a -> OK\nann causal once=1 redone=4 SET x a -> OK",
		"of another command": `
			ann causal once=1 destroyed=0.7 SET x a -> OK
			ann causal once=1 redone=1.2 SET x b -> OK`,
	} {
		if report := Check(script(t, text)); report.Verdict == Passed {
			t.Errorf("a second effect %s was allowed", name)
		}
	}
}

func TestAStrongWriteCannotBeListedAsDestroyed(t *testing.T) {
	record := script(t, `
		ann strong destroyed=0.7 SET x a -> OK
		ann causal GET x -> nil`)
	if report := Check(record); report.Verdict == Passed {
		t.Errorf("the loss of a strong write was allowed:\n%s", report)
	}
}
