package client

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/security/token"
)

const (
	// cookieSeconds lets a token outlast a browser's restart during a long cut.
	cookieSeconds = 7 * 24 * 60 * 60
	// maxRemovals keeps a response's headers well within the 4 KiB that nginx allows by default.
	maxRemovals = 8
	// maxSet is how many cookies a response sets before it keeps only enough to cover them.
	maxSet = 8
	// malformedToken stands in a session for text that cannot be a token. No node accepts it.
	malformedToken = "malformed"
	// A cookie's value starts with relayedValue if its response passed on a service's TokenHeader. Such a handler may make no call
	// that would find a bad token, so a request that brings the cookie has its tokens checked first.
	plainValue, relayedValue = "1", "2"
	// checkTimeout is the most that the check delays a handler, which may need no node.
	checkTimeout = time.Second
)

// An exchange takes the tokens of one HTTP request, and gives those of its response.
type exchange struct {
	options MiddlewareOptions
	session *Session
	checked bool
	group   string // as in overlaps; empty unless a cookie has a nonce
	// These are sorted.
	inCookies []string
	brought   []string // in cookies or the header
	refused   []string // by the check; they stay in the session, so that what depends on them fails
}

func (c *Client) beginExchange(r *http.Request, options MiddlewareOptions) *exchange {
	options.Secure = options.Secure || r.TLS != nil
	e := &exchange{options: options}
	// net/http would pass over names that browsers and the other clients take, such as one with a colon.
	cookies := strings.Join(r.Header.Values("Cookie"), ";")
	for cookie := range strings.SplitSeq(cookies, ";") {
		name, value, _ := strings.Cut(strings.TrimSpace(cookie), "=")
		single, ours := strings.CutPrefix(name, options.CookiePrefix)
		if ours && !options.HeaderOnly && wellFormed(single) && !endsInAnotherToken(name, single) {
			e.inCookies = append(e.inCookies, single)
			e.checked = e.checked || strings.HasPrefix(value, relayedValue)
			if e.group == "" && len(value) > len(plainValue) {
				e.group = options.CookiePrefix + "\n" + cookies
			}
		}
	}
	e.inCookies = union(e.inCookies)
	e.session = c.Session(slices.Concat(e.inCookies, tokensIn(r.Header))...)
	e.session.tidier = new(tidier)
	e.brought = e.session.past.snapshot()
	// Cookies would pile up, and outlast their signing key, if the handler made no call.
	if e.checked = e.checked || len(e.inCookies) > maxRemovals; e.checked {
		e.check(r.Context())
	}
	return e
}

// endsInAnotherToken reports whether a cookie is that of a middleware whose prefix starts with this one's, or is the start of it.
func endsInAnotherToken(name, afterPrefix string) bool {
	if len(afterPrefix) == token.Length || len(name) <= token.Length {
		return false
	}
	ending := name[len(name)-token.Length:]
	return ending[0] == 'A' && 'g' <= ending[1] && ending[1] <= 'v' // version 2, and whatever marks follow it
}

// check has a node merge the request's tokens and sign them anew, or else finds the bad ones.
func (e *exchange) check(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if merged, err := e.session.client.merge(ctx, e.brought); err == nil {
		e.session.past.replace(e.brought, strings.Split(merged, ",")...)
	} else if errors.Is(err, ErrBadToken) {
		e.refused = e.session.client.badAmong(ctx, e.brought)
	}
}

func tokensIn(header http.Header) (tokens []string) {
	for single := range strings.SplitSeq(strings.Join(header.Values(TokenHeader), ","), ",") {
		switch single = strings.TrimSpace(single); {
		case single == "" || single == token.None:
		case wellFormed(single):
			tokens = append(tokens, single)
		default:
			tokens = append(tokens, malformedToken)
		}
	}
	return union(tokens)
}

// wellFormed reports whether some text could be a token, and so is safe in a header.
func wellFormed(single string) bool {
	return single != "" && len(single) <= maxTokenLength && strings.Trim(single, tokenAlphabet) == ""
}

