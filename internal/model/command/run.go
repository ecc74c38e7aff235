package command

// JoinRun lets a bare strong read share its round trip with its neighbours on a connection (replica/strong_run.go).
// It must be called once the command before has been answered, with that one's TrueAt. Followed means that another waits behind.
func (q *Request) JoinRun(before uint64, followed bool, node interface{ Ticket() uint64 }) {
	if q.InRun = (followed || before != 0) && q.mayJoinRun(); !q.InRun {
		return
	}
	if before == 0 {
		before = node.Ticket()
	}
	q.Ticket = max(q.Ticket, before)
}

// mayJoinRun leaves out the reads that go by more than the cells of one key.
func (q *Request) mayJoinRun() bool {
	if !q.Bare || q.Level != Strong || q.Operation.Writes() || q.Several || q.Block > 0 {
		return false
	}
	return !q.Operation.IsTransaction() && !q.Operation.SpansShard() && q.Operation != GetWatch && q.Operation != Reserved
}
