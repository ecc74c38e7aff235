package main

import (
	"context"
	"sync"
	"time"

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

func (p *process) Reserve(ctx context.Context, key, id string, n int64, within time.Duration) (int64, int64, error) {
	p.step("Reserve")
	if key == p.lapsing {
		within = time.Millisecond
	}
	left, reserved, err := p.session.Reserve(ctx, p.prefix+key, id, n, within)
	for key == p.lapsing && err == nil && p.count(key) < left+reserved {
		err = ctx.Err()
	}
	return left, reserved, err
}

// ZRangeByScore is fresh, so that one sweep finds what a real shop's would find sooner or later.
func (p *process) ZRangeByScore(
	ctx context.Context, level client.Level, key string, within client.ScoreRange,
) ([]client.Scored, error) {
	p.step("ZRangeByScore")
	return p.session.Fresh(0).ZRangeByScore(ctx, level, p.prefix+key, within)
}

func (p *process) Get(ctx context.Context, level client.Level, key string) (string, bool, error) {
	p.step("Get")
	return p.session.Get(ctx, level, p.prefix+key)
}

func (p *process) SetIfAbsent(ctx context.Context, key, value string) (bool, error) {
	p.step("SetIfAbsent")
	return p.session.SetIfAbsent(ctx, p.prefix+key, value)
}

func (p *process) CompareAndSet(ctx context.Context, key, old, value string) (bool, error) {
	p.step("CompareAndSet")
	return p.session.CompareAndSet(ctx, p.prefix+key, old, value)
}

func (p *process) Confirm(ctx context.Context, key, id string) (bool, error) {
	p.step("Confirm")
	return p.session.Confirm(ctx, p.prefix+key, id)
}

func (p *process) Release(ctx context.Context, key, id string) (bool, error) {
	p.step("Release")
	return p.session.Release(ctx, p.prefix+key, id)
}

func (p *process) HGetAll(ctx context.Context, level client.Level, key string) (map[string]string, error) {
	p.step("HGetAll")
	return p.session.HGetAll(ctx, level, p.prefix+key)
}

func (p *process) HSet(ctx context.Context, level client.Level, key string, fields map[string]string) (int64, error) {
	p.step("HSet")
	return p.session.HSet(ctx, level, p.prefix+key, fields)
}

func (p *process) HDel(ctx context.Context, level client.Level, key string, fields ...string) (int64, error) {
	p.step("HDel")
	return p.session.HDel(ctx, level, p.prefix+key, fields...)
}

func (p *process) ZAdd(ctx context.Context, level client.Level, key string, members ...client.Scored) (int64, error) {
	p.step("ZAdd")
	return p.session.ZAdd(ctx, level, p.prefix+key, members...)
}

func (p *process) ZRem(ctx context.Context, level client.Level, key string, members ...string) (int64, error) {
	p.step("ZRem")
	return p.session.ZRem(ctx, level, p.prefix+key, members...)
}
