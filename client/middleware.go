package client

import (
	"bufio"
	"cmp"
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
)

// TokenHeader carries a session in requests and responses, as Session.Token gives it.
const TokenHeader = "Tidemark-Token"

const (
	defaultCookiePrefix = "tidemark-token-"
	// cookieSeconds lets a token outlast a browser's restart during a long cut.
	cookieSeconds = 7 * 24 * 60 * 60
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

type sessionKey struct{}

// SessionFrom returns the session that Middleware has put in a request's context, or nil if there is none.
func SessionFrom(ctx context.Context) *Session {
	session, _ := ctx.Value(sessionKey{}).(*Session)
	return session
}

// Middleware gives each request a session that has seen the tokens in its cookies and its TokenHeader. If the session
// has moved on by the time that the response's headers are written, they carry its new token in both ways.
// After ErrBadToken they clear the tokens, so that the user's next request works.
//
// A handler gets the session from SessionFrom. What it reads after the headers, as for server-sent events, reaches no
// cookie: send Session.Token in the body, and have it sent back in TokenHeader.
func (c *Client) Middleware(next http.Handler, options MiddlewareOptions) http.Handler {
	options.CookiePrefix = cmp.Or(options.CookiePrefix, defaultCookiePrefix)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		writer := &tokenWriter{ResponseWriter: w, options: options, inCookies: options.tokensIn(r)}
		writer.options.Secure = options.Secure || r.TLS != nil
		writer.session = c.Session(writer.inCookies...)
		writer.session.Merge(strings.ReplaceAll(strings.Join(r.Header.Values(TokenHeader), ","), " ", ""))
		writer.brought = writer.session.past.snapshot()
		defer writer.addTokens() // for a handler that writes nothing, or panics
		next.ServeHTTP(writer, r.WithContext(context.WithValue(r.Context(), sessionKey{}, writer.session)))
	})
}

func (o *MiddlewareOptions) tokensIn(r *http.Request) (tokens []string) {
	if o.HeaderOnly {
		return nil
	}
	for _, cookie := range r.Cookies() {
		single, ours := strings.CutPrefix(cookie.Name, o.CookiePrefix)
		if ours && !malformed(single) {
			tokens = append(tokens, single)
		}
	}
	return tokens
}

// malformed reports whether some text cannot be a token, and so is not known to be safe in a header.
func malformed(single string) bool {
	return single == "" || len(single) > maxTokenLength || strings.Trim(single, tokenAlphabet) != ""
}

// tokenWriter adds a session's tokens to a response, at the last moment when it can.
type tokenWriter struct {
	http.ResponseWriter
	options   MiddlewareOptions
	session   *Session
	inCookies []string
	brought   []string // in cookies or the header
	added     bool
}

func (w *tokenWriter) addTokens() {
	if w.added {
		return
	}
	w.added = true
	held := w.session.past.snapshot()
	if w.session.past.rejected.Load() {
		held = nil
	} else if slices.Equal(held, w.brought) {
		return
	}
	held = slices.DeleteFunc(slices.Clone(held), malformed)
	w.Header().Set(TokenHeader, joinTokens(held))
	if w.options.HeaderOnly {
		return
	}
	// Each token is a cookie of its own, and a response removes only those that its request brought. With one cookie,
	// the slower of two requests would undo what the quicker had seen. A token that was brought is set again, since
	// another response may have removed it meanwhile.
	for _, single := range held {
		w.setCookie(single, cookieSeconds)
	}
	for _, single := range w.inCookies {
		if !includes(held, single) {
			w.setCookie(single, -1)
		}
	}
}

func (w *tokenWriter) setCookie(single string, seconds int) {
	http.SetCookie(w, &http.Cookie{
		Name: w.options.CookiePrefix + single, Value: "1", Path: "/", Domain: w.options.Domain, MaxAge: seconds,
		Secure: w.options.Secure, HttpOnly: true, SameSite: http.SameSiteLaxMode,
	})
}

func (w *tokenWriter) WriteHeader(status int) {
	if status >= http.StatusOK || status == http.StatusSwitchingProtocols {
		w.addTokens()
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *tokenWriter) Write(body []byte) (int, error) {
	w.addTokens()
	return w.ResponseWriter.Write(body)
}

func (w *tokenWriter) FlushError() error {
	w.addTokens()
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w *tokenWriter) Flush() { _ = w.FlushError() } // http.Flusher has no way to report a failure

func (w *tokenWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return http.NewResponseController(w.ResponseWriter).Hijack()
}

func (w *tokenWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
