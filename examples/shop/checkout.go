package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"strings"
	"time"

	"github.com/quayside/tidemark/client"
)

const (
	// reserveFor is how long stock stays off sale if every copy of the shop is down.
	reserveFor = 10 * time.Minute
	// confirmedFor is how long Tidemark remembers a confirmation, less an hour for wrong clocks.
	confirmedFor = 23 * time.Hour
)

// errLeftToSweep marks a failure after an order was decided. A sweep carries the order through, so the buyer must not
// hear that it was refused.
var errLeftToSweep = errors.New("the order is left to a sweep")

// A checkout turns carts into orders. No transaction spans their keys. So each decision is one strong write to the
// order, and all that follows from a decision is safe to repeat, at any time and in any region.
type checkout struct {
	store    store
	payments payments
	patience time.Duration // how long an order is left to the request that began it; any length is safe
}

func newCheckout(session *client.Session) checkout {
	return checkout{store: session, payments: playMoney{session}, patience: 5 * time.Second}
}

// buy orders what is in a buyer's cart. The result appears in the hash orders:BUYER.
func (c checkout) buy(ctx context.Context, buyer string) error {
	o, err := c.begin(ctx, buyer)
	if err != nil {
		return err
	}
	// It is listed for the sweep before it takes anything.
	entry := client.Scored{Member: o.ID + ":" + buyer, Score: float64(o.Begun.UnixMilli())}
	if _, err := c.store.ZAdd(ctx, client.Causal, "unfinished", entry); err != nil {
		return err
	}
	o.Failure, err = c.reserve(ctx, o)
	if err != nil {
		return err
	}
	next := confirming
	if o.Failure != "" {
		next = closing
	}
	if err := c.advance(ctx, o, next); err != nil {
		return err
	}
	err = c.finish(ctx, o)
	if err == nil {
		_, err = c.store.ZRem(ctx, client.Causal, "unfinished", entry.Member)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errLeftToSweep, err)
	}
	return nil
}

// begin replaces a buyer's last order, once that is closed, with a new one. A session that has seen it closed sees
// the cart without what it bought. So no line is bought twice, whether by a double click, a retry or a second tab.
func (c checkout) begin(ctx context.Context, buyer string) (*order, error) {
	last, err := c.latest(ctx, buyer)
	if err != nil {
		return nil, err
	}
	if last.State != closed && time.Since(last.Begun) < c.patience {
		return nil, errUnderWay
	}
	if err := c.finish(ctx, last); err != nil {
		return nil, err
	}
	cart, err := c.store.HGetAll(ctx, client.Causal, "cart:"+buyer)
	if err != nil {
		return nil, err
	}
	if len(cart) == 0 {
		return nil, refusal("Your cart is empty.")
	}
	o := &order{ID: rand.Text(), Buyer: buyer, Begun: time.Now().UTC(), Items: itemsOf(cart), stored: last.stored}
	return o, c.advance(ctx, o, reserving)
}

// reserve sets aside all the stock and the money, or says why not. Only the request that began the order does this,
// and before anything is confirmed. So a reservation that has lapsed never returns, and Confirm's answer is final.
func (c checkout) reserve(ctx context.Context, o *order) (failure string, err error) {
	var cents int64
	for _, item := range o.Items {
		_, reserved, err := c.store.Reserve(ctx, "stock:"+item.Product, o.ID, int64(len(item.Lines)), reserveFor)
		if err != nil || reserved == 0 {
			return "Not enough in stock: " + item.Product, err
		}
		cents += item.Cents
	}
	approved, err := c.payments.authorize(ctx, o.ID, cents)
	if err != nil || !approved {
		return "Card declined", err
	}
	return "", nil
}

// finish takes an order from any state to closed.
func (c checkout) finish(ctx context.Context, o *order) (err error) {
	for err == nil && o.State != closed {
		switch o.State {
		case reserving:
			o.Failure = "Interrupted"
			err = c.advance(ctx, o, closing)
		case confirming:
			err = c.confirm(ctx, o)
		case closing:
			err = c.close(ctx, o)
		default:
			err = fmt.Errorf("order %s has the unknown state %q", o.ID, o.State)
		}
	}
	return err
}

// confirm buys each item that is still reserved. After a long outage one may have lapsed when another is already
// confirmed, which cannot be undone. The buyer then gets and pays for the one, and the other stays in her cart.
func (c checkout) confirm(ctx context.Context, o *order) error {
	for index, item := range o.Items {
		confirmed, err := c.store.Confirm(ctx, "stock:"+item.Product, o.ID)
		if err != nil {
			return err
		}
		o.Items[index].Bought = confirmed
		if !confirmed && time.Since(o.Begun) > confirmedFor {
			o.Recount = append(o.Recount, item.Product)
			log.Printf("order %s is too old to tell whether it took its %s; count that stock", o.ID, item.Product)
		}
	}
	return c.advance(ctx, o, closing)
}

// close charges for what was bought, gives back the rest, and tells the buyer.
func (c checkout) close(ctx context.Context, o *order) error {
	lines, cents := o.bought()
	if err := c.payments.capture(ctx, o.ID, cents); err != nil {
		return err
	}
	for _, item := range o.Items {
		if item.Bought {
			continue
		}
		if _, err := c.store.Release(ctx, "stock:"+item.Product, o.ID); err != nil {
			return err
		}
	}
	if len(lines) > 0 {
		if _, err := c.store.HDel(ctx, client.Causal, "cart:"+o.Buyer, lines...); err != nil {
			return err
		}
	}
	if _, err := c.store.HSet(ctx, client.Causal, "orders:"+o.Buyer, map[string]string{o.ID: o.stored}); err != nil {
		return err
	}
	return c.advance(ctx, o, closed)
}

// sweep finishes the oldest orders whose requests have not. It needs no lock, so every copy of the shop does it.
func (c checkout) sweep(ctx context.Context) error {
	overdue := client.ScoreRange{Max: fmt.Sprint(time.Now().Add(-c.patience).UnixMilli()), Count: 100}
	entries, err := c.store.ZRangeByScore(ctx, client.Causal, "unfinished", overdue)
	for _, entry := range entries {
		err = errors.Join(err, c.resume(ctx, entry.Member))
	}
	return err
}

func (c checkout) resume(ctx context.Context, entry string) error {
	id, buyer, _ := strings.Cut(entry, ":")
	o, err := c.latest(ctx, buyer)
	if err == nil && o.ID == id { // an order that has been replaced was closed
		err = c.finish(ctx, o)
	}
	if err == nil {
		_, err = c.store.ZRem(ctx, client.Causal, "unfinished", entry)
	}
	if errors.Is(err, errUnderWay) {
		return nil
	}
	return err
}
