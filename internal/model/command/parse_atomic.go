package command

import "bytes"

// atomicSyntax describes the command that is a whole transaction in one request. It is not in the table, whose parsers it uses.
var atomicSyntax = Syntax{
	Name: "ATOMIC", Arity: -3, Keys: NoWord, Operation: WriteTransaction,
	Usage:   "[WATCHED key watch...], count command...",
	Summary: "Run commands on keys of one slot as a transaction; each follows its count of words",
}

var (
	errBadWatch = Errorf(Invalid, "WATCHED must be followed by a key and a reply of GETWATCH")
	errBadCount = Errorf(Invalid, "each command of ATOMIC must follow its count of words, as in ATOMIC 2 INCR k 3 EXPIRE k 60")
)

// AtomicSteps returns the words of each step of an ATOMIC, given those after its name, as far as they are well formed.
// They share its memory.
func AtomicSteps(words [][]byte) (steps [][][]byte) {
	for len(words) >= 3 && isWatched(words[0]) {
		words = words[3:]
	}
	for len(words) > 0 {
		var step [][]byte
		if step, words = cutCounted(words); step != nil {
			steps = append(steps, step)
		}
	}
	return steps
}

func isWatched(word []byte) bool { return bytes.EqualFold(word, []byte("WATCHED")) }

// cutCounted returns nothing at all unless the first word counts some of those after it.
func cutCounted(words [][]byte) (counted, rest [][]byte) {
	count, err := ParseInteger(words[0])
	if err != nil || count < 1 || count >= int64(len(words)) {
		return nil, nil
	}
	return words[1 : 1+count], words[1+count:]
}

func (c *Command) parseAtomic(words [][]byte) (err *Error) {
	var transaction Transaction
	for len(words) > 0 && isWatched(words[0]) {
		if len(words) < 3 || len(words[1]) > MaxKeyBytes {
			return errBadWatch
		}
		if _, ok := ParseWatchState(words[2]); !ok {
			return errBadWatch
		}
		if len(transaction.Watches) == MaxKeys {
			return errTooManyKeys
		}
		transaction.Watches = append(transaction.Watches, Watch{Key: words[1], State: words[2]})
		words = words[3:]
	}
	for len(words) > 0 {
		counted, rest := cutCounted(words)
		if counted == nil {
			return errBadCount
		}
		if SyntaxNamed(words[1]) == nil {
			return Errorf(Invalid, "ATOMIC takes only data commands, and '%.64s' is not one", words[1])
		}
		step, err := ParseStep(counted)
		if err != nil {
			return err
		}
		if err := transaction.Add(step); err != nil {
			return err
		}
		words = rest
	}
	*c, err = transaction.Command()
	return err
}
