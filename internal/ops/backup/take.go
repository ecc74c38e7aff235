package backup

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

// mostAttempts bounds how often a backup starts from the beginning, which it must if it loses a node that it reads.
const mostAttempts = 3

// fetchingBytes is shared among the shards' pages. A node begins each page with a search of every run, so a few shards need
// large ones to keep a backup busy.
const fetchingBytes = 32 << 20

// Options says where a backup is read from. Both are names of regions, and may be empty.
type Options struct {
	// Region is the one that is read. The default is the first.
	Region string
	// Without is not asked, so its latest causal and eventual writes may be missing.
	Without string
}

// Take writes a backup to a new or empty folder, while the cluster serves.
func (c *Cluster) Take(ctx context.Context, folder string, options Options) (archive.Manifest, error) {
	source, asked, err := c.choose(options)
	if err != nil {
		return archive.Manifest{}, err
	}
	release, err := archive.Create(folder)
	if err != nil {
		return archive.Manifest{}, err
	}
	defer release()
	began := time.Now()
	manifest := archive.Manifest{Format: archive.SecondFormat, Region: c.layout.Regions[source], Absent: options.Without}
	acknowledged, err := c.markFor(ctx, source, asked)
	if err != nil {
		return manifest, err
	}
	var delay time.Duration
	if delay, manifest.Began, err = c.chooseDates(ctx, source); err != nil {
		return manifest, err
	}
	manifest.Began = manifest.Began.Add(-time.Since(began))
	for count := 1; ; count++ {
		current := &attempt{Cluster: c, source: source, asked: asked, session: rand.Uint64(), delay: delay, parts: service.EachPart}
		err := current.run(ctx, folder, acknowledged, &manifest)
		if err == nil {
			return manifest, archive.Complete(folder, manifest)
		} else if count == mostAttempts || ctx.Err() != nil {
			return manifest, fmt.Errorf("%w\nThe backup is incomplete; remove %s", err, folder)
		}
		c.Progress("starting again: %v", err)
	}
}

// markFor marks the asked regions, at a time when streams alone can bring source all that they have.
func (c *Cluster) markFor(ctx context.Context, source hlc.Region, asked []hlc.Region) (hlc.Vector, error) {
	for began := time.Now(); ; {
		acknowledged, byShard, err := c.mark(ctx, asked)
		if err != nil {
			return acknowledged, fmt.Errorf("%w\nSee tidemark status. If one region is down or cut off, leave it out with --without", err)
		}
		shard := slices.IndexFunc(byShard, func(l lineages) bool { return l.needsRepair(source, asked) })
		if shard < 0 {
			return acknowledged, nil
		}
		select {
		case <-ctx.Done():
		case <-time.After(retryPause):
		}
		if time.Since(began) > patience || ctx.Err() != nil {
			return acknowledged, fmt.Errorf("%s may lack writes to shard %d that another region has, until they have compared or repaired their copies; "+
				"try again later, or read another with --region", c.layout.Regions[source], shard)
		}
	}
}

// needsRepair reports whether source may lack writes that another of the asked regions has, and no stream carries.
func (l lineages) needsRepair(source hlc.Region, asked []hlc.Region) bool {
	for _, region := range asked {
		for origin, theirs := range l[region] {
			ours := l[source][origin]
			if !slices.Contains(asked, hlc.Region(origin)) {
				ours.Epoch = theirs.Epoch // an absent region may have told only one of its unclean recovery
			}
			if ours.MayLack(theirs) {
				return true
			}
		}
	}
	return false
}

func (c *Cluster) choose(options Options) (source hlc.Region, asked []hlc.Region, err error) {
	asked = allRegions()
	if options.Without != "" {
		absent, err := c.region(options.Without)
		if err != nil {
			return 0, nil, err
		}
		asked = slices.Delete(asked, int(absent), int(absent)+1)
	}
	if options.Region == "" {
		return asked[0], asked, nil
	} else if options.Region == options.Without {
		return 0, nil, fmt.Errorf("%s cannot be both read and left out", options.Region)
	}
	source, err = c.region(options.Region)
	return source, asked, err
}

