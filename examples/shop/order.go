package main

import (
	"context"
	"encoding/json"
	"time"

	"github.com/quayside/tidemark/client"
)

// An order's state only moves down this list. One that fails skips confirming.
const (
	reserving  = "reserving"  // after a crash, it is called off
	confirming = "confirming" // from here on, it is carried through
	closing    = "closing"    // what it bought is decided
	closed     = "closed"
)

const errUnderWay = refusal("Your order is under way, and will show here.")

// An order is a cart as it was at checkout, and what came of it. A buyer's latest is in the key checkout:BUYER.
type order struct {
	ID      string
	Buyer   string
	Follows string `json:",omitempty"` // the id of the buyer's order before it
	Begun   time.Time
	State   string
	Items   []item
	Failure string   `json:",omitempty"` // why it was called off
	Recount []string `json:",omitempty"` // products whose stock it may have taken without buying them

	stored string // what the key held when it was last read or written
}

// bought returns the cart's lines that the order got, and their price.
func (o *order) bought() (lines []string, cents int64) {
	for _, item := range o.Items {
		if item.Bought {
			lines = append(lines, item.Lines...)
			cents += item.Cents
		}
	}
	return lines, cents
}

// entry is what a sweep needs of an order. It leaves out the lines, which could be too many for a set's member.
func (o *order) entry() string {
	listed := order{ID: o.ID, Buyer: o.Buyer, Follows: o.Follows, Begun: o.Begun}
	for _, each := range o.Items {
		listed.Items = append(listed.Items, item{Product: each.Product})
	}
	return encode(listed)
}

// latest reads a buyer's latest order. Having none is like having a closed one.
func (c checkout) latest(ctx context.Context, buyer string) (*order, error) {
	stored, found, err := c.store.Get(ctx, client.Strong, "checkout:"+buyer)
	o := &order{State: closed, stored: stored}
	if err != nil || !found {
		return o, err
	}
	return o, json.Unmarshal([]byte(stored), o)
}

// advance saves an order in a new state. If two copies of the shop try, one goes on and the other gets errUnderWay.
func (c checkout) advance(ctx context.Context, o *order, state string) (err error) {
	old := o.stored
	o.State = state
	o.stored = encode(o)
	var saved bool
	if old == "" {
		saved, err = c.store.SetIfAbsent(ctx, "checkout:"+o.Buyer, o.stored)
	} else {
		saved, err = c.store.CompareAndSet(ctx, "checkout:"+o.Buyer, old, o.stored)
	}
	if err == nil && !saved {
		return errUnderWay
	}
	return err
}

// store is the part of client.Session that a checkout uses. It is an interface so that a test can crash at each call.
type store interface {
	Get(ctx context.Context, level client.Level, key string) (string, bool, error)
	SetIfAbsent(ctx context.Context, key, value string) (bool, error)
	CompareAndSet(ctx context.Context, key, old, value string) (bool, error)
	Reserve(ctx context.Context, key, id string, n int64, within time.Duration) (left, reserved int64, err error)
	Confirm(ctx context.Context, key, id string) (bool, error)
	Release(ctx context.Context, key, id string) (bool, error)
	HGetAll(ctx context.Context, level client.Level, key string) (map[string]string, error)
	HSet(ctx context.Context, level client.Level, key string, fields map[string]string) (int64, error)
	HDel(ctx context.Context, level client.Level, key string, fields ...string) (int64, error)
	ZAdd(ctx context.Context, level client.Level, key string, members ...client.Scored) (int64, error)
	ZRem(ctx context.Context, level client.Level, key string, members ...string) (int64, error)
	ZRangeByScore(ctx context.Context, level client.Level, key string, r client.ScoreRange) ([]client.Scored, error)
}
