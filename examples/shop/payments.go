package main

import (
	"context"
	"fmt"

	"github.com/quayside/tidemark/client"
)

// payments is what a checkout needs of a card processor. The order's id is the idempotency key.
type payments interface {
	// authorize sets money aside, unless the card is declined. That lapses by itself.
	authorize(ctx context.Context, orderID string, cents int64) (approved bool, err error)
	// capture takes some of that money or none, and frees the rest. A repeat does nothing.
	capture(ctx context.Context, orderID string, cents int64) error
}

// playMoney stands in for a card processor. It declines orders of over $500.
type playMoney struct{ session *client.Session }

func (playMoney) authorize(_ context.Context, _ string, cents int64) (bool, error) {
	return cents <= 500_00, nil
}

func (p playMoney) capture(ctx context.Context, orderID string, cents int64) error {
	_, err := p.session.SetIfAbsent(ctx, "charge:"+orderID, fmt.Sprint(cents))
	return err
}
