package command

// Syntax describes a data command as Redis spells it.
type Syntax struct {
	Name string
	// Arity counts the words, name included. A negative number gives the least.
	Arity int
	Keys  KeyPlaces
	Shape Shape
	// Usage lists the arguments, for help and hints. Brackets mean that one may be left out, and dots that it
	// may be repeated.
	Usage   string
	Summary string
	// Operation is that of the row which holds the syntax. Options may lead to another.
	Operation Operation
	// parse fills in the command from the words after the key. It is nil if those are none, or are all keys.
	parse func(c *Command, words [][]byte) *Error
	// step, unless nil, reads the words after the name of a command that is always a step, if only of its own transaction.
	step func(words [][]byte) (Step, *Error)
}

// KeyPlaces says which of the words after a command's name are keys.
type KeyPlaces uint8

// The places of keys.
const (
	FirstWord KeyPlaces = iota
	EveryWord
	NoWord
	EverySecondWord
)

// Shape says how the core's reply, which is in RESP2, becomes the client's. An error never changes.
// The numbers are stored, in the steps of transactions.
type Shape uint8

// The shapes.
const (
	// Plain is the same in RESP3, unless the whole reply is nil. Of several keys, it counts those that gave 1.
	Plain Shape = iota
	// ValueList is an array of values, any of which may be nil. Of several keys, it has each one's reply.
	ValueList
	// Map is an array of names and values, and a map in RESP3.
	Map
	// OK is that word, whatever the core said.
	OK
	// Unordered is an array, and a set in RESP3.
	Unordered
	// Score is a number's text or nil, and a double in RESP3.
	Score
	// ScoredList is an array of members and scores. In RESP3 each member and its double are an array of their own.
	ScoredList
	// ScoredMember is an array of one member and its score, or of nothing. In RESP3 the score is a double.
	ScoredMember
	// IfNoneExist is only for a step. Its commands run, and it gives 1, unless any of their keys exists.
	IfNoneExist
	// Scripted is only for a step that is a script. Its reply may be anything, with nil at any depth.
	Scripted
	// EndOfSeries is only for the last step of a series. See series.go.
	EndOfSeries
)

// Syntaxes lists every data command. It is read-only.
var Syntaxes = listSyntaxes()

var syntaxByName = indexSyntaxes()

func listSyntaxes() []Syntax {
	var all []Syntax
	for _, operation := range Operations() {
		for _, syntax := range table[operation].syntaxes {
			syntax.Operation = operation
			all = append(all, syntax)
		}
	}
	all = append(all, scriptSyntaxes...)
	return append(all, atomicSyntax, setManySyntax, setManyNewSyntax)
}

func indexSyntaxes() map[string]*Syntax {
	byName := make(map[string]*Syntax)
	for index := range Syntaxes {
		byName[Syntaxes[index].Name] = &Syntaxes[index]
	}
	return byName
}

// SyntaxNamed returns the data command with this name, in either case, or nil.
func SyntaxNamed(name []byte) *Syntax {
	var upper Keyword
	return syntaxByName[string(upper.Of(name))]
}
