package main

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

func init() {
	watch(map[string]scenario{"hostile": {play: (*run).hostile, dur: 90 * second, args: []string{"--secure"}}})
}

func encode(words ...string) string {
	var text strings.Builder
	fmt.Fprintf(&text, "*%d\r\n", len(words))
	for _, w := range words {
		fmt.Fprintf(&text, "$%d\r\n%s\r\n", len(w), w)
	}
	return text.String()
}

// hostile has a user with rights to one prefix, and then strangers, send what is costly but within every limit.
// All other clients are owed service meanwhile, those of the node under attack too.
func (r *run) hostile() {
	config, _ := r.login()
	password, err := exec.CommandContext(r.ctx, r.bin, "user", "--config", filepath.Join(r.dir, "cluster", "tidemark.toml"),
		"add", "eve", "--read", "eve:", "--write", "eve:").Output()
	r.must(err)
	r.operate("reload")
	auth := encode("AUTH", "eve", strings.TrimSpace(string(password)))

	// attack sends some bytes on each of many connections, again and again if it is a flood, and throws the replies away.
	attack := func(title, promise string, conns int, first, flood string) {
		addr := r.nodes()[one(r.rng, r.names)].Addr
		r.round(title+", at "+addr, func() {
			var wg sync.WaitGroup
			end := time.Now().Add(10 * second)
			for range conns {
				wg.Go(func() {
					conn, err := tls.DialWithDialer(&net.Dialer{Deadline: end}, "tcp", addr, config)
					if err != nil {
						return
					}
					defer conn.NetConn().Close()
					conn.SetDeadline(end)
					go func() {
						for _, err := io.WriteString(conn, first); err == nil && flood != "" && r.pause(20*time.Millisecond, nil); {
							_, err = io.WriteString(conn, flood)
						}
					}()
					n, _ := io.Copy(io.Discard, conn)
					r.count("bytes answered to an attacker", int(n))
				})
				r.sleep(2 * second / time.Duration(max(conns, 1000)))
			}
			r.owe(time.Until(end), causal, strong, promise)
			wg.Wait()
		})
	}
	fields := func(verb, key string, from, n int) string {
		words := []string{verb, key}
		for i := from; i > from-n; i-- {
			if words = append(words, fmt.Sprintf("%08d", i)); verb == "HSET" {
				words = append(words, "v")
			}
		}
		return encode(words...)
	}
	var descending, wide strings.Builder
	for i := range 4 {
		descending.WriteString(fields("HDEL", "eve:tombs", 1_000_000-65_000*i, 65_000))
	}
	for i := range 3000 {
		descending.WriteString(fields("HDEL", "eve:tombs", 700_000-i, 1))
	}
	for i := range 4 {
		wide.WriteString(fields("HSET", fmt.Sprint("eve:wide", i), 100_000, 30_000))
	}
	big := encode("HSET", "eve:big", "f", strings.Repeat("x", 1_000_000))
	attack("missing fields are deleted in descending order", "P53", 1, auth+descending.String(), "")
	attack("wide carts are written, read and deleted", "P53", 1, auth+wide.String()+
		strings.Repeat(encode("HGETALL", "eve:wide0"), 20)+encode("DEL", "eve:wide0", "eve:wide1", "eve:wide2", "eve:wide3"), "")
	attack("a burst of strong writes to one thread", "P53", 16, auth+strings.Repeat(encode(strong, "-", "TIMEOUT", "60000", "XADD", "eve:thread", "*", "f", "v"), 1000), "")
	attack("reads that are too large to answer", "P53", 50, auth+big, encode(append([]string{"HMGET", "eve:big"}, slices.Repeat([]string{"f"}, 34)...)...))
	attack("increments of a large field", "P53", 50, auth, strings.Repeat(encode("HINCRBY", "eve:big", "f", "1"), 20))
	attack("strangers send empty lines", "P69", 500, "", strings.Repeat("\r\n", 4000))
}
