package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
)

// This file judges history.Ledgers. Each reply gives its own place in its key's order, so no search is needed.

// showing is what one reply shows of a ledger.
type showing struct {
	history.Operation
	key           string
	turn          int
	author        string
	debit, credit int
	// commits means that it is the reply of its author. Since is then when the first attempt at that was sent.
	commits bool
	since   time.Duration
}

// ledgerCheck holds what the checks of the ledgers share.
type ledgerCheck struct {
	*checker
	showings []showing
	// possibleFrom has, for each transaction that may have taken effect, when the first such attempt was sent.
	possibleFrom map[string]time.Duration
	// committed and inDoubt count transactions by key.
	committed, inDoubt map[string]int
	disturbances       []history.Operation // in order of call
}

func (c *checker) checkLedgers() {
	ledgers := &c.record.Ledgers
	l := ledgerCheck{checker: c, possibleFrom: map[string]time.Duration{}, committed: map[string]int{}, inDoubt: map[string]int{}}
	l.disturbances = slices.SortedFunc(slices.Values(ledgers.Disturbances), func(a, b history.Operation) int {
		return cmp.Compare(a.Call, b.Call)
	})
	for _, transaction := range ledgers.Transactions {
		l.checkTransaction(transaction)
	}
	for _, read := range ledgers.Reads {
		if l.answered(read) {
			l.show(showing{Operation: read, key: read.Words[len(read.Words)-1], since: read.Call})
		}
	}
	l.checkTurns()
	l.checkRealTime()
}

func (l *ledgerCheck) fail(promise Promise, message string, evidence ...history.Operation) {
	l.report.Broken[promise]++
	if l.report.Broken[promise] <= maxExamples {
		l.report.Violations = append(l.report.Violations, Violation{promise, message, evidence})
	}
}

func (l *ledgerCheck) answered(operation history.Operation) bool {
	if !operation.Answered() && !slices.Contains(faultClasses, operation.Class()) {
		l.fail(Protocol, "a request was well formed, but was blamed for its failure", operation)
	}
	return operation.Answered()
}

// resultOf returns a transaction's first answer, if it had any, and the attempts that may have taken effect.
func (l *ledgerCheck) resultOf(transaction history.Transaction) (answer *history.Operation, effective []history.Operation) {
	for _, attempt := range transaction.Attempts {
		if answer == nil && !attempt.Refused() {
			effective = append(effective, attempt)
		}
		switch {
		case !l.answered(attempt):
		case answer == nil:
			answer = &attempt
		case answer.Reply != attempt.Reply:
			l.fail(Once, "a transaction's repeat got another result", *answer, attempt)
		}
	}
	return answer, effective
}

func (l *ledgerCheck) checkTransaction(transaction history.Transaction) {
	answer, effective := l.resultOf(transaction)
	coverage := &l.report.Coverage
	switch {
	case len(effective) == 0:
		return
	case answer == nil:
		l.inDoubt[transaction.Key]++
	case answer.Reply == "*-1\r\n":
		coverage.Aborted++
		if transaction.Watch == nil {
			l.fail(Watched, "a transaction with no watch was aborted", *answer)
		}
		return
	default:
		coverage.Committed++
		l.committed[transaction.Key]++
		shown := l.show(showing{Operation: *answer, key: transaction.Key, commits: true, since: effective[0].Call})
		if shown.author != transaction.Name {
			l.fail(Atomic, "a transaction does not see its own write", *answer)
		}
		if transaction.Watch != nil {
			l.checkWatch(*transaction.Watch, effective)
		}
	}
	l.possibleFrom[transaction.Name] = effective[0].Call
}

