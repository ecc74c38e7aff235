// Checkout is Quayside's cart and checkout as an HTTP service. Run one in each
// region. It keeps no state: cookies carry the shopper's token, so she sees
// her own writes whichever region her next request lands in.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/client"
)

func main() {
	listen := flag.String("listen", "127.0.0.1:8080", "the address to serve HTTP on")
	nodes := flag.String("nodes", "127.0.0.1:7000", "some nodes of this region, separated by commas")
	flag.Parse()

	store, err := client.Dial(context.Background(), client.Options{Addresses: strings.Split(*nodes, ","), Timeout: 3 * time.Second})
	if err != nil {
		log.Fatal(err)
	}
	routes := http.NewServeMux()
	routes.Handle("GET /cart", withShopper(store, shopper.showCart))
	routes.Handle("POST /cart/{item}", withShopper(store, shopper.addToCart))
	routes.Handle("PUT /orders/{id}", withShopper(store, shopper.checkOut))

	listener, err := net.Listen("tcp", *listen)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("listening on http://%v\n", listener.Addr())
	log.Fatal((&http.Server{Handler: routes, ReadHeaderTimeout: 5 * time.Second}).Serve(listener))
}

// shopper is who is asking, and all that she has written or seen.
type shopper struct {
	name    string
	session *client.Session
}

// withShopper takes the session from a request's cookies, and puts it back in the response's.
func withShopper(store *client.Client, handle func(shopper, *http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		// A real shop would take the name from its login.
		brought := tokensIn(r)
		s := shopper{name: cookie(r, "shopper", rand.Text()), session: store.Session(brought...)}
		result, err := handle(s, r)

		// The token is saved after a failure too, since earlier steps may have succeeded.
		tokens := strings.Split(s.session.Token(), ",")
		if errors.Is(err, client.ErrBadToken) {
			tokens = nil // they would never work
		}
		setCookie(w, "shopper", s.name)
		replaceTokens(w, brought, tokens)
		if err != nil {
			http.Error(w, err.Error(), statusOf(err))
			return
		}
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(result)
	}
}

// Each token is a cookie of its own, and a response removes only those that its request brought, which its own include.
// With one cookie for all, the slower of two requests that overlap would undo what the quicker had seen.
const tokenPrefix = "token-"

func tokensIn(r *http.Request) (tokens []string) {
	for _, cookie := range r.Cookies() {
		if token, isToken := strings.CutPrefix(cookie.Name, tokenPrefix); isToken {
			tokens = append(tokens, token)
		}
	}
	return tokens
}

// replaceTokens sets even a token that the request brought, since another response may have removed that one meanwhile.
func replaceTokens(w http.ResponseWriter, old, tokens []string) {
	for _, token := range tokens {
		if token != "-" {
			setCookie(w, tokenPrefix+token, "1")
		}
	}
	for _, token := range old {
		if !slices.Contains(tokens, token) {
			http.SetCookie(w, &http.Cookie{Name: tokenPrefix + token, Path: "/", MaxAge: -1})
		}
	}
}

func cookie(r *http.Request, name, otherwise string) string {
	if found, err := r.Cookie(name); err == nil {
		return found.Value
	}
	return otherwise
}

func setCookie(w http.ResponseWriter, name, value string) {
	http.SetCookie(w, &http.Cookie{Name: name, Value: value, Path: "/", HttpOnly: true, SameSite: http.SameSiteLaxMode})
}

func statusOf(err error) int {
	switch {
	case errors.Is(err, errEmptyCart), errors.Is(err, errBackOrder):
		return http.StatusConflict
	case errors.Is(err, client.ErrBadToken), errors.Is(err, client.ErrInvalid):
		return http.StatusBadRequest
	}
	return http.StatusServiceUnavailable
}
