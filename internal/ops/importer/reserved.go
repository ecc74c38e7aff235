package importer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/model/slot"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/ops/backup"
	"github.com/quayside/tidemark/internal/ops/record"
)

// A reservation that is released adds its stock to whatever count its key then has. An imported count never lacked that.
var (
	errReserved      = errors.New("the cluster has open reservations of it, whose stock would return to whatever is imported")
	errMayBeReserved = errors.New("its shard has open reservations, and only an admin can tell whether they would be added to it")
)

// reservations is what an import has learnt of those that are open. Each slot and each shard is asked about once.
type reservations struct {
	mutex     sync.Mutex
	locations map[int]status.Location // by slot
	// keys is by shard. It has nil for one that this user may not list.
	keys map[int]map[string]bool
}

func isCount(r *record.Record) bool {
	if r.Type != record.String {
		return false
	}
	_, err := strconv.ParseInt(r.Elements[0][0], 10, 64)
	return err == nil
}

// touchesCount reports whether a job would write a count, or take away one to which stock may be due.
func (j *job) touchesCount() bool { return j.overwritesCount || isCount(&j.Record) }

// refuseReserved returns a refusal for each job whose key must be left to its reservations.
func (t *Target) refuseReserved(ctx context.Context, jobs []*job) (map[*job]error, error) {
	t.reserved.mutex.Lock()
	defer t.reserved.mutex.Unlock()
	if err := t.locateCounts(ctx, jobs); err != nil {
		return nil, err
	}
	refusals := map[*job]error{}
	for _, j := range jobs {
		location := t.reserved.locations[slot.Of([]byte(j.Key))]
		if !location.HasReservations || !j.touchesCount() {
			continue
		}
		keys, err := t.reservedKeys(ctx, location.Shard)
		switch {
		case err != nil:
			return nil, fmt.Errorf("listing the reservations of shard %d: %w", location.Shard, err)
		case keys[j.Key]:
			refusals[j] = errReserved
		case keys == nil && j.overwrite:
			refusals[j] = errMayBeReserved
		}
	}
	return refusals, nil
}

func (t *Target) locateCounts(ctx context.Context, jobs []*job) error {
	asked := map[int]*redis.StringCmd{}
	var commands []redis.Cmder
	for _, j := range jobs {
		number := slot.Of([]byte(j.Key))
		if _, known := t.reserved.locations[number]; !known && asked[number] == nil && j.touchesCount() {
			asked[number] = redis.NewStringCmd(ctx, "LOCATE", j.Key)
			asked[number].SetFirstKeyPos(1) // so that it goes to a node that holds the shard
			commands = append(commands, asked[number])
		}
	}
	if err := t.reads.send(ctx, commands...); err != nil {
		return err
	}
	for number, reply := range asked {
		var location status.Location
		if err := cmp.Or(reply.Err(), json.Unmarshal([]byte(reply.Val()), &location)); err != nil {
			return fmt.Errorf("locating a key: %w", err)
		}
		t.reserved.locations[number] = location
	}
	return nil
}

func (t *Target) reservedKeys(ctx context.Context, shard int) (map[string]bool, error) {
	keys, known := t.reserved.keys[shard]
	if known {
		return keys, nil
	}
	keys, err := t.listReserved(ctx, topology.ShardID(shard))
	if refusal, _ := errors.AsType[admin.Refusal](err); err != nil && !strings.HasPrefix(string(refusal), "NOPERM") {
		return nil, err
	}
	t.reserved.keys[shard] = keys
	return keys, nil
}

func (t *Target) listReserved(ctx context.Context, shard topology.ShardID) (map[string]bool, error) {
	var members []admin.Member
	for _, address := range t.nodes.Options().Addrs {
		members = append(members, admin.Member{Name: address, Address: address})
	}
	cluster, err := backup.Open(ctx, members)
	if err != nil {
		return nil, err
	}
	lookup, err := cluster.BeginLookup(ctx, backup.Options{Region: t.region})
	if err != nil {
		return nil, err
	}
	defer lookup.Release(ctx, shard)
	if err := lookup.FreezeWhole(ctx, shard); err != nil {
		return nil, err
	}
	keys := map[string]bool{}
	return keys, lookup.EachReservedKey(ctx, shard, func(key string) { keys[key] = true })
}
