package clients

import (
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A site takes the steps in a request's path, and sets the cookie "own":
//
//	get    reads
//	set    adds the bit 0x10 to the session's token
//	three  adds 0x100, 0x200 and 0x400, by calls that overlap
//	partial is as set, in a partial session
//	start  gives the status 201 and the header Started, and no body yet
//
// Any other step is put in the response's Tidemark-Token, as by a service behind the site.
type site struct {
	t    *testing.T
	port int
	// catches is false if a step's error leaves the site, so that the 500 is not its own.
	catches bool
	region  *region
}

func startSite(t *testing.T, d *driver, settings options) site {
	bad := func(tokens ...string) bool { return strings.Trim(strings.Join(tokens, ""), "0123456789abcdef,-") != "" }
	badToken := refusal("BADTOKEN this is not a token")
	var arrived atomic.Uint64
	overlapped := make(chan struct{})
	noteOverlap := sync.OnceFunc(func() { close(overlapped) })
	r := startRegion(t, func(q request) string {
		switch {
		case bad(q.token):
			return badToken
		case q.partial && bitsOf(q.token)&strandedBit != 0:
			return setAside(q, bitsOf(q.words[2]))
		case q.token == "8":
			return refusal("WRONGTYPE this key is a hash; token=c")
		case q.words[0] == "GET":
			return succeed(q)
		case q.words[1] == "together":
			if arrived.Or(bitsOf(q.words[2])); arrived.Load() == 0x700 {
				noteOverlap()
			}
			<-overlapped
		}
		return succeedAdding(q, bitsOf(q.words[2]))
	})
	r.setRest(func(q request) string {
		if q.words[0] == "MERGETOKENS" && bad(q.words[1:]...) {
			return badToken
		}
		return r.asUsual(q)
	})
	return site{t, valueOf[int](r.connect(t, d).with(order{Options: settings}).ask("serve")), d.extension != ".py", r}
}

const visitTimeout = time.Minute

// visit takes a star for the cookies' usual prefix.
func (s site) visit(steps, cookies, header string) *http.Response {
	request, err := http.NewRequestWithContext(s.t.Context(), "GET", fmt.Sprintf("http://127.0.0.1:%d/%s", s.port, steps), nil)
	must(s.t, err)
	request.Close = true
	request.Header.Set("Cookie", strings.ReplaceAll(cookies, "*", "tidemark-token-"))
	if header != "" {
		request.Header.Set("Tidemark-Token", header)
	}
	response, err := (&http.Client{Timeout: visitTimeout}).Do(request)
	must(s.t, err)
	response.Body.Close()
	return response
}

// expect takes the status, the header in brackets, and the tokens' cookies that are set (+) or removed (-).
func (s site) expect(steps, cookies, header, want string) {
	s.t.Helper()
	response := s.visit(steps, cookies, header)
	var changes []string
	own := false
	for _, cookie := range response.Cookies() {
		name := strings.Replace(cookie.Name, "tidemark-token-", "*", 1)
		switch {
		case name == "own":
			own = true
		case cookie.MaxAge < 0:
			changes = append(changes, " -"+name)
		default:
			changes = append(changes, " +"+name)
		}
	}
	slices.Sort(changes)
	got := fmt.Sprint(response.StatusCode, response.Header.Values("Tidemark-Token")) + strings.Join(changes, "")
	if got != want {
		s.t.Errorf("%s with the cookies %q and the header %.80q gave %.200q, and not %q", steps, cookies, header, got, want)
	}
	if ((s.catches || response.StatusCode < 500) && !own) || (response.StatusCode == 201 && response.Header.Get("Started") != "true") {
		s.t.Errorf("%s lost a header of the site's own: %v", steps, response.Header)
	}
}

// interfaces names the forms of a client's middleware.
func (d *driver) interfaces() []string {
	if d.extension == ".py" {
		return []string{"wsgi", "wsgi-generator", "asgi"}
	}
	return []string{"http"}
}

// inEachInterface runs a case against each form of a client's middleware.
func inEachInterface(run func(t *testing.T, start func(options) site)) func(*testing.T, *driver) {
	return func(t *testing.T, d *driver) {
		for _, name := range d.interfaces() {
			t.Run(name, func(t *testing.T) {
				run(t, func(settings options) site {
					settings.Interface = name
					return startSite(t, d, settings)
				})
			})
		}
	}
}

func carriesTokensOverHTTP(t *testing.T, start func(options) site) {
	var tooMany []string
	for number := range uint64(1025) {
		tooMany = append(tooMany, tokenOf(number+2))
	}
	s := start(options{})
	for _, row := range []struct{ steps, cookies, header, want string }{
		{"set", "", "", "200 [10] +*10"},
		{"set", "theme=dark; *1=1; *%0d=1", "2, 4", "200 [17] +*17 -*1"},
		// A response that could be cached carries no token unless it has a new one.
		{"get", "*1=1", "", "200 []"},
		// What was read under a token from the header must reach the cookies. One that no node has seen may be bad.
		{"get", "", "3", "200 [3] +*3"},
		{"get", "*3=1", "3", "200 []"},
		{"get/20", "", "3", "200 [20,3] +*20 +*3"},
		{"start", "", "3", "201 []"},
		// Another response may have removed the token that is kept, so it is set again.
		{"get", "*1=1; *3=1", "", "200 [3] +*3 -*1"},
		{"get", "*8=1", "", "500 [c] +*c -*8"},
		{"three", "*1=1", "", "200 [701] +*701 -*1"},
		{"start/set", "*1=1", "", "201 [11] +*11 -*1"},
		{"start", "*1=1", "", "201 []"},

		{"set/20", "*1=1", "", "200 [11,20] +*11 +*20 -*1"},
		{"20,40", "*1=1", "2", "200 [1,2,20,40] +*20 +*40"},
		{"set/-", "", "", "200 [10] +*10"},

		{"get", "*junk=1", "", "500 [-] -*junk"},
		{"get", "*1=1; *junk=1; *2=1; *rubbish=1", "4", "500 [1,2,4] -*junk -*rubbish"},
		{"get", "*1=1", "undefined", "500 [1]"},
		{"get", "*1=1", "2," + strings.Repeat("f", 65), "500 [1,2]"},
		{"get", "*1=1", strings.Join(tooMany, ","), "500 [1]"},

		// A gateway makes no call, and its service names only the tokens that it did not reject.
		{"-", "*junk=2", "", "200 [-] -*junk"},
		{"1", "*1=2; *junk=1", "", "200 [1] +*1 -*junk"},
		{"-", "*1=1; *2=1; *3=1; *4=1; *5=1; *6=1; *7=1; *9=1; *junk=1", "", "200 [1,2,3,4,5,6,7,9] -*junk"},
		{"-", "", "junk", "200 [-]"},
		// Its cookies are replaced by what the node has signed, so none outlasts a key that is then retired.
		{"3", "*1=2; *2=2", "", "200 [3] +*3 -*1 -*2"},
		{"1", "*01=2", "", "200 [1] +*1 -*01"},
		// The service's word alone clears nothing.
		{"-", "*1=2", "", "200 [-]"},
		{"-", "*1=2", "junk", "200 [1]"},
		// Nor does the check alone, or a user would lose her past with no error.
		{"start", "*junk=2", "", "201 []"},
		{"get", "*1=2; *junk=2", "", "500 [1] -*junk"},
	} {
		s.expect(row.steps, row.cookies, row.header, row.want)
	}

	// Only a response that passes on a service's header has the next request checked.
	for _, row := range []struct{ steps, cookies, want string }{
		{"set", "", "10=1"},
		{"20", "", "20=2"},
		{"-", "*junk=1", "junk=2"},
	} {
		set := s.visit(row.steps, row.cookies, "").Header.Values("Set-Cookie")
		if !regexp.MustCompile("tidemark-token-" + row.want + `[\w-]{8};`).MatchString(strings.Join(set, "\n")) {
			t.Errorf("%s with the cookies %q set %q, and not %s", row.steps, row.cookies, set, row.want)
		}
	}

	// Another middleware's prefix may start with this one's, or be the start of it.
	theirs := "Ag" + strings.Repeat("A", 50)
	s.expect("set", "*1=1; *chat-"+theirs+"=1", "", "200 [11] +*11 -*1")
	for _, marked := range []string{"Ao", "Ah", "Av"} { // as when a partial call has set it aside
		s.expect("set", "*1=1; *chat-"+marked+theirs[2:]+"=1", "", "200 [11] +*11 -*1")
	}
	start(options{CookiePrefix: "tidemark-token-A"}).expect("get", "*A1=1; *"+theirs+"=1", "", "200 []")
	s.expect("get", "*"+theirs+"=1", "", "500 [-] -*"+theirs)

	s = start(options{HeaderOnly: true})
	s.expect("set/20", "*1=1", "2", "200 [12,20]")
	s.expect("get", "", "2", "200 [2]") // for a gateway's cookies

	s = start(options{CookiePrefix: "eu-", Domain: "shop.test", Secure: true})
	s.expect("set", "*1=1; eu-2=1", "", "200 [12] +eu-12 -eu-2")
	s.expect("get", "eu-junk=1", "", "500 [-] -eu-junk -eu-junk") // with the domain and without
	for _, cookie := range s.visit("set", "eu-2=1", "").Cookies() {
		guarded := cookie.Secure && cookie.HttpOnly && cookie.SameSite == http.SameSiteNoneMode
		if cookie.Name != "own" && !(guarded && cookie.Domain == "shop.test" && cookie.Path == "/") {
			t.Errorf("a cookie is %v", cookie)
		}
	}
}

// A jar is the tokens in a browser's cookies.
type jar map[string]bool

// fullJar is what a hundred overlapping responses leave, in tokens of the real length.
func fullJar() jar {
	full := jar{}
	for number := range 100 {
		full[fmt.Sprintf("%052x", 1<<(number%50)|number/50<<50)] = true
	}
	return full
}

func (j jar) bits() uint64 { return bitsOf(strings.Join(slices.Collect(maps.Keys(j)), ",")) }

// browse makes some requests that overlap, and so bring the same cookies.
func (s site) browse(j jar, requests ...string) {
	s.t.Helper()
	before, cookies := j.bits(), ""
	for token := range j {
		cookies += "*" + token + "=1; "
	}
	for _, steps := range requests {
		response := s.visit(steps, cookies, "")
		var headers strings.Builder
		if response.Header.Write(&headers); headers.Len() > 2048 {
			s.t.Fatalf("a response has %d bytes of headers, which is over half of what nginx allows", headers.Len())
		}
		for _, cookie := range response.Cookies() {
			if token, ours := strings.CutPrefix(cookie.Name, "tidemark-token-"); cookie.MaxAge < 0 {
				delete(j, token)
			} else if ours {
				j[token] = true
			}
		}
	}
	if lost := before &^ j.bits(); lost != 0 {
		s.t.Errorf("the cookies have lost %x", lost)
	}
}

func keepsCookiesFew(t *testing.T, start func(options) site) {
	s := start(options{Domain: "shop.test", Secure: true})
	j := fullJar()
	j["junk"] = true
	for range 15 {
		s.browse(j, "get")
	}
	if len(j) != 1 {
		t.Errorf("requests in turn left %d cookies", len(j))
	}

	// The site only passes on the tokens of a service, which differ each time.
	j = jar{}
	for page := range uint64(8) {
		var requests []string
		for number := range uint64(20) {
			requests = append(requests, tokenOf(1<<(20+page)|1<<number))
		}
		s.browse(j, requests...)
	}
	if len(j) > 60 {
		t.Errorf("pages of 20 overlapping requests left %d cookies", len(j))
	}
}

func runsAHandlerThoughNoNodeMergesItsCookies(t *testing.T, d *driver) {
	r := startRegion(t, succeed)
	r.setRest(func(q request) string {
		if q.words[0] == "MERGETOKENS" {
			<-t.Context().Done()
		}
		return r.asUsual(q)
	})
	c := d.connect(t, options{Addresses: []string{r.listeners[0].Addr().String()}, TimeoutMs: 5 * int(visitTimeout.Milliseconds())})
	s := site{t: t, port: valueOf[int](c.with(order{Options: options{Interface: "wsgi"}}).ask("serve"))}
	s.expect("start", "*1=1; *2=1; *3=1; *4=1; *5=1; *6=1; *7=1; *8=1; *9=1", "", "201 []")
}
