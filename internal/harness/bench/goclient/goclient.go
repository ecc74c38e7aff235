// Package goclient carries the load generator's requests through the Go client's public methods.
package goclient

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/harness/bench/driver"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
)

// Clients is a driver.Carrier with a client for each region. It knows the commands that the shop's pages send.
type Clients [hlc.Regions]*client.Client

// Carry implements driver.Carrier.
func (c *Clients) Carry(ctx context.Context, region hlc.Region, words []string) driver.Reply {
	level := client.Level(words[0])
	session := c[region].Session(words[1])
	words = words[2:]
	if words[0] == "ONCE" {
		session = session.Once(words[1])
		words = words[2:]
	}
	value, err := send(ctx, session, level, words[0], words[1], words[2:])
	if err == nil {
		return driver.Reply{Value: value, Token: []byte(session.Token())}
	}
	// An error that is not the client's own is the context's, from before anything was sent.
	class := driver.Unreachable
	if failure, ok := errors.AsType[*client.Error](err); ok {
		class = command.Class(failure.Class)
	}
	return driver.Reply{Error: &command.Error{Class: class, Message: err.Error()}}
}

// send calls the method for a command, and turns its results back into the reply that the node gave.
func send(
	ctx context.Context, s *client.Session, level client.Level, verb, key string, arguments []string,
) (resp.Value, error) {
	switch verb {
	case "GET":
		value, found, err := s.Get(ctx, level, key)
		return optional(value, found), err
	case "SET":
		written, err := set(ctx, s, level, key, arguments[0], arguments[1:])
		return optional("OK", written), err
	case "DEL":
		count, err := s.DeleteKeys(ctx, level, key)
		return integer(count), err
	case "INCR":
		count, err := s.IncrBy(ctx, level, key, 1)
		return integer(count), err
	case "INCREX": // BYINT change LBOUND lower
		change := number(arguments[1])
		count, changed, err := s.IncrWithin(ctx, key, change, number(arguments[3]), math.MaxInt64)
		if !changed {
			change = 0
		}
		return array(integer(count), integer(change)), err
	case "RESERVE": // id n PX milliseconds
		within := time.Duration(number(arguments[3])) * time.Millisecond
		left, reserved, err := s.Reserve(ctx, key, arguments[0], number(arguments[1]), within)
		return array(integer(left), integer(reserved)), err
	case "CONFIRM":
		confirmed, err := s.Confirm(ctx, key, arguments[0])
		if confirmed {
			return integer(1), err
		}
		return integer(0), err
	case "HGETALL":
		fields, err := s.HGetAll(ctx, level, key)
		return pairs(fields), err
	case "HSET":
		count, err := s.HSet(ctx, level, key, fieldsOf(arguments))
		return integer(count), err
	case "HDEL":
		count, err := s.HDel(ctx, level, key, arguments...)
		return integer(count), err
	case "XADD": // * fields
		id, err := s.XAdd(ctx, level, key, fieldsOf(arguments[1:]))
		return bulk(id), err
	case "XREVRANGE": // last first COUNT count
		within := client.Range{Last: arguments[0], First: arguments[1], Count: int(number(arguments[3]))}
		entries, err := s.XRevRange(ctx, level, key, within)
		reply := array()
		for _, entry := range entries {
			reply.Elements = append(reply.Elements, array(bulk(entry.ID), pairs(entry.Fields)))
		}
		return reply, err
	}
	panic("goclient: no method is known for " + verb)
}

func set(
	ctx context.Context, s *client.Session, level client.Level, key, value string, condition []string,
) (bool, error) {
	switch {
	case len(condition) == 0:
		return true, s.Set(ctx, level, key, value)
	case condition[0] == "NX":
		return s.SetIfAbsent(ctx, key, value)
	case condition[0] == "IFEQ":
		return s.CompareAndSet(ctx, key, condition[1], value)
	}
	panic("goclient: no method is known for SET with " + condition[0])
}

func number(text string) int64 {
	parsed, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		panic(fmt.Sprintf("goclient: %v", err))
	}
	return parsed
}

func fieldsOf(words []string) map[string]string {
	fields := make(map[string]string, len(words)/2)
	for index := 0; index < len(words); index += 2 {
		fields[words[index]] = words[index+1]
	}
	return fields
}

// pairs lists fields in the order of their names, as the client writes them.
func pairs(fields map[string]string) resp.Value {
	reply := resp.Value{Kind: resp.Array, Elements: make([]resp.Value, 0, 2*len(fields))}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		reply.Elements = append(reply.Elements, bulk(name), bulk(fields[name]))
	}
	return reply
}

func optional(text string, found bool) resp.Value {
	if !found {
		return resp.Value{Kind: resp.Nil}
	}
	return bulk(text)
}

func bulk(text string) resp.Value { return resp.Value{Kind: resp.Bulk, Bytes: []byte(text)} }

func integer(value int64) resp.Value { return resp.Value{Kind: resp.Integer, Integer: value} }

func array(elements ...resp.Value) resp.Value {
	return resp.Value{Kind: resp.Array, Elements: elements}
}
