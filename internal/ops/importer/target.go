package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/semaphore"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/ops/record"
	"github.com/quayside/tidemark/internal/security/login"
)

const (
	// mostLookups bounds those under way, each of which may hold readBytes.
	mostLookups = 4
	// lookupTimeout is short enough to leave a paused node, and ask another within patience.
	lookupTimeout = 10 * time.Second
	// routesInterval is how often the routes are read again. A node that has died redirects nobody.
	routesInterval = 2 * time.Second
	// sendingBytes bounds the writes under way. Nodes would only refuse more, and every repeat sends its bytes again.
	sendingBytes = 4 << 20
	// wordBytes is what a word counts for in that, besides its length.
	wordBytes = 64
)

// Target is one region of the cluster that takes the keys.
type Target struct {
	region string
	report *record.Report
	// began is before the first lookup, which must see every write that any region had acknowledged by then.
	began time.Time
	// writes go through the Go client, which routes them and repeats them safely.
	writes  *client.Client
	sending *semaphore.Weighted
	// reads are bare commands, since only those are sure to see all that the region has acknowledged.
	reads   fetcher
	nodes   *redis.ClusterClient
	lookups *semaphore.Weighted
	token   atomic.Pointer[string]
	// clockIsBacked means that the clock of reads is not just one machine's.
	clockIsBacked bool
	// confirmedAt is when the last reading began that found that clock not to have stepped.
	confirmedAt time.Time
	confirming  sync.Mutex
	// passed is the latest deadline that the cluster has shown to be over.
	passed   atomic.Int64
	reserved reservations
}

// Dial connects to some nodes of one region, with the context's login.
func Dial(ctx context.Context, addresses []string, report *record.Report) (*Target, error) {
	entry := login.From(ctx)
	writes, err := client.Dial(ctx, client.Options{
		Addresses: addresses, TLS: entry.TLS, User: entry.User, Password: entry.Password,
	})
	if err != nil {
		return nil, err
	}
	options := redis.Options{TLSConfig: entry.TLS, Password: entry.Password, ReadTimeout: lookupTimeout}
	if entry.Password != "" {
		options.Username = entry.Causal().User
	}
	nodes := newClusterClient(answering(ctx, addresses, options), options)
	t := &Target{
		report:   report,
		began:    time.Now(),
		writes:   writes,
		sending:  semaphore.NewWeighted(sendingBytes),
		reads:    fetcher{server: nodes, standIn: &standIn{nodes: nodes}},
		nodes:    nodes,
		lookups:  semaphore.NewWeighted(mostLookups),
		reserved: reservations{locations: map[int]status.Location{}, keys: map[int]map[string]bool{}},
	}
	info := redis.NewInfoCmd(ctx, "INFO", "server")
	err = t.reads.send(ctx, info)
	if err == nil {
		t.reads.clock, t.clockIsBacked, err = t.readClocks(ctx)
		err = cmp.Or(info.Err(), err)
	}
	if err != nil {
		t.Close()
		return nil, fmt.Errorf("connecting to %v: %w", addresses, err)
	}
	t.region = info.Item("Server", "region")
	return t, nil
}

// answering leaves out the nodes that are silent, unless all are. A cluster client asks its first addresses at random,
// several times over, and waits out its timeout at each.
func answering(ctx context.Context, addresses []string, like redis.Options) []string {
	answered := make([]string, len(addresses))
	var asking sync.WaitGroup
	for index, address := range addresses {
		asking.Go(func() {
			options := like
			options.Addr, options.Protocol, options.ContextTimeoutEnabled = address, 2, true
			node := redis.NewClient(&options)
			defer node.Close()
			ctx, cancel := context.WithTimeout(ctx, mostReadingTime)
			defer cancel()
			if node.Ping(ctx).Err() == nil {
				answered[index] = address
			}
		})
	}
	asking.Wait()
	if answered = slices.DeleteFunc(answered, func(address string) bool { return address == "" }); len(answered) > 0 {
		return answered
	}
	return addresses
}

func newClusterClient(addresses []string, like redis.Options) *redis.ClusterClient {
	return redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: addresses, Username: like.Username, Password: like.Password, TLSConfig: like.TLSConfig,
		Protocol: 2, ReadTimeout: like.ReadTimeout, MaxRedirects: 1, // fetcher.send repeats what fails
		ClusterStateReloadInterval: routesInterval,
	})
}

// Close ends the connections.
func (t *Target) Close() {
	t.writes.Close()
	t.nodes.Close()
}

// anyToken returns a token that the cluster has issued, or nothing before the first write.
func (t *Target) anyToken() string { return *cmp.Or(t.token.Load(), new(string)) }

// adoptToken reports whether what anyToken gave an earlier run can have come from this cluster.
func (t *Target) adoptToken(ctx context.Context, token string) (bool, error) {
	if token == "" {
		return true, nil
	}
	merge := redis.NewCmd(ctx, "MERGETOKENS", token)
	err := t.reads.send(ctx, merge)
	if redis.HasErrorPrefix(err, client.ErrBadToken.Class) {
		return false, nil
	}
	t.token.Store(&token)
	return true, cmp.Or(err, merge.Err())
}

// writer sends one key's requests, each after the last.
type writer struct {
	target  *Target
	session *client.Session
	level   client.Level
}

func (t *Target) newWriter() *writer {
	return &writer{target: t, session: t.writes.Session(), level: client.Causal}
}

// send goes on where the Go client gives up, as in an overload. A write needs a ONCE id.
func (w *writer) send(ctx context.Context, once string, words []string) (reply any, err error) {
	weight := int64(min(bytesOf(words)+wordBytes*len(words), sendingBytes))
	err = w.target.sending.Acquire(ctx, weight)
	if err != nil {
		return nil, err
	}
	defer w.target.sending.Release(weight)
	err = persist(ctx, func() (bool, error) {
		reply, err = w.session.Once(once).Do(ctx, w.level, words...)
		failure, failed := errors.AsType[*client.Error](err)
		return failed && mayPass(failure.Class), err
	})
	if err == nil && once != "" {
		w.target.report.Writes.Add(1)
		if w.target.token.Load() == nil {
			w.target.token.Store(new(w.session.Token()))
		}
	}
	return reply, err
}

// faultsKey reports whether an error of this class is about one key, so that the others can go on.
func faultsKey(class string) bool { return class == "ERR" || class == "NOPERM" || class == "WRONGTYPE" }

// mayPass reports whether a request that has failed with this class of error is worth repeating.
func mayPass(class string) bool {
	return !faultsKey(class) && !slices.Contains([]string{"LEVEL", "NOAUTH", "WRONGPASS", "BADTOKEN"}, class)
}
