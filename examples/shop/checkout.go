package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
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
	slowest  time.Duration // how long that request may go on reserving
}

func newCheckout(session *client.Session) checkout {
	return checkout{store: session, payments: playMoney{session}, patience: 5 * time.Second, slowest: time.Minute}
}

// buy orders what is in a buyer's cart. The result appears in the hash orders:BUYER.
func (c checkout) buy(ctx context.Context, buyer string) error {
	o, err := c.draft(ctx, buyer)
	if err != nil {
		return err
	}
	// It is listed for the sweep before it exists.
	entry := client.Scored{Member: o.entry(), Score: float64(o.Begun.UnixMilli())}
	if _, err := c.store.ZAdd(ctx, client.Causal, "unfinished", entry); err != nil {
		return err
	}
	if err := c.decide(ctx, o); err != nil {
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

// draft makes the order that is to replace a buyer's last, once that is closed. A session that has seen it closed sees
// the cart without what it bought. So no line is bought twice, whether by a double click, a retry or a second tab.
func (c checkout) draft(ctx context.Context, buyer string) (*order, error) {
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
	return &order{
		ID: rand.Text(), Buyer: buyer, Follows: last.ID, Begun: time.Now().UTC(), Items: itemsOf(cart), stored: last.stored,
	}, nil
}

// decide saves a new order, and takes it to confirming or closing.
func (c checkout) decide(ctx context.Context, o *order) (err error) {
	ctx, cancel := context.WithDeadline(ctx, o.Begun.Add(c.slowest))
	defer cancel()
	if err := c.advance(ctx, o, reserving); err != nil {
		return err
	}
	if o.Failure, err = c.reserve(ctx, o); err != nil {
		return err
	}
	next := confirming
	if o.Failure != "" {
		next = closing
	}
	err = c.advance(ctx, o, next)
	if errors.Is(err, errUnderWay) { // it was called off, perhaps before it had reserved
		return errors.Join(err, c.release(ctx, o))
	}
	return err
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
	if err := c.release(ctx, o); err != nil {
		return err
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

// release gives back what an order has reserved and not bought.
func (c checkout) release(ctx context.Context, o *order) error {
	for _, item := range o.Items {
		if item.Bought {
			continue
		}
		if _, err := c.store.Release(ctx, "stock:"+item.Product, o.ID); err != nil {
			return err
		}
	}
	return nil
}
