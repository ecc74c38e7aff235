package main

import (
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
)

// A bare causal command includes every write to its key that its region had acknowledged or shown before it was sent.
// This file sends such commands among the recorded ones, and tells the checker what each is owed.

const (
	// bare is the role of the sessions that name no level, and the kind of service that they are owed.
	bare        = "bare"
	bareTimeout = 2 * time.Second // the store's, since a bare command cannot give one
)

// sendBare borrows any pooled connection, as a server with many users would, and records one command on it.
func (r *run) sendBare(o *Op) {
	r.mu.Lock()
	o.ID = len(r.h.Ops) + 1
	o.Call = r.now()
	o.Ret = forever
	o.Err = "BROKEN"
	o.Timeout = bareTimeout
	r.h.Ops = append(r.h.Ops, o)
	r.mu.Unlock()

	pipeline := r.clients[o.Node].WithTimeout(bareTimeout + slack + second/2).Pipeline()
	pipeline.Do(r.ctx, "SESSION", "REPLACE", o.Token)
	command := pipeline.Do(r.ctx, anys(o.Cmd)...)
	session := pipeline.Do(r.ctx, "SESSION")
	_, broken := pipeline.Exec(r.ctx)

	reply, err := command.Result()
	if err == redis.Nil {
		err = nil
	}
	if err == nil && session.Val() == nil {
		err = broken
	}
	o.Err = errorText(err)
	if err == nil {
		o.Reply = flatten(reply, o.Cmd[0] == "HGETALL")
		o.NewToken = fmt.Sprint(session.Val())
	}
	o.Ret = r.now()
}

// announce offers a key that has just been written or read to a bare session of that region, if one is idle.
func (r *run) announce(o *Op) {
	select {
	case r.news[region(o.Node)] <- o.key():
	default:
	}
}

// chase reads a key the moment that another session has its answer, at any node and with no token.
func (s *session) chase() {
	select {
	case key := <-s.news[s.region]:
		s.held = nil
		s.do(causal, readOf(key)...)
	case <-time.After(20 * time.Millisecond):
	}
}

// regionsPast is the set of writes that a bare request must include, whatever its token.
func (c *checker) regionsPast(e *event) *big.Int {
	past := new(big.Int)
	for _, o := range e.k.answered {
		if o.Ret >= e.Call || region(o.Node) != region(e.Node) {
			continue
		}
		earlier := c.byID[o.ID]
		for _, w := range append(slices.Clone(earlier.saw), earlier) {
			destroyed := w.mortal && e.Ret >= w.wipe.To
			if w.bit > 0 && !destroyed {
				past.SetBit(past, w.bit, 1)
			}
		}
	}
	return past
}
