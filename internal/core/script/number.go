package script

import (
	"errors"
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// This file converts between numbers and text as the C library does.

const spaces = " \t\n\v\f\r"

// truncate gives the least int64 for a number that fits none, as x86 does. Go leaves that to the processor.
func truncate(number float64) int64 {
	if !(math.Abs(number) < 1<<63) {
		return math.MinInt64
	}
	return int64(number)
}

func parseNumber(text string) (number float64, valid bool) {
	text = strings.Trim(text, spaces)
	if strings.Contains(text, "_") {
		return 0, false
	}
	if strings.ContainsAny(text, "xX") && !strings.ContainsAny(text, "pP") {
		text += "p0"
	}
	number, err := strconv.ParseFloat(text, 64)
	return number, err == nil || errors.Is(err, strconv.ErrRange)
}

// conversionSteps is what it takes to read or write a number in decimal, which is slow far from 1.
func conversionSteps(number float64) int {
	_, exponent := math.Frexp(number)
	return 2 + max(exponent, -exponent)/2
}

func (m *Meter) toNumber(value lua.LValue) (number float64, valid bool) {
	switch value := value.(type) {
	case lua.LNumber:
		return float64(value), true
	case lua.LString:
		m.step(1 + len(value)/2)
		number, valid = parseNumber(string(value))
		if size := math.Abs(number); valid && (len(value) > 24 || (len(value) > 4 && !(1e-20 < size && size < 1e20))) {
			m.step(500)
		}
	}
	return number, valid
}

func (m *Meter) toText(value lua.LValue) (text string, valid bool) {
	switch value := value.(type) {
	case lua.LString:
		return string(value), true
	case lua.LNumber:
		return m.formatNumber(float64(value), 14), true
	}
	return "", false
}

// formatNumber is C's %.{digits}g, for 14 digits or more.
func (m *Meter) formatNumber(number float64, digits int) string {
	m.step(2)
	if number == math.Trunc(number) && math.Abs(number) < 1e14 && number != 0 {
		return strconv.FormatInt(int64(number), 10)
	}
	return m.formatFloat(number, 'g', digits)
}

// formatFloat is C's %e, %f or %g. It never gives NaN a sign, on which processors disagree.
func (m *Meter) formatFloat(number float64, verb byte, precision int) string {
	switch {
	case math.IsNaN(number):
		return "nan"
	case math.IsInf(number, 1):
		return "inf"
	case math.IsInf(number, -1):
		return "-inf"
	}
	m.step(4)
	if verb == 'f' || precision > 17 {
		m.step(precision + conversionSteps(number))
	}
	return strconv.FormatFloat(number, verb, precision, 64)
}
