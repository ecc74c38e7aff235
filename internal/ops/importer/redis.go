package importer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/ops/record"
)

// replyTimeout allows for readBytes on a slow link.
const replyTimeout = 30 * time.Second

// routesInterval is how often a cluster's routes are read again. A node that has died redirects nobody.
const routesInterval = 2 * time.Second

// Redis is a live Redis or Valkey, standalone or a cluster. It is only read.
type Redis struct {
	fetcher
	options redis.Options
	// databaseChosen means that the user has named a database, and so knows that there can be others.
	databaseChosen bool
	// expiresFields means that the server answers HPTTL.
	expiresFields bool
	log           func(format string, arguments ...any)
}

// OpenRedis connects to a server, and through it to the rest of its cluster if it has one.
func OpenRedis(ctx context.Context, options redis.Options, databaseChosen bool, report *record.Report) (*Redis, error) {
	r := &Redis{options: options, databaseChosen: databaseChosen, log: report.Log}
	options.Protocol = 2
	options.ReadTimeout = replyTimeout
	first := redis.NewClient(&options)
	info := first.InfoMap(ctx)
	err := info.Err()
	if info.Item("Server", "server_name") == "tidemark" {
		err = errors.New("it is a Tidemark node; pipe tidemark export into tidemark import instead")
	}
	if err != nil {
		first.Close()
		return nil, fmt.Errorf("asking %s for INFO: %w", options.Addr, err)
	}
	r.server = first
	if info.Item("Cluster", "cluster_enabled") == "1" {
		first.Close()
		r.server = newClusterClient([]string{options.Addr}, options)
	}
	// An older or hosted server may lack these commands.
	r.tellsDeadlines = knowsCommand(r.server.PExpireTime(ctx, "probe").Err())
	r.tellsMemory = knowsCommand(r.server.MemoryUsage(ctx, "probe").Err())
	r.expiresFields = knowsCommand(r.server.HPTTL(ctx, "probe", "field").Err())
	return r, nil
}

// knowsCommand is false only if the server says that it lacks a command, or that the user may not run it on any key.
func knowsCommand(err error) bool {
	forbidden := redis.HasErrorPrefix(err, "NOPERM") && strings.Contains(err.Error(), "to run")
	return !forbidden && !redis.HasErrorPrefix(err, "unknown")
}

func newClusterClient(addresses []string, like redis.Options) *redis.ClusterClient {
	options := &redis.ClusterOptions{
		Addrs: addresses, Username: like.Username, Password: like.Password, TLSConfig: like.TLSConfig,
		Protocol: 2, ReadTimeout: like.ReadTimeout, MaxRedirects: 1, // fetcher.send repeats what fails
		ClusterStateReloadInterval: routesInterval,
	}
	options.NewClient = func(node *redis.Options) *redis.Client {
		node.DB = like.DB // a cluster of Valkey can have several
		return redis.NewClient(node)
	}
	return redis.NewClusterClient(options)
}

// Close ends the connections.
func (r *Redis) Close() error { return r.server.Close() }

// Name implements Source.
func (r *Redis) Name() string { return fmt.Sprintf("%s/%d", r.options.Addr, r.options.DB) }

// primary is a server that has keys of its own.
type primary struct {
	client *redis.Client
	// identity changes if the server restarts, or its slots change. A scan across that could miss keys.
	identity string
	// databases has INFO's line for each that has keys, by a name such as db0.
	databases map[string]string
}

// survey lists the primaries in a fixed order, with a digest of their identities.
func (r *Redis) survey(ctx context.Context) (primaries []primary, layout string, err error) {
	cluster, isCluster := r.server.(*redis.ClusterClient)
	var mutex sync.Mutex
	add := func(ctx context.Context, node *redis.Client) error {
		found, err := describe(ctx, node, isCluster)
		mutex.Lock()
		defer mutex.Unlock()
		primaries = append(primaries, found)
		return err
	}
	if isCluster {
		err = cluster.ForEachMaster(ctx, add)
	} else {
		err = add(ctx, r.server.(*redis.Client))
	}
	slices.SortFunc(primaries, func(a, b primary) int { return strings.Compare(a.identity, b.identity) })
	digest := sha256.New()
	for _, each := range primaries {
		fmt.Fprintln(digest, each.identity)
	}
	return primaries, fmt.Sprintf("%x", digest.Sum(nil)), err
}

// ownSlots finds a node's own line in CLUSTER NODES, and in that its epoch and its slots.
var ownSlots = regexp.MustCompile(`(?m)^\S+ \S+ myself\S* \S+ \S+ \S+ (\S+) \S+(.*)$`)

func describe(ctx context.Context, node *redis.Client, inCluster bool) (primary, error) {
	info, err := node.InfoMap(ctx).Result()
	found := primary{client: node, identity: info["Server"]["run_id"], databases: info["Keyspace"]}
	if err != nil || !inCluster {
		return found, err
	}
	nodes, err := node.ClusterNodes(ctx).Result()
	if err != nil {
		return found, err
	}
	own := ownSlots.FindStringSubmatch(nodes)
	if own == nil {
		return found, errMalformed
	}
	if strings.Contains(own[2], "[") {
		return found, fmt.Errorf("its slots are being moved, which can hide keys from a scan, %w", errSourceChanged)
	}
	found.identity += " " + own[1] + own[2]
	return found, nil
}

