package clients

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/security/certificate"
)

// asDriver is in the environment of this program when it is the Go client's driver.
const asDriver = "TIDEMARK_TEST_DRIVER"

func TestMain(m *testing.M) {
	if os.Getenv(asDriver) == "" {
		m.Run()
		return
	}
	var d goDriver
	orders := json.NewDecoder(os.Stdin)
	for {
		var next order
		if err := orders.Decode(&next); err != nil {
			return
		}
		go d.answer(next)
	}
}

type goDriver struct {
	made     sync.Map
	printing sync.Mutex
}

func (d *goDriver) answer(o order) {
	value, err := d.obey(o)
	answer := outcome{ID: o.ID}
	failure, known := errors.AsType[*client.Error](err)
	switch {
	case err == nil:
		answer.Value = []byte(jsonOf(value))
	case known:
		answer = outcome{ID: o.ID, Code: failure.Class, Message: err.Error(), Once: failure.Once}
	default:
		answer = outcome{ID: o.ID, Code: "CRASH", Message: err.Error()}
	}
	d.printing.Lock()
	defer d.printing.Unlock()
	os.Stdout.WriteString(jsonOf(answer) + "\n")
}

func (d *goDriver) keep(o order, thing any) int {
	d.made.Store(o.ID, thing)
	return o.ID
}

func (d *goDriver) obey(o order) (any, error) {
	on, _ := d.made.Load(o.On)
	switch o.Verb {
	case "connect":
		c, err := dial(o.Options)
		return d.keep(o, c), err
	case "close":
		return nil, on.(*client.Client).Close()
	case "time":
		now, err := on.(*client.Client).Time(context.Background())
		return now.UnixMilli(), err
	case "serve":
		return serve(on.(*client.Client), o.Options), nil
	case "session":
		return d.keep(o, on.(*client.Client).Session(o.Tokens...)), nil
	case "token":
		return on.(*client.Session).Token(), nil
	case "call":
		return d.call(on.(*client.Session), o)
	case "next":
		return on.(*iterator).next()
	case "stop":
		on.(*iterator).stop()
		return nil, nil
	}
	panic(o.Verb)
}

// serve gives the port 0 if the middleware refuses its options.
func serve(c *client.Client, given options) (port int) {
	defer func() { _ = recover() }()
	handler := c.Middleware(http.HandlerFunc(respond), client.MiddlewareOptions{
		HeaderOnly: given.HeaderOnly, CookiePrefix: given.CookiePrefix, Domain: given.Domain, Secure: given.Secure,
	})
	return httptest.NewServer(handler).Listener.Addr().(*net.TCPAddr).Port
}

func milliseconds(count int) time.Duration { return time.Duration(count) * time.Millisecond }

func levelOf(name string) client.Level { return client.Level(strings.ToUpper(name)) }

func dial(given options) (*client.Client, error) {
	settings := client.Options{
		Addresses: given.Addresses, Timeout: milliseconds(given.TimeoutMs), User: given.User, Password: given.Password,
	}
	if given.CA != "" {
		trusted, err := certificate.LoadTrust(given.CA)
		if err != nil {
			return nil, err
		}
		settings.TLS = &tls.Config{RootCAs: trusted}
	}
	return client.Dial(context.Background(), settings)
}

func respondLate(w http.ResponseWriter, r *http.Request, session *client.Session) {
	ctx := r.Context()
	report := func(err error) {
		outcome := "OK"
		if failure, failed := errors.AsType[*client.Error](err); failed {
			outcome = failure.Class
		}
		io.WriteString(w, " "+outcome)
	}
	held := make(chan error)
	go func() { held <- session.Set(ctx, client.Causal, "held", "1") }()
	session.Get(ctx, client.Causal, "arrived")
	io.WriteString(w, "begun")
	http.NewResponseController(w).Flush()
	report(<-held)
	report(session.Set(ctx, client.Causal, "key", "1"))
	_, _, err := session.Get(ctx, client.Causal, "key")
	report(err)
}

func respond(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/late":
		respondLate(w, r, client.SessionFrom(r.Context()))
		return
	case "/streaming":
		respondLate(w, r, client.StreamingSessionFrom(r.Context()))
		return
	}
	session := client.SessionFrom(r.Context())
	w.Header().Set("Set-Cookie", "own=1")
	for step := range strings.SplitSeq(r.URL.Path[1:], "/") {
		var failures [3]error
		switch step {
		case "get":
			_, _, failures[0] = session.Get(r.Context(), client.Causal, "key")
		case "set":
			failures[0] = session.Set(r.Context(), client.Causal, "key", "10")
		case "partial":
			_, failures[0] = session.Partial(func(s *client.Session) error { return s.Set(r.Context(), client.Causal, "key", "10") })
		case "three":
			together(3, func(index int) {
				failures[index] = session.Set(r.Context(), client.Causal, "together", tokenOf(0x100<<index))
			}).Wait()
		case "start":
			w.Header().Set("Started", "true")
			w.WriteHeader(http.StatusCreated)
		default:
			w.Header().Set(client.TokenHeader, step)
		}
		if errors.Join(failures[:]...) != nil {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
	}
}

func (d *goDriver) call(session *client.Session, o order) (any, error) {
	if o.Partial {
		o.Partial = false
		var value any
		partial, err := session.Partial(func(s *client.Session) (err error) {
			value, err = d.call(s, o)
			return err
		})
		return object{"value": value, "partial": partial}, err
	}
	ctx := context.Background()
	if o.TimeoutMs > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, milliseconds(o.TimeoutMs))
		defer cancel()
	}
	session = session.Once(o.Once)
	if o.FreshMs > 0 {
		session = session.Fresh(milliseconds(o.FreshMs))
	}
	if o.Choices == nil {
		return d.invoke(ctx, session, levelOf(o.Level), o)
	}
	var choices []client.Choice
	for _, given := range o.Choices {
		choices = append(choices, client.Choice{
			Level: levelOf(given.Level), Fresh: milliseconds(given.FreshMs), Within: milliseconds(given.WithinMs),
		})
	}
	var value any
	read := func(ctx context.Context, s *client.Session, at client.Level) (err error) {
		value, err = d.invoke(ctx, s, at, o)
		return err
	}
	rank, err := session.Ranked(ctx, choices, read)
	return object{"value": value, "rank": rank}, err
}
