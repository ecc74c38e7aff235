package client

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strconv"
)

// TokenHeader carries a session in requests and responses, as Session.Token gives it.
const TokenHeader = "Tidemark-Token"

const (
	defaultCookiePrefix = "tidemark-token-"
	// mostHeldBytes bounds the start of a body that waits for the headers.
	mostHeldBytes = 64 << 10
)

// MiddlewareOptions says how tokens are kept in cookies. The zero value suits a site on one host.
type MiddlewareOptions struct {
	// HeaderOnly neither reads nor sets cookies.
	HeaderOnly bool
	// CookiePrefix starts each cookie's name. The default is "tidemark-token-". Give each cluster its own.
	CookiePrefix string
	// Domain shares the cookies with subdomains, as is needed if each region has a host name of its own.
	Domain string
	// Secure keeps the cookies to HTTPS behind a proxy that ends TLS. A request that came by TLS needs no setting.
	Secure bool
}

var (
	usablePrefix = regexp.MustCompile(`^[!-:<>-~]+$`)
	usableDomain = regexp.MustCompile(`^[\w.-]*$`)
	// Browsers drop a cookie with such a name unless it is Secure, and for "Host" also if it has a Domain.
	securePrefix = regexp.MustCompile(`(?i)^__(?:Secure|(Host))-`)
)

// completed panics if a browser would drop the cookies, which no later call could notice.
func (o MiddlewareOptions) completed() MiddlewareOptions {
	o.CookiePrefix = cmp.Or(o.CookiePrefix, defaultCookiePrefix)
	special := securePrefix.FindStringSubmatch(o.CookiePrefix)
	o.Secure = o.Secure || special != nil
	forOneHost := special != nil && special[1] != ""
	if !usablePrefix.MatchString(o.CookiePrefix) || !usableDomain.MatchString(o.Domain) || forOneHost && o.Domain != "" {
		panic(fmt.Sprintf("tidemark: no browser keeps a cookie with the prefix %q and the domain %q", o.CookiePrefix, o.Domain))
	}
	return o
}

type sessionKey struct{}

// SessionFrom returns the session that Middleware has put in a request's context, or nil if there is none.
func SessionFrom(ctx context.Context) *Session {
	session, _ := ctx.Value(sessionKey{}).(*Session)
	return session
}

// StreamingSessionFrom is SessionFrom for a handler that goes on making calls once its response's body has begun.
// No cookie can carry what those calls see. So the handler must send Session.Token in the body, and have it sent back in TokenHeader.
func StreamingSessionFrom(ctx context.Context) *Session {
	session := SessionFrom(ctx)
	if session != nil {
		session.tidier.streaming.Store(true)
	}
	return session
}

// Middleware gives each request a session that has seen the tokens in its cookies and its TokenHeader. If the session
// has moved on by the time that the response's body begins, the headers carry its new token in both ways, and any that
// the handler has put in TokenHeader. After ErrBadToken they clear the bad tokens, so that the user's next request works.
//
// A handler gets the session from SessionFrom. The body begins when the handler returns, flushes, or has written over
// 64 KiB. No cookie could carry a later call, so that fails with ErrInvalid, and a write that is still under way ends in
// ErrUnknown. A handler that must go on, as for server-sent events, uses StreamingSessionFrom.
//
// It panics if no cookie can have the options' prefix or domain.
func (c *Client) Middleware(next http.Handler, options MiddlewareOptions) http.Handler {
	options = options.completed()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		writer := &tokenWriter{ResponseWriter: w, exchange: c.beginExchange(r, options)}
		defer writer.begin() // for a handler that writes nothing, or panics
		next.ServeHTTP(writer, r.WithContext(context.WithValue(r.Context(), sessionKey{}, writer.exchange.session)))
	})
}

// tokenWriter adds a session's tokens to a response, at the last moment when it can.
type tokenWriter struct {
	http.ResponseWriter
	exchange *exchange
	// These are as they were at WriteHeader, which is put off until the body begins.
	status int
	header http.Header
	// held is what the handler has written meanwhile. Implied means that it wrote before it gave a status.
	held    []byte
	implied bool
	begun   bool
}

func (w *tokenWriter) WriteHeader(status int) {
	switch {
	case w.begun || (status < http.StatusOK && status != http.StatusSwitchingProtocols):
		w.ResponseWriter.WriteHeader(status)
	case w.status == 0:
		w.status, w.header = status, w.Header().Clone()
	}
}

func (w *tokenWriter) begin() (err error) {
	if w.begun {
		return nil
	}
	w.begun = true
	header := w.Header()
	if w.status == 0 {
		w.exchange.addTokens(header)
		return nil
	}
	withTrailers := maps.Clone(header)
	clear(header)
	maps.Copy(header, w.header)
	w.exchange.addTokens(header)
	if !w.implied { // a writer may detect the content's type only if Write comes first
		w.ResponseWriter.WriteHeader(w.status)
	}
	if w.implied || len(w.held) > 0 {
		_, err = w.ResponseWriter.Write(w.held)
		w.held = nil
	}
	redoChanges(header, w.header, withTrailers)
	return err
}

// redoChanges repeats in header what the handler has changed since it gave its status, as for a trailer.
// The rest is left alone, since an outer writer may have changed it.
func redoChanges(header, before, after http.Header) {
	for _, names := range [...]http.Header{before, after} {
		for name := range names {
			switch values, kept := after[name]; {
			case name == "Set-Cookie" || name == TokenHeader || name == PartialHeader || slices.Equal(values, before[name]):
			case kept:
				header[name] = values
			default:
				delete(header, name)
			}
		}
	}
}

// mayHold keeps within a declared length, since net/http refuses the whole of a write that passes it.
func (w *tokenWriter) mayHold(bytes int) bool {
	header := w.header
	if header == nil {
		header = w.Header()
	}
	declared, err := strconv.Atoi(header.Get("Content-Length"))
	return bytes <= mostHeldBytes && (err != nil || bytes <= declared)
}

func (w *tokenWriter) Write(body []byte) (int, error) {
	if !w.begun && w.mayHold(len(w.held)+len(body)) {
		w.implied = w.implied || w.status == 0
		w.WriteHeader(http.StatusOK)
		w.held = append(w.held, body...)
		return len(body), nil
	}
	if err := w.begin(); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(body)
}

func (w *tokenWriter) FlushError() error {
	if err := w.begin(); err != nil {
		return err
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w *tokenWriter) Flush() { _ = w.FlushError() } // http.Flusher has no way to report a failure

func (w *tokenWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	if err := w.begin(); err != nil {
		return nil, nil, err
	}
	return http.NewResponseController(w.ResponseWriter).Hijack()
}

func (w *tokenWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
