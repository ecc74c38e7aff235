package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// The rules for cookies are the same in every language, and are tested with the other clients'.
func TestMiddlewareSendsTheTokenHoweverTheResponseBegins(t *testing.T) {
	t.Parallel()
	c := startRegion(t, succeed).dial(t)
	old, want := tokenOf(hlc.Vector{1}), tokenOf(hlc.Vector{2})
	for name, respond := range map[string]func(http.ResponseWriter){
		"nothing": func(http.ResponseWriter) {},
		"body":    func(w http.ResponseWriter) { io.WriteString(w, "body") },
		"status":  func(w http.ResponseWriter) { w.WriteHeader(http.StatusConflict) },
		"flush":   func(w http.ResponseWriter) { w.(http.Flusher).Flush() },
	} {
		handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if err := client.SessionFrom(r.Context()).Set(r.Context(), client.Causal, "key", "value"); err != nil {
				t.Error(err)
			}
			respond(w)
		})
		request := httptest.NewRequest("POST", "https://shop.test/", nil)
		request.AddCookie(&http.Cookie{Name: "tidemark-token-" + old, Value: "1"})
		recorder := httptest.NewRecorder()
		c.Middleware(handler, client.MiddlewareOptions{}).ServeHTTP(recorder, request)

		response := recorder.Result()
		if got := response.Header.Get(client.TokenHeader); got != want {
			t.Errorf("%s: the header has %q, and not %q", name, got, want)
		}
		cookies := response.Cookies()
		if len(cookies) != 2 || cookies[0].Name != "tidemark-token-"+want || !cookies[0].Secure ||
			cookies[1].Name != "tidemark-token-"+old || cookies[1].MaxAge >= 0 {
			t.Errorf("%s: the cookies are %v", name, cookies)
		}
	}
}

// net/http sends a short response only when its handler has returned, so the user takes it for the end of the work.
func TestAWriteBeforeTheBodyIsSentReachesACookie(t *testing.T) {
	t.Parallel()
	c := startRegion(t, succeed).dial(t)
	for name, respond := range map[string]http.HandlerFunc{
		"a page":     func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "<html>") },
		"no bytes":   func(w http.ResponseWriter, _ *http.Request) { w.Write(nil) },
		"a redirect": func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/cart", http.StatusFound) },
	} {
		for _, rest := range []string{"", strings.Repeat("long", 1<<16)} {
			handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Trailer", "Sum")
				respond(w, r)
				if session := client.SessionFrom(r.Context()); session != nil {
					if err := session.Set(r.Context(), client.Causal, "key", "value"); err != nil {
						t.Error(err)
					}
				}
				w.Header().Set("Too-Late", "1")
				io.WriteString(w, rest)
				w.Header().Set("Sum", "7")
			})
			plain, wrapped := httptest.NewRecorder(), httptest.NewRecorder()
			handler.ServeHTTP(plain, httptest.NewRequest("GET", "/", nil))
			c.Middleware(handler, client.MiddlewareOptions{}).ServeHTTP(wrapped, httptest.NewRequest("GET", "/", nil))

			got, want := wrapped.Result(), plain.Result()
			if len(got.Cookies()) != 1 {
				t.Errorf("%s: the cookies are %v", name, got.Cookies())
			}
			got.Header.Del("Set-Cookie")
			got.Header.Del(client.TokenHeader)
			if !reflect.DeepEqual(got, want) {
				t.Errorf("%s: the response is %.200v, and with no middleware %.200v", name, got, want)
			}
		}
	}
}

// Each response comes from a client of its own, as from so many processes, none of which knows of another's cookie.
func TestOverlappingResponsesOfVeryManyProcessesLeaveCookiesThatAProxyPasses(t *testing.T) {
	known.Bug(t, "F24", "bytes of cookies")
	var latest hlc.Timestamp
	handler := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		latest++
		w.Header().Set(client.TokenHeader, tokenOf(hlc.Vector{latest}))
	})
	region := startRegion(t, succeed)
	jar := map[string]bool{}
	for range 150 {
		recorder := httptest.NewRecorder()
		region.dial(t).Middleware(handler, client.MiddlewareOptions{}).ServeHTTP(recorder, httptest.NewRequest("GET", "/", nil))
		for _, cookie := range recorder.Result().Cookies() {
			jar[cookie.Name] = cookie.MaxAge > 0
		}
	}
	size := 0
	for name, kept := range jar {
		if kept {
			size += len(name + "=1nonce123; ")
		}
	}
	if size > 8<<10 {
		t.Errorf("the next request has %d bytes of cookies", size)
	}
}

func TestAHeldBodyKeepsItsLengthAndItsLastTrailer(t *testing.T) {
	t.Parallel()
	c := startRegion(t, succeed).dial(t)
	for outcome, handler := range map[string]http.HandlerFunc{
		"failed": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(http.TrailerPrefix+"Outcome", "ok")
			io.WriteString(w, "rows")
			w.Header().Set(http.TrailerPrefix+"Outcome", "failed")
		},
		"": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "4")
			io.WriteString(w, "rows")
			io.WriteString(w, "too long")
		},
	} {
		site := httptest.NewServer(c.Middleware(handler, client.MiddlewareOptions{}))
		defer site.Close()
		response, err := site.Client().Get(site.URL)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if body, err := io.ReadAll(response.Body); string(body) != "rows" || response.Trailer.Get("Outcome") != outcome {
			t.Errorf("got %q with the trailers %v, and %v", body, response.Trailer, err)
		}
	}
}

// A lengthDropper changes the headers as a compressor does.
type lengthDropper struct{ http.ResponseWriter }

func (w lengthDropper) Write(body []byte) (int, error) {
	w.Header().Del("Content-Length")
	w.Header().Set("Etag", "packed")
	return w.ResponseWriter.Write(body)
}

// http.TimeoutHandler sends the headers as they are when the handler has returned.
func TestMiddlewareUndoesNoChangeThatAnOuterWriterMakesToTheHeaders(t *testing.T) {
	t.Parallel()
	page := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "4")
		w.Header().Set("Etag", "plain")
		w.Header().Set(http.TrailerPrefix+"Failure", "unfinished")
		io.WriteString(w, "rows")
		w.Header().Del(http.TrailerPrefix + "Failure")
	})
	outer := lengthDropper{httptest.NewRecorder()}
	startRegion(t, succeed).dial(t).Middleware(page, client.MiddlewareOptions{}).ServeHTTP(outer, httptest.NewRequest("GET", "/", nil))
	outer.Header().Del("Content-Type")
	if want := (http.Header{"Etag": {"packed"}}); !reflect.DeepEqual(outer.Header(), want) {
		t.Errorf("the headers are %v; want %v", outer.Header(), want)
	}
}
