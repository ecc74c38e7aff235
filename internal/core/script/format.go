package script

import (
	"math"
	"strconv"
	"strings"
)

// directive is one conversion of string.format, as in C's printf.
type directive struct {
	flags string
	// precision is negative if none is given.
	width, precision int
	verb             byte
}

func format(r *run) int {
	built := builder{meter: r.Meter}
	rest, place := r.text(1), 1
	r.scan(len(rest))
	for {
		plain, after, found := strings.Cut(rest, "%")
		built.add(plain)
		if !found {
			return r.returns(built.value())
		}
		r.step(4)
		if rest, found = strings.CutPrefix(after, "%"); found {
			built.addByte('%')
			continue
		}
		var d directive
		d, rest = r.cutDirective(after)
		place++
		built.add(r.convert(d, place))
	}
}

func (r *run) cutDirective(text string) (d directive, rest string) {
	const allFlags = "-+ #0"
	rest = strings.TrimLeft(text, allFlags)
	d.flags = text[:len(text)-len(rest)]
	if len(d.flags) > len(allFlags) {
		r.fail("invalid format (repeated flags)")
	}
	d.width, rest = cutTwoDigits(rest)
	d.precision = -1
	if after, given := strings.CutPrefix(rest, "."); given {
		d.precision, rest = cutTwoDigits(after)
	}
	if rest == "" || isDigit(rest[0]) {
		r.fail("invalid format (width or precision too long)")
	}
	d.verb = rest[0]
	return d, rest[1:]
}

func cutTwoDigits(text string) (number int, rest string) {
	for count := 0; count < 2 && text != "" && isDigit(text[0]); count++ {
		number = 10*number + int(text[0]-'0')
		text = text[1:]
	}
	return number, text
}

func (d directive) has(flag string) bool { return strings.Contains(d.flags, flag) }

func (r *run) convert(d directive, place int) string {
	switch d.verb {
	case 'c':
		return d.pad("", string([]byte{byte(r.integer(place))}), false)
	case 's':
		text := r.text(place)
		if d.precision >= 0 {
			text = text[:min(len(text), d.precision)]
		}
		return d.pad("", text, false)
	case 'q':
		r.step(len(r.text(place)) / 4)
		return `"` + quoter.Replace(r.text(place)) + `"`
	case 'd', 'i':
		digits, negative := strings.CutPrefix(strconv.FormatInt(truncate(r.number(place)), 10), "-")
		return d.padInteger(d.sign(negative), digits)
	case 'u', 'o', 'x', 'X':
		return d.unsigned(r.number(place))
	case 'e', 'E', 'f', 'g', 'G':
		return r.floating(d, r.number(place))
	}
	r.fail("invalid option '%%%s' to 'format'", []byte{d.verb})
	return ""
}

var quoter = strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\n", "\\\n", "\r", `\r`, "\x00", `\000`)

func (d directive) sign(negative bool) string {
	switch {
	case negative:
		return "-"
	case d.has("+"):
		return "+"
	case d.has(" "):
		return " "
	}
	return ""
}

func (d directive) unsigned(number float64) string {
	word := uint64(truncate(number))
	if 1<<63 <= number && number < 1<<64 {
		word = uint64(number)
	}
	base, prefix := 16, "0x"
	switch d.verb {
	case 'u':
		base, prefix = 10, ""
	case 'o':
		base, prefix = 8, "0"
	}
	if !d.has("#") || word == 0 {
		prefix = ""
	}
	return d.inCase(d.padInteger(prefix, strconv.FormatUint(word, base)))
}

func (r *run) floating(d directive, number float64) string {
	if d.has("#") {
		r.fail("the flag # is supported only for integers")
	}
	if d.precision < 0 {
		d.precision = 6
	}
	digits, negative := strings.CutPrefix(r.formatFloat(number, d.verb|('a'-'A'), d.precision), "-")
	finite := !math.IsInf(number, 0) && !math.IsNaN(number)
	return d.inCase(d.pad(d.sign(negative), digits, finite))
}

func (d directive) inCase(text string) string {
	if d.verb < 'a' {
		return strings.ToUpper(text)
	}
	return text
}

func (d directive) padInteger(prefix, digits string) string {
	if d.precision == 0 && digits == "0" {
		digits = ""
	}
	return d.pad(prefix, strings.Repeat("0", max(0, d.precision-len(digits)))+digits, d.precision < 0)
}

func (d directive) pad(prefix, body string, mayUseZeros bool) string {
	missing := max(0, d.width-len(prefix)-len(body))
	switch {
	case d.has("-"):
		return prefix + body + strings.Repeat(" ", missing)
	case d.has("0") && mayUseZeros:
		return prefix + strings.Repeat("0", missing) + body
	}
	return strings.Repeat(" ", missing) + prefix + body
}
