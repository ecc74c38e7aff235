package console

import (
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// Guard keeps other web sites from using a visitor's browser against next,
// which is served at address. They can neither send it actions, nor read it, nor frame it.
func Guard(address string, next http.Handler) http.Handler {
	ownName, _, _ := net.SplitHostPort(address)
	next = http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(reply http.ResponseWriter, request *http.Request) {
		// A site can point its own name at this address, and so pass for the same
		// origin. Under TLS the certificate gives it away; without, only the name does.
		if request.TLS == nil && !isOurs((&url.URL{Host: request.Host}).Hostname(), ownName) {
			http.Error(reply, "use the address "+address, http.StatusMisdirectedRequest)
			return
		}
		// Even a GET can start a profile, so another site may only link to the front page.
		if site := request.Header.Get("Sec-Fetch-Site"); (site == "cross-site" || site == "same-site") && request.URL.Path != "/" {
			http.Error(reply, "another site may not ask for this", http.StatusForbidden)
			return
		}
		header := reply.Header()
		header.Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		next.ServeHTTP(reply, request)
	})
}

func isOurs(name, ownName string) bool {
	_, err := netip.ParseAddr(name)
	return err == nil || name == "localhost" || strings.EqualFold(name, ownName)
}
