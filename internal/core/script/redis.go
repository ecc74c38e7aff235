package script

import (
	"bytes"
	"crypto/sha1"
	"encoding/hex"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"

	lua "github.com/yuin/gopher-lua"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/version"
)

// This file has the library "redis", and converts between replies and Lua's values.

// A table with one of these fields stands for an error or a status.
const (
	errorTag  = lua.LString("err")
	statusTag = lua.LString("ok")
)

const (
	// MostReplyBytes bounds what a script returns.
	MostReplyBytes = 4 << 20
	mostReplyDepth = 32
	mostLineBytes  = 1 << 10
)

const (
	replyTooLarge = exhausted("the script's reply is over 4 MiB; its writes stay")
	replyTooDeep  = exhausted("the script's reply has tables nested over 32 deep; its writes stay")
)

// Digest returns the name by which EVALSHA knows a script.
func Digest(source []byte) string {
	sum := sha1.Sum(source)
	return hex.EncodeToString(sum[:])
}

func redisLibrary(active version.Number) *table {
	functions := map[string]builtin{
		"call":         callOrThrow,
		"pcall":        func(r *run) int { return r.returns(r.command()) },
		"error_reply":  makeError,
		"status_reply": func(r *run) int { return r.returns(r.tag(statusTag, r.text(1))) },
		"sha1hex": func(r *run) int {
			r.step(8 + len(r.text(1))/16)
			return r.returns(lua.LString(Digest([]byte(r.text(1)))))
		},
		"log":                func(*run) int { return 0 },
		"replicate_commands": func(r *run) int { return r.returns(lua.LTrue) },
		"setresp":            setProtocol,
	}
	constants := map[string]lua.LValue{
		"LOG_DEBUG": lua.LNumber(0), "LOG_VERBOSE": lua.LNumber(1), "LOG_NOTICE": lua.LNumber(2), "LOG_WARNING": lua.LNumber(3),
	}
	if active >= version.Sixth {
		functions["set_repl"] = functions["log"] // every replica makes every write
		maps.Copy(constants, map[string]lua.LValue{
			"REPL_NONE": lua.LNumber(0), "REPL_AOF": lua.LNumber(1), "REPL_SLAVE": lua.LNumber(2), "REPL_REPLICA": lua.LNumber(2), "REPL_ALL": lua.LNumber(3),
		})
	}
	return library(functions, constants)
}

func setProtocol(r *run) int {
	if r.number(1) != 2 {
		r.fail("scripts see replies only as in RESP2")
	}
	return 0
}

func makeError(r *run) int {
	text := strings.TrimPrefix(r.text(1), "-")
	r.scan(len(text))
	if !strings.Contains(text, " ") {
		r.allocate(len(text))
		text = "ERR " + text
	}
	return r.returns(r.tag(errorTag, text))
}

func (r *run) tag(tag lua.LString, text string) lua.LValue {
	t := r.newTable()
	t.set(r.Meter, tag, lua.LString(text))
	return t.value()
}

func (r *run) tagged(value lua.LValue, tag lua.LString) (text string, has bool) {
	t := tableOf(value)
	if t == nil {
		return "", false
	}
	found, has := t.get(r.Meter, tag).(lua.LString)
	return string(found), has
}

func callOrThrow(r *run) int {
	reply := r.command()
	if _, failed := r.tagged(reply, errorTag); failed {
		r.throw(reply)
	}
	return r.returns(reply)
}

// command runs the one that the arguments spell.
func (r *run) command() lua.LValue {
	if r.count() == 0 {
		return r.tag(errorTag, "ERR Please specify at least one argument for this redis lib call")
	}
	r.step(32 + 8*r.count())
	words := make([][]byte, r.count())
	for index := range words {
		word, valid := r.toWord(r.argument(index + 1))
		if !valid {
			return r.tag(errorTag, "ERR Lua redis lib command arguments must be strings or integers")
		}
		r.allocate(len(word))
		words[index] = []byte(word)
	}
	r.calling = true
	reply := r.call(words)
	r.calling = false
	r.allocate(len(reply))
	value, _ := r.fromReply(reply)
	return value
}

// toWord keeps all of a number's digits, which Lua's own conversion does not.
func (r *run) toWord(value lua.LValue) (word string, valid bool) {
	number, isNumber := value.(lua.LNumber)
	if !isNumber {
		return r.toText(value)
	}
	if whole := float64(number); whole == math.Trunc(whole) && math.Abs(whole) < 1<<63 {
		return strconv.FormatInt(int64(whole), 10), true
	}
	return r.formatNumber(float64(number), 17), true
}

func (r *run) fromReply(reply []byte) (value lua.LValue, rest []byte) {
	r.step(1)
	line, rest, _ := bytes.Cut(reply[1:], []byte("\r\n"))
	switch reply[0] {
	case '+':
		return r.tag(statusTag, string(line)), rest
	case '-':
		return r.tag(errorTag, string(line)), rest
	}
	number, _ := strconv.ParseInt(string(line), 10, 64)
	switch {
	case reply[0] == ':':
		return lua.LNumber(number), rest
	case number < 0:
		return lua.LFalse, rest
	case reply[0] == '$':
		return lua.LString(rest[:number]), rest[number+2:]
	}
	t := r.newTable()
	for range number {
		value, rest = r.fromReply(rest)
		t.push(r.Meter, value)
	}
	return t.value(), rest
}

