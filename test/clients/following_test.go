package clients

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

type entry struct {
	ID     string            `json:"id"`
	Fields map[string]string `json:"fields"`
}

type batch struct {
	Entries []entry
	Cursor  string
}

func addEntry(s handle, key, text string) entry {
	fields := map[string]string{"text": text}
	return entry{valueOf[string](s.call(causal, "xAdd", key, fields)), fields}
}

func expectBatch(r result, want ...entry) (cursor string) {
	r.t.Helper()
	got := valueOf[batch](r)
	if fmt.Sprint(got.Entries) != fmt.Sprint(want) {
		r.complain(jsonOf(want))
	}
	return got.Cursor
}

func (c *cluster) threads(t *testing.T, d *driver) {
	key := keysOf(t)("key")
	s := c.connect(t, d, "ap").session()
	var entries []entry
	for number := range 4 {
		entries = append(entries, addEntry(s, key, fmt.Sprint(number)))
	}
	s.call(causal, "xLen", key).is("4")
	s.call(causal, "xRange", key, named(object{"first": "(" + entries[0].ID, "count": 2})).is(jsonOf(entries[1:3]))
	s.call(causal, "xRevRange", key, named(object{"last": entries[2].ID, "count": 1})).is(jsonOf(entries[2:3]))
	cursor := expectBatch(s.call(causal, "xFollow", key, "0", named(object{"count": 3})), entries[:3]...)
	expectBatch(s.call(causal, "xFollow", key, "", named(object{})), entries...)
	s.call(causal, "xDel", key, entries[1].ID).is("1")
	s.call(causal, "xTrimMinId", key, entries[2].ID).is("1")
	s.call(causal, "xTrimMaxLen", key, 1).is("1")
	cursor = expectBatch(s.call(causal, "xFollow", key, cursor, named(object{})), entries[3])
	expectBatch(s.call(causal, "xFollow", key, cursor, named(object{"blockMs": 20})))
	s.call(causal, "xFollow", key, cursor, named(object{"blockMs": 60_001})).fails("ERR")
	s.call(strong, "xFollow", key, cursor, named(object{})).fails("LEVEL")

	following := s.iterate("follow", key, cursor)
	defer following.ask("stop")
	next := make(chan result)
	go func() { next <- following.ask("next") }()
	added := addEntry(c.connect(t, d, "eu").session(), key, "from afar")
	expectBatch(<-next, added)
}

func endsAFollowerThatHasLostItsPlace(t *testing.T, d *driver) {
	r := startRegion(t, func(q request) string {
		if q.words[0] != "XFOLLOW" {
			return succeed(q)
		}
		return "-LOSTPLACE start again from 0\r\n"
	})
	following := r.connect(t, d).session().iterate("follow", "key", "old")
	defer following.ask("stop")
	following.ask("next").fails("LOSTPLACE")
	if requests := r.requests(); len(requests) != 1 {
		t.Errorf("the follower sent %v", requests)
	}
}

// The scripted node answers none of them until it has had them all, and a plain read has been answered.
func givesEachBlockingCallItsOwnConnection(t *testing.T, d *driver) {
	const calls = 12
	woken := make(chan struct{})
	r := startRegion(t, func(q request) string {
		if q.words[0] != "XFOLLOW" {
			return succeed(q)
		}
		<-woken
		return array(array(bulk("next"), array()), bulk("1"))
	})
	s := r.connect(t, d).session()
	waiting := together(calls, func(int) {
		s.call(causal, "xFollow", "key", "0", named(object{"blockMs": 60_000})).is(`{"entries": [], "cursor": "next"}`)
	})
	await(t, "all of them wait", func() bool { return len(r.requests()) >= calls })
	// That takes longer than the silence after which another call's connection is given up.
	refreshes := r.refreshes.Load()
	await(t, "the routes have been refreshed", func() bool { return r.refreshes.Load() >= refreshes+3 })
	s.call(causal, "get", "key").is(`"causal"`)
	requests := r.requests()
	close(woken)
	waiting.Wait()
	for index, q := range requests {
		earlier := requests[:min(index, calls)]
		shares := slices.ContainsFunc(earlier, func(other request) bool { return other.connection == q.connection })
		if shares || slices.Contains(q.words, "BLOCK") != (index < calls) {
			t.Errorf("request %d was %+v", index, q)
		}
	}
}

type changes struct {
	Keys               []string
	Restarted, Listing bool
	Position           string
}

// awaitChanges reads a feed until it has given some keys, and returns the pages that it read.
func awaitChanges(feed handle, keys ...string) (pages []changes) {
	missing := map[string]bool{}
	for _, key := range keys {
		missing[key] = true
	}
	await(feed.t, fmt.Sprint("the feed has given ", keys), func() bool {
		page := valueOf[changes](feed.ask("next"))
		pages = append(pages, page)
		for _, key := range page.Keys {
			delete(missing, key)
		}
		return len(missing) == 0
	})
	return pages
}

func (c *cluster) feeds(t *testing.T, d *driver) {
	prefix := feedPrefix + d.name + ":"
	us := c.connect(t, d, "us")
	s := us.session()
	var keys []string
	for number := range 20 {
		keys = append(keys, fmt.Sprint(prefix, number))
		s.call(causal, "set", keys[number], "old").is("null")
	}
	feed := s.iterate("changes", named(object{"match": prefix + "*", "position": ""}))
	awaitChanges(feed, keys...)
	c.connect(t, d, "eu").session(s.token()).call(causal, "set", prefix+"far", "new").is("null")
	pages := awaitChanges(feed, prefix+"far")
	s.call(causal, "get", prefix+"far").is(`"new"`)
	feed.ask("stop").is("null")

	s.call(causal, "delete", keys[0]).is("true")
	saved := pages[len(pages)-1].Position
	unwanted := func(key string) bool { return !strings.HasPrefix(key, prefix) }
	feed = us.session().iterate("changes", named(object{"match": prefix + "*", "position": saved}))
	for _, page := range awaitChanges(feed, keys[0]) {
		if page.Restarted || slices.ContainsFunc(page.Keys, unwanted) {
			t.Errorf("from a saved position the feed gave %+v", page)
		}
	}
	feed.ask("stop").is("null")

	feed = s.iterate("changes", named(object{"match": prefix + "*", "position": "of another cluster"}))
	if first := awaitChanges(feed, keys[1:]...)[0]; !first.Restarted {
		t.Errorf("from another cluster's position the feed gave %+v", first)
	}
	feed.ask("stop").is("null")
}
