package command

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

func atomic(line string) (c Command, err *Error) {
	err = c.ParseAs(&atomicSyntax, split("ATOMIC "+line))
	return c, err
}

func someWatch() string {
	state := WatchState{History: 3, Settled: 5, Shown: hlc.Vector{6, 7, 8}, Content: [16]byte{15: 1}}
	return string(state.Text())
}

func TestATransactionSurvivesEncoding(t *testing.T) {
	parsed, err := atomic("WATCHED k " + someWatch() + " 5 SET k v PX 9 3 MGET k k 3 INCRBY k x 4 HMSET k f v")
	if err != nil {
		t.Fatal(err)
	}
	var w wire.Writer
	(&Request{Command: parsed, Level: Strong}).Encode(&w)
	var decoded Request
	r := wire.NewReader(w.Bytes)
	decoded.Decode(r)
	if r.Err() != nil || !reflect.DeepEqual(decoded.Command, parsed) {
		t.Fatalf("got %+v, %v; want %+v", decoded.Command, r.Err(), parsed)
	}
	steps := decoded.Steps()
	switch {
	case decoded.Operation != WriteTransaction || string(decoded.Key) != "k" || len(steps) != 4:
		t.Errorf("the whole is %+v", decoded)
	case steps[0].Commands[0].Lifetime != Lifetime{Relative, 9}:
		t.Errorf("SET is %+v", steps[0])
	case !steps[1].Gathers() || len(steps[1].Commands) != 2:
		t.Errorf("MGET is %+v", steps[1])
	case !strings.HasPrefix(string(steps[2].Reply), "-ERR value is not an integer"):
		t.Errorf("INCRBY is %+v", steps[2])
	case steps[3].Shape != OK:
		t.Errorf("HMSET is %+v", steps[3])
	case string(decoded.Watches()[0].State) != someWatch():
		t.Errorf("the watches are %q", decoded.Watches())
	}
}

func TestWhatNoTransactionMayHave(t *testing.T) {
	for line, want := range map[string]string{
		"2 GET a 2 GET b":                       "CROSSSLOT",
		"3 DEL a b":                             "CROSSSLOT",
		"2 GET {a}1 2 GET {a}2 2 GET b":         "CROSSSLOT",
		"WATCHED a " + someWatch() + " 2 GET b": "CROSSSLOT",
		"5 MSET a 1 b 2":                        "CROSSSLOT",
		"2 GETWATCH a":                          "ERR 'getwatch' cannot",
		readsOfKeys(MaxKeys + 1):                "ERR a transaction and its WATCH may name only 128 keys",
		"WATCHED {a} " + someWatch() + " " + readsOfKeys(MaxKeys): "ERR a transaction and its WATCH may name only 128 keys",
		"WATCHED a nonsense 2 GET a":                              "ERR WATCHED must",
		"3 GET a":                                                 "ERR each command",
		"0 2 GET a":                                               "ERR each command",
		"1 GET 2 GET a":                                           "ERR wrong number",
		"2 LPOP a":                                                "ERR ATOMIC takes only data commands",
		"2 SCAN 0":                                                "ERR 'scan' cannot",
		"3 XFOLLOW a 0":                                           "ERR 'xfollow' cannot",
		"3 SET a " + strings.Repeat("v", MaxValueBytes+1):                        "ERR value is too large",
		strings.Repeat("2 INCR a ", MaxSteps) + "2 GET a":                        "ERR transaction is too large",
		strings.Repeat("3 SET a "+strings.Repeat("v", 1<<20)+" ", 4) + "2 GET a": "ERR transaction is too large",
	} {
		if _, err := atomic(line); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%.50s gives %v, want %s", line, err, want)
		}
	}
}

func readsOfKeys(count int) string {
	var steps []string
	for number := range count {
		steps = append(steps, "2 GET {a}"+strconv.Itoa(number))
	}
	return strings.Join(steps, " ")
}

// A log must refuse whatever a damaged or hostile peer makes of a transaction, or else be able to run it.
func TestADamagedTransactionIsRefusedOrWhole(t *testing.T) {
	parsed, _ := atomic("WATCHED k " + someWatch() + " 2 GET k 4 HMGET k a b 3 INCRBY k x")
	random := rand.New(rand.NewPCG(1, 2))
	refused := 0
	for range 20_000 {
		damaged := parsed
		damaged.Arguments = slices.Clone(parsed.Arguments)
		argument := &damaged.Arguments[random.IntN(len(damaged.Arguments))]
		*argument = slices.Clone(*argument)
		(*argument)[random.IntN(min(len(*argument), 8))] = byte(random.IntN(130))
		if damaged.CheckVersion(version.Transactions) != nil {
			refused++
			continue
		}
		for _, step := range damaged.Steps() {
			for _, c := range step.Commands {
				if c.Operation.Writes() || !c.Operation.mayBeStep() || string(c.Key) != "k" {
					t.Fatalf("a transaction that only reads k was let through with %+v", c)
				}
			}
		}
	}
	if refused == 0 || parsed.CheckVersion(version.Transactions) != nil {
		t.Errorf("%d were refused, and the whole one gives %v", refused, parsed.CheckVersion(version.Transactions))
	}
}
