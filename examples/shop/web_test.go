package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/client"
)

// cutOffAtConfirm loses the other regions just after an order has been decided.
type cutOffAtConfirm struct{ *process }

func (cutOffAtConfirm) Confirm(context.Context, string, string) (bool, error) {
	return false, client.ErrNoQuorum
}

func aDecidedOrderIsNotReportedAsRefused(t *testing.T, w *world) {
	w.add("ann", "cup")
	p := &process{world: w, session: w.buyers, stopAt: never}
	buy := api(func(*client.Session, *http.Request) (any, error) {
		return nil, checkout{store: cutOffAtConfirm{p}, payments: p, slowest: time.Hour}.buy(t.Context(), "ann")
	})
	response := httptest.NewRecorder()
	buy.ServeHTTP(response, httptest.NewRequest("POST", "/buyer/checkout", nil))

	c := checkout{store: p, payments: p}
	o, err := c.latest(t.Context(), "ann")
	check(t, err)
	check(t, c.finish(t.Context(), o))
	w.expect(1, 0)
	if told := response.Body.String(); !strings.Contains(told, string(errUnderWay)) {
		t.Errorf("she was charged after being told: %s", told)
	}
}
