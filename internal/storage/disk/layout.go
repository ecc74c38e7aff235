package disk

// Layout says which rows are a table's.
type Layout struct {
	// Table returns the length of the prefix that names a key's table, or zero if the row is in none.
	// Every key that begins with such a prefix must be in that table.
	Table func(key []byte) int
	// Family is as the type Family, for a key without its table's prefix.
	Family func(name []byte) int
	// RowsAfter, unless nil, is given the value of a family's first row, and returns how many others the family has.
	// It is asked only in ScanFamily, and spares that a search of older files once it has found them all.
	RowsAfter func(first []byte) int
}

// Queue returns the length of the prefix that names a row's queue, or zero if the row is in none. A queue gets
// its rows in the order of their keys, and never changes them. A store may use that to write them only once.
type Queue func(key []byte) int
