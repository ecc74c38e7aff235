package dev

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/sys/durable"
)

// FaultUsage lists the faults.
const FaultUsage = `  cut REGION [OTHER]   cut a region off from both others, or from OTHER alone
  isolate NODE         cut a node off from all other nodes; clients still reach it
  sever NODE OTHER     cut two nodes off from each other
  hang NODE            make every write to a node's stores wait
  slow NODE 500us      make each read of a node's stored keys take this much longer
  lag NODE 2s          make all that a node hears from other nodes come this late
  skew NODE -500ms     put a node's wall clock off by this much
  heal                 end all of the above
  pause NODE 500ms     SIGSTOP, then SIGCONT
  stop NODE            SIGTERM: the node hands over what it leads, and exits
  kill NODE            SIGKILL
  crash NODE           the same, and its machine reboots: it loses its memento and its uptime
  start NODE           start a node on whatever its data folder now holds`

const maxControlBytes = 64 << 10

// controlPoint is the content of control.json. The key is new at each start,
// so only someone who can read the folder can break the cluster, and a stale
// folder cannot break another cluster that now has its ports.
type controlPoint struct {
	Address string `json:"address"`
	Key     string `json:"key"`
}

type faultRequest struct {
	Key   string   `json:"key"`
	Words []string `json:"words"`
}

func (c *Cluster) serveControl() error {
	control := controlPoint{c.options.address(controlPorts, 0), rand.Text()}
	listener, err := net.Listen("tcp", control.Address)
	if err != nil {
		return fmt.Errorf("%w; choose another --port", err)
	}
	routes := http.NewServeMux()
	routes.Handle("/", c.console())
	routes.HandleFunc("POST /{$}", func(reply http.ResponseWriter, request *http.Request) {
		var asked faultRequest
		err := json.NewDecoder(io.LimitReader(request.Body, maxControlBytes)).Decode(&asked)
		if err != nil || subtle.ConstantTimeCompare([]byte(asked.Key), []byte(control.Key)) != 1 {
			http.Error(reply, "this folder's cluster is not running, and another has its ports", http.StatusForbidden)
		} else if err := c.inject(asked.Words); err != nil {
			http.Error(reply, err.Error(), http.StatusBadRequest)
		}
	})
	c.control = &http.Server{ReadTimeout: 10 * time.Second, Handler: routes}
	go c.control.Serve(listener)
	content, err := json.Marshal(control)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(c.dir, controlFile), content)
}

func (c *Cluster) inject(words []string) error {
	is := func(count int, verbs ...string) bool { return len(words) == count && slices.Contains(verbs, words[0]) }
	switch {
	case is(1, "heal"):
		c.board.Heal()
		return nil
	case is(2, "cut"), is(3, "cut"):
		return c.cut(words[1:])
	case is(3, "sever"):
		return c.sever(words[1], words[2])
	case is(2, "isolate", "hang", "stop", "kill", "crash", "start"):
		return c.injectAt(words[0], words[1], 0)
	case is(3, "slow", "lag", "skew", "pause"):
		duration, err := time.ParseDuration(words[2])
		if err != nil || duration < 0 && words[0] != "skew" {
			return fmt.Errorf("%s needs a duration such as 2s or 500ms, not %q", words[0], words[2])
		}
		return c.injectAt(words[0], words[1], duration)
	}
	return fmt.Errorf("%q is not a fault; these are:\n%s", strings.Join(words, " "), FaultUsage)
}

func (c *Cluster) cut(names []string) error {
	var sides []hlc.Region
	for _, name := range names {
		region := slices.Index(regions[:], name)
		if region < 0 {
			return fmt.Errorf("there is no region %q; there are %s", name, strings.Join(regions[:], ", "))
		}
		sides = append(sides, hlc.Region(region))
	}
	if len(sides) == 2 && sides[0] == sides[1] {
		return fmt.Errorf("a region cannot be cut off from itself; use isolate for one node")
	}
	for _, other := range sides[0].Others() {
		if len(sides) == 1 || other == sides[1] {
			c.board.Cut(sides[0], other)
		}
	}
	return nil
}

func (c *Cluster) find(name string) (topology.NodeID, error) {
	id := c.layout.Find(name)
	if id == topology.Nobody {
		return id, fmt.Errorf("there is no node %q; %s lists them", name, filepath.Join(c.dir, clusterFile))
	}
	return id, nil
}

func (c *Cluster) sever(name, otherName string) error {
	one, err := c.find(name)
	if err != nil {
		return err
	}
	other, err := c.find(otherName)
	if err != nil {
		return err
	}
	if one == other {
		return fmt.Errorf("a node cannot be severed from itself; name two")
	}
	c.board.Sever(one, other)
	return nil
}

func (c *Cluster) injectAt(verb, name string, duration time.Duration) error {
	id, err := c.find(name)
	if err != nil {
		return err
	}
	switch running := c.process(id); verb {
	case "isolate":
		c.board.Isolate(id)
	case "hang":
		c.board.Hang(id)
	case "slow":
		c.board.Slow(id, duration)
	case "lag":
		c.board.Lag(id, duration)
	case "skew":
		c.board.Skew(id, duration)
	case "start":
		return c.start(id)
	case "stop":
		if running != nil {
			running.stop()
		}
	case "kill", "crash":
		if running != nil {
			running.kill()
		}
		if verb == "crash" {
			return c.reboot(name)
		}
	case "pause":
		if running == nil {
			return fmt.Errorf("%s is not running, so it cannot be paused", name)
		}
		running.pause(duration)
	}
	return nil
}
