package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/quayside/tidemark/client"
)

// timeToPay is how long stock is kept for an order that is not finished.
const timeToPay = 10 * time.Minute

var (
	errEmptyCart = errors.New("the cart is empty")
	errBackOrder = errors.New("this order was left unfinished for too long, and must wait for more stock")
)

// An order is a cart as it was at checkout, and what came of it.
type order struct {
	State string           `json:"state"` // "pending", then "sold out", or "paid" and "placed"
	Items map[string]int64 `json:"items"`
	Begun time.Time        `json:"begun"`
	Lines []string         `json:"lines"` // of the cart
}

// Carts are causal, so they work in a region that is cut off.
func (s shopper) showCart(r *http.Request) (any, error) {
	items, _, err := s.cart(r.Context())
	return items, err
}

// Each addition is a line of its own, with the item for its value. An order can then remove just
// the lines that it bought, however often it is repeated, and spare any that were added meanwhile.
func (s shopper) addToCart(r *http.Request) (any, error) {
	if _, err := s.session.HSet(r.Context(), client.Causal, "cart:"+s.name, map[string]string{rand.Text(): r.PathValue("item")}); err != nil {
		return nil, err
	}
	return s.showCart(r)
}

// cart returns how many of each item the cart has, and the names of its lines.
func (s shopper) cart(ctx context.Context) (items map[string]int64, lines []string, err error) {
	all, err := s.session.HGetAll(ctx, client.Causal, "cart:"+s.name)
	items = make(map[string]int64)
	for line, item := range all {
		items[item]++
		lines = append(lines, line)
	}
	return items, lines, err
}

// checkOut is strong. No transaction spans its keys, so each step is safe to
// repeat instead: after any failure, the same request in any region finishes the job.
func (s shopper) checkOut(r *http.Request) (any, error) {
	ctx, key := r.Context(), "hold:"+s.name+":"+r.PathValue("id")
	o, err := s.begin(ctx, key)
	if err == nil && o.State == "pending" {
		o, err = s.decide(ctx, key, o)
	}
	switch {
	case err != nil:
		return nil, err
	case o.State == "paid":
		return s.place(ctx, key, o)
	case o.State == "sold out":
		return o, s.release(ctx, key, o)
	}
	return o, nil
}

// begin records the cart as a pending order, unless there is an order already, and returns the one that stands.
func (s shopper) begin(ctx context.Context, key string) (o order, err error) {
	items, lines, err := s.cart(ctx)
	if err != nil {
		return o, err
	}
	if len(items) > 0 {
		fresh := order{State: "pending", Items: items, Begun: time.Now(), Lines: lines}
		if first, err := s.session.SetIfAbsent(ctx, key, fresh.encode()); first || err != nil {
			return fresh, err
		}
	}
	return s.order(ctx, key)
}

func (s shopper) order(ctx context.Context, key string) (o order, err error) {
	stored, found, err := s.session.Get(ctx, client.Strong, key)
	if err != nil {
		return o, err
	}
	if !found {
		return o, errEmptyCart
	}
	err = json.Unmarshal([]byte(stored), &o)
	return o, err
}

// advance gives an order a new state, unless a repeat has got there first, and returns the order that stands.
func (s shopper) advance(ctx context.Context, key string, o order, state string) (order, error) {
	old := o.encode()
	o.State = state
	if first, err := s.session.CompareAndSet(ctx, key, old, o.encode()); first || err != nil {
		return o, err
	}
	return s.order(ctx, key)
}

// decide reserves every item. If the shopper or this service goes away, the store puts them back on sale.
func (s shopper) decide(ctx context.Context, key string, o order) (order, error) {
	reserved, err := s.reserve(ctx, key, o)
	if err != nil {
		return o, err
	}
	if !reserved {
		return s.advance(ctx, key, o, "sold out")
	}
	// A real shop would charge the card here.
	return s.advance(ctx, key, o, "paid")
}

// place keeps the stock of an order that is paid. If that was left for too long, it must be reserved again.
func (s shopper) place(ctx context.Context, key string, o order) (order, error) {
	confirmed, err := s.confirm(ctx, key, o)
	if err == nil && !confirmed {
		if _, err := s.reserve(ctx, key, o); err != nil {
			return o, err
		}
		confirmed, err = s.confirm(ctx, key, o)
	}
	if err != nil {
		return o, err
	}
	if !confirmed {
		return o, errBackOrder
	}
	if _, err := s.session.HDel(ctx, client.Causal, "cart:"+s.name, o.Lines...); err != nil {
		return o, err
	}
	return s.advance(ctx, key, o, "placed")
}

func (s shopper) reserve(ctx context.Context, key string, o order) (all bool, _ error) {
	for _, item := range slices.Sorted(maps.Keys(o.Items)) {
		_, reserved, err := s.session.Reserve(ctx, "stock:"+item, reservationID(key), o.Items[item], timeToPay)
		if err != nil || reserved == 0 {
			return false, err
		}
	}
	return true, nil
}

func (s shopper) confirm(ctx context.Context, key string, o order) (all bool, _ error) {
	for item := range o.Items {
		confirmed, err := s.session.Confirm(ctx, "stock:"+item, reservationID(key))
		if err != nil || !confirmed {
			return false, err
		}
	}
	return true, nil
}

func (s shopper) release(ctx context.Context, key string, o order) error {
	for item := range o.Items {
		if _, err := s.session.Release(ctx, "stock:"+item, reservationID(key)); err != nil {
			return err
		}
	}
	return nil
}

// reservationID names an order. The hash keeps it within 64 bytes.
func reservationID(key string) string { return fmt.Sprintf("%.16x", sha256.Sum256([]byte(key))) }

func (o order) encode() string {
	text, _ := json.Marshal(o) // plain data cannot fail
	return string(text)
}
