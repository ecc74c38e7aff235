package interop

import (
	"math"
	"regexp"
	"strconv"
	"testing"

	"github.com/quayside/tidemark/client"
)

var setsGrammar = grammar{
	"<line>": {"<sorted>", "<sorted>", "<sorted>", "<sorted>", "<sorted>", "<other>"},
	"<sorted>": {
		"ZADD @ <score> <member>", "ZADD @ <score> <member> <score> <member> <score> <member>",
		"ZINCRBY @ <score> <member>", "ZINCRBY @ <score> a", "ZREM @ <member> <member>", "ZSCORE @ <member>",
		"ZRANGE @ <rank> <rank> <option> <option>", "ZREVRANGE @ <rank> <rank> <option>", "ZRANGE @ 0 -1 WITHSCORES",
		"ZRANGE @ <bound> <bound> BYSCORE <option> <option>", "ZRANGEBYSCORE @ <bound> <bound> <option> <option>",
		"ZREMRANGEBYSCORE @ <bound> <bound>", "ZCARD @",
		"ZREVRANGEBYSCORE @ <bound> <bound> <option> <option>", "ZCOUNT @ <bound> <bound>", "<pop> @", "<pop> @ <count>",
		"ZADD @ <if> <if> <score> <member> <score> <member> <score> <member>", "ZADD @ <if> CH <score> a <score> a",
	},
	"<pop>":   {"ZPOPMIN", "ZPOPMAX"},
	"<count>": {"0", "1", "2", "2", "9223372036854775807", "-1", "x", "1 2"},
	"<if>":    {"", "NX", "xx", "GT", "LT", "CH"},
	"<other>": {
		"SADD <key> <member> <member>", "SADD <key> <member>", "SREM <key> <member> <member>", "SMEMBERS <key>",
		"SISMEMBER <key> <member>", "SCARD <key>", "ZCARD <key>", "DEL <key>", "GET <key>", "HLEN <key>", "TYPE <key>",
		"EXPIRE <key> 100000000", "PEXPIREAT <key> 1", "<name> <key>", "<name> <key> 1 2 3",
	},
	"<key>": {"@", "@:set", "@:set"},
	"<name>": {
		"SADD", "SREM", "SISMEMBER", "SCARD", "ZADD", "ZINCRBY", "ZREM", "ZSCORE", "ZRANGE", "ZREMRANGEBYSCORE",
	},
	"<member>": {"a", "ab", "b", "c", "d", "E"},
	"<score>":  {"0", "1", "1", "2", "-3", "0.1", "0.2", "-0.3", "+2.5", ".7", "12345.678901234", "<rare>", "<rare>"},
	"<rare>":   {"inf", "-inf", "+Infinity", "1e20", "-1e20", "1.5e308", "1e-7", "9007199254740993", "nan", "x", "1_0"},
	"<bound>":  {"<score>", "<score>", "-inf", "+inf", "(0", "(1", "(0.1", "(-inf", "(inf", "(x"},
	"<rank>":   {"0", "0", "1", "2", "4", "-1", "-1", "-2", "-9", "9223372036854775807", "-9223372036854775808", "1.5"},
	"<option>": {"", "", "", "WITHSCORES", "withscores", "REV", "LIMIT <rank> <rank>", "LIMIT 1 2", "<stray>"},
	"<stray>":  {"LIMIT 1", "BYSCORE", "soon"},
}

var number = regexp.MustCompile(`[0-9][0-9.]*(e[-+][0-9]+)?`)

// respelled gives each number in a reply one spelling, since Redis wrote scores with 17 digits before version 7.2.
func respelled(reply string) string {
	return number.ReplaceAllStringFunc(reply, func(text string) string {
		parsed, _ := strconv.ParseFloat(text, 64)
		return strconv.FormatFloat(parsed, 'g', -1, 64)
	})
}

func (c cluster) testSetsMatchARealServer(t *testing.T) {
	c.compareReplies(t, "reference:sets:", setsGrammar)
}

func (c cluster) testGoClientSets(t *testing.T) {
	ctx := t.Context()
	s := c.client(t, "ap-2").Session()
	gives(t, "3")(s.SAdd(ctx, client.Causal, "go:unread", "c", "a", "b"))
	gives(t, "1")(s.SRem(ctx, client.Strong, "go:unread", "b", "d"))
	gives(t, "true")(s.SIsMember(ctx, client.Causal, "go:unread", "a"))
	gives(t, "[a c]")(s.SMembers(ctx, client.Causal, "go:unread"))
	gives(t, "2")(s.SCard(ctx, client.Causal, "go:unread"))

	const key = "go:viewed"
	gives(t, "2")(s.ZAdd(ctx, client.Causal, key, client.Scored{Member: "rug", Score: 0.1},
		client.Scored{Member: "hat", Score: math.Inf(1)}))
	gives(t, "0.30000000000000004")(s.ZIncrBy(ctx, client.Strong, key, "rug", 0.2))
	gives(t, "-2")(s.ZIncrBy(ctx, client.Eventual, key, "cup", -2))
	gives(t, "+Inf true")(s.ZScore(ctx, client.Causal, key, "hat"))
	gives(t, "0 false")(s.ZScore(ctx, client.Causal, key, "vase"))
	gives(t, "[{cup -2}]")(s.ZRange(ctx, client.Causal, key, 0, 0))
	gives(t, "[{hat +Inf}]")(s.ZRevRange(ctx, client.Strong, key, 0, 0))
	second := client.ScoreRange{Max: "(inf", Reverse: true, Offset: 1}
	gives(t, "[{cup -2}]")(s.ZRangeByScore(ctx, client.Causal, key, second))
	gives(t, "[{cup -2}]")(s.ZRangeByScore(ctx, client.Causal, key, client.ScoreRange{Count: 1}))
	gives(t, "1")(s.ZRemRangeByScore(ctx, client.Causal, key, "", "0"))
	gives(t, "1")(s.ZRem(ctx, client.Causal, key, "hat", "cup"))
	gives(t, "1")(s.ZCard(ctx, client.Causal, key))
}
