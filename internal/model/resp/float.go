package resp

import (
	"bytes"
	"math"
	"strconv"
)

// AppendFloatText appends a number as Redis has spelled scores since 7.2: with the fewest digits that give it back,
// and with an exponent only if it would otherwise be long.
func AppendFloatText(dst []byte, number float64) []byte {
	switch {
	case math.IsInf(number, 1):
		return append(dst, "inf"...)
	case math.IsInf(number, -1):
		return append(dst, "-inf"...)
	case number == math.Trunc(number) && math.Abs(number) <= 1<<62:
		return strconv.AppendInt(dst, int64(number), 10)
	case number < 0:
		dst = append(dst, '-')
		number = -number
	}
	var buffer [32]byte
	mantissa, power, _ := bytes.Cut(strconv.AppendFloat(buffer[:0], number, 'e', -1, 64), []byte("e"))
	exponent, _ := strconv.Atoi(string(power))
	decimals := max(len(mantissa)-len("0."), 0) - exponent
	if (-8 < decimals && decimals < 7) || (-4 < exponent && exponent < 4) {
		return strconv.AppendFloat(dst, number, 'f', -1, 64)
	}
	dst = append(append(dst, mantissa...), 'e')
	if exponent > 0 {
		dst = append(dst, '+')
	}
	return strconv.AppendInt(dst, int64(exponent), 10)
}

// AppendBulkFloat appends a number as a bulk string.
func AppendBulkFloat(dst []byte, number float64) []byte {
	var buffer [32]byte
	return AppendBulk(dst, AppendFloatText(buffer[:0], number))
}

// AppendDouble appends RESP3's double, given its text.
func AppendDouble(dst, text []byte) []byte {
	return append(append(append(dst, ','), text...), "\r\n"...)
}

// AppendSet appends the header of RESP3's set.
func AppendSet(dst []byte, count int) []byte { return appendHeader(dst, '~', int64(count)) }
