package clients

import (
	"bytes"
	"encoding/json"
	"io"
	"os/exec"
	"reflect"
	"sync"
	"testing"
	"time"
)

// patience is the timeout of the clients, and of waits for a condition. It is only to end a hang.
const patience = 2 * time.Minute

const strong, causal, eventual = "strong", "causal", "eventual"

type order struct {
	ID      int      `json:"id"`
	Verb    string   `json:"verb"`
	On      int      `json:"on,omitempty"`
	Options options  `json:"options"`
	Tokens  []string `json:"tokens,omitempty"`

	Level  string `json:"level,omitempty"`
	Method string `json:"method,omitempty"`
	// Args has an object with one name for each value that JSON lacks: "ms" for a duration, "at" for a time,
	// "hex" for bytes, "big" for a long integer, and "options" for a method's named arguments.
	Args      []any    `json:"args,omitempty"`
	Once      string   `json:"once,omitempty"`
	FreshMs   int      `json:"freshMs,omitempty"`
	TimeoutMs int      `json:"timeoutMs,omitempty"`
	Binary    bool     `json:"binary,omitempty"`  // the result comes in hexadecimal
	Partial   bool     `json:"partial,omitempty"` // the result comes with whether something was left out
	Choices   []choice `json:"choices,omitempty"`
}

// options are those of a client, or of its middleware.
type options struct {
	Addresses []string `json:"addresses,omitempty"`
	TimeoutMs int      `json:"timeoutMs,omitempty"`
	CA        string   `json:"ca,omitempty"`
	User      string   `json:"user,omitempty"`
	Password  string   `json:"password,omitempty"`

	HeaderOnly   bool   `json:"headerOnly,omitempty"`
	CookiePrefix string `json:"cookiePrefix,omitempty"`
	Domain       string `json:"domain,omitempty"`
	Secure       bool   `json:"secure,omitempty"`
	Interface    string `json:"interface,omitempty"` // between Python's site and its server
}

type choice struct {
	Level    string `json:"level"`
	FreshMs  int    `json:"freshMs,omitempty"`
	WithinMs int    `json:"withinMs,omitempty"`
}

type outcome struct {
	ID      int             `json:"id"`
	Value   json.RawMessage `json:"value,omitempty"`
	Code    string          `json:"code,omitempty"`
	Message string          `json:"message,omitempty"`
	Once    string          `json:"once,omitempty"`
}

type object = map[string]any

func named(arguments object) object { return object{"options": arguments} }

// driver is the test's end of a client's process.
type driver struct {
	*language
	process *exec.Cmd
	ended   chan struct{}
	waiting sync.Map // of chan outcome, by id

	mutex  sync.Mutex
	orders *json.Encoder
	lastID int
}

func startDriver(t *testing.T, l *language) *driver {
	d := &driver{language: l, process: l.command("driver"), ended: make(chan struct{})}
	var complaints bytes.Buffer
	d.process.Stderr = &complaints
	input, err := d.process.StdinPipe()
	must(t, err)
	output, err := d.process.StdoutPipe()
	must(t, err)
	d.orders = json.NewEncoder(input)
	must(t, d.process.Start())
	go d.deliver(output)
	t.Cleanup(func() {
		input.Close()
		kill := time.AfterFunc(patience, func() { d.process.Process.Kill() })
		defer kill.Stop()
		<-d.ended
		err := d.process.Wait()
		if err != nil || complaints.Len() > 0 {
			t.Errorf("the driver of %s did not end cleanly: %v\n%s", l.name, err, &complaints)
		}
	})
	return d
}

func (d *driver) deliver(output io.Reader) {
	defer close(d.ended)
	outcomes := json.NewDecoder(output)
	for {
		var next outcome
		if err := outcomes.Decode(&next); err != nil {
			return
		}
		waiter, _ := d.waiting.LoadAndDelete(next.ID)
		waiter.(chan outcome) <- next
	}
}

