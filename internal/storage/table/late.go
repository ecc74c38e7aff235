package table

// lateRowBytes is the size past which a row is written once, at the checkpoint, and not at each change.
// A small write may change a large row, and one entry may bring any number of them.
const lateRowBytes = 1 << 10

// Late rows are all copied in one event of the core. So once they come to quickBytes, any other of up to
// middlingRowBytes is written at each change after all. The hottest rows are then mostly among the late ones already.
const (
	quickBytes       = 256 << 10
	middlingRowBytes = 16 << 10
)

type lateRow struct{ key, name string }

// lateRows names the rows that the next checkpoint must take from the cache, which keeps them until it is durable.
type lateRows struct {
	rows  []lateRow
	noted map[lateRow]bool
	bytes int
}

// postpone reports whether a changed row is left to the checkpoint. Otherwise the caller must write it now.
func (l *lateRows) postpone(key []byte, name string, size int) bool {
	switch {
	case size <= lateRowBytes:
		return false
	case l.noted[lateRow{string(key), name}]:
		return true
	case size <= middlingRowBytes && l.bytes >= quickBytes:
		return false
	}
	if l.noted == nil {
		l.noted = map[lateRow]bool{}
	}
	row := lateRow{string(key), string([]byte(name))} // the name may alias a record's storage
	l.rows, l.noted[row], l.bytes = append(l.rows, row), true, l.bytes+size
	return true
}

// writeLateRows comes after all other changes, so each row ends as it is now.
func (t *Table) writeLateRows() {
	unpacked := new(Record)
	for _, late := range t.late.rows {
		record := t.large[late.key]
		if record == nil {
			if record = unpacked; record.key == nil || string(record.key) != late.key {
				record.unpack(t, getting, []byte(late.key))
			}
		}
		if late.name == "" {
			record.writeHead(t)
		} else {
			t.write(record.key, late.name, record.inMemory(late.name).row)
		}
	}
	t.late = lateRows{}
}
