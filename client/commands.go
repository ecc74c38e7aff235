package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"

	"github.com/quayside/tidemark/internal/model/resp"
)

// Get reads a value. A count reads as its decimal digits.
func (s *Session) Get(ctx context.Context, level Level, key string) (value string, found bool, err error) {
	return asOptional(s.read(ctx, level, "GET", key))
}

// Set writes a value, replacing whatever the key held.
func (s *Session) Set(ctx context.Context, level Level, key, value string) error {
	_, err := s.write(ctx, level, "SET", key, value)
	return err
}

// Delete removes a key, and reports whether it existed.
func (s *Session) Delete(ctx context.Context, level Level, key string) (bool, error) {
	return asBool(s.write(ctx, level, "DEL", key))
}

// Exists reports whether a key exists.
func (s *Session) Exists(ctx context.Context, level Level, key string) (bool, error) {
	return asBool(s.read(ctx, level, "EXISTS", key))
}

// MGet reads several values. Missing ones are left out of the result. At Causal they are a snapshot:
// with each write that it shows come the writes to its other keys on which that one depended.
func (s *Session) MGet(ctx context.Context, level Level, keys ...string) (map[string]string, error) {
	reply, err := s.read(ctx, level, append([]string{"MGET"}, keys...)...)
	return asFound(keys, reply, err)
}

// DeleteKeys removes keys, each by itself, and returns how many
// existed. After ErrUnknown, some may have been removed and others not.
func (s *Session) DeleteKeys(ctx context.Context, level Level, keys ...string) (int64, error) {
	return asInteger(s.write(ctx, level, append([]string{"DEL"}, keys...)...))
}

// CountKeys returns how many of the keys exist. One named twice counts twice.
func (s *Session) CountKeys(ctx context.Context, level Level, keys ...string) (int64, error) {
	return asInteger(s.read(ctx, level, append([]string{"EXISTS"}, keys...)...))
}

// StrLen counts the bytes of a value.
func (s *Session) StrLen(ctx context.Context, level Level, key string) (int64, error) {
	return asInteger(s.read(ctx, level, "STRLEN", key))
}

// Type returns "string", "hash", "stream", "set", "zset" or "none".
func (s *Session) Type(ctx context.Context, level Level, key string) (string, error) {
	return asString(s.read(ctx, level, "TYPE", key))
}

// IncrBy adds change, which may be negative, to a count and returns the result.
func (s *Session) IncrBy(ctx context.Context, level Level, key string, change int64) (int64, error) {
	return asInteger(s.write(ctx, level, "INCRBY", key, decimal(change)))
}

// SetIfAbsent writes a value if the key does not exist, and reports whether it
// did so. Like every conditional write, it is strong.
func (s *Session) SetIfAbsent(ctx context.Context, key, value string) (bool, error) {
	return asBool(s.write(ctx, Strong, "SET", key, value, "NX"))
}

// SetIfPresent writes a value if the key exists, and reports whether it did so.
func (s *Session) SetIfPresent(ctx context.Context, key, value string) (bool, error) {
	return asBool(s.write(ctx, Strong, "SET", key, value, "XX"))
}

// CompareAndSet writes a value if the key holds old, and reports whether it did so.
func (s *Session) CompareAndSet(ctx context.Context, key, old, value string) (bool, error) {
	return asBool(s.write(ctx, Strong, "SET", key, value, "IFEQ", old))
}

// CompareAndDelete removes a key if it holds old, and reports whether it did so.
func (s *Session) CompareAndDelete(ctx context.Context, key, old string) (bool, error) {
	return asBool(s.write(ctx, Strong, "DELIFEQ", key, old))
}

// IncrWithin adds change to a count unless the result would be below lower or
// above upper. It returns the count afterwards, and whether the change was made.
func (s *Session) IncrWithin(ctx context.Context, key string, change, lower, upper int64) (count int64, changed bool, err error) {
	reply, err := s.write(ctx, Strong, "INCREX", key, "BYINT", decimal(change), "LBOUND", decimal(lower), "UBOUND", decimal(upper))
	return element(reply, 0).Integer, element(reply, 1).Integer != 0, err
}

// HSet writes fields of a hash, and returns how many of them are new.
func (s *Session) HSet(ctx context.Context, level Level, key string, fields map[string]string) (int64, error) {
	return asInteger(s.write(ctx, level, appendFields([]string{"HSET", key}, fields)...))
}

// HGet reads one field of a hash.
func (s *Session) HGet(ctx context.Context, level Level, key, field string) (value string, found bool, err error) {
	return asOptional(s.read(ctx, level, "HGET", key, field))
}

// HMGet reads some fields of a hash. Missing ones are left out of the result.
func (s *Session) HMGet(ctx context.Context, level Level, key string, fields ...string) (map[string]string, error) {
	reply, err := s.read(ctx, level, append([]string{"HMGET", key}, fields...)...)
	return asFound(fields, reply, err)
}

// HGetAll reads a whole hash.
func (s *Session) HGetAll(ctx context.Context, level Level, key string) (map[string]string, error) {
	reply, err := s.read(ctx, level, "HGETALL", key)
	if err != nil {
		return nil, err
	}
	return asFields(reply), nil
}

// HKeys lists the names of a hash's fields.
func (s *Session) HKeys(ctx context.Context, level Level, key string) ([]string, error) {
	return asStrings(s.read(ctx, level, "HKEYS", key))
}

// HVals lists the values of a hash's fields.
func (s *Session) HVals(ctx context.Context, level Level, key string) ([]string, error) {
	return asStrings(s.read(ctx, level, "HVALS", key))
}

