// Package metrics owns the names under which Prometheus sees a node's report.
//
// It keeps no state and does nothing between scrapes. The number of series
// does not grow with the cluster, its shards or its keys.
package metrics

import (
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/meter"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// mostScrapes may run at once. More get 503.
const mostScrapes = 4

// namedCounters have a metric of their own, which exists before its first
// event so that a rate does not miss it. The rest share tidemark_events_total.
var namedCounters = map[string]struct{ name, help string }{
	"requests forwarded":                  {"forwards_total", "Requests passed to another node of the region."},
	"tokens that waited for the frontier": {"frontier_waits_total", "Requests that waited for another region's writes."},
	"reads that waited at the leader":     {"cover_waits_total", "Reads that waited for the leader to cover their token."},
	"reads from disk":                     {"disk_reads_total", "Reads whose key was not in the cache."},
	"requests shed":                       {"shed_total", "Requests refused for lack of room or time."},
	"keys expired":                        {"keys_expired_total", "Keys that this node has marked as expired."},
	"expired keys reclaimed":              {"keys_reclaimed_total", "Expired keys that this node has deleted."},
	"reads that waited for an expiry":     {"expiry_waits_total", "Reads that waited for an overdue key to expire."},
	"elections won":                       {"elections_total", "Times that this node became a log's leader."},
	"handovers":                           {"handovers_total", "Times that this node offered a log's leadership to another."},
	"frames_dropped":                      {"frames_dropped_total", "Frames for other nodes that were given up."},
}

// Handler serves the metrics of the node that report describes, and of its process.
func Handler(report func() admin.Report) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector(report), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: mostScrapes})
}

type collector func() admin.Report

// Describe declares nothing, since which metrics exist depends on how far the node has started.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(into chan<- prometheus.Metric) {
	report := c()
	s := scrape{into, report.Name, report.Region}
	const ready = "1 if the node is ready for reads and writes at this level."
	s.gauge("ready", ready, truth(report.Obstacle(command.Causal) == ""), "level", "causal")
	s.gauge("ready", ready, truth(report.Obstacle(command.Strong) == ""), "level", "strong")
	s.gauge("stalled", "1 if the node's core has stopped taking events, as on a stuck disk.", truth(report.Phase == admin.Stalled))
	s.gauge("build_info", "Always 1. Its labels say which program the node runs.", 1, "release", report.Release, "commit", report.Commit)
	s.gauge("start_time_seconds", "When the node last started. Unlike the process's, it changes when the node restarts itself.",
		float64(report.StartedAt.Unix()))
	s.counter("log_lines_dropped_total", "Lines that the log's destination was too slow for, or refused.", report.LogLinesDropped)
	s.requests(report.Requests)
	if expires := report.CertificateExpires; !expires.IsZero() {
		s.gauge("certificate_expiry_timestamp_seconds", "When the node's certificate, or an authority above it, runs out.", float64(expires.Unix()))
	}
	if report.Phase == admin.Starting {
		return
	}
	s.disk(report)
	s.work(report.Work)
	if report.Phase == admin.Running {
		s.surroundings(report.Node)
		s.replicas(report.Replicas)
		s.logs("regional", report.Node, func(replica status.Replica) status.Group { return replica.Regional })
		s.logs("strong", report.Node, func(replica status.Replica) status.Group { return replica.Strong })
		s.lag(report.Node)
		s.counters(report.Counters)
	}
}

// scrape labels every series with its node, so that rules need no help from the scraper's configuration.
type scrape struct {
	into         chan<- prometheus.Metric
	node, region string
}

func (s scrape) requests(readings []meter.Reading) {
	for _, reading := range readings {
		buckets, within := map[float64]uint64{}, uint64(0)
		for index, bound := range meter.Bounds {
			within += reading.Buckets[index]
			buckets[bound.Seconds()] = within
		}
		s.into <- prometheus.MustNewConstHistogram(
			s.describe("request_duration_seconds", "Time from reading a request to sending its reply.", "level", reading.Level, "kind", reading.Kind),
			reading.Requests(), float64(reading.Microseconds)/1e6, buckets)
		s.waits(reading)
		for index, class := range meter.Failures {
			s.counter("request_failures_total", "Requests that failed through no fault of the client.", reading.Failures[index],
				"level", reading.Level, "kind", reading.Kind, "error", string(class))
		}
	}
}

func (s scrape) disk(report admin.Report) {
	s.gauge("disk_free_bytes", "Room left on the data folder's disk.", float64(report.Disk.FreeBytes))
	s.gauge("disk_size_bytes", "Size of the data folder's disk.", float64(report.Disk.TotalBytes))
	s.gauge("disk_stored_bytes", "What the node's stores take of that disk.", float64(report.Disk.StoredBytes))
	if keys, known := report.Keys(); known {
		s.gauge("keys", "Keys in the shards that the node holds. It is missing while any of them is being counted.", float64(keys))
	}
	s.gauge("disk_sublevels", "The newest files of the state that wait for a merge. Past 40, merging is behind.",
		float64(report.Disk.Sublevels))
	s.gauge("disk_unwritten_bytes", "Writes that are queued and not yet durable.", float64(report.Disk.UnwrittenBytes))
	s.gauge("disk_hung_seconds", "How long a write or a read has waited with no answer from the disk.",
		float64(report.Disk.HungMilliseconds)/1e3)
	if !report.Erasure.Deadline.IsZero() {
		s.gauge("erasure_overdue", "1 if the node's files may have values that were deleted more than erase_within ago.", truth(report.Erasure.Overdue))
	}
	s.gauge("disk_full", "1 if writes are refused because the disk is full or stuck.", truth(report.DiskFull))
}

