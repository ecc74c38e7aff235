package traffic

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
)

// Ledgers makes the requests that history.Ledgers records. Any number of tellers may use it at once.
type Ledgers struct {
	// Keys has a ledger that weaker writes leave alone, and then one that they disturb.
	Keys    [2]string
	prefix  string
	nodes   []Node
	timeout time.Duration

	mutex  sync.Mutex
	named  int
	record *history.Ledgers
	bank   *history.Bank
}

// Ledgers adds them to the generator's history.
func (g *Generator) Ledgers() *Ledgers {
	keys := [2]string{g.config.Prefix + "ledger:quiet", g.config.Prefix + "ledger:disturbed"}
	return &Ledgers{
		Keys: keys, prefix: g.config.Prefix, nodes: g.config.Nodes, timeout: g.config.Timeout, record: &g.record.Ledgers, bank: &g.record.Bank,
	}
}

// Teller is one client of the ledgers.
type Teller[Token any] struct {
	*Ledgers
	Random *rand.Rand
	// Send makes one attempt, and fills in its times and outcome. The zero Token is none.
	// A bare GETWATCH and the ATOMIC that follows it stand for WATCH, MULTI and EXEC on one connection.
	Send func(*history.Operation, Token) Token
}

// Round reads a ledger, or makes one transaction and its repeats.
func (t Teller[Token]) Round() {
	key, node := pick(t.Random, t.Keys[:]), pick(t.Random, t.nodes)
	var none Token
	switch roll := t.Random.IntN(10); {
	case roll < 3:
		level := pick(t.Random, []command.Level{command.Eventual, command.Causal, command.Strong})
		t.Read(t.operation(node, level, "HGETALL", key), none)
	case roll < 4:
		steps := Atomic([]string{"HLEN", key}, []string{"HGETALL", key})
		t.Read(t.operation(node, command.Strong, steps...), none)
	case roll < 6:
		t.addBlindly(key, node)
	default:
		t.checkAndSet(key, node)
	}
}

// Read records a read of a whole ledger, and returns its outcome.
func (t Teller[Token]) Read(read history.Operation, token Token) history.Outcome {
	t.Send(&read, token)
	t.note(func() { t.record.Reads = append(t.record.Reads, read) })
	return read.Outcome
}

func (t Teller[Token]) addBlindly(key string, node Node) {
	transaction := t.begin(key)
	amount := 1 + t.Random.IntN(9)
	words := Atomic(
		[]string{"HINCRBY", key, history.DebitField, strconv.Itoa(-amount)},
		[]string{"HINCRBY", key, history.TurnField, "1"},
		[]string{"HSET", key, history.AuthorField, transaction.Name},
		[]string{"HINCRBY", key, history.CreditField, strconv.Itoa(amount)},
		[]string{"HGETALL", key})
	if amount%2 == 1 {
		words = addByScript(transaction, amount)
	}
	attempt := t.operation(node, command.Strong, words...)
	attempt.Bare = t.Random.IntN(3) == 0
	t.commit(transaction, attempt)
}

// checkAndSet writes values that it has worked out itself, so a write that its watch misses is lost.
func (t Teller[Token]) checkAndSet(key string, node Node) {
	var none Token
	watch := t.operation(node, command.Strong, "GETWATCH", key)
	watch.Bare = t.Random.IntN(3) == 0
	token := t.Send(&watch, none)
	if !watch.Answered() {
		return
	}
	read := t.operation(node, command.Causal, "HGETALL", key)
	read.Bare = watch.Bare
	outcome := t.Read(read, token)
	if !outcome.Answered() {
		return
	}
	if key == t.Keys[1] && t.Random.IntN(2) == 0 {
		t.disturb(key, node.Region)
	}
	state, _ := history.ParseReply(watch.Reply)
	fields, _ := history.ParseReply(outcome.Reply)
	amount := 1 + t.Random.IntN(9)
	set := func(field string, change int) []string {
		held, _ := strconv.Atoi(fields.Field(field))
		return []string{"HSET", key, field, strconv.Itoa(held + change)}
	}
	transaction := t.begin(key)
	transaction.Watch = &watch
	steps := Atomic(set(history.DebitField, -amount), set(history.TurnField, 1),
		[]string{"HSET", key, history.AuthorField, transaction.Name}, set(history.CreditField, amount),
		[]string{"HGETALL", key})
	attempt := t.operation(node, command.Strong, append([]string{"ATOMIC", "WATCHED", key, state.Text}, steps[1:]...)...)
	attempt.Bare = watch.Bare
	t.commit(transaction, attempt)
}

