package sim

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
)

// An inbox is a thread that is added to, trimmed and followed at every level, each time at any machine. Its oracle
// knows only the ids in replies, and never looks into a cursor.
type inbox struct {
	key     string
	expires bool
	// seenBy has, for an entry, those that its writer had been shown.
	seenBy    map[string][]string
	followers []*follower
}

type follower struct {
	cursor string
	given  map[string]int  // the place of each id in all that it has got, since it was last told to start again
	first  map[string]int  // the very first place of each, while no write had been lost
	had    map[string]bool // every id that it has ever got
	count  int
	// skipped has the ids that it lacked after a whole reply, although its token named them.
	// They must have been removed. If that removal is lost, they must be given by the end.
	skipped map[string]bool
}

func newFollower() *follower {
	return &follower{cursor: "0", given: map[string]int{}, first: map[string]int{}, had: map[string]bool{}, skipped: map[string]bool{}}
}

func (r *run) startFollowers() {
	r.inboxes = []*inbox{{key: "inbox:kept"}, {key: "inbox:expiring", expires: true}}
	for _, box := range r.inboxes {
		box.seenBy = map[string][]string{}
		for range 2 {
			box.followers = append(box.followers, newFollower())
		}
	}
	r.work(func() { r.writeToInbox(pick(r.Random, r.inboxes...)) })
	r.work(func() { r.writeToInbox(r.inboxes[0]) })
	r.work(func() { r.followInbox(pick(r.Random, r.inboxes...)) })
}

// callOnInbox keeps to the faults' rules for the recorded clients, so that it loses no write that those could not.
func (r *run) callOnInbox(
	machine *world.Machine, level command.Level, past command.Past, words ...string,
) command.Response {
	region := &r.regions[machine.Region]
	if region.closed || (r.strongClosed && level == command.Strong) {
		r.Sleep(r.shape.Think)
		return command.Response{Error: command.Errorf(command.NoQuorum, "not sent")}
	}
	region.operations++
	defer func() { region.operations-- }()
	if level == command.Strong {
		r.strongRequests++
		defer func() { r.strongRequests-- }()
	}
	request := parse(level, words...)
	request.Past = past
	request.Timeout = min(r.shape.Timeout, 500*time.Millisecond)
	request.Bare = r.Chance(0.3)
	response := machine.Call(&request)
	r.Tracef("inbox", "at %v: %v %q -> %q %v", machine, level, words, response.Reply, response.Error)
	return response
}

// idsIn returns those of a list of entries.
func idsIn(entries history.Reply) (ids []string) {
	for _, entry := range entries.Items {
		ids = append(ids, entry.Items[0].Text)
	}
	return ids
}

// replyOf is empty for an error.
func replyOf(response command.Response) history.Reply {
	reply, _ := history.ParseReply(string(response.Reply))
	return reply
}

func (r *run) writeToInbox(box *inbox) {
	machine := pick(r.Random, r.Machines...)
	read := r.callOnInbox(machine, command.Eventual, command.Past{}, "XREVRANGE", box.key, "+", "-", "COUNT", "8")
	seen := idsIn(replyOf(read))
	words := []string{"XADD", box.key, "*", "text", "hello"}
	switch {
	case len(seen) > 0 && r.Chance(0.15):
		words = []string{"XDEL", box.key, pick(r.Random, seen...), seen[0]}
	case len(seen) > 0 && r.Chance(0.03):
		words = pick(r.Random, []string{"XTRIM", box.key, "MINID", seen[len(seen)-1]},
			[]string{"XTRIM", box.key, "MAXLEN", "20"})
	case box.expires && r.Chance(0.2):
		words = pick(r.Random, []string{"DEL", box.key}, []string{"PERSIST", box.key}, []string{"PERSIST", box.key},
			[]string{"PEXPIRE", box.key, strconv.Itoa(spread(r.Random, 1, 1000))})
	}
	level := pick(r.Random, command.Eventual, command.Causal, command.Causal, command.Strong)
	written := r.callOnInbox(machine, level, read.Past, words...)
	if written.Error == nil && words[0] == "XADD" {
		box.seenBy[replyOf(written).Text] = seen
	}
}

func (r *run) followInbox(box *inbox) {
	f, machine := pick(r.Random, box.followers...), pick(r.Random, r.Machines...)
	words := []string{"XFOLLOW", box.key, f.cursor}
	if r.Chance(0.5) {
		words = append(words, "BLOCK", strconv.Itoa(spread(r.Random, 1, 700)))
	}
	if box.expires || r.Chance(0.6) {
		words = append(words, "COUNT", strconv.Itoa(spread(r.Random, 1, 20)))
		level := pick(r.Random, command.Eventual, command.Causal)
		r.noteFollowed(box, f, r.callOnInbox(machine, level, command.Past{}, words...))
		return
	}
	read := r.callOnInbox(pick(r.Random, r.Machines...), command.Eventual, command.Past{}, "XRANGE", box.key, "-", "+")
	r.noteFollowedAfter(box, f, read, r.callOnInbox(machine, command.Causal, read.Past, words...))
}