func (d *driver) do(t *testing.T, o order) result {
	answer := make(chan outcome, 1)
	d.mutex.Lock()
	d.lastID++
	o.ID = d.lastID
	d.waiting.Store(o.ID, answer)
	_ = d.orders.Encode(o) // it fails only if the driver has ended
	d.mutex.Unlock()
	select {
	case got := <-answer:
		return result{got, t, o}
	case <-d.ended:
		return result{outcome{Code: "CRASH"}, t, o}
	case <-time.After(2 * patience):
		return result{outcome{Code: "HANG"}, t, o}
	}
}

// result is an outcome that can check itself, on any goroutine.
type result struct {
	outcome
	t     *testing.T
	order order
}

func (r result) complain(want string) {
	r.t.Helper()
	r.t.Errorf("%s %s %s%.200v gave %.300s %s %s, and not %.300s",
		r.order.Verb, r.order.Level, r.order.Method, jsonOf(r.order.Args), r.Value, r.Code, r.Message, want)
}

func jsonOf(value any) string {
	text, _ := json.Marshal(value)
	return string(text)
}

func valueOf[Value any](r result) (value Value) {
	r.t.Helper()
	if err := json.Unmarshal(r.Value, &value); err != nil {
		r.complain("a " + reflect.TypeFor[Value]().String())
	}
	return value
}

// is takes the value that is wanted as JSON.
func (r result) is(want string) {
	r.t.Helper()
	var got, wanted any
	if err := json.Unmarshal([]byte(want), &wanted); err != nil {
		panic(err)
	}
	err := json.Unmarshal(r.Value, &got)
	if err != nil || !reflect.DeepEqual(got, wanted) {
		r.complain(want)
	}
}

func (r result) fails(code string) result {
	r.t.Helper()
	if r.Code != code {
		r.complain(code)
	}
	return r
}

// handle is a client, session or iterator in a driver.
type handle struct {
	t      *testing.T
	driver *driver
	basis  order // of the orders that it gives
}

func (d *driver) handleOf(r result) handle {
	r.t.Helper()
	if r.Code != "" {
		r.complain("a handle")
		r.t.FailNow()
	}
	return handle{r.t, d, order{On: valueOf[int](r)}}
}

func (d *driver) tryToConnect(t *testing.T, settings options) result {
	if settings.TimeoutMs == 0 {
		settings.TimeoutMs = int(patience.Milliseconds())
	}
	return d.do(t, order{Verb: "connect", Options: settings})
}

func (d *driver) connect(t *testing.T, settings options) handle {
	t.Helper()
	c := d.handleOf(d.tryToConnect(t, settings))
	t.Cleanup(func() { c.ask("close").is("null") })
	return c
}

func (h handle) ask(verb string) result {
	h.basis.Verb = verb
	return h.driver.do(h.t, h.basis)
}

func (h handle) with(basis order) handle {
	basis.On = h.basis.On
	h.basis = basis
	return h
}

func (h handle) session(tokens ...string) handle {
	return h.driver.handleOf(h.with(order{Tokens: tokens}).ask("session"))
}

func (h handle) token() string { return valueOf[string](h.ask("token")) }

func (h handle) call(level, method string, args ...any) result {
	h.basis.Level = level
	h.basis.Method = method
	h.basis.Args = args
	return h.ask("call")
}

func (h handle) iterate(method string, args ...any) handle {
	return h.driver.handleOf(h.call(causal, method, args...))
}

// inEach runs a case for all the clients at once, and waits for them.
func inEach(t *testing.T, drivers []*driver, name string, run func(*testing.T, *driver)) {
	together(len(drivers), func(index int) {
		t.Run(name+"_in_"+drivers[index].name, func(t *testing.T) { run(t, drivers[index]) })
	}).Wait()
}

func together(count int, run func(index int)) *sync.WaitGroup {
	var running sync.WaitGroup
	for index := range count {
		running.Go(func() { run(index) })
	}
	return &running
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(5 * time.Millisecond) {
		if t.Failed() || time.Now().After(deadline) {
			t.Errorf("gave up waiting until %s", what)
			return
		}
	}
}