// disturb writes at any node of a region, and keeps no token. It may then remove what it wrote, which a watch must still notice.
func (t Teller[Token]) disturb(key, region string) {
	node := pick(t.Random, t.nodes)
	for node.Region != region {
		node = pick(t.Random, t.nodes)
	}
	var none Token
	write := t.operation(node, command.Causal, "HSET", key, "noise", "1")
	token := t.Send(&write, none)
	t.note(func() { t.record.Disturbances = append(t.record.Disturbances, write) })
	if t.Random.IntN(3) > 0 {
		removal := t.operation(node, command.Causal, "HDEL", key, "noise")
		t.Send(&removal, token)
	}
}

// commit sends no token, so that nothing but the store itself makes the transaction see what it must.
func (t Teller[Token]) commit(transaction history.Transaction, attempt history.Operation) {
	var none Token
	transaction = t.attempt(transaction, attempt, none)
	t.note(func() { t.record.Transactions = append(t.record.Transactions, transaction) })
}

// attempt returns a transaction with all the attempts that it has made at it.
func (t Teller[Token]) attempt(transaction history.Transaction, attempt history.Operation, token Token) history.Transaction {
	if !attempt.Bare {
		attempt.Once = transaction.Name
	}
	for again := true; again; {
		t.Send(&attempt, token)
		transaction.Attempts = append(transaction.Attempts, attempt)
		again = attempt.Once != "" && len(transaction.Attempts) < maxAttempts && (attempt.InDoubt() || t.Random.IntN(10) == 0)
		node := pick(t.Random, t.nodes)
		attempt.Node, attempt.Region = node.Name, node.Region
	}
	return transaction
}

func (l *Ledgers) begin(key string) (transaction history.Transaction) {
	l.note(func() {
		l.named++
		transaction = history.Transaction{Name: fmt.Sprint("t", l.named), Key: key}
	})
	return transaction
}

func (l *Ledgers) note(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
}

func (l *Ledgers) operation(node Node, level command.Level, words ...string) history.Operation {
	return history.Operation{Region: node.Region, Node: node.Name, Level: level, Words: words, Timeout: l.timeout}
}

// Atomic returns the words of a transaction with these steps.
func Atomic(steps ...[]string) []string {
	words := []string{"ATOMIC"}
	for _, step := range steps {
		words = append(append(words, strconv.Itoa(len(step))), step...)
	}
	return words
}

// SuitsTransaction picks a third of the generator's strong operations, and all the repeats of each, to be sent as the one
// step of a transaction. Every other check then holds transactions to what the same command would do alone.
func SuitsTransaction(operation history.Operation) bool {
	return operation.Level == command.Strong && crc32.ChecksumIEEE(fmt.Append(nil, operation.Words, operation.Once))%3 == 0
}

// OutcomeOfStep returns the outcome of such an operation, given that of its transaction.
func OutcomeOfStep(whole history.Outcome) history.Outcome {
	if !whole.Answered() {
		return whole
	}
	reply, err := history.ParseReply(whole.Reply)
	switch {
	case err != nil || len(reply.Items) != 1:
		return history.Outcome{Error: fmt.Sprintf("MALFORMED %q is not the reply of one step", whole.Reply)}
	case reply.Items[0].Kind == '-':
		return history.Outcome{Error: reply.Items[0].Text}
	}
	whole.Reply = reply.Items[0].Encode()
	return whole
}
