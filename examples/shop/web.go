package main

import (
	"context"
	"crypto/rand"
	"embed"
	"encoding/json"
	"errors"
	"log"
	"net/http"

	"github.com/quayside/tidemark/client"
)

//go:embed page
var files embed.FS

func routes(region *client.Client, sites []string) http.Handler {
	buyer := http.NewServeMux()
	buyer.Handle("GET /buyer/view", partly(showShop))
	buyer.Handle("POST /buyer/cart/{product}", partly(addToCart))
	buyer.Handle("DELETE /buyer/cart/{line}", partly(removeFromCart))
	buyer.Handle("POST /buyer/checkout", api(checkOut))
	buyer.Handle("POST /buyer/chat", partly(sayAs("buyer")))
	buyer.HandleFunc("GET /buyer/chat", followChat)

	// A real shop would put these behind the seller's login.
	seller := http.NewServeMux()
	seller.Handle("GET /seller/view", partly(listChats))
	seller.Handle("POST /seller/chat/{buyer}", partly(sayAs("seller")))
	seller.HandleFunc("GET /seller/chat/{buyer}", followChat)

	// The middleware keeps each user's token in cookies, and that is all it takes for a cart to follow her between
	// regions. The roles have separate cookies, so that one browser can play both, on either side of a cut.
	all := http.NewServeMux()
	all.Handle("/buyer/", region.Middleware(withLogin(buyer), client.MiddlewareOptions{CookiePrefix: "buyer-token-"}))
	all.Handle("/seller/", region.Middleware(seller, client.MiddlewareOptions{CookiePrefix: "seller-token-"}))
	all.Handle("GET /{$}", withLogin(page("page/buyer.html")))
	all.Handle("GET /inbox", page("page/seller.html"))
	all.Handle("GET /page/", http.FileServerFS(files))
	all.Handle("GET /sites", api(func(*client.Session, *http.Request) (any, error) { return sites, nil }))
	return http.NewCrossOriginProtection().Handler(all)
}

func page(name string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		http.ServeFileFS(w, r, files, name)
	}
}

// withLogin stands in for a login: it gives each new browser a random name.
func withLogin(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if len(r.CookiesNamed("buyer")) == 0 {
			name := &http.Cookie{Name: "buyer", Value: rand.Text(), Path: "/", HttpOnly: true}
			http.SetCookie(w, name)
			r.AddCookie(name)
		}
		next.ServeHTTP(w, r)
	}
}

// buyerOf returns the buyer whom a request is about. The seller's requests have that in their path.
func buyerOf(r *http.Request) string {
	if r.PathValue("buyer") != "" {
		return r.PathValue("buyer")
	}
	return r.CookiesNamed("buyer")[0].Value
}

// partly serves a user whose last region is out of reach, with what this one has. The middleware then sets
// client.PartialHeader, for which the page warns her.
func partly(handle api) api {
	return func(session *client.Session, r *http.Request) (result any, err error) {
		_, err = session.Partial(func(session *client.Session) (err error) {
			result, err = handle(session, r)
			return err
		})
		return result, err
	}
}

// checkOut needs her whole session. A part could show a cart that she has already paid for.
func checkOut(session *client.Session, r *http.Request) (any, error) {
	// Closing the tab need not interrupt the order.
	return nil, newCheckout(session).buy(context.WithoutCancel(r.Context()), buyerOf(r))
}

// A refusal is an error that is meant for the user.
type refusal string

func (r refusal) Error() string { return string(r) }

// An api answers with JSON, or with a sentence that the page can show.
type api func(*client.Session, *http.Request) (any, error)

func (handle api) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	result, err := handle(client.SessionFrom(r.Context()), r)
	reason, refused := errors.AsType[refusal](err)
	w.Header().Set("Cache-Control", "no-store")
	const later = http.StatusServiceUnavailable
	switch {
	case err == nil:
		w.Header().Set("Content-Type", "application/json")
		w.Write([]byte(encode(result)))
	case refused:
		http.Error(w, string(reason), http.StatusUnprocessableEntity)
	case errors.Is(err, client.ErrUnknown):
		http.Error(w, "We cannot tell yet whether that worked. If it did, it will show here.", later)
	case errors.Is(err, client.ErrBehind):
		http.Error(w, "That must wait until your latest changes have reached this region.", later)
	case errors.Is(err, client.ErrNoQuorum):
		http.Error(w, "This region cannot reach the others, so that must wait. Your cart is safe.", later)
	case errors.Is(err, client.ErrBadToken): // the middleware clears it
		http.Error(w, "Your session was out of date. Please reload the page.", http.StatusBadRequest)
	default:
		log.Printf("%s: %q", r.Pattern, err)
		http.Error(w, "Something went wrong. Please try again.", later)
	}
}

func encode(value any) string {
	text, _ := json.Marshal(value) // plain data cannot fail
	return string(text)
}
