package command

import (
	"math"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// MaxMilliseconds bounds a lifetime, and a deadline counted from 1970. It is about 285,000 years, so that either
// still fits in a timestamp as microseconds.
const MaxMilliseconds = 1 << 53

// Lifetime is what a write does to its key's deadline.
type Lifetime struct {
	Kind         LifetimeKind
	Milliseconds int64 // from zero to MaxMilliseconds
}

// LifetimeKind says how to read a Lifetime. The numbers are stored.
type LifetimeKind uint8

// The kinds.
const (
	Endless  LifetimeKind = iota // the key has no deadline afterwards
	Relative                     // from the write's timestamp
	Absolute                     // from 1970
	Kept                         // whatever the key had
)

// Ends reports whether the lifetime gives a deadline.
func (l Lifetime) Ends() bool { return l.Kind == Relative || l.Kind == Absolute }

// End returns that deadline, for a write with this timestamp.
func (l Lifetime) End(stamp hlc.Timestamp) hlc.Timestamp {
	microseconds := hlc.Timestamp(l.Milliseconds) * 1000
	if l.Kind == Relative {
		return stamp + microseconds
	}
	return microseconds
}

// By returns the lifetime to give a write with this timestamp, whose leader had that reading. A duration counts from the
// latest that the time may have been, and a date is moved from the wall clocks' scale to the cluster's.
func (l Lifetime) By(now hlc.Reading, stamp hlc.Timestamp) Lifetime {
	var shift time.Duration
	switch {
	case l.Milliseconds == 0: // it is over by any clock
	case l.Kind == Relative:
		shift = max(0, now.Latest.Sub(stamp))
	case l.Kind == Absolute:
		shift = now.Lead
	}
	l.Milliseconds += shift.Milliseconds()
	if shift%time.Millisecond > 0 {
		l.Milliseconds++
	}
	l.Milliseconds = min(max(l.Milliseconds, 0), MaxMilliseconds)
	return l
}

func (l Lifetime) encode(w *wire.Writer) {
	w.Byte(byte(l.Kind))
	w.Uint(uint64(l.Milliseconds))
}

func decodeLifetime(r *wire.Reader) Lifetime {
	kind := LifetimeKind(r.Byte())
	milliseconds := r.Uint()
	if kind > Kept || milliseconds > MaxMilliseconds {
		r.Fail()
	}
	return Lifetime{kind, int64(milliseconds)}
}

// Units of time, in milliseconds.
const (
	millisecond = 1
	second      = 1000
)

// lifetimeOption is one of the ways in which a command gives a lifetime.
type lifetimeOption struct {
	kind LifetimeKind
	unit int64 // zero if no number follows
}

var lifetimeOptions = map[string]lifetimeOption{
	"EX":      {Relative, second},
	"PX":      {Relative, millisecond},
	"EXAT":    {Absolute, second},
	"PXAT":    {Absolute, millisecond},
	"KEEPTTL": {kind: Kept},
	"PERSIST": {kind: Endless},
}

// parse reads the option's number, which must not be below least. One below zero is as past as zero is.
func (o lifetimeOption) parse(name string, word []byte, least int64) (Lifetime, *Error) {
	if o.unit == 0 {
		return Lifetime{Kind: o.kind}, nil
	}
	number, err := ParseInteger(word)
	if err != nil {
		return Lifetime{}, err
	}
	if number < least || number > MaxMilliseconds/o.unit {
		return Lifetime{}, Errorf(Invalid, "invalid expire time in '%s' command", name)
	}
	return Lifetime{o.kind, max(number, 0) * o.unit}, nil
}

// lifetimeWords is the lifetime among a command's options. Its number is read last, as in Redis.
type lifetimeWords struct {
	given  bool
	option lifetimeOption
	number []byte
}

// take reads an option from the start of words. One may be repeated, but not joined by another.
func (l *lifetimeWords) take(words [][]byte) (rest [][]byte, err *Error) {
	var upper Keyword
	option := lifetimeOptions[string(upper.Of(words[0]))]
	if l.given && option != l.option {
		return nil, ErrSyntax
	}
	l.given = true
	l.option = option
	if option.unit == 0 {
		return words[1:], nil
	}
	if len(words) < 2 {
		return nil, ErrSyntax
	}
	l.number = words[1]
	return words[2:], nil
}

func (l *lifetimeWords) parse(name string) (Lifetime, *Error) {
	return l.option.parse(name, l.number, 1)
}

func parseExpire(name string, kind LifetimeKind, unit int64) func(*Command, [][]byte) *Error {
	return func(c *Command, words [][]byte) (err *Error) {
		if err = c.takeExpireConditions(words[1:]); err != nil {
			return err
		}
		c.Lifetime, err = lifetimeOption{kind, unit}.parse(name, words[0], math.MinInt64/unit)
		return err
	}
}

func (c *Command) takeExpireConditions(words [][]byte) *Error {
	conditions, rest := takeConditions(words)
	switch {
	case len(rest) > 0:
		return Errorf(Invalid, "Unsupported option %.64s", rest[0])
	case conditions.Has(CountsChanged):
		return Errorf(Invalid, "Unsupported option CH")
	case conditions.Has(IfAbsent) && conditions != IfAbsent:
		return Errorf(Invalid, "NX and XX, GT or LT options at the same time are not compatible")
	case conditions.Has(IfGreater | IfLess):
		return Errorf(Invalid, "GT and LT options at the same time are not compatible")
	case conditions != 0:
		c.Operation = ExpireIf
		c.Number = int64(conditions)
	}
	return nil
}

func parseSetExpiring(name string, unit int64) func(*Command, [][]byte) *Error {
	return func(c *Command, words [][]byte) (err *Error) {
		c.Arguments = words[1:]
		c.Number = int64(Set)
		c.Lifetime, err = lifetimeOption{Relative, unit}.parse(name, words[0], 1)
		return err
	}
}

func parseGetAndExpire(c *Command, words [][]byte) (err *Error) {
	if len(words) == 0 {
		c.Lifetime.Kind = Kept
		return nil
	}
	var lifetime lifetimeWords
	var upper Keyword
	for len(words) > 0 {
		switch string(upper.Of(words[0])) {
		case "EX", "PX", "EXAT", "PXAT", "PERSIST":
			words, err = lifetime.take(words)
		default:
			err = ErrSyntax
		}
		if err != nil {
			return err
		}
	}
	c.Lifetime, err = lifetime.parse("getex")
	return err
}
