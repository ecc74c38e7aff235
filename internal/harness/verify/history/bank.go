package history

// Bank is the record of some counts in one slot, which only transfers between two of them change.
//
// An account holds its balance, plus Turn for each transfer that it has had. The balances add up to zero. So every
// value that is read says where it stands in its account's order, and any half of a transfer shows.
type Bank struct {
	Accounts []string `json:"accounts,omitempty"`
	// Transfers end with an MGET of their two accounts.
	Transfers []Transaction `json:"transfers,omitempty"`
	// Readings each have some GETs and MGETs. Any after the first is causal, and carries the token of the one before it.
	Readings [][]Operation `json:"readings,omitempty"`
	// Backups each have the value of every account, in order.
	Backups [][]int64 `json:"backups,omitempty"`
}

// Turn is far more than any balance.
const Turn = 1 << 32

// TurnsOf parts an account's value.
func TurnsOf(value int64) (turns, balance int64) {
	turns = (value + Turn/2) / Turn
	return turns, value - turns*Turn
}
