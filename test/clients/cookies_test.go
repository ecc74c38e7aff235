package clients

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// A stamp is what a token of the real form names: a timestamp for each region, and then three more that are set aside.
type stamp [6]uint64

// realToken has the form that the clients can read, unlike the scripted nodes' usual tokens.
func realToken(aside bool, times ...uint64) string {
	raw := []byte{2, 0}
	if aside {
		raw[1] = 0x80
	}
	for _, timestamp := range times {
		raw = binary.BigEndian.AppendUint64(raw, timestamp)
	}
	return base64.RawURLEncoding.EncodeToString(append(raw, make([]byte, 13)...))
}

func stampOf(tokens ...string) (merged stamp) {
	for _, single := range tokens {
		raw, _ := base64.RawURLEncoding.DecodeString(single)
		for region := range 3 {
			latest := &merged[region+3*int(raw[1]>>7)]
			*latest = max(*latest, binary.BigEndian.Uint64(raw[2+8*region:]))
		}
	}
	return merged
}

// randomTokens seldom cover each other. One in four is set aside.
func randomTokens(count int) (tokens []string) {
	random := rand.New(rand.NewPCG(1, 2))
	for number := range count {
		tokens = append(tokens, realToken(number%4 == 3, random.Uint64()>>1, random.Uint64()>>1, random.Uint64()>>1))
	}
	return tokens
}

// No reply is sent until all the calls are under way, and no node merges tokens.
func boundsTheTokensOfABurstWithNoNode(t *testing.T, d *driver) {
	const calls = 40
	tokens := randomTokens(calls)
	var arrived [calls]sync.Once
	var missing sync.WaitGroup
	missing.Add(calls)
	r := startRegion(t, func(q request) string {
		number, _ := strconv.Atoi(q.words[2])
		arrived[number].Do(missing.Done)
		missing.Wait()
		return array(bulk("OK"), bulk(tokens[number]))
	})
	r.setRest(func(q request) string {
		if q.words[0] == "MERGETOKENS" {
			return refusal("ERR not now")
		}
		return r.asUsual(q)
	})
	s := r.connect(t, d).session()
	together(calls, func(number int) { s.call(causal, "set", "key", fmt.Sprint(number)).is("null") }).Wait()
	if held := strings.Split(s.token(), ","); len(held) > 6 || stampOf(held...) != stampOf(tokens...) {
		t.Errorf("the session has %d tokens, which name %v and not %v", len(held), stampOf(held...), stampOf(tokens...))
	}
}

// take does what a browser does with a response, and returns the tokens that it then has.
func (j jar) take(t *testing.T, response *http.Response) []string {
	t.Helper()
	var headers strings.Builder
	if response.Header.Write(&headers); headers.Len() > 3<<10 {
		t.Errorf("a response has %d bytes of headers", headers.Len())
	}
	for _, cookie := range response.Cookies() {
		if token, ours := strings.CutPrefix(cookie.Name, "tidemark-token-"); cookie.MaxAge < 0 {
			delete(j, token)
		} else if ours {
			j[token] = true
		}
	}
	return slices.Collect(maps.Keys(j))
}

func leavesFewCookiesAfterManyOverlappingResponses(t *testing.T, start func(options) site) {
	const requests = 150
	var rising []string
	for number := range uint64(requests) {
		rising = append(rising, realToken(false, number+1, 7, 7))
	}
	falling := slices.Clone(rising)
	slices.Reverse(falling)
	for name, tokens := range map[string][]string{"rising": rising, "falling": falling, "random": randomTokens(requests)} {
		for _, source := range []string{"node", "service"} {
			s := start(options{})
			var current atomic.Int32
			s.region.setData(func(request) string { return array(bulk("value"), bulk(tokens[current.Load()])) })
			responses := make([]*http.Response, requests)
			page := realToken(false, 0, 1, 0)
			brought := cookiesOf(s.visit(page, "", ""))
			for number, token := range tokens {
				current.Store(int32(number))
				responses[number] = s.visit(map[string]string{"node": "get", "service": token}[source], brought, "")
			}
			// The responses arrive as they left, then each four in reverse, and then in any order.
			for round, most := range []int{requests / 4, requests / 4, requests} {
				order := rand.New(rand.NewPCG(1, 2)).Perm(requests)
				if round < 2 {
					slices.SortFunc(order, func(a, b int) int { return (a ^ (3 * round)) - (b ^ (3 * round)) })
				}
				j, seen, held := jar{page: true}, []string{}, []string{}
				for _, number := range order {
					held, seen = j.take(t, responses[number]), append(seen, tokens[number])
					if stampOf(held...) != stampOf(slices.Concat(held, seen)...) {
						t.Fatalf("%s tokens of a %s: the cookies lost one at response %d", name, source, number)
					}
				}
				if len(held) > most {
					t.Errorf("%s tokens of a %s left %d cookies in round %d", name, source, len(held), round)
				}
			}
		}
	}
}

