package replica

import (
	"github.com/quayside/tidemark/internal/model/command"
)

var errRedoing = command.Errorf(command.NoQuorum, "a region is bringing back writes from disks that have returned; retry, or run tidemark status")

// redoer has the writes that a recovery went on without made again, in rounds (see regional/redo.go). It runs on the regional leader.
type redoer struct {
	*shardLogs
	mayWrite func() bool
	round    task
}

func (d *redoer) tick() {
	if !d.regional.Redoing() {
		return
	}
	d.Peers.Work()
	for _, origin := range d.region.Others() {
		d.Frontier.Want(origin, d.regional.Position(d.region).Epoch)
	}
	// There is no rest between rounds, since the shard's clients wait for the whole redo.
	if d.round.running || !d.regional.MayRedo() || !d.mayWrite() || d.unvetted() {
		return
	}
	d.start(&d.round, recoveryWork, d.regionalLog, d.regional.Redo(d.takesWeakerWrites), func() {
		d.Counters["writes of redos"] += uint64(d.regional.Outcome().Keys)
	})
}

func (d *redoer) takesWeakerWrites(key []byte) bool {
	write := command.Request{Level: command.Causal, Command: command.Command{Operation: command.Delete, Key: key}}
	return d.CheckWrite == nil || d.CheckWrite(&write) == nil
}

// awaitsRedo reports whether a request must wait until the shard shows the whole of a redo.
func (l *shardLogs) awaitsRedo(request *command.Request) bool {
	switch {
	case !l.regional.AmidRedo():
		return false
	// Only this region has acknowledged the lost writes. Another's may not show here for as long as that is cut off.
	case request.SeesRegion() && l.regional.AmidOwnRedo():
		return true
	case request.Level != command.Strong && request.Operation.Writes() && l.regional.Redoing():
		return true
	case !request.NeedsPast():
		return false
	case request.Operation.SpansShard():
		return true
	}
	return l.regional.AwaitsRedo(request.Past.Vector) || l.regional.AwaitsRedo(l.regional.Record(request.Key).Vector())
}
