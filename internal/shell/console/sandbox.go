package console

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// A larger batch of requests is refused.
const (
	mostRequests   = 32
	mostBatchBytes = 64 << 10
)

// Sandbox is a cluster that the page may write to and break.
type Sandbox interface {
	// Cut cuts a region off from both others.
	Cut(region string) error
	Heal()
	// Cuts lists the pairs of regions whose link is cut.
	Cuts() [][2]string
}

// trial is a request that the page makes as a client in some region.
type trial struct {
	Region string   `json:"region"`
	Level  string   `json:"level"`
	Token  string   `json:"token"`
	Words  []string `json:"words"`
}

type outcome struct {
	Reply        string  `json:"reply"`
	Token        string  `json:"token,omitempty"`
	Error        string  `json:"error,omitempty"`
	Milliseconds float64 `json:"ms"`
}

func (c *console) cut(reply http.ResponseWriter, request *http.Request) {
	if err := c.Sandbox.Cut(request.PathValue("region")); err != nil {
		http.Error(reply, err.Error(), http.StatusBadRequest)
	}
}

// requests runs a batch of trials at once, since a browser would queue all but a few.
func (c *console) requests(reply http.ResponseWriter, request *http.Request) {
	var trials []trial
	if err := json.NewDecoder(http.MaxBytesReader(reply, request.Body, mostBatchBytes)).Decode(&trials); err != nil || len(trials) > mostRequests {
		http.Error(reply, fmt.Sprintf("send a JSON list of at most %d requests", mostRequests), http.StatusBadRequest)
		return
	}
	members, outcomes := c.Members(), make([]outcome, len(trials))
	var trying sync.WaitGroup
	for index, asked := range trials {
		trying.Go(func() { outcomes[index] = asked.run(request.Context(), members) })
	}
	trying.Wait()
	writeJSON(reply, outcomes)
}

// run uses the region's first node that takes a connection.
func (t trial) run(ctx context.Context, members []admin.Member) outcome {
	// With a level in front, only a data command can follow.
	if !slices.Contains([]string{command.Eventual.String(), command.Causal.String(), command.Strong.String()}, t.Level) {
		return outcome{Error: "ERR the level must be EVENTUAL, CAUSAL or STRONG"}
	}
	for _, member := range members {
		if member.Region != t.Region {
			continue
		}
		began := time.Now()
		reply, err := admin.Call(ctx, member.Address, append([]string{t.Level, t.Token}, t.Words...)...)
		took := milliseconds(time.Since(began))
		if failure, is := errors.AsType[*net.OpError](err); is && failure.Op == "dial" {
			continue
		} else if err != nil {
			return outcome{Error: err.Error(), Milliseconds: took}
		}
		return outcome{Reply: reply.Elements[0].String(), Token: reply.Elements[1].String(), Milliseconds: took}
	}
	return outcome{Error: fmt.Sprintf("NOQUORUM no node of region %q is running", t.Region)}
}