// cookiesOf is the header that a new browser sends after a response.
func cookiesOf(response *http.Response) string {
	var pairs []string
	for _, cookie := range response.Cookies() {
		pairs = append(pairs, cookie.Name+"="+cookie.Value)
	}
	return strings.Join(pairs, "; ")
}

// The visitors look alike: they have no cookies, or the same ones, or have all read the same page.
func givesNoVisitorAStrangersToken(t *testing.T, start func(options) site) {
	s, page := start(options{}), realToken(false, 0, 1, 0)
	for name, cookies := range map[string]func() string{
		"no cookie":              func() string { return "" },
		"a cookie with no nonce": func() string { return "theme=dark; *" + page + "=1" },
		"one page's token":       func() string { return cookiesOf(s.visit(page, "", "")) },
	} {
		for visitor := range uint64(8) {
			own := realToken(false, 100-visitor, 1, 0)
			for _, cookie := range s.visit(own, cookies(), "").Cookies() {
				if token, ours := strings.CutPrefix(cookie.Name, "tidemark-token-"); ours && token != own && token != page {
					t.Errorf("visitor %d, with %s, was sent a stranger's token", visitor, name)
				}
			}
		}
	}
}

// tokenOfEra puts a byte of an era above each time.
func tokenOfEra(era uint64, times ...uint64) string {
	for region := range times {
		times[region] |= era >> (8 * region) << 56
	}
	raw, _ := base64.RawURLEncoding.DecodeString(realToken(false, times...))
	raw[1] = 0x40
	return base64.RawURLEncoding.EncodeToString(raw)
}

func keepsTheLatestTimesAndTheLatestEra(t *testing.T, start func(options) site) {
	want := []string{realToken(false, 50, 0, 0), tokenOfEra(0x010101, 1, 60, 60), tokenOfEra(0x020100, 1, 1, 1)}
	tokens := slices.Clone(want)
	for number := range uint64(8) {
		tokens = append(tokens, tokenOfEra(0x01ffff, 2+number, 2, 2))
	}
	held := jar{}.take(t, start(options{}).visit(strings.Join(tokens, ","), "", ""))
	if slices.Sort(held); !slices.Equal(held, slices.Sorted(slices.Values(want))) {
		t.Errorf("the cookies are %v, and not %v", held, want)
	}
}

func boundsTheCookiesOfOneResponse(t *testing.T, start func(options) site) {
	s := start(options{})
	tokens := randomTokens(150)
	response := s.visit(strings.Join(tokens, ","), "", "")
	for _, held := range [][]string{jar{}.take(t, response), strings.Split(response.Header.Get("Tidemark-Token"), ",")} {
		if stampOf(held...) != stampOf(tokens...) {
			t.Errorf("the response has lost a token: %v", held)
		}
	}

	// If they cannot be read, the next request is told that they are gone, and keeps the rest.
	var unreadable []string
	for number := range uint64(150) {
		unreadable = append(unreadable, tokenOf(0x100+number))
	}
	s.expect("set/"+strings.Join(unreadable, ","), "", "", "200 [10,overflow] +*10 +*overflow")
	s.expect("get", "*1=1; *overflow=1", "", "500 [1] -*overflow")
}

func setsOnlyCookiesThatABrowserKeeps(t *testing.T, start func(options) site) {
	for _, row := range []struct {
		options       options
		cookies, want string
	}{
		{options{}, "", "tidemark-token-10=1; Path=/; Max-Age=604800; HttpOnly"},
		{options{CookiePrefix: "chat:token-"}, "chat:token-1=1", "chat:token-11=1; Path=/; Max-Age=604800; HttpOnly"},
		{options{CookiePrefix: "__Host-t-"}, "", "__Host-t-10=1; Path=/; Max-Age=604800; HttpOnly; Secure; SameSite=None"},
	} {
		withNonce := regexp.MustCompile("^" + strings.Replace(regexp.QuoteMeta(row.want), "=1;", `=1[\w-]{8};`, 1) + "$")
		if set := start(row.options).visit("set", row.cookies, "").Header.Values("Set-Cookie"); !slices.ContainsFunc(set, withNonce.MatchString) {
			t.Errorf("with %+v the cookies were %q", row.options, set)
		}
	}
	for _, unusable := range []options{
		{CookiePrefix: "a=b"}, {CookiePrefix: "a;b"}, {CookiePrefix: "a b"}, {CookiePrefix: "é"},
		{Domain: "shop.test:8080"}, {CookiePrefix: "__Host-t-", Domain: "shop.test"},
	} {
		if start(unusable).port != 0 {
			t.Errorf("the middleware took %+v", unusable)
		}
	}
}
