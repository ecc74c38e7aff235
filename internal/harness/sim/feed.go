package sim

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/core/scan"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/prefixes"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/changelog"
)

// feedPrefixes are those that a seed turns on and off. All but the first cover some of the clients' keys.
var feedPrefixes = prefixes.Set{prefixes.EveryKey, "c", "l", "s", "v"}

// drawFeed turns the change feed on in half of the seeds.
func (s *Shape) drawFeed(random *rand.Rand) {
	if random.IntN(2) == 0 {
		s.Feed = pick(random, feedPrefixes[:1], feedPrefixes[:1], feedPrefixes[1:])
		s.ChangesFeed = random.IntN(3) == 0 && !s.Lasting // in which a new map must not move shards
	}
}

// A mirror keeps a copy of one shard in one region, by reading the keys that CHANGES gives.
//
// It is its own oracle. It reads some keys directly, and then follows the feed to its end with the token of those
// reads. Any of them that differed from the copy has changed since the copy was read, and so must be given.
type mirror struct {
	*run
	region  hlc.Region
	shard   topology.ShardID
	pattern string

	cursor string
	values map[string]string // without the keys that are missing
	past   command.Past      // of every reply
	// owed has the keys that the feed must give before its end, with what was read of each.
	owed map[string]string

	restarts, given int
}

func (r *run) newMirror(region hlc.Region, shard topology.ShardID, pattern string) *mirror {
	return &mirror{
		run: r, region: region, shard: shard, pattern: pattern,
		cursor: "0", values: map[string]string{}, owed: map[string]string{},
	}
}

func (r *run) startMirrors() {
	if len(r.shape.Feed) == 0 || r.shape.Clients == 0 {
		return
	}
	for region := range hlc.Region(hlc.Regions) {
		m := r.newMirror(region, r.anyShard(), pick(r.Random, "*", "*", "*", "v*", "*[0-4]"))
		r.mirrors = append(r.mirrors, m)
		r.work(m.keepUp)
	}
	if r.shape.ChangesFeed || len(r.Map.Feed) == 0 {
		r.work(r.changeFeed)
	}
}

func (r *run) changeFeed() {
	r.rest()
	prefix := pick(r.Random, feedPrefixes...)
	r.setFeed(prefix, !slices.Contains(r.Map.Feed, prefix))
}

func (r *run) setFeed(prefix string, on bool) (made bool) {
	r.feedChanges++
	return r.changeMap(func(layout *topology.Map) error {
		if on {
			return layout.AddFeed(prefix)
		}
		layout.RemoveFeed(prefix)
		return nil
	})
}

// keepUp audits the keys that clients have just used. Now and then it falls behind by a few checkpoints.
func (m *mirror) keepUp() {
	const latest = 6
	m.Sleep(spread(m.Random, 5*time.Millisecond, 700*time.Millisecond))
	keys := slices.Clone(scribbledKeys)
	operations := m.traffic.History().Operations
	for _, operation := range operations[max(0, len(operations)-latest):] {
		keys = append(keys, operation.Key(), pick(m.Random, operations...).Key())
	}
	m.audit(keys)
}

// audit reports whether it read all the keys and then reached the end of the feed.
func (m *mirror) audit(keys []string) bool {
	readAll := true
	for _, key := range keys {
		if !m.wants(key) {
			continue
		}
		value, answered := m.read(key, m.past)
		readAll = readAll && answered
		if answered && value != m.values[key] {
			m.owed[key] = value
		}
	}
	for m.nextPage() {
		if m.cursor[0] == byte(command.FeedFollowing) {
			m.checkNothingOwed()
			return readAll
		}
	}
	return false
}

func (m *mirror) wants(key string) bool {
	matched, _ := scan.Matches([]byte(m.pattern), []byte(key))
	return matched && m.Map.ShardOf([]byte(key)) == m.shard
}

func (m *mirror) checkNothingOwed() {
	m.Counters["simulator: feeds followed to their end"]++
	for _, key := range slices.Sorted(maps.Keys(m.owed)) {
		if m.recorded(key) {
			m.Failf("the change feed skipped a key", "in %s, %s was read as %.80q, but at %s the copy has %.80q",
				m.Map.Regions[m.region], key, m.owed[key], m.cursor, m.values[key])
		}
	}
	clear(m.owed)
}

// recorded reports whether a key is known to have been under the feed's prefixes when the cursor was given.
// Once those have been changed, only a replica that would go on from that cursor knows what they were.
func (m *mirror) recorded(key string) bool {
	if m.feedChanges == 0 {
		return m.Map.Feed.Cover([]byte(key))
	}
	at, _ := command.ParseFeedCursor([]byte(m.cursor))
	position := changelog.Position(at.Position)
	return m.anyReplica(m.in(m.region), func(held *regional.Machine) bool {
		feed := held.Feed()
		return feed.Reached(position) && feed.Continues(at.History, position, nil) && feed.Prefixes().Cover([]byte(key))
	})
}

