package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/ops/record"
)

// Redis is a live Redis or Valkey, standalone or a cluster. It is only read.
type Redis struct {
	options redis.Options
	// servers has each that has keys of its own, in a fixed order.
	servers []*server
	// databaseChosen means that the user has named a database, and so knows that there can be others.
	databaseChosen bool
	log            func(format string, arguments ...any)
}

// OpenRedis connects to a server, and through it to the rest of its cluster if it has one.
func OpenRedis(ctx context.Context, options redis.Options, databaseChosen bool, report *record.Report) (*Redis, error) {
	r := &Redis{options: options, databaseChosen: databaseChosen, log: report.Log}
	seed, err := connect(ctx, options)
	if err != nil {
		return nil, err
	}
	switch {
	case seed.first["Server"]["server_name"] == "tidemark":
		seed.client.Close()
		err = errors.New("it is a Tidemark node; pipe tidemark export into tidemark import instead")
	case seed.first["Cluster"]["cluster_enabled"] == "1":
		err = r.findPrimaries(ctx, seed)
		seed.client.Close()
	default:
		r.servers = []*server{seed}
		if err = seed.awaitPrimary(ctx, options); err != nil {
			err = fmt.Errorf("%w; import from the primary", err)
		}
	}
	if err != nil {
		r.Close()
		return nil, fmt.Errorf("reading %s: %w", options.Addr, err)
	}
	return r, nil
}

// Close ends the connections.
func (r *Redis) Close() (err error) {
	for _, each := range r.servers {
		err = errors.Join(err, each.close())
	}
	return err
}

// Name implements Source.
func (r *Redis) Name() string { return fmt.Sprintf("%s/%d", r.options.Addr, r.options.DB) }

// fingerprint is the same in two runs only if no key has changed between their starts.
func (r *Redis) fingerprint() string {
	digest := sha256.New()
	for _, each := range r.servers {
		fmt.Fprintln(digest, cmp.Or(each.fingerprint(), rand.Text()))
	}
	return fmt.Sprintf("%x", digest.Sum(nil))
}

// A position is the fingerprint, the index of a server, and SCAN's cursor there.
const redisPosition = "%s %d %d"

func (r *Redis) prepare(ctx context.Context, target *Target, position string) (goesOn bool, _ error) {
	for _, each := range r.servers {
		_, err := each.room(ctx)
		if err == nil {
			each.probe(ctx)
			err = each.compareClocks(ctx, target)
		}
		if err != nil {
			return false, each.blame(err)
		}
	}
	return strings.HasPrefix(position, r.fingerprint()), nil
}

func (s *server) blame(err error) error {
	return fmt.Errorf("reading %s: %w", s.client.Options().Addr, err)
}

func (r *Redis) read(ctx context.Context, position string, selection record.Selection, take func(batch) error) (err error) {
	var index int
	var cursor uint64
	if position != "" {
		_, err = fmt.Sscanf(position, redisPosition, new(string), &index, &cursor)
	}
	for fingerprint := r.fingerprint(); err == nil && index < len(r.servers); {
		cursor, err = r.servers[index].scanStep(ctx, cursor, selection, take)
		if err != nil {
			return r.servers[index].blame(err)
		}
		if cursor == 0 {
			index++
		}
		err = take(batch{position: fmt.Sprintf(redisPosition, fingerprint, index, cursor)})
	}
	if err != nil {
		return err
	}
	last := make([]info, len(r.servers))
	for index, each := range r.servers {
		if last[index], err = patiently(ctx, each.checkWhole); err != nil {
			return each.blame(err)
		}
	}
	return take(batch{failures: r.otherDatabases(last)})
}

func (s *server) scanStep(ctx context.Context, cursor uint64, selection record.Selection,
	take func(batch) error) (next uint64, _ error) {
	left, err := s.room(ctx)
	if err != nil {
		return 0, err
	}
	scan := redis.NewScanCmd(ctx, nil, "scan", cursor, "count", min(left.forSeveral/command.MaxKeyBytes, batchKeys))
	if err := s.send(ctx, scan); err != nil {
		return 0, err
	}
	keys, next, err := scan.Result()
	if err != nil {
		return 0, err
	}
	keys = slices.DeleteFunc(keys, func(key string) bool { return !selection.Includes(key) || !s.owns(key) })
	return next, s.fetch(ctx, keys, func(found []fetched) error {
		err := s.exchange(ctx, found, s.askExtras, takeExtras)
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
func (s *server) askExtras(ctx context.Context, key *fetched) {
	switch {
	case !key.readable():
	case key.Type == record.Stream:
		key.asked = redis.NewCmd(ctx, "xinfo", "groups", key.Key)
		key.asked.SetFirstKeyPos(2)
	case key.Type == record.Hash && s.expiresFields:
		words := []any{"hpttl", key.Key, "fields", len(key.Elements)}
		for _, field := range key.Elements {
			words = append(words, field[0])
		}
		key.asked = redis.NewCmd(ctx, words...)
	}
}

func takeExtras(key *fetched) {
	extras, err := key.asked.Slice()
	switch {
	case err == redis.Nil || redis.HasErrorPrefix(err, "no such key"): // it has gone since it was read
		key.Elements = nil
	case key.Type == record.Hash:
		key.Elements, key.refusal = lastingFields(key.Elements, extras, err)
	case err != nil:
		key.refusal = fmt.Errorf("any consumer groups, since a read was refused: %q", err)
	case len(extras) > 0:
		key.refusal = errGroups
	}
}

// lastingFields takes the reply to HPTTL. It returns no field if any may have a deadline, since that would never go.
func lastingFields(fields []record.Element, lifetimes []any, err error) (lasting []record.Element, _ error) {
	if err != nil {
		return nil, fmt.Errorf("its fields may have deadlines of their own, and a read was refused: %q", err)
	}
	if len(lifetimes) > 0 && len(lifetimes) != len(fields) { // some servers give none for a key that has gone
		return nil, errMalformed
	}
	for index, left := range lifetimes {
		switch left {
		case endless:
			lasting = append(lasting, fields[index])
		case missing: // it has expired since it was read
		default:
			return nil, errFieldDeadlines
		}
	}
	return lasting, nil
}

// otherDatabases returns a failure for each that has keys. If the user has chosen one, it only mentions them.
func (r *Redis) otherDatabases(servers []info) (failures []record.Failure) {
	keyCounts := map[int]int{}
	for _, each := range servers {
		for name, line := range each["Keyspace"] {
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
