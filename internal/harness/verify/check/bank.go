package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
)

// This file judges a history.Bank. Each value gives its own place in its account's order, so no search is needed.

// dealing is what one request saw of some accounts, or left in them.
type dealing struct {
	history.Operation
	values map[string]int64
	// wrote means that it is a transfer. Since is when the first attempt was sent that may have had its effect.
	wrote bool
	since time.Duration
}

func (d *dealing) turn(account string) int64 {
	turns, _ := history.TurnsOf(d.values[account])
	return turns
}

func (d *dealing) accounts() []string { return slices.Sorted(maps.Keys(d.values)) }

type place struct {
	account string
	turn    int64
}

type bankCheck struct {
	ledgerCheck
	bank *history.Bank
	// strong has the transfers that were answered, and the strong reads.
	strong    []*dealing
	transfers map[place]*dealing
	// possible has, for each account, when each transfer was sent that may have taken effect.
	possible map[string][]time.Duration
	// needs remembers what needed returned.
	needs map[*dealing]map[string]int64
}

func (c *checker) checkBank() {
	b := bankCheck{
		ledgerCheck: ledgerCheck{checker: c}, bank: &c.record.Bank,
		transfers: map[place]*dealing{}, possible: map[string][]time.Duration{}, needs: map[*dealing]map[string]int64{},
	}
	for _, transfer := range b.bank.Transfers {
		b.noteTransfer(transfer)
	}
	for _, times := range b.possible {
		slices.Sort(times)
	}
	for _, reading := range b.bank.Readings {
		b.checkReading(reading)
	}
	for _, values := range b.bank.Backups {
		backup := &dealing{values: map[string]int64{}}
		backup.Words, backup.Reply, backup.Return = []string{"BACKUP", "-"}, fmt.Sprint(values), 1<<62
		for index, value := range values {
			backup.values[b.bank.Accounts[index]] = value
		}
		b.checkWhole(backup)
	}
	b.checkOneOrder()
}

// dealingOf takes the values of some accounts from a reply.
func (b *bankCheck) dealingOf(operation history.Operation, accounts []string, values []history.Reply) *dealing {
	d := &dealing{Operation: operation, values: map[string]int64{}, since: operation.Call}
	if len(values) != len(accounts) {
		b.fail(Protocol, "a reply does not have a value for each account", operation)
		return d
	}
	for index, value := range values {
		number, err := strconv.ParseInt(value.Text, 10, 64)
		if err != nil && !value.Nil {
			b.fail(Written, "an account holds no number", operation)
		}
		d.values[accounts[index]] = number
	}
	return d
}

func (b *bankCheck) noteTransfer(transfer history.Transaction) {
	answer, effective := b.resultOf(transfer)
	if len(effective) == 0 {
		return
	}
	if answer != nil && answer.Reply == "*-1\r\n" {
		if b.report.Coverage.Aborted++; transfer.Watch == nil {
			b.fail(Watched, "a transfer with no watch was aborted", *answer)
		}
		return
	}
	words := effective[0].Words
	accounts := words[len(words)-2:]
	for _, account := range accounts {
		b.possible[account] = append(b.possible[account], effective[0].Call)
	}
	if answer == nil {
		return
	}
	b.report.Coverage.Transfers++
	reply, _ := history.ParseReply(answer.Reply)
	var left []history.Reply
	if len(reply.Items) > 0 {
		left = reply.Items[len(reply.Items)-1].Items
	}
	d := b.dealingOf(*answer, accounts, left)
	d.wrote, d.since = true, effective[0].Call
	b.strong = append(b.strong, d)
	for _, account := range d.accounts() {
		at := place{account, d.turn(account)}
		if rival := b.transfers[at]; rival != nil {
			b.fail(Atomic, "two transfers took the same turn of "+account, rival.Operation, *answer)
		}
		b.transfers[at] = d
	}
}

// needed returns the turn of each account that must show wherever a transfer does.
func (b *bankCheck) needed(transfer *dealing) map[string]int64 {
	if needs, known := b.needs[transfer]; known {
		return needs
	}
	needs := map[string]int64{}
	b.needs[transfer] = needs // which ends the search if the order has a cycle
	for _, account := range transfer.accounts() {
		b.addNeeds(needs, place{account, transfer.turn(account) - 1})
		needs[account] = max(needs[account], transfer.turn(account))
	}
	return needs
}

