package clients

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
)

// site's PUT adds the bit 0x10 to its session's token, and its GET only reads.
type site struct {
	t    *testing.T
	port int
}

func startSite(t *testing.T, d *driver, settings options) site {
	r := startRegion(t, func(q request) string {
		switch {
		case strings.Contains(q.token, "junk"):
			return refusal("BADTOKEN this is not a token")
		case q.token == "8":
			return refusal("WRONGTYPE this key is a hash; token=c")
		case q.words[0] == "SET":
			return succeedAdding(q, 0x10)
		}
		return succeed(q)
	})
	return site{t, valueOf[int](r.connect(t, d).with(order{Options: settings}).ask("serve"))}
}

func (s site) visit(method, cookies, header string) *http.Response {
	request, err := http.NewRequestWithContext(s.t.Context(), method, fmt.Sprintf("http://127.0.0.1:%d/", s.port), nil)
	must(s.t, err)
	request.Close = true
	request.Header.Set("Cookie", strings.ReplaceAll(cookies, "*", "tidemark-token-"))
	if header != "" {
		request.Header.Set("Tidemark-Token", header)
	}
	response, err := http.DefaultClient.Do(request)
	must(s.t, err)
	response.Body.Close()
	return response
}

// expect takes the status, the header in brackets, and the cookies that are set (+) or removed (-). A star stands for
// their usual prefix.
func (s site) expect(method, cookies, header, want string) {
	s.t.Helper()
	response := s.visit(method, cookies, header)
	var changes []string
	for _, cookie := range response.Cookies() {
		sign := "+"
		if cookie.MaxAge < 0 {
			sign = "-"
		}
		changes = append(changes, sign+strings.Replace(cookie.Name, "tidemark-token-", "*", 1))
	}
	slices.Sort(changes)
	got := fmt.Sprint(response.StatusCode, response.Header.Values("Tidemark-Token"), " ", strings.Join(changes, " "))
	if got != want {
		s.t.Errorf("%s with the cookies %q and the header %q gave %q, and not %q", method, cookies, header, got, want)
	}
}

func carriesTokensOverHTTP(t *testing.T, d *driver) {
	s := startSite(t, d, options{})
	s.expect("PUT", "", "", "200 [10] +*10 +own")
	s.expect("PUT", "theme=dark; *1=1; *%0d=1", "2, 4", "200 [17] +*17 +own -*1")
	// A response that could be cached carries no token unless it has a new one.
	s.expect("GET", "*1=1", "", "200 [] +own")
	// Another response may have removed the token that is kept, so it is set again.
	s.expect("GET", "*1=1; *3=1", "", "200 [3] +*3 +own -*1")
	s.expect("GET", "*8=1", "", "500 [c] +*c +own -*8")
	s.expect("GET", "*1=1; *junk=1", "", "500 [-] +own -*1 -*junk")
	s.expect("GET", "*1=1", strings.Repeat("f", 65), "500 [-] +own -*1")

	startSite(t, d, options{HeaderOnly: true}).expect("PUT", "*1=1", "2", "200 [12] +own")

	s = startSite(t, d, options{CookiePrefix: "eu-", Domain: "shop.test", Secure: true})
	s.expect("PUT", "*1=1; eu-2=1", "", "200 [12] +eu-12 +own -eu-2")
	for _, cookie := range s.visit("PUT", "eu-2=1", "").Cookies() {
		guarded := cookie.Secure && cookie.HttpOnly && cookie.SameSite == http.SameSiteLaxMode
		if cookie.Name != "own" && !(guarded && cookie.Domain == "shop.test" && cookie.Path == "/") {
			t.Errorf("a cookie is %v", cookie)
		}
	}
}
