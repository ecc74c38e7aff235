package main

import (
	"context"
	"sync"

	"github.com/quayside/tidemark/client"
)

// A process is one run of the shop's code, which stops dead before one of its calls to the store or the card processor.
// A checkout keeps nothing outside those two, so to everybody else that is a crash. Woken later, it was a long pause.
type process struct {
	*world
	session *client.Session
	stopAt  int        // the index of that call
	mutex   sync.Mutex // is held while it is stopped
	calls   []string
	stopped chan struct{}
}

func (p *process) step(name string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.calls) == p.stopAt {
		close(p.stopped)
		select {
		case <-p.wake:
		case <-p.t.Context().Done():
		}
	}
	p.calls = append(p.calls, name)
}

func (p *process) authorize(_ context.Context, id string, cents int64) (bool, error) {
	p.step("authorize")
	if !p.declined {
		p.authorized.Store(id, cents)
	}
	return !p.declined, nil
}

func (p *process) capture(_ context.Context, id string, cents int64) error {
	p.step("capture")
	limit, found := p.authorized.Load(id)
	if cents > 0 && (!found || cents > limit.(int64)) {
		p.t.Errorf("%d cents were captured, and %v authorized", cents, limit)
	}
	first, _ := p.captured.LoadOrStore(id, cents)
	if first != cents {
		p.t.Errorf("one order was charged %d cents, and then %d", first, cents)
	}
	return nil
}

func (p *process) Eval(ctx context.Context, script string, keys []string, arguments ...string) (any, error) {
	p.step("Eval")
	var prefixed []string
	for _, key := range keys {
		prefixed = append(prefixed, p.prefix+key)
	}
	return p.session.Eval(ctx, script, prefixed, arguments...)
}

// HGetAll of the unfinished orders is fresh, so that one sweep finds what a real shop's would find sooner or later.
func (p *process) HGetAll(ctx context.Context, level client.Level, key string) (map[string]string, error) {
	p.step("HGetAll")
	if key == unfinished {
		return p.session.Fresh(0).HGetAll(ctx, level, p.prefix+key)
	}
	return p.session.HGetAll(ctx, level, p.prefix+key)
}

func (p *process) HDel(ctx context.Context, level client.Level, key string, fields ...string) (int64, error) {
	p.step("HDel")
	return p.session.HDel(ctx, level, p.prefix+key, fields...)
}
