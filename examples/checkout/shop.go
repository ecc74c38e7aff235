package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/quayside/tidemark/client"
)

// resumableFor is well inside the 15 minutes for which a ONCE id is remembered.
const resumableFor = 10 * time.Minute

var (
	errEmptyCart = errors.New("the cart is empty")
	errAbandoned = errors.New("this order was left unfinished for too long to resume safely")
)

// An order is a cart as it was at checkout, and what came of it.
type order struct {
	State string           `json:"state"` // "pending", then "placed" or "sold out"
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
	if err != nil || o.State != "pending" {
		return o, err
	}
	if time.Since(o.Begun) > resumableFor {
		return nil, errAbandoned
	}
	if o.State, err = s.takeStock(ctx, key, o.Items); err != nil {
		return nil, err
	}
	if o.State == "placed" {
		if _, err := s.session.HDel(ctx, client.Causal, "cart:"+s.name, o.Lines...); err != nil {
			return nil, err
		}
	}
	return o, s.session.Set(ctx, client.Strong, key, o.encode())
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

// takeStock takes every item or none, and returns the order's new state. A
// repeat gets the same answers in the same order, and so reaches the same state.
func (s shopper) takeStock(ctx context.Context, key string, items map[string]int64) (string, error) {
	names := slices.Sorted(maps.Keys(items))
	for index, item := range names {
		_, taken, err := s.once("take", key).IncrWithin(ctx, "stock:"+item, -items[item], 0, math.MaxInt64)
		if err != nil {
			return "", err
		}
		if !taken {
			return "sold out", s.returnStock(ctx, key, names[:index], items)
		}
	}
	return "placed", nil
}

func (s shopper) returnStock(ctx context.Context, key string, taken []string, items map[string]int64) error {
	for _, item := range taken {
		if _, err := s.once("return", key).IncrBy(ctx, client.Strong, "stock:"+item, items[item]); err != nil {
			return err
		}
	}
	return nil
}

// once names one step of one order. The hash keeps the id within 64 bytes.
func (s shopper) once(step, key string) *client.Session {
	return s.session.Once(fmt.Sprintf("%s:%.16x", step, sha256.Sum256([]byte(key))))
}

func (o order) encode() string {
	text, _ := json.Marshal(o) // plain data cannot fail
	return string(text)
}
