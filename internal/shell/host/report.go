package host

import (
	"fmt"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/shell/console"
	"github.com/quayside/tidemark/internal/shell/monitor"
	"github.com/quayside/tidemark/internal/sys/release"
	"github.com/quayside/tidemark/internal/sys/resident"
)

// startMonitor opens the admin address, if there is one. It comes before all
// else, so that a node that cannot finish starting can still be asked why.
func (h *host) startMonitor() (stop func() error, err error) {
	if h.addresses.Admin == "" {
		return func() error { return nil }, nil
	}
	listener, err := listen("metrics and the console", h.bound.Admin)
	if err != nil {
		return nil, err
	}
	return monitor.Serve(listener, monitor.Config{
		Address: h.addresses.Admin, Report: h.report, Logger: h.Logger, Callers: h.descriptors.adminCallers,
		Gate:           monitor.Gate{Guard: &h.guard, Keyring: h.keyring, Logger: h.Logger.With("port", "admin")},
		Console:        console.New(console.Config{Members: h.members}),
		KeylessConsole: console.New(console.Config{Members: h.members, Keyless: true}),
	}), nil
}

func (h *host) members() []admin.Member {
	if !h.started.Load() {
		return admin.MembersOf(h.Config.NewMap())
	}
	return admin.MembersOf(h.layout.Load())
}

// status answers TIDEMARK STATUS.
func (h *host) status() (string, error) {
	report := h.report()
	if report.Phase != admin.Running && report.DiskHung() {
		return "", fmt.Errorf("this node is %s, and %s", report.Phase, report.DescribeHang())
	} else if report.Phase != admin.Running {
		return "", fmt.Errorf("this node is %s", report.Phase)
	}
	return encode(report)
}

// report says what it can in any phase, and does not wait for a core that has stalled.
func (h *host) report() admin.Report {
	report := admin.Report{Phase: admin.Starting, CPUSeconds: cpuSeconds(), ResidentBytes: resident.Bytes(), Requests: h.meter.Read()}
	if h.started.Load() {
		usage := h.diskUsage.Load()
		report.Disk = admin.Disk{FreeBytes: usage.freeBytes, TotalBytes: usage.totalBytes, UnwrittenBytes: usage.unwrittenBytes}
		report.Disk.StoredBytes = usage.storedBytes
		report.Disk.Sublevels = h.state.Shape().Sublevels
		report.Disk.HungMilliseconds = h.watchdog.hungFor().Milliseconds()
		if struck := h.struck.Load(); struck != nil {
			report.SetAside = *struck
		}
		if damaged := h.damaged.Load(); damaged != nil {
			report.Damaged = *damaged
		}
		report.Erasure = h.eraser.describe()
		report.Withdrawn = h.watchdog.withdrawn()
		report.Rack = h.layout.Load().Nodes[h.self].Rack
		report.Copies = h.layout.Load().Copies(h.self)
		report.MapNodes, report.MapIndex = len(h.layout.Load().Nodes), int(h.self)
		report.Support = topology.Support{Newest: version.Newest, Floor: h.keeper.SavedFloor()}
		report.DiskFull = h.diskFull.Load()
		report.Work = h.work()
		report.Phase = h.askCore(&report)
	}
	report.Name, report.Region = h.Name, h.addresses.Region
	report.Build = release.Current()
	report.Removed = h.removal.removed.Load()
	report.Host = h.computer
	report.LocalDisk = h.addresses.LocalDisk
	report.StartedAt = h.loop.origin
	report.LogLinesDropped = h.LogQueue.Dropped()
	report.Local = h.Identity != nil
	expiry := h.certificateExpiry()
	report.CertificateExpires = expiry.At
	report.AuthorityExpiresFirst = expiry.OfAuthority
	return report
}

func (h *host) work() admin.Work {
	work := admin.Work{ClientLoops: h.frontUsage()}
	for _, l := range h.lanes {
		work.Lanes = append(work.Lanes, l.loop.reactor.Usage())
	}
	work.Frames, work.FrameBytes = h.endpoint.Sent()
	work.Commits, work.CommitTime = h.log.Commits()
	return work
}

func (h *host) askCore(report *admin.Report) admin.Phase {
	parts := make([]status.Node, len(h.lanes))
	answered := h.tryLanes(func(core *node.Node) { parts[core.Lane()] = core.Status() })
	switch {
	case answered:
		report.Node = node.JoinStatus(parts)
		report.Counters["frames_malformed"] = h.malformed.Load()
		report.Counters["frames_dropped"] = h.endpoint.Dropped()
		return admin.Running
	case h.loop.halted.Load():
		return admin.Stopping
	}
	return admin.Stalled
}
