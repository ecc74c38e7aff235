package recovery

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// HostID identifies the computer that a node runs on. It outlasts a reboot and a new disk.
// A host keeps one memento for a name, so a new life of that name on the same host has ended the earlier one.
type HostID uint64

// Hosting says on which host a machine's name last took a vote.
type Hosting struct {
	Machine topology.NodeID
	Host    HostID
}

// Hosts has at most one Hosting for each machine. It is a value, and no method changes one in place.
type Hosts []Hosting

// Of returns a machine's host. Logs of data folder 10 name none.
func (h Hosts) Of(machine topology.NodeID) (host HostID, known bool) {
	for _, hosting := range h {
		if hosting.Machine == machine {
			return hosting.Host, true
		}
	}
	return 0, false
}

// With returns the later hosts, and these for all other machines.
func (h Hosts) With(later Hosts) Hosts {
	kept := h.Only(func(machine topology.NodeID) bool {
		_, superseded := later.Of(machine)
		return !superseded
	})
	return append(kept, later...)
}

// Only returns the hosts of some machines.
func (h Hosts) Only(wanted func(topology.NodeID) bool) (kept Hosts) {
	for _, hosting := range h {
		if wanted(hosting.Machine) {
			kept = append(kept, hosting)
		}
	}
	return kept
}

// Equal reports whether both have the same machines on the same hosts, in any order.
func (h Hosts) Equal(other Hosts) bool {
	missing := func(hosting Hosting) bool { return !slices.Contains(other, hosting) }
	return len(h) == len(other) && !slices.ContainsFunc(h, missing)
}

// differ reports whether a machine is known to have been on another host than this one.
func (h Hosts) differ(machine topology.NodeID, host HostID) bool {
	last, known := h.Of(machine)
	return known && last != host
}

// Encode writes the hosts.
func (h Hosts) Encode(w *wire.Writer) {
	w.Count(len(h))
	for _, hosting := range h {
		w.Uint(uint64(hosting.Machine))
		w.Fixed(uint64(hosting.Host))
	}
}

// DecodeHosts reads what Encode wrote.
func DecodeHosts(r *wire.Reader) (hosts Hosts) {
	for count := r.Count(); count > 0 && r.More(); count-- {
		hosts = append(hosts, Hosting{topology.NodeID(r.Uint()), HostID(r.Fixed())})
	}
	return hosts
}

// hostsFollow opens a History or a Register that names hosts. One that names none, as all in data folder 10,
// opens with the count of its unclean recoveries, which is at most mostUncleanTerms.
const hostsFollow = 0x7f

func encodeOpening(w *wire.Writer, hosts Hosts) {
	if len(hosts) > 0 {
		w.Byte(hostsFollow)
		hosts.Encode(w)
	}
}

func decodeOpening(r *wire.Reader) Hosts {
	ahead := *r
	if ahead.Byte() != hostsFollow {
		return nil
	}
	*r = ahead
	return DecodeHosts(r)
}
