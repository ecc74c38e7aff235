package sim

import "testing"

func TestSetsMergeAcrossACutAndGiveTheirSpaceBack(t *testing.T) {
	stageWith(t, 2, fullSizeNoGrace, func(s scene) {
		near := s.visit(us)
		far := s.visit(ap)
		near.gets(strong, "SADD unread read again", "2")
		near.gets(causal, "ZADD viewed 100 hat 0.1 rug", "2")
		s.settlesOn("ZCARD viewed", "2")
		heal := s.cutOff(ap)
		far.gets(causal, "SADD unread again unseen", "1")
		far.gets(causal, "ZADD viewed 7 cup", "1")
		far.gets(causal, "ZINCRBY viewed 0.1 hat", "100.1")
		far.gets(causal, "ZINCRBY viewed 1e20 rug", "1e+20")
		far.gets(causal, "SADD mixed a", "1")
		near.gets(causal, "SADD unread unseen", "1")
		near.gets(strong, "SREM unread read again unseen", "3")
		near.gets(strong, "ZADD viewed 8 cup", "1")
		near.gets(strong, "ZREMRANGEBYSCORE viewed 1 inf", "2")
		near.gets(strong, "ZINCRBY viewed -1e20 rug", "-1e+20")
		near.gets(strong, "HSET mixed a 1", "1")
		s.Sleep(collection)
		heal()
		for range 2 { // before the tombstones are collected, and after
			s.settlesOn("SMEMBERS unread", "[again unseen]")
			s.settlesOn("ZRANGE viewed 0 -1 WITHSCORES", "[hat 0.1 rug 0.1 cup 7]")
			s.settlesOn("TYPE mixed", "set")
			near.gets(strong, "ZREVRANGE viewed 0 -1", "[cup rug hat]")
			s.Sleep(collection)
		}
		near.gets(causal, "SCAN 0 COUNT 100 TYPE zset", "[0 [viewed]]")
		near.gets(strong, "SREM mixed a", "1")
		near.gets(causal, "DEL unread", "1")
		near.gets(causal, "PEXPIRE viewed 1", "1")
		s.awaitCollection()
	})
}
