package server

import (
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

// description is what COMMAND says of one command.
type description struct {
	name  string
	arity int
	flag  string
	// The places of the keys: zero when they are not fixed, and -1 for the last word.
	firstKey, lastKey int64
	group             string
	summary           string
}

func catalog() []description {
	var all []description
	for _, level := range []command.Level{command.Strong, command.Causal, command.Eventual} {
		all = append(all, description{level.String(), -4, "write", 0, 0, "generic",
			"Run a command at this level, and return its reply and a new token"})
	}
	for _, syntax := range command.Syntaxes {
		all = append(all, describeData(syntax))
	}
	for _, local := range localCommands {
		all = append(all, description{local.name, local.arity, "fast", 0, 0, "connection", local.summary})
	}
	return all
}

func describeData(syntax command.Syntax) description {
	d := description{syntax.Name, syntax.Arity, "readonly", 1, 1, "string", syntax.Summary}
	if syntax.Operation.Writes() {
		d.flag = "write"
	}
	if d.name == "MGET" || d.name == "DEL" || d.name == "EXISTS" {
		d.lastKey = -1
	}
	switch {
	case d.name == "SCAN":
		d.firstKey, d.lastKey, d.group = 0, 0, "generic"
	case d.name[0] == 'H':
		d.group = "hash"
	case d.name[0] == 'X':
		d.group = "stream"
	case d.name == "DEL" || d.name == "EXISTS" || d.name == "TYPE":
		d.group = "generic"
	}
	return d
}

func (c *connection) describeCommands(arguments [][]byte) ([]byte, *command.Error) {
	all := catalog()
	subcommand, names := "INFO", arguments
	if len(arguments) > 0 {
		subcommand, names = keyword(arguments[0]), arguments[1:]
	}
	if len(names) > len(all) {
		return nil, command.WrongArity("COMMAND")
	}
	chosen := all
	if len(names) > 0 {
		chosen = make([]description, len(names)) // an unknown name leaves its place empty
		for place, name := range names {
			if index := slices.IndexFunc(all, func(d description) bool { return d.name == keyword(name) }); index >= 0 {
				chosen[place] = all[index]
			}
		}
	}
	switch subcommand {
	case "COUNT":
		return resp.AppendInteger(nil, int64(len(all))), nil
	case "INFO":
		return c.commandInfo(chosen), nil
	case "DOCS":
		return c.commandDocs(slices.DeleteFunc(chosen, func(d description) bool { return d.name == "" })), nil
	}
	return nil, unknownSubcommand("COMMAND", arguments[0], "COUNT, DOCS and INFO")
}

func (c *connection) commandInfo(chosen []description) []byte {
	reply := resp.AppendArray(nil, len(chosen))
	for _, d := range chosen {
		if d.name == "" {
			reply = c.appendNil(reply)
			continue
		}
		reply = appendStrings(resp.AppendArray(reply, 10), strings.ToLower(d.name))
		reply = resp.AppendInteger(reply, int64(d.arity))
		reply = resp.AppendSimple(resp.AppendArray(reply, 1), d.flag)
		step := min(d.firstKey, 1)
		for _, number := range []int64{d.firstKey, d.lastKey, step} {
			reply = resp.AppendInteger(reply, number)
		}
		for range 4 { // categories, tips, key specifications, subcommands
			reply = resp.AppendArray(reply, 0)
		}
	}
	return reply
}

func (c *connection) commandDocs(chosen []description) []byte {
	reply := c.appendMap(nil, len(chosen))
	for _, d := range chosen {
		reply = c.appendMap(appendStrings(reply, strings.ToLower(d.name)), 4)
		reply = appendStrings(reply, "summary", d.summary, "since", "1.0.0", "group", d.group, "arguments")
		reply = c.appendArguments(reply, usages[d.name])
	}
	return reply
}

// usages gives the arguments that redis-cli shows as help and hints.
// Brackets mean that one may be left out, and dots that it may be repeated.
var usages = map[string]string{
	"STRONG": levelUsage, "CAUSAL": levelUsage, "EVENTUAL": levelUsage,
	"CONSISTENCY": "[STRONG|CAUSAL|EVENTUAL]", "SESSION": "[token]", "LOCATE": "key",

	"GET": "key", "MGET": "key...", "SET": "key, value, [NX|XX|IFEQ old]", "DELIFEQ": "key, old",
	"DEL": "key...", "EXISTS": "key...", "TYPE": "key",
	"SCAN": "cursor, [MATCH pattern], [COUNT n], [TYPE type]",

	"INCR": "key", "DECR": "key", "INCRBY": "key, increment", "DECRBY": "key, decrement",
	"INCREX": "key, [BYINT n], [LBOUND lowest], [UBOUND highest]",

	"HSET": "key, field value...", "HGET": "key, field", "HMGET": "key, field...", "HGETALL": "key",
	"HDEL": "key, field...", "HINCRBY": "key, field, increment", "HLEN": "key",

	"XADD": "key, *, field value...", "XLEN": "key",
	"XRANGE": "key, first, last, [COUNT n]", "XREVRANGE": "key, last, first, [COUNT n]",
}

const levelUsage = "token, [ONCE id], [TIMEOUT ms], command, key, [argument]..."

func (c *connection) appendArguments(reply []byte, usage string) []byte {
	arguments := strings.FieldsFunc(usage, func(r rune) bool { return r == ',' })
	reply = resp.AppendArray(reply, len(arguments))
	for _, argument := range arguments {
		var flags []string
		if strings.Contains(argument, "[") {
			flags = append(flags, "optional")
		}
		if strings.HasSuffix(argument, "...") {
			flags = append(flags, "multiple")
		}
		reply = appendStrings(c.appendMap(reply, 3), "name", strings.Trim(argument, " []."), "type", "string", "flags")
		reply = resp.AppendArray(reply, len(flags))
		for _, flag := range flags {
			reply = resp.AppendSimple(reply, flag)
		}
	}
	return reply
}