// HExists reports whether a hash has a field.
func (s *Session) HExists(ctx context.Context, level Level, key, field string) (bool, error) {
	return asBool(s.read(ctx, level, "HEXISTS", key, field))
}

// HDel removes fields of a hash, and returns how many of them existed.
func (s *Session) HDel(ctx context.Context, level Level, key string, fields ...string) (int64, error) {
	return asInteger(s.write(ctx, level, append([]string{"HDEL", key}, fields...)...))
}

// HIncrBy adds change to a count in a hash and returns the result.
func (s *Session) HIncrBy(ctx context.Context, level Level, key, field string, change int64) (int64, error) {
	return asInteger(s.write(ctx, level, "HINCRBY", key, field, decimal(change)))
}

// HLen counts the fields of a hash.
func (s *Session) HLen(ctx context.Context, level Level, key string) (int64, error) {
	return asInteger(s.read(ctx, level, "HLEN", key))
}

// Entry is one message of a stream.
type Entry struct {
	ID     string
	Fields map[string]string
}

// Range picks entries of a stream. The zero Range picks them all.
type Range struct {
	// First and Last are the lowest and highest ids, whichever way the stream
	// is read. A "(" before an id leaves that entry out. Empty means no bound.
	First, Last string
	Count       int // the most entries to return, or zero for no limit
}

// XAdd adds an entry to a stream and returns its id.
func (s *Session) XAdd(ctx context.Context, level Level, key string, fields map[string]string) (string, error) {
	return asString(s.write(ctx, level, appendFields([]string{"XADD", key, "*"}, fields)...))
}

// XRange reads entries of a stream, oldest first.
func (s *Session) XRange(ctx context.Context, level Level, key string, within Range) ([]Entry, error) {
	return asEntries(s.read(ctx, level, within.words("XRANGE", key)...))
}

// XRevRange reads entries of a stream, newest first.
func (s *Session) XRevRange(ctx context.Context, level Level, key string, within Range) ([]Entry, error) {
	words := within.words("XREVRANGE", key)
	words[2], words[3] = words[3], words[2]
	return asEntries(s.read(ctx, level, words...))
}

// XLen counts the entries of a stream.
func (s *Session) XLen(ctx context.Context, level Level, key string) (int64, error) {
	return asInteger(s.read(ctx, level, "XLEN", key))
}

// XDel removes entries of a stream, and returns how many of them it found.
func (s *Session) XDel(ctx context.Context, level Level, key string, ids ...string) (int64, error) {
	return asInteger(s.write(ctx, level, append([]string{"XDEL", key}, ids...)...))
}

// XTrimMaxLen removes all but the newest entries that it finds in a stream, and returns how many it removed.
func (s *Session) XTrimMaxLen(ctx context.Context, level Level, key string, length int64) (int64, error) {
	return asInteger(s.write(ctx, level, "XTRIM", key, "MAXLEN", decimal(length)))
}

// XTrimMinID removes the entries that it finds before an id, and returns how many it removed.
func (s *Session) XTrimMinID(ctx context.Context, level Level, key, id string) (int64, error) {
	return asInteger(s.write(ctx, level, "XTRIM", key, "MINID", id))
}

func (r Range) words(name, key string) []string {
	words := []string{name, key, cmp.Or(r.First, "-"), cmp.Or(r.Last, "+")}
	if r.Count > 0 {
		words = append(words, "COUNT", strconv.Itoa(r.Count))
	}
	return words
}

func decimal(number int64) string { return strconv.FormatInt(number, 10) }

func appendFields(words []string, fields map[string]string) []string {
	for _, field := range slices.Sorted(maps.Keys(fields)) {
		words = append(words, field, fields[field])
	}
	return words
}

// element returns the zero Value for an element that the reply lacks.
func element(reply resp.Value, index int) resp.Value {
	if index >= len(reply.Elements) {
		return resp.Value{}
	}
	return reply.Elements[index]
}

func asString(reply resp.Value, err error) (string, error) { return string(reply.Bytes), err }

func asStrings(reply resp.Value, err error) (texts []string, _ error) {
	for _, each := range reply.Elements {
		texts = append(texts, each.TakeText())
	}
	return texts, err
}

func asInteger(reply resp.Value, err error) (int64, error) { return reply.Integer, err }

func asOptional(reply resp.Value, err error) (string, bool, error) {
	return reply.TakeText(), reply.Kind == resp.Bulk, err
}

// asBool reads both of Redis's ways to say yes: OK, and 1.
func asBool(reply resp.Value, err error) (bool, error) {
	return reply.Kind == resp.Simple || reply.Integer > 0, err
}

// asFound pairs names with the values that the reply has for them.
func asFound(names []string, reply resp.Value, err error) (map[string]string, error) {
	if err != nil {
		return nil, err
	}
	found := make(map[string]string, len(names))
	for index, name := range names {
		if value := element(reply, index); value.Kind == resp.Bulk {
			found[name] = value.TakeText()
		}
	}
	return found, nil
}

func asFields(reply resp.Value) map[string]string {
	fields := make(map[string]string, len(reply.Elements)/2)
	for index := 0; index < len(reply.Elements); index += 2 {
		fields[reply.Elements[index].TakeText()] = element(reply, index+1).TakeText()
	}
	return fields
}

func asEntries(reply resp.Value, err error) ([]Entry, error) {
	var entries []Entry
	for _, entry := range reply.Elements {
		entries = append(entries, Entry{string(element(entry, 0).Bytes), asFields(element(entry, 1))})
	}
	return entries, err
}
