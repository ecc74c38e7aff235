package client

import (
	"cmp"
	"context"
	"strconv"

	"github.com/quayside/tidemark/internal/model/resp"
)

// SAdd adds members to a set, and returns how many of them are new.
func (s *Session) SAdd(ctx context.Context, level Level, key string, members ...string) (int64, error) {
	return asInteger(s.write(ctx, level, append([]string{"SADD", key}, members...)...))
}

// SRem removes members of a set, and returns how many of them it had. One that is added concurrently stays.
func (s *Session) SRem(ctx context.Context, level Level, key string, members ...string) (int64, error) {
	return asInteger(s.write(ctx, level, append([]string{"SREM", key}, members...)...))
}

// SIsMember reports whether a set has a member.
func (s *Session) SIsMember(ctx context.Context, level Level, key, member string) (bool, error) {
	return asBool(s.read(ctx, level, "SISMEMBER", key, member))
}

// SMembers reads a whole set, in the order of its members' bytes.
func (s *Session) SMembers(ctx context.Context, level Level, key string) ([]string, error) {
	return asStrings(s.read(ctx, level, "SMEMBERS", key))
}

// SCard counts the members of a set.
func (s *Session) SCard(ctx context.Context, level Level, key string) (int64, error) {
	return asInteger(s.read(ctx, level, "SCARD", key))
}

// Scored is a member of a sorted set.
type Scored struct {
	Member string
	Score  float64
}

// ScoreRange picks members of a sorted set. The zero ScoreRange picks them all, lowest score first.
type ScoreRange struct {
	// Min and Max are scores in decimal, whichever way the set is read. A "(" before one leaves that score out.
	// Empty means no bound.
	Min, Max string
	Reverse  bool
	Offset   int // how many members to pass over
	Count    int // the most to return, or zero for no limit
}

// ZAdd gives scores to members of a sorted set, and returns how many of them are new.
func (s *Session) ZAdd(ctx context.Context, level Level, key string, members ...Scored) (int64, error) {
	words := []string{"ZADD", key}
	for _, scored := range members {
		words = append(words, scoreText(scored.Score), scored.Member)
	}
	return asInteger(s.write(ctx, level, words...))
}

// ZIncrBy adds change to a member's score, which is zero if it is missing, and returns the result.
func (s *Session) ZIncrBy(ctx context.Context, level Level, key, member string, change float64) (float64, error) {
	score, _, err := asScore(s.write(ctx, level, "ZINCRBY", key, scoreText(change), member))
	return score, err
}

// ZRem removes members of a sorted set, and returns how many of them it had.
func (s *Session) ZRem(ctx context.Context, level Level, key string, members ...string) (int64, error) {
	return asInteger(s.write(ctx, level, append([]string{"ZREM", key}, members...)...))
}

// ZRemRangeByScore removes the members within two bounds, which are as in a ScoreRange, and returns how many it found.
func (s *Session) ZRemRangeByScore(ctx context.Context, level Level, key, least, most string) (int64, error) {
	return asInteger(s.write(ctx, level, "ZREMRANGEBYSCORE", key, cmp.Or(least, "-inf"), cmp.Or(most, "inf")))
}

// ZPopMin removes and returns up to count members, lowest score first. It is strong, so no two calls get the same one.
func (s *Session) ZPopMin(ctx context.Context, key string, count int64) ([]Scored, error) {
	return asScored(s.write(ctx, Strong, "ZPOPMIN", key, decimal(count)))
}

// ZPopMax is ZPopMin from the other end.
func (s *Session) ZPopMax(ctx context.Context, key string, count int64) ([]Scored, error) {
	return asScored(s.write(ctx, Strong, "ZPOPMAX", key, decimal(count)))
}

// ZScore reads a member's score.
func (s *Session) ZScore(ctx context.Context, level Level, key, member string) (score float64, found bool, err error) {
	return asScore(s.read(ctx, level, "ZSCORE", key, member))
}

// ZCard counts the members of a sorted set.
func (s *Session) ZCard(ctx context.Context, level Level, key string) (int64, error) {
	return asInteger(s.read(ctx, level, "ZCARD", key))
}

// ZCount counts the members within two bounds, which are as in a ScoreRange.
func (s *Session) ZCount(ctx context.Context, level Level, key, least, most string) (int64, error) {
	return asInteger(s.read(ctx, level, "ZCOUNT", key, cmp.Or(least, "-inf"), cmp.Or(most, "inf")))
}

// ZRange reads the members from one rank to another, both included. The lowest score has rank 0, and the highest -1.
func (s *Session) ZRange(ctx context.Context, level Level, key string, first, last int64) ([]Scored, error) {
	return asScored(s.read(ctx, level, "ZRANGE", key, decimal(first), decimal(last), "WITHSCORES"))
}

// ZRevRange is ZRange from the other end, so the highest score has rank 0.
func (s *Session) ZRevRange(ctx context.Context, level Level, key string, first, last int64) ([]Scored, error) {
	return asScored(s.read(ctx, level, "ZREVRANGE", key, decimal(first), decimal(last), "WITHSCORES"))
}

// ZRangeByScore reads the members in a range of scores.
func (s *Session) ZRangeByScore(ctx context.Context, level Level, key string, within ScoreRange) ([]Scored, error) {
	words := []string{"ZRANGE", key, cmp.Or(within.Min, "-inf"), cmp.Or(within.Max, "inf"), "BYSCORE", "WITHSCORES",
		"LIMIT", strconv.Itoa(within.Offset), strconv.Itoa(cmp.Or(within.Count, -1))}
	if within.Reverse {
		words[2], words[3] = words[3], words[2]
		words = append(words, "REV")
	}
	return asScored(s.read(ctx, level, words...))
}

func scoreText(score float64) string { return strconv.FormatFloat(score, 'g', -1, 64) }

func asScore(reply resp.Value, err error) (float64, bool, error) {
	if err != nil || reply.Kind == resp.Nil {
		return 0, false, err
	}
	score, err := strconv.ParseFloat(string(reply.Bytes), 64)
	return score, err == nil, err
}

func asScored(reply resp.Value, err error) ([]Scored, error) {
	var members []Scored
	for index := 0; index < len(reply.Elements); index += 2 {
		score, _, err := asScore(element(reply, index+1), nil)
		if err != nil {
			return nil, err
		}
		members = append(members, Scored{reply.Elements[index].TakeText(), score})
	}
	return members, err
}
