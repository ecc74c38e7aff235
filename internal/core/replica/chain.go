package replica

import (
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/command"
)

// linksFetchedAhead bounds the keys that one call has fetched for links that must wait.
const linksFetchedAhead = 32

// withLinks adds to a call's encoded write as many of its links as have nothing to wait for. The first that has comes
// back as a request of its own, so waiting and refusing are left to the path of a single write.
func (r *Replica) withLinks(c *Call, write []byte) (encoded []byte, chained bool) {
	if len(c.Chain) == 0 {
		return write, false
	}
	if _, anyOpen := r.regional.Gaps(); anyOpen { // each key must then be checked against the strong log
		return write, false
	}
	writes := append(make([][]byte, 0, 1+len(c.Chain)), write)
	link := c.Link(0)
	heard := r.listener.heardForLink(c)
	for index := range c.Chain {
		link.Command = c.Chain[index]
		if !r.admitLink(&link) {
			r.fetchLinks(c.User, c.Chain[index:])
			break
		}
		writes = append(writes, regional.WithHeard(regional.Write(&link, r.Peers.Version()), heard, r.Peers.Version()))
	}
	if len(writes) == 1 {
		return write, false
	}
	r.Counters["writes that shared a command"] += uint64(len(writes))
	return regional.Chain(writes), true
}

// admitLink pays for a link, if it passes the checks that depend on a write's key.
func (r *Replica) admitLink(link *command.Request) bool {
	keys := r.regional.Table()
	if link.LeastVersion() > r.Peers.Version() || r.Cluster.ShardOf(link.Key) != r.shard || !keys.Knows(link.Key) {
		return false
	}
	if r.CheckWrite != nil && r.CheckWrite(link) != nil {
		return false
	}
	cost := evaluate.WriteCost(&link.Command) + evaluate.HeldCost(r.toPrice(&link.Command), &link.Command)
	share := r.Rations.of(link, cost)
	if !share.affords() {
		return false
	}
	share.spend(cost)
	return true
}

// fetchLinks sends for keys that are only on the disk, so that the next chain does not end at each of them.
func (r *Replica) fetchLinks(user string, links []command.Command) {
	keys := r.regional.Table()
	for index := range min(len(links), linksFetchedAhead) {
		if key := links[index].Key; r.Cluster.ShardOf(key) == r.shard && !keys.Knows(key) {
			keys.FetchForWrite(r.State, user, key, func() {})
		}
	}
}

// answerLinks returns the responses to the links that have just been applied, given the past after the first write.
func (r *Replica) answerLinks(c *Call, past command.Past) []command.Response {
	outcomes := r.regional.LinkOutcomes()
	responses := make([]command.Response, len(outcomes))
	for index, outcome := range outcomes {
		link := c.Link(index)
		link.Past = past
		responses[index] = r.answer(&link, outcome.Reply, outcome.Vector)
		past = responses[index].Past
	}
	return responses
}