func (s scrape) surroundings(node status.Node) {
	s.gauge("unwell", "1 if the node is avoiding leadership.", truth(node.Unwell != ""))
	s.gauge("silent_peers", "Nodes that this one expects to hear from and does not.", float64(len(node.Silent)))
	s.gauge("relayed_peers", "Nodes that this one hears only by way of another.", float64(len(node.Relayed)+len(node.RelayedAbroad)))
	for region, linked := range node.Linked {
		s.gauge("region_linked", "1 if this node has a working direct link with any node of that region.", truth(linked), "to", region)
	}
	s.gauge("clock_error_seconds", "How far the wall clock is ahead of the peers' clocks, beyond what delay can explain.",
		float64(node.ClockErrorMilliseconds)/1e3)
	s.gauge("lanes", "Threads that the node divides its shards among.", float64(node.Lanes))
	s.gauge("requests_in_progress", "Requests that are waiting for something. A large one counts as several.", float64(node.InProgress))
	s.gauge("blocked_reads", "Reads that are waiting in BLOCK.", float64(node.Blocked))
	for store, microseconds := range node.SyncMicroseconds {
		s.gauge("disk_sync_seconds", "Moving average of the time for a write to become durable.", float64(microseconds)/1e6, "store", store)
	}
}

func (s scrape) replicas(replicas []status.Replica) {
	var backlogBytes, largestBacklog, repairing, held, kept float64
	for _, replica := range replicas {
		backlogBytes += float64(replica.BacklogBytes)
		largestBacklog = max(largestBacklog, float64(replica.BacklogBytes))
		repairing += truth(replica.Repairing)
		if replica.Strong.Role == "leader" {
			held += float64(replica.ReservationsHeld)
			kept += float64(replica.ReservationsKept)
		}
	}
	const reservations = "Reservations in the strong logs that this node leads, so that the sum is the cluster's."
	s.gauge("reservations", reservations, held, "state", "held")
	s.gauge("reservations", reservations, kept, "state", "kept")
	s.gauge("replicas", "Shards that this node holds.", float64(len(replicas)))
	s.gauge("replicas_repairing", "Shards that are being checked or rebuilt from other regions.", repairing)
	s.gauge("backlog_bytes", "Writes kept for regions that lack them.", backlogBytes)
	s.gauge("largest_backlog_bytes", "The largest backlog of any one shard, which is what backlog_kib limits if it is set.", largestBacklog)
}

// lag and logs leave out what a node that is apart thinks of its region, since the alerts take the worst of those.
func (s scrape) lag(node status.Node) {
	s.gauge("apart", "1 if this node is hung or isolated, and so cannot speak for its region.", truth(node.Apart))
	if node.Apart {
		return
	}
	for origin, milliseconds := range node.BehindMilliseconds {
		s.gauge("frontier_lag_seconds", "How far this region trails the origin region's writes, or how long that has been silent.",
			float64(milliseconds)/1e3, "origin", origin)
	}
}

func (s scrape) logs(kind string, node status.Node, of func(status.Replica) status.Group) {
	var led, leaderless, blocked float64
	for _, replica := range node.Replicas {
		group := of(replica)
		led += truth(group.Role == "leader")
		leaderless += truth(group.Leader == "")
		blocked += truth(len(group.WaitingFor) > 0 || group.AwaitsRegions)
	}
	s.gauge("logs_led", "Logs that this node leads.", led, "log", kind)
	if node.Apart {
		return
	}
	s.gauge("logs_leaderless", "Logs of which this node knows no leader.", leaderless, "log", kind)
	s.gauge("logs_blocked", "Logs that wait for a machine to return or be struck.", blocked, "log", kind)
}

func (s scrape) counters(counts map[string]uint64) {
	for event, metric := range namedCounters {
		s.counter(metric.name, metric.help, counts[event])
	}
	for event, count := range counts {
		if _, named := namedCounters[event]; !named {
			s.counter("events_total", "Other events, by name.", count, "event", strings.ReplaceAll(event, " ", "_"))
		}
	}
}

func (s scrape) gauge(name, help string, value float64, labels ...string) {
	s.into <- prometheus.MustNewConstMetric(s.describe(name, help, labels...), prometheus.GaugeValue, value)
}

func (s scrape) counter(name, help string, value uint64, labels ...string) {
	s.into <- prometheus.MustNewConstMetric(s.describe(name, help, labels...), prometheus.CounterValue, float64(value))
}

// describe takes labels as names and values in turn.
func (s scrape) describe(name, help string, labels ...string) *prometheus.Desc {
	fixed := prometheus.Labels{"node": s.node, "region": s.region}
	for ; len(labels) > 0; labels = labels[2:] {
		fixed[labels[0]] = labels[1]
	}
	return prometheus.NewDesc("tidemark_"+name, help, nil, fixed)
}

func truth(is bool) float64 {
	if is {
		return 1
	}
	return 0
}
