package server

import (
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/resp"
)

// description is what COMMAND says of one command.
type description struct {
	name  string
	arity int
	flags string // separated by spaces
	// The places of the keys: zero when they are not fixed, and -1 for the last word.
	firstKey, lastKey int64
	group             string
	summary           string
	usage             string // as in command.Syntax
}

func catalog() []description {
	var all []description
	for _, level := range []command.Level{command.Strong, command.Causal, command.Eventual} {
		all = append(all, description{level.String(), -3, "write movablekeys", 0, 0, "generic",
			"Run a command at this level, and return its reply and a new token", levelUsage})
	}
	for _, syntax := range command.Syntaxes {
		all = append(all, describeData(syntax))
	}
	all = append(all, describeData(watchSyntax))
	for _, local := range localCommands {
		all = append(all, description{local.name, local.arity, "fast", 0, 0, "connection", local.summary, localUsages[local.name]})
	}
	return all
}

func describeData(syntax command.Syntax) description {
	d := description{name: syntax.Name, arity: syntax.Arity, flags: "readonly", group: "generic",
		summary: syntax.Summary, usage: syntax.Usage}
	if syntax.Operation.Writes() {
		d.flags = "write"
	}
	if syntax.Operation.IsTransaction() && syntax.Keys == command.NoWord {
		d.flags += " movablekeys"
	}
	if keyType := syntax.Operation.KeyType(); keyType != keytype.None {
		d.group = keyType.String()
	}
	switch syntax.Keys {
	case command.FirstWord:
		d.firstKey = 1
		d.lastKey = 1
	case command.EverySecondWord:
		d.firstKey = 1
		d.lastKey = -1
	case command.EveryWord:
		d.firstKey = 1
		d.lastKey = -1
	}
	return d
}

func (c *connection) describeCommands(arguments [][]byte) ([]byte, *command.Error) {
	if len(arguments) > 1 && keyword(arguments[0]) == "GETKEYS" {
		return commandKeys(arguments[1:])
	}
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
	return nil, unknownSubcommand("COMMAND", arguments[0], "COUNT, DOCS, GETKEYS and INFO")
}

// commandKeys tells a cluster client where to send a request, which may name a level.
// Its errors are worded as in Redis, since clients look for those words.
func commandKeys(words [][]byte) ([]byte, *command.Error) {
	words = withoutPrefix(words)
	syntax := syntaxNamed(words[0])
	switch {
	case syntax == nil && localByName[keyword(words[0])] == nil:
		return nil, command.Errorf(command.Invalid, "Invalid command specified")
	case syntax != nil && syntax.RunsScript() && command.FitsArity(len(words), syntax.Arity):
		keys, _, err := command.ScriptKeys(words[1:])
		return keysReply(keys), err
	case syntax != nil && syntax.Operation.IsTransaction():
		return transactionKeys(words)
	case syntax == nil || syntax.Keys == command.NoWord:
		return nil, command.Errorf(command.Invalid, "The command has no key arguments")
	case !command.FitsArity(len(words), syntax.Arity):
		return nil, command.Errorf(command.Invalid, "Invalid number of arguments specified for command")
	}
	keys := words[1:]
	if syntax.Keys == command.FirstWord {
		keys = keys[:1]
	}
	return keysReply(keys), nil
}

func keysReply(keys [][]byte) []byte {
	reply := resp.AppendArray(nil, len(keys))
	for _, key := range keys {
		reply = resp.AppendBulk(reply, key)
	}
	return reply
}

func transactionKeys(words [][]byte) ([]byte, *command.Error) {
	transaction, err := command.Parse(words)
	if err != nil {
		return nil, err
	}
	return keysReply(transaction.KeysOf(transaction.Steps())), nil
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
		reply = appendFlags(reply, strings.Fields(d.flags))
		step := min(d.firstKey, 1)
		if syntax := command.SyntaxNamed([]byte(d.name)); syntax != nil && syntax.Keys == command.EverySecondWord {
			step = 2
		}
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
		reply = c.appendArguments(reply, d.usage)
	}
	return reply
}

var localUsages = map[string]string{"CONSISTENCY": "[STRONG|CAUSAL|EVENTUAL]", "SESSION": "[REPLACE], [token]", "LOCATE": "key"}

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
		reply = appendFlags(reply, flags)
	}
	return reply
}

func appendFlags(reply []byte, flags []string) []byte {
	reply = resp.AppendArray(reply, len(flags))
	for _, flag := range flags {
		reply = resp.AppendSimple(reply, flag)
	}
	return reply
}
