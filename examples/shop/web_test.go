package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/quayside/tidemark/client"
)

// cutOffAtCapture loses the other regions just after an order has been placed.
type cutOffAtCapture struct{ *process }

func (cutOffAtCapture) capture(context.Context, string, int64) error { return client.ErrNoQuorum }

func aDecidedOrderIsNotReportedAsRefused(t *testing.T, w *world) {
	w.add("ann", "cup")
	p := &process{world: w, session: w.buyers, stopAt: never}
	buy := api(func(*client.Session, *http.Request) (any, error) {
		return nil, checkout{store: p, payments: cutOffAtCapture{p}}.buy(t.Context(), "ann")
	})
	response := httptest.NewRecorder()
	buy.ServeHTTP(response, httptest.NewRequest("POST", "/buyer/checkout", nil))

	w.run(1, never, "")
	w.expect(1, 0)
	if response.Code != http.StatusOK {
		t.Errorf("she was charged after being told: %s", response.Body)
	}
}
