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

func (c *Command) parseAtomic(words [][]byte) (err *Error) {
	var transaction Transaction
	for len(words) > 0 && bytes.EqualFold(words[0], []byte("WATCHED")) {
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
		count, err := ParseInteger(words[0])
		if err != nil || count < 1 || count >= int64(len(words)) {
			return errBadCount
		}
		if SyntaxNamed(words[1]) == nil {
			return Errorf(Invalid, "ATOMIC takes only data commands, and '%.64s' is not one", words[1])
		}
		step, err := ParseStep(words[1 : 1+count])
		if err != nil {
			return err
		}
		if err := transaction.Add(step); err != nil {
			return err
		}
		words = words[1+count:]
	}
	*c, err = transaction.Command()
	return err
}