// anyMachine avoids those that are off, or a page of many keys could seldom be read whole.
func (m *mirror) anyMachine() *world.Machine {
	machines := m.shuffled(m.in(m.region))
	return machines[max(0, slices.IndexFunc(machines, (*world.Machine).Up))]
}

func (r *run) changesRequest(level command.Level, shard topology.ShardID, from string, rest ...string) command.Request {
	request := parse(level, append([]string{"CHANGES", fmt.Sprint(shard), from}, rest...)...)
	request.ChooseShard(func() *topology.Map { return r.Map })
	return request
}

// parsePage returns the three parts of a reply to CHANGES.
func parsePage(response command.Response) []resp.Value {
	page, err := resp.NewReader(bytes.NewReader(response.Reply)).Read()
	if err != nil {
		panic(fmt.Sprintf("CHANGES gave %q and %v", response.Reply, response.Error))
	}
	return page.Elements
}

// nextPage reports whether it got a page and read all of its keys. If not, it keeps its cursor, as if it had crashed.
func (m *mirror) nextPage() bool {
	options := []string{"MATCH", m.pattern, "COUNT", fmt.Sprint(spread(m.Random, 2, 200))}
	if m.Chance(0.2) {
		options = append(options, "BLOCK", fmt.Sprint(spread(m.Random, 1, 500)))
	}
	request := m.changesRequest(command.Causal, m.shard, m.cursor, options...)
	request.Bare = m.Chance(0.3)
	if len(m.owed) > 0 || m.Chance(0.5) {
		request.Past = m.past
	} else {
		request.Level = command.Eventual // so that only the feed can have put a change in the reply's token
	}
	response := m.anyMachine().Call(&request)
	m.Tracef("mirror", "in %d from %s -> %.300q %v", m.region, m.cursor, response.Reply, response.Error)
	if response.Error != nil {
		return false
	}
	page := parsePage(response)
	if page[1].Integer == 1 || m.cursor == "0" {
		m.restarts += int(page[1].Integer)
		clear(m.values)
		clear(m.owed)
		m.cursor = "0"
	}
	for _, key := range page[2].Elements {
		if !m.refresh(string(key.Bytes), response.Past) {
			return false
		}
	}
	m.cursor = string(page[0].Bytes)
	return true
}

func (m *mirror) refresh(key string, past command.Past) (answered bool) {
	if !m.wants(key) || (m.feedChanges == 0 && !m.recorded(key)) {
		m.Failf("the change feed gave a key that was not asked for", "%s, for %s in shard %d", key, m.pattern, m.shard)
	}
	value, answered := m.read(key, past)
	if !answered {
		return false
	}
	m.given++
	m.Counters["simulator: keys mirrored"]++
	delete(m.owed, key)
	m.values[key] = value
	if value == "" {
		delete(m.values, key)
	}
	return true
}

// read returns all of a recorded key, and otherwise what GET says. That is nothing if the key is missing.
func (m *mirror) read(key string, past command.Past) (value string, answered bool) {
	words := m.traffic.ReadAll(key)
	if words == nil {
		words = []string{"GET", key}
	}
	request := parse(command.Causal, words...)
	request.Past = past
	response := m.anyMachine().Call(&request)
	m.past = m.past.Merge(response.Past)
	switch reply := string(response.Reply); {
	case response.Error != nil:
		return string(response.Error.Class), response.Error.Class == command.WrongType
	case reply == "$-1\r\n" || reply == "*0\r\n":
		return "", true
	default:
		return reply, true
	}
}

// finishMirrors audits every key. It then turns the feed off, so that its rows must go as deleted keys do.
func (r *run) finishMirrors() {
	if len(r.mirrors) == 0 {
		return
	}
	keys := slices.Concat(scribbledKeys, r.probeKeys, r.bookKeys)
	for _, read := range r.traffic.FinalReads() {
		keys = append(keys, read[1])
	}
	r.Together(len(r.mirrors), func(index int) {
		m := r.mirrors[index]
		if !r.Until(recoveryBound, func() bool { return len(r.Map.Feed) == 0 || m.audit(keys) }) {
			r.Failf("stuck: the change feed cannot be followed", "in %s, from %s", r.Map.Regions[m.region], m.cursor)
		}
	})
	if r.shape.patient() {
		r.Until(recoveryBound, func() bool {
			return r.changeMap(func(layout *topology.Map) error {
				layout.Feed = nil
				return nil
			})
		})
	}
}
