package history

// Ledgers is the record of some hashes that only transactions change, but for fields that mean nothing.
//
// Each transaction takes the hash's next turn, signs it, moves an amount between two fields, and ends with HGETALL.
// So every reply says where it stands in the key's order, and whether it shows a whole transaction.
type Ledgers struct {
	Transactions []Transaction `json:"transactions,omitempty"`
	// Reads are of whole hashes, with HGETALL or a transaction that ends with one.
	Reads []Operation `json:"reads,omitempty"`
	// Disturbances are weaker writes to other fields, each of which changes its key.
	Disturbances []Operation `json:"disturbances,omitempty"`
}

// The fields of a ledger. Debit and credit always add up to zero.
const (
	TurnField   = "turn"
	AuthorField = "author"
	DebitField  = "debit"
	CreditField = "credit"
)

// Transaction is every attempt at one.
type Transaction struct {
	// Name is what it writes to AuthorField.
	Name string `json:"name"`
	Key  string `json:"key"`
	// Watch, if it has one, was answered before the read from which its values were worked out.
	Watch    *Operation  `json:"watch,omitempty"`
	Attempts []Operation `json:"attempts"`
}
