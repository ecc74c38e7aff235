package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

const strong, causal, eventual = "STRONG", "CAUSAL", "EVENTUAL"

var regions = []string{"us", "eu", "ap"}

// Op is one request and its answer. Times count from the start of the run, on the checker's clock.
// A key is named family:number, and the family says how it is used (see menu).
type Op struct {
	ID                int
	Sess, Node, Level string
	Cmd               []string
	Token             string
	Call, Ret         time.Duration
	After             []int         `json:",omitempty"` // the ops whose reply tokens make up Token
	Once              string        `json:",omitempty"`
	Reply             []string      `json:",omitempty"` // flattened; empty for nil
	NewToken          string        `json:",omitempty"`
	Err               string        `json:",omitempty"` // the server's, or NOCONN (never sent), BROKEN, MALFORMED
	Timeout           time.Duration `json:",omitempty"` // if not the usual one
	Home              bool          `json:",omitempty"` // the session and all its tokens stay in one region
	Bare              bool          `json:",omitempty"` // sent with no level, in a session that holds Token
	Sweep             int           `json:",omitempty"` // which round of comparing the copies, with writes stopped
}

// Fault is a span of time. A cut, isolation or hang was surely in force for all of it; a pause or kill
// surely lies within it. A reboot is a kill with the Arg "crash". The other kinds are the script's word:
//
//	wipe    weaker writes of the region On may have been destroyed. From is when all copies were last
//	        equal, To is the loss, and Arg lists the regions that lost their disks with it
//	forget  the ONCE ids of its weaker writes of that span may have gone, and are not repeated
//	owed    the region On must serve Arg: a level, "bare" commands, or "visitors" with the next region's token
//	barred  the region On must not answer Arg: "anything", "writes" (weaker ones) or STRONG writes
//	said    a line for the timeline
//	stall   the checker itself did not run, so it cannot tell how late a reply was
type Fault struct {
	Kind, On string
	Arg      string `json:",omitempty"` // for a cut: the other region, if it is partial
	From, To time.Duration
	Alone    bool     `json:",omitempty"` // a cut with no other fault near it, so availability is owed
	Keys     []string `json:",omitempty"` // what is owed, if not every key
	Promise  string   `json:",omitempty"` // why it is owed or barred, beyond the check's own promises
	Known    string   `json:",omitempty"` // the known issue by which this debt is expected to go unpaid
}

// History is all that the checks see. Ops are in order of Call.
type History struct {
	Scenario string
	Seed     int64
	Faults   []*Fault
	Machine  string         `json:",omitempty"` // how busy it was
	Aborted  bool           `json:",omitempty"` // the script did not run to its end
	Notes    []Violation    // what the runner itself saw go wrong
	Audited  map[string]int `json:",omitempty"` // how much the runner itself checked, by kind
	Ops      []*Op          `json:"-"`
}

type Violation struct {
	Check, Key, Text string
	Promise          string `json:",omitempty"` // beyond those of the check; see promises.go
	Known            string `json:",omitempty"` // the known issue that it shows
	Ops              []*Op  `json:"-"`          // the counterexample
}

func before(s, sep string) string { s, _, _ = strings.Cut(s, sep); return s }
func region(node string) string   { return before(node, "-") }
func family(key string) string    { return before(key, ":") }

func (o *Op) key() string   { return o.Cmd[1] }
func (o *Op) ok() bool      { return o.Err == "" }
func (o *Op) word() string  { return before(o.Err, " ") }
func (o *Op) isRead() bool  { return slices.Contains([]string{"GET", "HGETALL", "XRANGE"}, o.Cmd[0]) }
func (o *Op) isDel() bool   { return strings.Contains(o.Cmd[0], "DEL") }
func (o *Op) value() string { return strings.Join(o.Reply, " ") }

// refused: the error promises that the request was not applied and never will be.
func (o *Op) refused() bool {
	return slices.Contains(strings.Fields("NOQUORUM BEHIND OVERLOADED BADTOKEN LEVEL WRONGTYPE NOAUTH NOPERM ERR MOVED NOCONN"), o.word())
}

// declined: an answered write that changed nothing, as its condition failed.
func (o *Op) declined() bool {
	return o.ok() && !o.isRead() && (len(o.Reply) == 0 || o.Level == strong && o.isDel() && o.value() == "0")
}

func (o *Op) verb() string {
	if o.Cmd[0] == "SET" && len(o.Cmd) > 3 {
		return "SET " + o.Cmd[3]
	}
	return o.Cmd[0]
}

func (o *Op) limit() time.Duration { return cmp.Or(o.Timeout, timeout) }

func (o *Op) inside(f *Fault) bool { return f.From <= o.Call && o.Ret <= f.To }

func (o *Op) String() string {
	out, once := fmt.Sprint(o.Reply), ""
	if !o.ok() {
		out = o.Err
	} else if len(out) > 120 {
		out = "[..." + out[len(out)-100:]
	}
	if o.Once != "" {
		once = " ONCE " + o.Once
	} else if o.Bare {
		once = " bare"
	}
	return fmt.Sprintf("#%-6d %7.3f..%-7.3f %s at %s: %s%s %s -> %s", o.ID, o.Call.Seconds(), o.Ret.Seconds(),
		o.Sess, o.Node, o.Level, once, strings.Join(o.Cmd, " "), out)
}

// save writes JSON lines: the History, then one line for each Op.
func (h *History) save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(f)
	enc := json.NewEncoder(w)
	enc.Encode(h) // a write error sticks, and Flush returns it
	for _, o := range h.Ops {
		enc.Encode(o)
	}
	return errors.Join(w.Flush(), f.Close())
}

func load(path string) (*History, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	h, dec := &History{}, json.NewDecoder(f)
	for err = dec.Decode(h); err == nil && dec.More(); {
		h.Ops = append(h.Ops, &Op{})
		err = dec.Decode(h.Ops[len(h.Ops)-1])
	}
	return h, err
}