// attempt reads one replica of each shard of the source region.
type attempt struct {
	*Cluster
	source  hlc.Region
	asked   []hlc.Region
	session uint64
	frozen  []topology.NodeID // by shard
	delay   time.Duration     // of every date
	// pageBytes is zero for the usual size. That suits an export, which repeats the page in hand after a failure.
	pageBytes int
	parts     service.Parts

	keepAlives keepAlives
}

// run freezes the shards, which happens at different moments, and then brings
// them all forward to the least vector that includes every image.
func (a *attempt) run(ctx context.Context, folder string, acknowledged hlc.Vector, into *archive.Manifest) (err error) {
	a.frozen = make([]topology.NodeID, len(a.layout.Shards))
	a.pageBytes = fetchingBytes / len(a.frozen)
	defer a.release(context.WithoutCancel(ctx))
	acknowledged, err = a.watchReservations(ctx, acknowledged)
	if err != nil {
		return err
	}
	into.Cut, err = a.eachShard(ctx, func(ctx context.Context, shard topology.ShardID) (hlc.Vector, error) {
		nodes := []topology.NodeID{a.frozen[shard]}
		reply, err := a.askToInclude(ctx, nodes, service.Freeze, shard, acknowledged)
		return reply.Vector, err
	})
	if err != nil {
		return err
	}
	a.Progress("reading %d shards in %s", len(a.frozen), a.layout.Regions[a.source])
	into.Parts = make([]archive.Part, len(a.frozen))
	fallShort := make([]bool, len(a.frozen))
	reservations := make([][]archive.Part, len(a.frozen))
	_, err = a.eachShard(ctx, func(ctx context.Context, shard topology.ShardID) (_ hlc.Vector, err error) {
		fallShort[shard], err = a.cut(ctx, shard, into.Cut)
		if err == nil {
			into.Parts[shard], err = archive.WritePart(folder, int(shard), a.pages(ctx, service.Read, shard, ""))
		}
		if err == nil {
			reservations[shard], err = a.readReservations(ctx, folder, shard)
		}
		return hlc.Vector{}, err
	})
	into.Reservations = slices.Concat(reservations...)
	if slices.ContainsFunc(into.Parts, func(part archive.Part) bool { return part.HasKeyInParts() }) {
		into.Format = archive.Format
	}
	if err == nil {
		noteReleased(into, fallShort)
	}
	return err
}

func (a *attempt) askFrozen(ctx context.Context, verb service.Verb, request service.Message) (service.Message, error) {
	request.Session = a.session
	reply, _, err := a.ask(ctx, []topology.NodeID{a.frozen[request.Shard]}, verb, request)
	return reply, err
}

func (a *attempt) pages(ctx context.Context, verb service.Verb, shard topology.ShardID,
	from string) iter.Seq2[archive.Page, error] {
	return func(yield func(archive.Page, error) bool) {
		for place := from; ; {
			reply, err := a.askFrozen(ctx, verb, service.Message{Shard: shard, Place: place, PageBytes: a.pageBytes, Parts: a.parts})
			if err == nil {
				reply.Data, err = postponePage(reply.Data, verb, a.delay)
			}
			if place = reply.Place; !yield(reply.Data, err) || place == "" {
				return
			}
		}
	}
}

// release is a courtesy: a node that does not hear it lets go by itself.
func (a *attempt) release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, service.StepTimeout)
	defer cancel()
	_, _ = a.eachShard(ctx, func(ctx context.Context, shard topology.ShardID) (hlc.Vector, error) {
		a.releaseShard(ctx, shard)
		return hlc.Vector{}, nil
	})
}

func (a *attempt) releaseShard(ctx context.Context, shard topology.ShardID) {
	a.keepAlives.stop(shard)
	address := a.layout.Nodes[a.frozen[shard]].ClientAddress
	_, _ = a.send(ctx, address, service.Release, service.Message{Shard: shard, Session: a.session})
}