// addTokens gives a response the session's tokens, and those that a service behind the handler has put in its header.
func (e *exchange) addTokens(header http.Header) {
	e.session.tidier.headersSent.Store(true) // before the snapshot; see tooLateForCookies
	if e.session.tidier.leftOut.Load() {
		header.Set(PartialHeader, "1")
	}
	held, issued := e.session.past.snapshotWithIssued()
	named, rejected := tokensIn(header), e.session.tidier.bad.Load()
	value := plainValue
	if header.Get(TokenHeader) != "" {
		value = relayedValue
		if rejected == nil && len(e.refused) > 0 {
			rejected = &e.refused
		}
		// The service may have rejected every token, or been sent none. Setting them again has the next request find out.
		if len(named) == 0 && !e.checked && slices.Equal(held, e.brought) {
			named = e.inCookies
		}
	}
	// What a call has read may be covered only by a token from the header, which a browser's next page will not bring.
	known := union(e.brought, e.inCookies)
	if e.session.tidier.answered.Load() {
		known = e.inCookies
	}
	unchanged := slices.Equal(held, e.brought) && len(named) == 0 && rejected == nil
	if unchanged && len(without(held, known)) == 0 {
		return
	}
	bad := []string{malformedToken}
	if rejected != nil {
		bad = union(bad, *rejected)
	}
	replaced := len(without(e.brought, held)) > 0
	if includes(held, overflow) {
		// If the handler caused it and no call has failed for it, the user's next request must.
		held, replaced = union(e.inCookies, issued, without([]string{overflow}, e.brought)), false
	}
	good := without(union(held, named), bad)
	inHeader := good
	if len(good) > token.MaxMerged {
		inHeader = without(good, e.inCookies)
	}
	header.Set(TokenHeader, joinTokens(fewOf(inHeader, issued, token.MaxMerged)))
	if e.options.HeaderOnly {
		return
	}
	if own, has := header["Set-Cookie"]; has {
		header["Set-Cookie"] = slices.Clip(own) // the handler may give every response the same slice
	}
	// Each token is a cookie of its own, and a response removes only those that its request brought. With one cookie,
	// the slower of two requests would undo what the quicker had seen. A token that was brought is set again if it
	// has replaced others, since another response may have removed it meanwhile.
	set := good
	if !replaced {
		set = without(good, without(known, named))
	}
	set = fewOf(set, issued, maxSet)
	set, outdone := e.share(set, value, issued, without(named, e.brought))
	for _, single := range set {
		header.Add("Set-Cookie", e.cookie(single, value+nonce(), e.options.Domain, cookieSeconds))
	}
	for _, removal := range e.removals(union(good, set), bad, outdone) {
		header.Add("Set-Cookie", removal)
	}
}

// nonce ends a cookie's value, so that no two browsers bring the same cookies, even if they have the same tokens.
func nonce() string {
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, rand.Uint64())[:6])
}

// share trades tokens with the responses that overlap this one. Those of nodes and those of services are kept apart, and
// any other may be forged, so it is set as it is.
func (e *exchange) share(own []string, value string, issued, relayed []string) (set, outdone []string) {
	if e.group == "" {
		return own, nil
	}
	for source, tokens := range [...][]string{issued, relayed} {
		if rest := without(own, tokens); len(rest) < len(own) {
			shared, earlier := e.session.client.overlaps.join(fmt.Sprint(source, value, e.group), without(own, rest))
			own, set, outdone = rest, append(set, shared...), append(outdone, earlier...)
		}
	}
	set = union(own, set)
	return set, without(outdone, set)
}

// fewOf covers some sorted tokens if there are more than most, as when a handler has gathered them from many services.
// Any but the issued ones may be bad, so they never stand in for those. If too many cannot be read, the user's next
// request gets ErrBadToken, and does not go on without them.
func fewOf(tokens, issued []string, most int) []string {
	if len(tokens) <= most {
		return tokens
	}
	others := without(tokens, issued)
	cover, unknown := token.Cover(others)
	few := union(without(tokens, others), cover)
	if len(unknown) > 0 && len(few)+len(unknown) > most {
		unknown = []string{overflow}
	}
	return union(few, unknown)
}

// removals has bad cookies first, and then those of overlapping responses. The rest are picked at random, so that overlapping responses remove different ones.
func (e *exchange) removals(good, bad, outdone []string) []string {
	var first, rest []string
	for _, single := range without(e.inCookies, good) {
		if !includes(bad, single) {
			rest = append(rest, e.cookie(single, plainValue, e.options.Domain, 0))
			continue
		}
		first = append(first, e.cookie(single, plainValue, e.options.Domain, 0))
		if e.options.Domain != "" { // it may be from before that was set
			first = append(first, e.cookie(single, plainValue, "", 0))
		}
	}
	for _, single := range outdone {
		first = append(first, e.cookie(single, plainValue, e.options.Domain, 0))
	}
	rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	all := append(first, rest...)
	return all[:min(len(all), maxRemovals)]
}

// cookie must come with a form that another site posts, as after a payment. A token grants no right, so that is safe.
// Browsers take SameSite=None only with Secure, and a cookie that says nothing is the nearest thing without it.
func (e *exchange) cookie(single, value, domain string, seconds int) string {
	cookie := fmt.Sprintf("%s%s=%s; Path=/; Max-Age=%d; HttpOnly", e.options.CookiePrefix, single, value, seconds)
	if domain != "" {
		cookie += "; Domain=" + domain
	}
	if e.options.Secure {
		cookie += "; Secure; SameSite=None"
	}
	return cookie
}

func union(lists ...[]string) []string {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return slices.Compact(all)
}

func without(tokens, sorted []string) []string {
	return slices.DeleteFunc(slices.Clone(tokens), func(single string) bool { return includes(sorted, single) })
}
