package sim

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// erasure drives one machine's, as its host would.
type erasure struct {
	machine *world.Machine
	lanes   map[*node.Node]*node.Erasure
	// marks are all that outlasts a restart.
	marks replica.ReplyMarks
}

func eraseAt(machine *world.Machine) *erasure {
	return &erasure{machine, map[*node.Node]*node.Erasure{}, replica.ReplyMarks{}}
}

func (e *erasure) step() (obstacle status.Obstacle) {
	e.machine.VisitLanes(func(lane *node.Node) {
		if e.lanes[lane] == nil {
			e.lanes[lane] = node.NewErasure(lane, e.marks)
		}
		obstacle = max(obstacle, e.lanes[lane].Step())
		maps.Copy(e.marks, e.lanes[lane].Marks)
	})
	return obstacle
}

// await returns what the erasure still waits for after so long.
func (e *erasure) await(s scene, patience time.Duration, meanwhile func()) (obstacle status.Obstacle) {
	for end := s.Now() + patience; s.Now() < end; s.Sleep(100 * time.Millisecond) {
		if obstacle = e.step(); obstacle == "" {
			break
		}
		meanwhile()
	}
	return obstacle
}

// rowWith returns the key of a live row, in either store, that has some text.
func rowWith(machine *world.Machine, text string) (found []byte) {
	for _, store := range []disk.Reader{machine.State(), machine.Log()} {
		store.Scan(disk.Span{Start: []byte{0}, End: []byte{0xff, 0xff}}, disk.Ascending, func(key, value []byte) bool {
			if bytes.Contains(key, []byte(text)) || bytes.Contains(value, []byte(text)) {
				found = bytes.Clone(key)
			}
			return found == nil
		})
	}
	return found
}

func erasingLimits(shape *Shape) {
	usualLimits(shape)
	shape.Limits.OnceWindow = 90 * time.Second
	shape.Limits.CheckpointInterval = time.Minute
}

// Each script ends a value's life in ap, just before one machine erases by itself. Lines that begin with * go on meanwhile.
func TestAnErasureLeavesNoLiveRowWithAValueThatHadGone(t *testing.T) {
	for name, script := range map[string]string{
		"a deletion":                     "SET k secret; DEL k",
		"a strong deletion":              "STRONG SET k secret; STRONG DEL k",
		"a deletion of a strong value":   "STRONG SET k secret; DEL k",
		"a key that is written again":    "STRONG SET k secret; DEL k; SET k other",
		"a strong value is replaced":     "STRONG HSET k f secret g 1; HSET k f other",
		"a member":                       "SADD k secret other; STRONG SCARD k; SREM k secret",
		"a trimmed entry":                "XADD k * f secret; XADD k * f other; XTRIM k MAXLEN 1",
		"a reply":                        "SET k secret; ONCE id GETDEL k",
		"a strong reply":                 "SET k secret; STRONG ONCE id GETDEL k",
		"an expiry":                      "SET k secret PX 100",
		"an expiry of a strong value":    "STRONG SET k secret PX 100",
		"an expiry of a key that is hot": "HSET k f secret; PEXPIRE k 100; *HINCRBY k n 1; *PEXPIRE k 700",
		"a backlog beside other writes":  "SET k secret; DEL k; *INCR n",
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 3, erasingLimits, func(s scene) {
				writer := s.visit(ap)
				var later []string
				for line := range strings.SplitSeq(script, "; ") {
					if rest, repeats := strings.CutPrefix(line, "*"); repeats {
						later = append(later, rest)
					} else {
						writer.writes(line)
					}
				}
				if strings.Contains(script, " 100") {
					s.Sleep(200 * time.Millisecond)
				}
				machine := s.Machines[s.Random.IntN(len(s.Machines))]
				obstacle := eraseAt(machine).await(s, 5*time.Minute, func() {
					for _, line := range later {
						writer.writes(line)
					}
				})
				s.expect(obstacle == "", "%v still waits for %s", machine, obstacle)
				row := rowWith(machine, "secret")
				s.expect(row == nil, "%v has the value in the row %q", machine, row)
			})
		})
	}
}

func TestAnErasureWaitsForARegionThatIsCutOffAndAMachineThatIsDown(t *testing.T) {
	stageWith(t, 3, erasingLimits, func(s scene) {
		s.visit(ap).gets(strong, "SET k secret", "OK")
		heal := s.isolate(s.in(ap)...)
		s.visit(ap).gets(causal, "DEL k", "1")
		_, machine, absent := s.cast(us)
		erasing := eraseAt(machine)
		obstacle := erasing.await(s, 30*time.Second, func() {})
		s.expect(obstacle == status.OtherRegions && rowWith(machine, "secret") != nil, "in the cut it waits for %q", obstacle)
		absent.Crash()
		heal()
		obstacle = erasing.await(s, 40*time.Second, func() {})
		s.expect(obstacle == status.Members, "with a machine down it waits for %q", obstacle)
		absent.Start()
		obstacle = erasing.await(s, time.Minute, func() {})
		s.expect(obstacle == "" && rowWith(machine, "secret") == nil, "in the end it waits for %q, or the value is left", obstacle)
	})
}

// writes sends a line, which is causal unless it begins with STRONG.
func (v *visitor) writes(line string) {
	level := causal
	rest, isStrong := strings.CutPrefix(line, "STRONG ")
	if isStrong {
		level = strong
	}
	answer := v.ask(level, rest)
	v.expect(!slices.Contains([]string{"ERR", "UNKNOWN", "NOQUORUM", "BEHIND", "OVERLOADED", "LEVEL"}, answer), "%s gave %s", line, answer)
}