// addNeeds raises needs to what must show wherever an account's turn does. It passes over transfers that were never answered.
func (b *bankCheck) addNeeds(needs map[string]int64, shown place) {
	needs[shown.account] = max(needs[shown.account], shown.turn)
	shown.turn = min(shown.turn, int64(len(b.possible[shown.account])))
	for shown.turn > 0 && b.transfers[shown] == nil {
		shown.turn--
	}
	if transfer := b.transfers[shown]; transfer != nil {
		for account, turn := range b.needed(transfer) {
			needs[account] = max(needs[account], turn)
		}
	}
}

func (b *bankCheck) checkReading(reading []history.Operation) {
	needs := map[string]int64{}
	for index, read := range reading {
		if !b.answered(read) {
			return
		}
		reply, _ := history.ParseReply(read.Reply)
		if read.Words[0] == "GET" {
			reply.Items = []history.Reply{reply}
		}
		d := b.dealingOf(read, read.Words[1:], reply.Items)
		b.checkWhole(d)
		if read.Level == command.Strong {
			b.strong = append(b.strong, d)
		}
		for _, account := range d.accounts() {
			if d.turn(account) < needs[account] {
				b.fail(Atomic, fmt.Sprintf("reads on one token show a transfer, and then miss turn %d of %s", needs[account], account), reading[:index+1]...)
				return
			}
			b.addNeeds(needs, place{account, d.turn(account)})
		}
	}
	if len(reading) > 1 {
		b.report.Coverage.Audits++
	}
}

// checkWhole judges what one read or backup shows by itself.
func (b *bankCheck) checkWhole(d *dealing) {
	needs, sum := map[string]int64{}, int64(0)
	for _, account := range d.accounts() {
		turn, balance := history.TurnsOf(d.values[account])
		sum += balance
		b.addNeeds(needs, place{account, turn})
		sent := b.possible[account]
		if turn > int64(sort.Search(len(sent), func(index int) bool { return sent[index] > d.Return })) {
			b.fail(Once, account+" has had more transfers than could have taken effect", d.Operation)
		}
		if transfer := b.transfers[place{account, turn}]; transfer != nil && transfer.values[account] != d.values[account] {
			b.fail(Written, account+" does not hold what its transfer left", transfer.Operation, d.Operation)
		}
	}
	if len(d.values) < len(b.bank.Accounts) {
		return
	}
	b.report.Coverage.Audits++
	missed := slices.ContainsFunc(b.bank.Accounts, func(account string) bool { return d.turn(account) < needs[account] })
	if missed || sum != 0 {
		b.fail(Atomic, fmt.Sprintf("half a transfer shows: the balances add up to %d, and these turns must show: %v", sum, needs), d.Operation)
	}
}

// checkOneOrder requires that the accounts' orders and real time make no cycle among the strong requests.
func (b *bankCheck) checkOneOrder() {
	// Request i is node i. Node count+i stands for the moment of the ith return.
	all, count := b.strong, len(b.strong)
	slices.SortStableFunc(all, func(x, y *dealing) int { return cmp.Compare(x.Return, y.Return) })
	after, before := make([][]int, 2*count), make([]int, 2*count)
	link := func(from, to int) {
		after[from] = append(after[from], to)
		before[to]++
	}
	for index, d := range all {
		link(index, count+index)
		if index > 0 {
			link(count+index-1, count+index)
		}
		if returned := sort.Search(count, func(other int) bool { return all[other].Return >= d.since }); returned > 0 {
			link(count+returned-1, index)
		}
	}
	for _, account := range b.bank.Accounts {
		linkTurns(all, account, link)
	}
	var free []int
	for node, waits := range before {
		if waits == 0 {
			free = append(free, node)
		}
	}
	for ; len(free) > 0; free = free[1:] {
		for _, next := range after[free[0]] {
			if before[next]--; before[next] == 0 {
				free = append(free, next)
			}
		}
	}
	var stuck []history.Operation
	for index := 0; index < count && len(stuck) < 6; index++ {
		if before[index] > 0 {
			stuck = append(stuck, all[index].Operation)
		}
	}
	if len(stuck) > 0 {
		b.fail(Linearizable, "no one order fits the strong requests to the accounts, from these on", stuck...)
	}
}

// linkTurns puts each of an account's transfers before the reads that show it, and those before all that come later.
func linkTurns(all []*dealing, account string, link func(from, to int)) {
	byStep := map[int64][]int{}
	for index, d := range all {
		if _, has := d.values[account]; has {
			step := 2*d.turn(account) + 1
			if d.wrote {
				step--
			}
			byStep[step] = append(byStep[step], index)
		}
	}
	var earlier []int
	for _, step := range slices.Sorted(maps.Keys(byStep)) {
		for _, from := range earlier {
			for _, to := range byStep[step] {
				link(from, to)
			}
		}
		earlier = byStep[step]
	}
}
