package interop

import (
	"context"
	"errors"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/alexedwards/scs/goredisstore"
	"github.com/alexedwards/scs/v2"
	"github.com/go-redis/cache/v9"
	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/client"
)

func (c cluster) testNodeLibraries(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	output, err := exec.CommandContext(ctx, "node", "libraries.js", "redis://"+c.addresses["eu-1"],
		recipe(t, "Keyv")).CombinedOutput()
	if err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}

func (c cluster) testSCS(t *testing.T) {
	pool := redis.NewClient(&redis.Options{Addr: c.addresses["us-2"]})
	defer pool.Close()
	sessions := scs.New()
	sessions.Store = goredisstore.New(pool)
	load := func(token string) context.Context {
		ctx, err := sessions.Load(t.Context(), token)
		if err != nil {
			t.Fatal(err)
		}
		return ctx
	}
	commit := func(ctx context.Context) string {
		token, _, err := sessions.Commit(ctx)
		if err != nil {
			t.Fatal(err)
		}
		return token
	}
	first := load("")
	sessions.Put(first, "user", "ann")
	token := commit(first)
	second := load(token)
	gives(t, "ann")(sessions.GetString(second, "user"), nil)
	stored := func() (count int, err error) {
		err = sessions.Iterate(t.Context(), func(context.Context) error {
			count++
			return nil
		})
		return count, err
	}
	other := load("")
	sessions.Put(other, "user", "bo")
	replaced := commit(other)
	gives(t, "renewed")("renewed", sessions.RenewToken(other))
	gives(t, "false bo")(sessions.Exists(load(replaced), "user"), sessions.GetString(load(commit(other)), "user"), nil)
	gives(t, "2")(stored())
	gives(t, "destroyed")("destroyed", sessions.Destroy(other))
	gives(t, "1")(stored())
	sessions.SetDeadline(second, time.Now().Add(time.Second))
	commit(second)
	eventually(t, "the session to end", func() bool { return !sessions.Exists(load(token), "user") })
}

func (c cluster) testGoRedisCache(t *testing.T) {
	pool := redis.NewClient(&redis.Options{Addr: c.addresses["ap-3"]})
	defer pool.Close()
	prices := cache.New(&cache.Options{Redis: pool})
	computed := 0
	compute := func(*cache.Item) (any, error) {
		computed++
		return 7, nil
	}
	var price int
	for range 2 {
		err := prices.Once(&cache.Item{Key: "cached:lamp", Value: &price, Do: compute})
		gives(t, "7 1")(price, computed, err)
	}
	for _, item := range []cache.Item{{Value: 5, SetXX: true}, {Value: 6, SetNX: true}} {
		item.Key = "cached:lamp"
		err := errors.Join(prices.Set(&item), prices.GetSkippingLocalCache(t.Context(), item.Key, &price))
		gives(t, "5 true")(price, prices.Exists(t.Context(), item.Key), err)
	}
	err := prices.Delete(t.Context(), "cached:lamp")
	gives(t, "false")(prices.Exists(t.Context(), "cached:lamp"), err)
	gives(t, "set")("set", prices.Set(&cache.Item{Key: "cached:lamp", Value: 8, TTL: time.Second}))
	eventually(t, "the price to expire", func() bool {
		return errors.Is(prices.Get(t.Context(), "cached:lamp", &price), cache.ErrCacheMiss)
	})
}

// These two follow the recipes in docs/modelling.md.
func (c cluster) testLockRecipe(t *testing.T) {
	ann := prefixed(t, plain(t, c.addresses["us-1"]), "STRONG")
	bo := prefixed(t, plain(t, c.addresses["ap-1"]), "STRONG")
	expect(t, ann, "SET lock ann NX PX 1000000", "OK")
	expect(t, bo, "SET lock bo NX PX 1000000", "(nil)")
	expect(t, ann, "SET lock ann IFEQ ann PX 50", "OK") // and she pauses, before she has taken her number
	eventually(t, "the lock to be free", func() bool { return bo("SET lock bo NX PX 1000000") == "OK" })
	expect(t, bo, "INCR lock:fence", "1")
	expect(t, bo, "GET lock", "bo")
	expect(t, ann, "INCR lock:fence", "2")
	expect(t, ann, "GET lock", "bo") // which stops her from using the higher number
	expect(t, ann, "SET lock ann IFEQ ann PX 1000000", "(nil)")
	expect(t, ann, "DELIFEQ lock ann", "0")
	expect(t, bo, "DELIFEQ lock bo", "1")
}

func (c cluster) testRateLimitRecipe(t *testing.T) {
	var admitted atomic.Int64
	var requests sync.WaitGroup
	for _, address := range c.addresses {
		send := prefixed(t, plain(t, address), "STRONG")
		requests.Go(func() {
			for range 3 {
				send("SET limit:ann:29871 0 NX EX 120")
				if reply := send("INCREX limit:ann:29871 UBOUND 10"); reply != "[10 0]" {
					admitted.Add(1)
				}
			}
		})
	}
	requests.Wait()
	gives(t, "10")(admitted.Load(), nil)
	expect(t, prefixed(t, plain(t, c.addresses["eu-1"]), "STRONG"), "PERSIST limit:ann:29871", "1")
}

func (c cluster) testGoClientExpiry(t *testing.T) {
	ctx := t.Context()
	s := c.client(t, "us-3").Session()
	hoursLeft := func() (time.Duration, bool, error) {
		left, found, err := s.TTL(ctx, client.Causal, "go:login")
		return left.Round(time.Hour), found, err
	}
	gives(t, "0s false")(hoursLeft())
	gives(t, "true")(s.SetIfAbsentFor(ctx, "go:login", "ann", time.Hour))
	gives(t, "1h0m0s true")(hoursLeft())
	gives(t, "true")(s.CompareAndSetFor(ctx, "go:login", "ann", "bo", 2*time.Hour))
	gives(t, "2h0m0s true")(hoursLeft())
	gives(t, "bo true")(s.GetAndExpire(ctx, client.Causal, "go:login", 3*time.Hour))
	gives(t, "3h0m0s true")(hoursLeft())
	gives(t, "true")(s.ExpireAt(ctx, client.Causal, "go:login", time.Now().Add(4*time.Hour)))
	gives(t, "4h0m0s true")(hoursLeft())
	gives(t, "true")(s.Persist(ctx, client.Causal, "go:login"))
	gives(t, client.Forever.String()+" true")(s.TTL(ctx, client.Causal, "go:login"))
	gives(t, "bo true")(s.GetAndSet(ctx, "go:login", "cy"))
	gives(t, "cy true")(s.GetAndDelete(ctx, "go:login"))
	gives(t, "true")(s.HSetIfAbsent(ctx, "go:login", "user", "ann"))
	gives(t, "false")(s.HSetIfAbsent(ctx, "go:login", "user", "bo"))
	gives(t, "true")(s.Expire(ctx, client.Eventual, "go:login", time.Microsecond))
	gives(t, "set")("set", s.SetFor(ctx, client.Causal, "go:brief", "v", time.Microsecond))
	eventually(t, "the keys to expire", func() bool {
		left, err := s.CountKeys(ctx, client.Causal, "go:login", "go:brief")
		return err == nil && left == 0
	})
}
