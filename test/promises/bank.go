package main

import (
	"fmt"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

// Each of the bank's accounts holds its balance, plus perTransfer for every transfer that it has had. All are in one slot.
const bankAccounts, perTransfer = 5, 1 << 32

// bank remembers what the answered transfers left, so that a read can be held to them.
type bank struct {
	keys []string

	sync.Mutex
	// other has, for an account and its count of transfers, the other side of that transfer.
	other map[bankSide]bankSide
}

type bankSide struct{ account, turn int }

func turnOf(value int) int { return (value + perTransfer/2) / perTransfer }

// auditBank has every region move money between the accounts, and read them in each way that must show no half of a
// transfer. See "What other readers see" in docs/transactions.md.
func (c *caller) auditBank(stop chan bool) {
	b := &bank{other: map[bankSide]bankSide{}}
	for account := range bankAccounts {
		b.keys = append(b.keys, fmt.Sprint("{", c.prefix, "}", account))
	}
	var running sync.WaitGroup
	defer running.Wait()
	for _, reg := range regions {
		teller, reader := c.caller(reg), c.caller(reg)
		running.Go(func() {
			for teller.pause(30*time.Millisecond, stop) {
				teller.transfer(stop, b)
				teller.transferWatched(b)
			}
		})
		running.Go(func() {
			for reader.pause(20*time.Millisecond, stop) {
				level := one(reader.rng, []string{eventual, causal, strong})
				reader.token = "-"
				reader.readInTurn(b, level)
				reader.token = "-"
				reader.readBank(b, level)
			}
		})
	}
}

func (c *caller) noteTransfer(b *bank, accounts, left []int) {
	from, to := bankSide{accounts[0], turnOf(left[0])}, bankSide{accounts[1], turnOf(left[1])}
	b.Lock()
	defer b.Unlock()
	for _, side := range []bankSide{from, to} {
		if _, taken := b.other[side]; taken {
			c.note("transfer", "%.3f two transfers were number %d of %s", c.now().Seconds(), side.turn, b.keys[side.account])
		}
	}
	b.other[from], b.other[to] = to, from
	c.count("transfers", 1)
}

func (c *caller) transfer(stop chan bool, b *bank) {
	accounts, amount := c.rng.Perm(bankAccounts), 1+c.rng.Intn(9)
	reply, ok := c.insist(stop, c.region, strong, "ATOMIC", "3", "INCRBY", b.keys[accounts[0]], fmt.Sprint(perTransfer-amount),
		"3", "INCRBY", b.keys[accounts[1]], fmt.Sprint(perTransfer+amount))
	if ok {
		c.noteTransfer(b, accounts, numbers(reply))
	}
}

// transferWatched writes what it has worked out itself, so a transfer that its watch misses shows as a turn taken twice.
func (c *caller) transferWatched(b *bank) {
	c.hush.RLock()
	defer c.hush.RUnlock()
	accounts := c.rng.Perm(bankAccounts)
	from, to := b.keys[accounts[0]], b.keys[accounts[1]]
	var left []int
	err := c.clients[one(c.rng, c.in(c.region))].Watch(c.ctx, func(tx *redis.Tx) error {
		held, err := tx.MGet(c.ctx, from, to).Result()
		if err != nil {
			return err
		}
		left = numbers(held)
		left[0], left[1] = left[0]+perTransfer-5, left[1]+perTransfer+5
		_, err = tx.TxPipelined(c.ctx, func(steps redis.Pipeliner) error { return steps.MSet(c.ctx, from, left[0], to, left[1]).Err() })
		return err
	}, from, to)
	if err == nil {
		c.noteTransfer(b, accounts, left)
	}
}

func (c *caller) readBank(b *bank, level string) {
	reply, word := c.try(c.region, level, "", append([]string{"MGET"}, b.keys...)...)
	if word != "" {
		return
	}
	sum := 0
	for _, value := range numbers(reply) {
		sum += value - turnOf(value)*perTransfer
	}
	if c.count("sums of the bank", 1); sum != 0 {
		c.note("transfer", "%.3f a %s MGET in %s shows balances that add up to %d: %v", c.now().Seconds(), level, c.region, sum, reply)
	}
}

// readInTurn reads one account at a level, and then the others with its token, perhaps in another region.
func (c *caller) readInTurn(b *bank, level string) {
	accounts, turns := c.rng.Perm(bankAccounts), make([]int, bankAccounts)
	for index, account := range accounts {
		reg := c.region
		if index > 0 {
			reg, level = one(c.rng, []string{reg, reg, one(c.rng, regions)}), causal
		}
		reply, word := c.try(reg, level, "", "GET", b.keys[account])
		if word != "" {
			return
		}
		turns[account] = turnOf(num(fmt.Sprint(reply)))
	}
	b.Lock()
	defer b.Unlock()
	first := accounts[0]
	for turn := max(1, turns[first]-20); turn <= turns[first]; turn++ {
		if other, known := b.other[bankSide{first, turn}]; known && turns[other.account] < other.turn {
			c.note("transfer", "%.3f a reader in %s saw transfer %d of %s, and then not its other half, %d of %s",
				c.now().Seconds(), c.region, turn, b.keys[first], other.turn, b.keys[other.account])
		}
	}
	c.count("reads of the bank on one token", 1)
}