// checkWatch looks for a weaker write that should have aborted a transaction. A strong one shows as a turn taken twice.
func (l *ledgerCheck) checkWatch(watch history.Operation, attempts []history.Operation) {
	if slices.ContainsFunc(attempts, func(attempt history.Operation) bool { return attempt.Region != watch.Region }) {
		return
	}
	first, last := attempts[0], attempts[len(attempts)-1]
	later := sort.Search(len(l.disturbances), func(index int) bool { return l.disturbances[index].Call > watch.Return })
	for _, write := range l.disturbances[later:] {
		if write.Call > first.Call {
			return
		}
		between := write.Answered() && write.Return < first.Call && write.Key() == watch.Key() && write.Region == watch.Region
		if between && !l.record.LostBetween(write.Call, last.Return) {
			l.fail(Watched, "a transaction ran although its region had acknowledged a write since its watch", watch, write, last)
		}
	}
}

// show completes a showing from its reply, which is that of HGETALL or ends with one.
func (l *ledgerCheck) show(s showing) showing {
	fields, _ := history.ParseReply(s.Reply)
	if s.Words[0] == "ATOMIC" && len(fields.Items) > 0 {
		fields = fields.Items[len(fields.Items)-1]
	}
	s.author = fields.Field(history.AuthorField)
	s.turn, _ = strconv.Atoi(fields.Field(history.TurnField))
	s.debit, _ = strconv.Atoi(fields.Field(history.DebitField))
	s.credit, _ = strconv.Atoi(fields.Field(history.CreditField))
	switch {
	case fields.Kind != '*' || fields.Nil:
		l.fail(Protocol, "a ledger's reply has the wrong type", s.Operation)
	case s.debit+s.credit != 0 || (s.turn == 0) != (s.author == ""):
		l.fail(Atomic, "a reply shows a part of a transaction", s.Operation)
	}
	l.showings = append(l.showings, s)
	return s
}

// checkTurns requires that each turn has one author, and each author one turn.
func (l *ledgerCheck) checkTurns() {
	type turn struct {
		key    string
		number int
	}
	byTurn, byAuthor := map[turn]showing{}, map[string]showing{}
	for _, s := range l.showings {
		if s.turn == 0 {
			continue
		}
		from, possible := l.possibleFrom[s.author]
		sameTurn, turnSeen := byTurn[turn{s.key, s.turn}]
		sameAuthor, authorSeen := byAuthor[s.author]
		switch {
		case !possible || from > s.Return:
			l.fail(Refusal, fmt.Sprintf("a reply shows %s, which was aborted, refused or not yet sent", s.author), s.Operation)
		case turnSeen && (sameTurn.author != s.author || sameTurn.credit != s.credit):
			l.fail(Atomic, "two transactions took one turn, so one missed the other", sameTurn.Operation, s.Operation)
		case authorSeen && sameAuthor.turn != s.turn:
			l.fail(Once, "a transaction took effect twice", sameAuthor.Operation, s.Operation)
		case s.turn > l.committed[s.key]+l.inDoubt[s.key]:
			l.fail(Once, "a ledger has had more turns than transactions", s.Operation)
		}
		byTurn[turn{s.key, s.turn}], byAuthor[s.author] = s, s
	}
}

// checkRealTime requires that a strong request comes after all those that had been answered when it was sent.
func (l *ledgerCheck) checkRealTime() {
	strong := slices.DeleteFunc(slices.Clone(l.showings), func(s showing) bool { return s.Level != command.Strong })
	byReturn := slices.SortedFunc(slices.Values(strong), func(a, b showing) int { return cmp.Compare(a.Return, b.Return) })
	slices.SortFunc(strong, func(a, b showing) int { return cmp.Compare(a.since, b.since) })
	latest := map[string]showing{}
	for _, s := range strong {
		for ; len(byReturn) > 0 && byReturn[0].Return < s.since; byReturn = byReturn[1:] {
			if done := byReturn[0]; done.turn > latest[done.key].turn {
				latest[done.key] = done
			}
		}
		earlier := latest[s.key]
		if s.turn < earlier.turn || (s.commits && s.turn == earlier.turn) {
			l.fail(Linearizable, "a strong request missed a transaction that had been shown", earlier.Operation, s.Operation)
		}
	}
}
