package world

import (
	"os"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/harness/replay"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// recordInto is empty except while fixtures are being made.
var recordInto = os.Getenv(replay.FolderVariable)

type logName struct {
	peers.Address
	region hlc.Region // zero for a strong log
}

func (l *lane) recordLogs() {
	b := l.boot
	if recordInto == "" {
		return
	}
	w := b.machine.world
	if w.recorders == nil {
		w.recorders = map[logName]*replay.Recorder{}
	}
	l.node.OnApply = func(address peers.Address, before raftlog.Point, entry *raftpb.Entry) {
		name := logName{Address: address}
		if address.Channel == peers.RegionalLog {
			name.region = b.machine.Region
		}
		if w.recorders[name] == nil {
			w.recorders[name] = &replay.Recorder{Log: replay.Log{
				Strong: address.Channel == peers.StrongLog, Region: name.region, OnceWindow: w.Limits.OnceWindow, TraceLife: w.Limits.TraceLife,
				DigestKey: w.digestKey,
			}}
		}
		w.recorders[name].Note(before, entry)
	}
}

// SaveLogs keeps the run's logs, if it was asked to record them.
func (w *World) SaveLogs() {
	for name, recorder := range w.recorders {
		if err := recorder.Save(recordInto); err != nil {
			w.Failf("a log cannot be saved", "%+v: %v", name, err)
		}
	}
}