func (r *run) noteFollowed(box *inbox, f *follower, response command.Response) {
	if lostPlace(response) {
		r.startAgain(box, f, response.Error)
	}
	if response.Error != nil {
		return
	}
	reply := replyOf(response)
	f.cursor = reply.Items[0].Text
	for _, id := range idsIn(reply.Items[1]) {
		if f.given[id] > 0 {
			r.Failf("XFOLLOW gave an entry twice", "%s of %s", id, box.key)
		}
		if r.everAbandoned {
			delete(f.skipped, id)
		}
		f.count++
		if !f.had[id] && !r.everAbandoned {
			f.first[id] = f.count
		}
		f.given[id] = f.count
		f.had[id] = true
		r.Counters["simulator: entries followed"]++
	}
}

func lostPlace(response command.Response) bool {
	return response.Error != nil && response.Error.Class == command.LostPlace
}

// startAgain does as LOSTPLACE says. The follower is then owed the whole stream, each entry once.
func (r *run) startAgain(box *inbox, f *follower, refusal *command.Error) {
	blamesExtension := strings.Contains(refusal.Error(), "extended the key")
	mayHaveReturned := box.expires && r.GateEver().Active >= version.Leases && blamesExtension
	if mayHaveReturned { // entries that an extension brings back come after those that were added since they expired
		clear(f.first)
		clear(f.had)
	}
	mayHaveLost := !blamesExtension && r.cursorsMayBeLost(box)
	if f.cursor == "0" || !(mayHaveReturned || mayHaveLost) {
		r.Failf("XFOLLOW refused a cursor that no loss has touched", "%s of %s: %v", f.cursor, box.key, refusal)
	}
	f.cursor = "0"
	clear(f.given)
	r.Counters["simulator: cursors lost"]++
}

// cursorsMayBeLost allows LOSTPLACE after a recovery that may have lost writes, and after a claim of strays.
// One that follows no loss of disks, as after a power cut or a true trust-disks, allows none.
// Nor does a loss from which the shard need not recover.
func (r *run) cursorsMayBeLost(box *inbox) bool {
	shard := r.Map.ShardOf([]byte(box.key))
	return r.everAbandoned && r.AnyEpochEnded(shard) || r.AnyRegionWrittenOff(shard) || r.AnyStraysClaimed(shard)
}

// noteFollowedAfter is for a response with no COUNT, to a request with the token of a read.
func (r *run) noteFollowedAfter(box *inbox, f *follower, read, response command.Response) {
	r.noteFollowed(box, f, response)
	for _, id := range idsIn(replyOf(read)) {
		if response.Error == nil && !f.had[id] {
			f.skipped[id] = true
		}
	}
}

// closeInboxes has every follower read to the end in a healthy cluster, and judges all that it got.
func (r *run) closeInboxes() {
	for _, box := range r.inboxes {
		readAll := parse(command.Causal, "XRANGE", box.key, "-", "+")
		before := r.require(pick(r.Random, r.Machines...), readAll)
		for _, f := range box.followers {
			r.noteFollowedAfter(box, f, before, r.followToEnd(box, f))
			r.noteFollowed(box, f, r.require(pick(r.Random, r.Machines...), parse(command.Causal, "XFOLLOW", box.key, f.cursor)))
		}
		left := idsIn(replyOf(r.require(pick(r.Random, r.Machines...), readAll)))
		for _, f := range box.followers {
			r.judgeFollower(box, f, idsIn(replyOf(before)), left)
		}
	}
}

// followToEnd requires an answer. A cursor may first be refused, but only once.
func (r *run) followToEnd(box *inbox, f *follower) command.Response {
	machine := pick(r.Random, r.Machines...)
	var response command.Response
	r.Until(time.Second, func() bool {
		request := parse(command.Causal, "XFOLLOW", box.key, f.cursor)
		response = machine.Call(&request)
		return response.Error == nil || lostPlace(response) // which a repeat must not hide
	})
	if response.Error == nil {
		return response
	}
	r.noteFollowed(box, f, response)
	return r.require(machine, parse(command.Causal, "XFOLLOW", box.key, f.cursor))
}

// judgeFollower is given the entries that were there before the follower read to the end, and those that were left after.
func (r *run) judgeFollower(box *inbox, f *follower, before, left []string) {
	passedOver := func(id string) bool { return f.skipped[id] || (f.given[id] == 0 && slices.Contains(before, id)) }
	if index := slices.IndexFunc(left, passedOver); index >= 0 {
		r.Failf("XFOLLOW passed over an entry", "%s of %s", left[index], box.key)
	}
	var early []string
	for id, place := range f.first {
		if slices.ContainsFunc(box.seenBy[id], func(cause string) bool { return f.first[cause] > place }) {
			early = append(early, id)
		}
	}
	for id, place := range f.given {
		if slices.ContainsFunc(box.seenBy[id], func(cause string) bool { return f.given[cause] > place }) {
			early = append(early, id)
		}
	}
	if len(early) > 0 {
		r.Failf("XFOLLOW gave an entry before one that its writer had seen", "%s of %s", slices.Min(early), box.key)
	}
}