func (r *run) appendReply(reply []byte, value lua.LValue, depth int) []byte {
	r.step(1)
	text, isText := value.(lua.LString)
	if len(reply)+len(text) > MostReplyBytes {
		panic(replyTooLarge)
	}
	if isText {
		r.allocate(len(text))
		return resp.AppendBulkString(reply, string(text))
	}
	if number, isNumber := value.(lua.LNumber); isNumber {
		return resp.AppendInteger(reply, truncate(float64(number)))
	}
	if value == lua.LTrue {
		return resp.AppendInteger(reply, 1)
	}
	if t := tableOf(value); t != nil {
		return r.appendTable(reply, t, depth)
	}
	return resp.AppendNil(reply)
}

func (r *run) appendTable(reply []byte, t *table, depth int) []byte {
	if text, isError := r.tagged(t.value(), errorTag); isError {
		r.step(min(len(text), mostLineBytes) / 8)
		return appendError(reply, r.disarmed(text))
	}
	if text, isStatus := r.tagged(t.value(), statusTag); isStatus {
		r.step(min(len(text), mostLineBytes) / 8)
		return appendLine(reply, '+', text)
	}
	if depth == mostReplyDepth {
		panic(replyTooDeep)
	}
	if r.sixth {
		if typed, isTyped := r.appendTyped(reply, t, depth); isTyped {
			return typed
		}
	}
	count := 0
	for count < len(t.list) && t.list[count] != lua.LNil {
		count++
	}
	reply = resp.AppendArray(reply, count)
	for _, element := range t.list[:count] {
		reply = r.appendReply(reply, element, depth+1)
	}
	return reply
}

// appendTyped is for a table that stands for one of RESP3's types. It gives the form that Redis sends in RESP2.
func (r *run) appendTyped(reply []byte, t *table, depth int) (_ []byte, isTyped bool) {
	field := func(name lua.LString) lua.LValue { return t.get(r.Meter, name) }
	if number, isDouble := field("double").(lua.LNumber); isDouble {
		return resp.AppendBulkString(reply, r.formatFloat(float64(number), 'g', 17)), true
	}
	if digits, isBig := field("big_number").(lua.LString); isBig {
		r.scan(len(digits))
		return r.appendReply(reply, lua.LString(onOneLine.Replace(string(digits))), depth), true
	}
	if _, hasFormat := r.tagged(field("verbatim_string"), "format"); hasFormat {
		if text, hasText := r.tagged(field("verbatim_string"), "string"); hasText {
			return r.appendReply(reply, lua.LString(text), depth), true
		}
	}
	collection, isMap := tableOf(field("map")), true
	if collection == nil {
		collection, isMap = tableOf(field("set")), false
	}
	if collection == nil {
		return nil, false
	}
	var elements []lua.LValue
	for key, value := range collection.elements(r.Meter) {
		if elements = append(elements, key); isMap {
			elements = append(elements, value)
		}
	}
	reply = resp.AppendArray(reply, len(elements))
	for _, element := range elements {
		reply = r.appendReply(reply, element, depth+1)
	}
	return reply, true
}

var onOneLine = strings.NewReplacer("\r", " ", "\n", " ")

func (r *run) failureReply(failure lua.LValue) []byte {
	if text, isError := r.tagged(failure, errorTag); isError {
		return errorReply(r.disarmed(text))
	}
	if text, isText := r.toText(failure); isText {
		return errorReply(r.disarmed("ERR " + text))
	}
	return errorReply("ERR the script raised an error with a " + typeName(failure) + " value")
}

func errorReply(text string) []byte { return appendError(nil, text) }

// reservedClasses are those on which clients act. Most promise that nothing was applied, and so lead to a second run.
var reservedClasses = strings.Fields(`NOQUORUM BEHIND OVERLOADED UNKNOWN UNAVAILABLE BADTOKEN LEVEL LOSTPLACE CROSSSLOT EXECABORT CLOSED
	NOAUTH WRONGPASS NOPERM NOSCRIPT MOVED ASK TRYAGAIN LOADING READONLY CLUSTERDOWN MASTERDOWN NOREPLICAS`)

const scriptSays = "ERR the script says: "

// classOf returns the capital letters with which an error begins.
func classOf(text string) string {
	return text[:len(text)-len(strings.TrimLeft(text, "ABCDEFGHIJKLMNOPQRSTUVWXYZ"))]
}

// disarmed does for lax clients what appendError does for the rest. They trim any kind of space.
func (r *run) disarmed(text string) string {
	if !r.sixth {
		return text
	}
	text = text[:min(len(text), mostLineBytes)]
	unseen := func(c rune) bool { return unicode.IsSpace(c) || !unicode.IsGraphic(c) }
	class := classOf(strings.TrimLeftFunc(strings.TrimPrefix(strings.TrimLeftFunc(text, unseen), "ERR "), unseen))
	if slices.Contains(reservedClasses, class) {
		return scriptSays + text
	}
	return text
}

func appendError(reply []byte, text string) []byte {
	text = text[:min(len(text), mostLineBytes)]
	claim := strings.TrimPrefix(strings.TrimLeft(text, spaces), "ERR ") // some clients look past that
	if slices.Contains(reservedClasses, classOf(claim)) || claim == "" {
		text = scriptSays + text
	}
	return appendLine(reply, '-', text)
}

// appendLine keeps a script's text from ending the line, and so from forging further replies.
func appendLine(reply []byte, kind byte, text string) []byte {
	reply = append(reply, kind)
	for _, c := range []byte(text[:min(len(text), mostLineBytes)]) {
		if c == '\r' || c == '\n' {
			c = ' '
		}
		reply = append(reply, c)
	}
	return append(reply, "\r\n"...)
}
