package traffic

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
)

// accounts is enough for two transfers often to share none, and few enough for them often to share one.
const accounts = 6

// OpenBank adds a history.Bank to the record, and returns its accounts. It must come before any BankRound.
func (l *Ledgers) OpenBank() []string {
	for account := range accounts {
		l.bank.Accounts = append(l.bank.Accounts, fmt.Sprintf("%s{bank}:%d", l.prefix, account))
	}
	return l.bank.Accounts
}

// BankRound reads some accounts, or makes one transfer and its repeats.
func (t Teller[Token]) BankRound() {
	node := pick(t.Random, t.nodes)
	keys := slices.Clone(t.bank.Accounts)
	t.Random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	level := pick(t.Random, []command.Level{command.Eventual, command.Causal, command.Strong})
	switch roll := t.Random.IntN(10); {
	case roll < 2:
		t.ReadAccounts(t.operation(node, level, append([]string{"MGET"}, keys...)...))
	case roll < 5:
		t.readInTurn(node, level, keys)
	case roll < 8:
		t.transferBlindly(node, keys[0], keys[1])
	default:
		t.transferWatched(node, keys[0], keys[1])
	}
}

// ReadAccounts records one GET or MGET with no token, and returns its outcome.
func (t Teller[Token]) ReadAccounts(read history.Operation) history.Outcome {
	var none Token
	t.Send(&read, none)
	t.note(func() { t.bank.Readings = append(t.bank.Readings, []history.Operation{read}) })
	return read.Outcome
}

// readInTurn passes a token from each account to the next, perhaps into another region. A strong first read publishes its key
// without asking for any other.
func (t Teller[Token]) readInTurn(node Node, level command.Level, keys []string) {
	var token Token
	var reading []history.Operation
	for _, key := range keys {
		read := t.operation(node, level, "GET", key)
		token = t.Send(&read, token)
		if reading = append(reading, read); !read.Answered() {
			break
		}
		if level = command.Causal; t.Random.IntN(4) == 0 {
			node = pick(t.Random, t.nodes)
		}
	}
	t.note(func() { t.bank.Readings = append(t.bank.Readings, reading) })
}

func (t Teller[Token]) drawChanges() (debit, credit int64) {
	amount := 1 + t.Random.Int64N(9)
	return history.Turn - amount, history.Turn + amount
}

// transferBlindly sometimes carries a token, since only then is a transfer answered by another region's publication.
func (t Teller[Token]) transferBlindly(node Node, from, to string) {
	debit, credit := t.drawChanges()
	words := Atomic([]string{"INCRBY", from, fmt.Sprint(debit)}, []string{"INCRBY", to, fmt.Sprint(credit)}, []string{"MGET", from, to})
	if credit%2 == 0 {
		words = Atomic([]string{"EVAL", transferScript, "2", from, to, fmt.Sprint(debit), fmt.Sprint(credit)}, []string{"MGET", from, to})
	}
	attempt := t.operation(node, command.Strong, words...)
	attempt.Bare = t.Random.IntN(3) == 0
	var token Token
	if !attempt.Bare && t.Random.IntN(2) == 0 {
		read := t.operation(node, command.Eventual, "GET", from)
		token = t.Send(&read, token)
	}
	t.transfer(t.begin(from), attempt, token)
}

// transferWatched writes values that it has worked out itself, so a transfer that either watch misses is lost.
func (t Teller[Token]) transferWatched(node Node, from, to string) {
	var none Token
	debit, credit := t.drawChanges()
	words, set := []string{"ATOMIC"}, []string{"MSET"}
	transaction, bare := t.begin(from), t.Random.IntN(3) == 0
	for index, key := range []string{from, to} {
		watch, read := t.operation(node, command.Strong, "GETWATCH", key), t.operation(node, command.Causal, "GET", key)
		watch.Bare, read.Bare = bare, bare
		if bare && index > 0 {
			watch.Words = append(watch.Words, alsoWatched)
		}
		token := t.Send(&watch, none)
		if !watch.Answered() {
			return
		}
		if t.Send(&read, token); !read.Answered() {
			return
		}
		state, _ := history.ParseReply(watch.Reply)
		value, _ := history.ParseReply(read.Reply)
		held, _ := strconv.ParseInt(value.Text, 10, 64)
		words = append(words, "WATCHED", key, state.Text)
		set = append(set, key, fmt.Sprint(held+[]int64{debit, credit}[index]))
		transaction.Watch = &watch
	}
	attempt := t.operation(node, command.Strong, append(words, Atomic(set, []string{"MGET", from, to})[1:]...)...)
	attempt.Bare = bare
	t.transfer(transaction, attempt, none)
}

// alsoWatched ends the words of a bare GETWATCH that keeps its connection's earlier watch.
const alsoWatched = "(also)"

// WordsSent leaves that note out of a teller's words.
func WordsSent(words []string) []string {
	return slices.DeleteFunc(slices.Clone(words), func(word string) bool { return word == alsoWatched })
}

func (t Teller[Token]) transfer(transaction history.Transaction, attempt history.Operation, token Token) {
	transaction = t.attempt(transaction, attempt, token)
	t.note(func() { t.bank.Transfers = append(t.bank.Transfers, transaction) })
}
