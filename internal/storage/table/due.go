package table

// dueKeys names the keys of the many writes that a log's next entry will apply, which the cache keeps meanwhile.
// The last of them may come from the disk seconds after the first, and a small cache turns over sooner than that.
// The core would then read the first ones itself.
type dueKeys map[uint64]struct{} // by their hashes

func (t *Table) noteDue(key []byte) {
	if t.due == nil {
		t.due = dueKeys{}
	}
	t.due[t.cache.hash(key)] = struct{}{}
}

// keepsDue leaves out large keys, so as to bound the memory.
func (t *Table) keepsDue(key, content []byte) bool {
	if len(t.due) == 0 || len(content) > lightBytes {
		return false
	}
	_, due := t.due[t.cache.hash(key)]
	return due
}

// forgetDue keeps a small map for the next entry. A large one would be slow to clear each time.
func (t *Table) forgetDue() {
	const mostKept = 64
	if len(t.due) > mostKept {
		t.due = nil
	}
	clear(t.due)
}