// A position is the layout, the index of a primary, and SCAN's cursor there.
const redisPosition = "%s %d %d"

func (r *Redis) read(ctx context.Context, position string, selection record.Selection, take func(batch) error) error {
	err := r.scanAll(ctx, position, selection, take)
	if err != nil {
		return fmt.Errorf("reading %s: %w", r.options.Addr, err)
	}
	return nil
}

func (r *Redis) scanAll(ctx context.Context, position string, selection record.Selection, take func(batch) error) error {
	primaries, layout, err := r.survey(ctx)
	if err == nil {
		err = r.readClock(ctx)
	}
	if err != nil {
		return err
	}
	var index int
	var cursor uint64
	if strings.HasPrefix(position, layout) {
		_, err = fmt.Sscanf(position, redisPosition, new(string), &index, &cursor)
	}
	for err == nil && index < len(primaries) {
		cursor, err = r.scanStep(ctx, primaries[index], cursor, selection, take)
		if cursor == 0 {
			index++
		}
		if err == nil {
			err = take(batch{position: fmt.Sprintf(redisPosition, layout, index, cursor)})
		}
	}
	if err != nil {
		return err
	}
	primaries, lastLayout, err := r.survey(ctx)
	if err != nil {
		return err
	}
	if lastLayout != layout {
		return fmt.Errorf("a server has restarted or slots have moved, which can hide keys from a scan, %w", errSourceChanged)
	}
	return take(batch{failures: r.otherDatabases(primaries)})
}

func (r *Redis) scanStep(ctx context.Context, node primary, cursor uint64, selection record.Selection,
	take func(batch) error) (next uint64, _ error) {
	var keys []string
	err := persist(ctx, func() (again bool, err error) {
		keys, next, err = node.client.Scan(ctx, cursor, "", batchKeys).Result()
		return err != nil && mayPass(classOf(err)), err
	})
	if err != nil {
		return 0, err
	}
	keys = slices.DeleteFunc(keys, func(key string) bool { return !selection.Includes(key) })
	return next, r.fetch(ctx, keys, func(found []fetched) error {
		err := r.exchange(ctx, found, r.askExtras, takeExtras)
		if err != nil {
			return err
		}
		return take(batchOf(found))
	})
}

func batchOf(found []fetched) batch {
	b := batch{records: make([]record.Record, 0, len(found))}
	for _, key := range found {
		if key.refusal != nil {
			b.failures = append(b.failures, record.KeyFailure(key.Key, key.refusal))
		}
		if len(key.Elements) > 0 {
			b.records = append(b.records, key.Record)
		}
	}
	return b
}

var (
	errGroups         = errors.New("its consumer groups, which Tidemark does not have; its entries are imported")
	errFieldDeadlines = errors.New("some of its fields have deadlines of their own, which Tidemark does not have")
)

// askExtras looks for what a key has besides its content, which would otherwise be lost in silence.
func (r *Redis) askExtras(ctx context.Context, key *fetched) {
	switch {
	case !key.readable():
	case key.Type == record.Stream:
		key.first = redis.NewCmd(ctx, "xinfo", "groups", key.Key)
		key.first.SetFirstKeyPos(2)
	case key.Type == record.Hash && r.expiresFields:
		words := []any{"hpttl", key.Key, "fields", len(key.Elements)}
		for _, field := range key.Elements {
			words = append(words, field[0])
		}
		key.first = redis.NewCmd(ctx, words...)
	}
}

func takeExtras(key *fetched) {
	extras, err := key.first.Slice()
	hasDeadline := func(left any) bool { return left != int64(-1) && left != int64(-2) }
	switch {
	case redis.HasErrorPrefix(err, "no such key"):
	case err != nil:
		key.refusal = fmt.Errorf("any consumer groups or deadlines of fields, since a read was refused: %q", err)
	case key.Type == record.Stream && len(extras) > 0:
		key.refusal = errGroups
	case key.Type == record.Hash && slices.ContainsFunc(extras, hasDeadline):
		key.refusal = errFieldDeadlines
		key.Elements = nil // those fields would never go
	}
}

// otherDatabases returns a failure for each that has keys. If the user has chosen one, it only mentions them.
func (r *Redis) otherDatabases(primaries []primary) (failures []record.Failure) {
	keyCounts := map[int]int{}
	for _, each := range primaries {
		for name, line := range each.databases {
			var database, keys int
			_, err := fmt.Sscanf(name+" "+line, "db%d keys=%d", &database, &keys)
			if err == nil && database != r.options.DB && keys > 0 {
				keyCounts[database] += keys
			}
		}
	}
	for _, database := range slices.Sorted(maps.Keys(keyCounts)) {
		what := fmt.Sprintf("the %d keys of database %d", keyCounts[database], database)
		if r.databaseChosen {
			r.log("%s were not asked for, and are left out", what)
			continue
		}
		why := fmt.Errorf("an import reads one database; end the address with /%d for these, or with /0 to leave them",
			database)
		failures = append(failures, record.Failure{What: what, Why: why})
	}
	return failures
}
