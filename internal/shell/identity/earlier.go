package identity

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/shell/transport"
)

// UpgradeAdvice tells an operator the two ways from a version that this release does not run.
var UpgradeAdvice = fmt.Sprintf("either upgrade the cluster to version %d with a release that runs both, "+
	"or stop every node before you start any on this release", version.Oldest)

// refuseEarlierCluster fails if any node still serves a cluster at a version that this release does not run.
// It must come before anything is saved, since a save raises the folder's floor, and the earlier release could then
// not be put back.
//
// The handshake alone would not do. A peer that can also run version.Oldest would take this node's frames, and so be
// raised to that version without the checks of `tidemark upgrade`.
func (k *Keeper) refuseEarlierCluster(ctx context.Context, dial transport.DialFunc, cluster *Identity) error {
	if cluster.Map.Gate.Active >= version.Oldest {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	names := make([]string, len(k.config.Nodes))
	var asking sync.WaitGroup
	for index, node := range k.config.Nodes {
		asking.Go(func() {
			if node.Name != k.name && servesEarlierVersion(ctx, dial, node, cluster.ID) {
				names[index] = node.Name
			}
		})
	}
	asking.Wait()
	names = slices.DeleteFunc(names, func(name string) bool { return name == "" })
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("this release runs %v, and %s still run an earlier version; nothing was changed in %s; %s",
		version.Runs(), strings.Join(names, ", "), k.folder, UpgradeAdvice)
}

// servesEarlierVersion is false for a node that does not answer. The handshake deals with that one if it returns.
func servesEarlierVersion(ctx context.Context, dial transport.DialFunc, node config.Node, cluster string) bool {
	reply, err := transport.AskEarlierRelease(ctx, dial, node.Name, node.Peer, json.RawMessage("{}"))
	if err != nil {
		return errors.Is(err, transport.ErrOtherProtocol)
	}
	var theirs Identity
	if err := json.Unmarshal(reply.Answer, &theirs); err != nil {
		return false
	}
	return theirs.ID == cluster && theirs.Map != nil && theirs.Map.Gate.Active < version.Oldest
}
