package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// WRONGTYPE tells its reader of a write, so the token must name that write.
func TestAReadThatSawANewTypeDoesNotGoBack(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		writer := s.visit(us)
		writer.gets(causal, "SET k old", "OK")
		s.settlesOn("GET k", "old")
		s.Sleep(3 * time.Second)
		writer.gets(causal, "DEL k", "1")
		writer.gets(causal, "HSET k hat 1", "1")
		reader := s.visitAt(writer.machine)
		reader.gets(causal, "GET k", "WRONGTYPE")
		reader.handTo(ap).gets(causal, "GET k", "WRONGTYPE")
	})
}

// The error is from a node with the key and from one that forwards, and from a first attempt and a repeat.
func TestEveryErrorThatTellsOfAKeyAdvancesTheToken(t *testing.T) {
	t.Parallel()
	cases := []struct{ write, probe, class, read, want string }{
		{"HSET k hat 1", "GET k", "WRONGTYPE", "HGET k hat", "1"},
		{"SET k new", "XLEN k", "WRONGTYPE", "GET k", "new"},
		{"SET k new", "HSET k hat 1", "WRONGTYPE", "GET k", "new"},
		{"SET k new", "ONCE a INCR k", "ERR", "GET k", "new"},
		{"HSET k hat red", "HINCRBY k hat 1", "ERR", "HGET k hat", "red"},
		{"SET k 9223372036854775807", "INCR k", "ERR", "GET k", "9223372036854775807"},
	}
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.NodesPerRegion = 4
	}, func(s scene) {
		keys := 0
		for _, level := range everyLevel {
			for _, test := range cases {
				for _, machine := range s.in(us) {
					keys++
					on := strings.NewReplacer(" k", fmt.Sprint(" k", keys)).Replace
					s.visitAt(machine).ask(level, on(test.write))
					s.Sleep(5 * time.Millisecond) // for the region's followers, and far too little for another region
					for range 2 {
						reader := s.visitAt(machine)
						reader.gets(level, on(test.probe), test.class)
						s.expect(reader.past.Vector[us] > 0, "%v %s gave no token", level, test.probe)
						reader.handTo(ap).gets(causal, on(test.read), test.want)
					}
				}
			}
		}
	})
}

// One client, no fault, and each request has the token of the one before.
func TestAnEventualSetReplacesWhatItsTokenNames(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"INCRBY k 10", "HSET k hat 1", "XADD k * text hello"} {
		t.Run(first, func(t *testing.T) {
			stageWith(t, 2, fullSize, func(s scene) {
				client := s.visit(us)
				client.ask(causal, first)
				client = client.handTo(ap)
				client.gets(eventual, "SET k 0", "OK")
				client.gets(causal, "GET k", "0")
			})
		})
	}
}

func TestEveryEventualWriteThatReplacesActsOnItsToken(t *testing.T) {
	t.Parallel()
	cases := []struct{ first, second, reply, read, want string }{
		{"INCRBY k 10", "SET k 0", "OK", "GET k", "0"},
		{"INCRBY k 10", "DEL k", "1", "GET k", "nil"},
		{"HSET k hat 1", "DEL k", "1", "HLEN k", "0"},
		{"XADD k * text hello", "DEL k", "1", "XLEN k", "0"},
		{"HINCRBY k hat 10", "HSET k hat 0", "0", "HGET k hat", "0"},
		{"HINCRBY k hat 10", "HDEL k hat", "1", "HGET k hat", "nil"},
	}
	stageWith(t, 2, fullSize, func(s scene) {
		for _, level := range everyLevel {
			for index, test := range cases {
				on := strings.NewReplacer(" k", fmt.Sprintf(" k%v%d", level, index)).Replace
				client := s.visit(us)
				client.ask(level, on(test.first))
				client = client.handTo(ap)
				client.gets(eventual, on(test.second), test.reply)
				client.handTo(s.anyRegion()).gets(causal, on(test.read), test.want)
				s.settlesOn(on(test.read), test.want)
			}
		}
	})
}
