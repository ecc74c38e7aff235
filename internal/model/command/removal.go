package command

// OnlyRemoves reports whether all that a request can do, with its links, is to delete a key or some of its elements.
func (q *Request) OnlyRemoves() bool {
	for index := range q.Chain {
		if !q.Chain[index].Operation.has(removes) {
			return false
		}
	}
	return q.Operation.has(removes)
}
