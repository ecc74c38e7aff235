package main

import (
	"context"
	"crypto/rand"
	_ "embed"
	"errors"
	"log"
	"time"

	"github.com/quayside/tidemark/client"
)

// All that a checkout decides on has one hash tag, and so can change in one transaction.
const (
	stockOf    = "{shop}stock:"
	ordersOf   = "{shop}orders:"
	boughtBy   = "{shop}bought:"
	unfinished = "{shop}unfinished"
)

// mostLines keeps an order within the limits of a script.
const mostLines = 100

//go:embed checkout.lua
var placeOrder string

// An order is a cart as it was at checkout.
type order struct {
	ID    string
	Buyer string
	Begun time.Time
	Items []item
}

func (o order) total() (lines []string, cents int64) {
	for _, item := range o.Items {
		lines = append(lines, item.Lines...)
		cents += item.Cents
	}
	return lines, cents
}

// A checkout turns carts into orders.
type checkout struct {
	store    store
	payments payments
	patience time.Duration // how long an order is left to the request that placed it; any length is safe
}

// store is the part of client.Session that a checkout uses. It is an interface so that a test can crash at each call.
type store interface {
	Eval(ctx context.Context, script string, keys []string, arguments ...string) (any, error)
	HGetAll(ctx context.Context, level client.Level, key string) (map[string]string, error)
	HDel(ctx context.Context, level client.Level, key string, fields ...string) (int64, error)
}

func newCheckout(session *client.Session) checkout {
	return checkout{store: session, payments: playMoney{session}, patience: 5 * time.Second}
}

// buy orders what is in a buyer's cart. One script takes all the stock and writes the order, or does nothing. It
// refuses a line that has been bought, so none is bought twice, whether by a double click, a retry or a second tab.
func (c checkout) buy(ctx context.Context, buyer string) error {
	cart, err := c.store.HGetAll(ctx, client.Causal, "cart:"+buyer)
	switch {
	case err != nil:
		return err
	case len(cart) == 0:
		return refusal("Your cart is empty.")
	case len(cart) > mostLines:
		return refusal("That is too much for one order.")
	}
	o := order{ID: rand.Text(), Buyer: buyer, Begun: time.Now().UTC(), Items: itemsOf(cart)}
	_, cents := o.total()
	if approved, err := c.payments.authorize(ctx, o.ID, cents); err != nil {
		return err
	} else if !approved {
		return refusal("Card declined")
	}

	keys := []string{ordersOf + buyer, boughtBy + buyer, unfinished}
	for _, item := range o.Items {
		keys = append(keys, stockOf+item.Product)
	}
	reply, err := c.store.Eval(ctx, placeOrder, keys, encode(o))
	if err != nil {
		return err
	}
	if reason, refused := reply.(string); refused {
		return errors.Join(refusal(reason), c.payments.capture(ctx, o.ID, 0))
	}
	// The order stands whatever happens now, so she must not hear that it failed.
	if err := c.finish(ctx, o); err != nil {
		log.Printf("order %s is left to a sweep: %q", o.ID, err)
	}
	return nil
}

// finish does what no transaction can include. It is safe to repeat, at any time and in any region.
func (c checkout) finish(ctx context.Context, o order) error {
	lines, cents := o.total()
	if _, err := c.store.HDel(ctx, client.Causal, "cart:"+o.Buyer, lines...); err != nil {
		return err
	}
	if err := c.payments.capture(ctx, o.ID, cents); err != nil {
		return err
	}
	_, err := c.store.HDel(ctx, client.Strong, unfinished, o.ID)
	return err
}
