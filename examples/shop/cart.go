package main

import (
	"context"
	"crypto/rand"
	"maps"
	"net/http"
	"slices"

	"github.com/quayside/tidemark/client"
)

// prices is the catalog, in cents.
var prices = map[string]int64{"cup": 900, "lamp": 12000, "teapot": 4200, "vase": 2800}

func stockShelves(ctx context.Context, session *client.Session) error {
	for product := range prices {
		if _, err := session.SetIfAbsent(ctx, stockOf+product, "5"); err != nil {
			return err
		}
	}
	return nil
}

// A cart is a hash with a field, or line, for each unit. So additions in two regions merge, and an order can remove
// just the lines that it bought, however often it does so. Carts are causal, and work in a region that is cut off.
func addToCart(session *client.Session, r *http.Request) (any, error) {
	product := r.PathValue("product")
	if prices[product] == 0 {
		return nil, refusal("We do not sell that.")
	}
	return session.HSet(r.Context(), client.Causal, "cart:"+buyerOf(r), map[string]string{rand.Text(): product})
}

func removeFromCart(session *client.Session, r *http.Request) (any, error) {
	return session.HDel(r.Context(), client.Causal, "cart:"+buyerOf(r), r.PathValue("line"))
}

// An item is all the units of one product in a cart or an order.
type item struct {
	Product string
	Lines   []string
	Cents   int64 // for all of them
}

func itemsOf(cart map[string]string) []item {
	lines := map[string][]string{}
	for _, line := range slices.Sorted(maps.Keys(cart)) {
		lines[cart[line]] = append(lines[cart[line]], line)
	}
	items := []item{}
	for _, product := range slices.Sorted(maps.Keys(lines)) {
		cents := prices[product] * int64(len(lines[product]))
		items = append(items, item{Product: product, Lines: lines[product], Cents: cents})
	}
	return items
}

// showShop reads only from this region. The stock that it shows may be old, since it is the checkout that decides.
func showShop(session *client.Session, r *http.Request) (any, error) {
	// An order changes the stock as it is listed. So read it first, and the stock will agree with it.
	orders, err := session.HVals(r.Context(), client.Causal, ordersOf+buyerOf(r))
	if err != nil {
		return nil, err
	}
	cart, err := session.HGetAll(r.Context(), client.Causal, "cart:"+buyerOf(r))
	if err != nil {
		return nil, err
	}
	var keys []string
	for product := range prices {
		keys = append(keys, stockOf+product)
	}
	stock, err := session.MGet(r.Context(), client.Causal, keys...)
	return map[string]any{"prices": prices, "stock": stock, "cart": itemsOf(cart), "orders": orders}, err
}
