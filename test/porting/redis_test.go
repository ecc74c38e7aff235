package porting

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

func (c cluster) testFromRedis(t *testing.T) {
	address, source := startRedis(t, "")
	for _, prefix := range []string{"redis:", strongPrefix + "redis:"} {
		do(t, source, "SET", prefix+"\x00\xff\r\n", "\xfe\x00")
		do(t, source, "SET", prefix+"session", "", "PXAT", farOff)
		do(t, source, "INCRBY", prefix+"count", 41)
		do(t, source, "HSET", prefix+"cart", "hat", 2, "\xff", "")
		do(t, source, "PEXPIREAT", prefix+"cart", farOff)
		do(t, source, "SADD", prefix+"tags", "", 7, "\xff")
		do(t, source, "ZADD", prefix+"ranks", "0.1", "\xff", "-inf", "last", "1e300", "first", "5e-324", "")
		for number := range 5 {
			do(t, source, "XADD", prefix+"chat", "*", "z", number, "a", "\xff", "z", "again")
		}
	}
	do(t, source, "SET", "", "the empty key")
	for number := range 1500 {
		do(t, source, "SET", fmt.Sprint("many:", number), number)
		do(t, source, "HSET", "many:wide", number, number)
	}
	keys := do(t, source, "DBSIZE")
	c.run(t, "", "import", "redis://"+address).succeeded(t, fmt.Sprintf("imported %d keys", keys))
	expectCopies(t, source, c.direct)
	c.run(t, "", "import", "redis://"+address).succeeded(t, fmt.Sprintf("in 0 writes; %d were there already", keys))
	lines := c.run(t, "", "export", "--prefix", "redis:", "--prefix", strongPrefix+"redis:").succeeded(t)
	if strings.Count(lines, fmt.Sprint(`"deadline":`, farOff)) != 4 || strings.Count(lines, "deadline") != 4 {
		t.Errorf("the deadlines have changed:\n%s", lines)
	}
	expect(t, c.direct, "42", "INCR", "redis:count")
	expect(t, c.direct, "3", "HINCRBY", "redis:cart", "hat", 1)
	expect(t, c.direct, "[0 -41]", "INCREX", strongPrefix+"redis:count", "BYINT", -41, "LBOUND", 0)
}

func (c cluster) testFromASecureRedisCluster(t *testing.T) {
	const password = "open sesame"
	own := c.path("certs/nodes/us-1.pem")
	var address string
	var nodes []*redis.Client
	for index := range 2 {
		next, node := startRedis(t, password, "--port", "0", "--tls-port", "PORT", "--tls-cluster", "yes",
			"--cluster-enabled", "yes", "--tls-cert-file", own, "--tls-key-file", own,
			"--tls-ca-cert-file", c.path("certs/ca.pem"))
		do(t, node, "CLUSTER", "SET-CONFIG-EPOCH", index+1)
		do(t, node, "CLUSTER", "ADDSLOTSRANGE", index*8192, index*8192+8191)
		address = next
		nodes = append(nodes, node)
	}
	host, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(portText)
	do(t, nodes[0], "CLUSTER", "MEET", host, port, port+1)
	for _, node := range nodes {
		await(t, "Redis's cluster", func() bool { return strings.Contains(do(t, node, "CLUSTER", "INFO").(string), ":ok") })
	}
	for number := range 100 {
		key := fmt.Sprint("sharded:", number)
		writes := [][]any{{"SET", key, number}, {"HSET", key, "f", number}, {"XADD", key, "*", "f", number}}
		do(t, nodes[do(t, nodes[0], "CLUSTER", "KEYSLOT", key).(int64)/8192], writes[number%len(writes)]...)
	}
	passwordFile := filepath.Join(t.TempDir(), "password")
	must(t, os.WriteFile(passwordFile, []byte(password+"\r\n"), 0o600))
	arguments := []string{"import", "rediss://" + address, "--source-ca", c.path("certs/ca.pem"), "--source-cert", own}
	c.run(t, "", arguments...).failed(t, "NOAUTH")
	arguments = append(arguments, "--source-password-file", passwordFile)

	do(t, nodes[0], "CLUSTER", "SETSLOT", 0, "MIGRATING", do(t, nodes[1], "CLUSTER", "MYID"))
	c.run(t, "", arguments...).failed(t, "slots are being moved")
	do(t, nodes[0], "CLUSTER", "SETSLOT", 0, "STABLE")
	c.run(t, "", arguments...).succeeded(t, "imported 100 keys")
	for _, node := range nodes {
		if expectCopies(t, node, c.direct) == 0 {
			t.Error("one of Redis's nodes has no keys")
		}
	}
}

func (c cluster) testWhatCannotBeCarriedIsNamed(t *testing.T) {
	address, source := startRedis(t, "")
	longKey := "odd:" + strings.Repeat("k", 1021)
	do(t, source, "SET", "odd:fine", 1)
	do(t, source, "SET", longKey, 1)
	do(t, source, "SET", "odd:large", strings.Repeat("v", 1<<20+1))
	do(t, source, "HSET", "odd:field", "first", 1, strings.Repeat("f", 1025), 1)
	do(t, source, "EVAL", "for i = 0, 65536 do redis.call('HSET', KEYS[1], i, i) end", 1, "odd:wide")
	do(t, source, append([]any{"XADD", "odd:wordy", "*"}, slices.Repeat([]any{"f", "v"}, 35_000)...)...)
	do(t, source, "RPUSH", "odd:list\x1b", 1)
	do(t, source, "XGROUP", "CREATE", "odd:empty", "readers", "$", "MKSTREAM")
	do(t, source, "XGROUP", "CREATE", "odd:grouped", "readers", "$", "MKSTREAM")
	do(t, source, "XADD", "odd:grouped", "*", "f", "v")
	do(t, source, "SET", "secret", 1)
	do(t, source, "SET", "odd:elsewhere", 1)
	do(t, source, "MOVE", "odd:elsewhere", 3)
	do(t, source, "ACL", "SETUSER", "ann", "on", ">word", "~odd:*", "+@all")
	named := []string{longKey + `": key is too large`, `"odd:large": it is too large`, `"odd:field": field`,
		`"odd:wide": it is too large`, `"odd:list\x1b": there is no type "list"`, `"odd:empty": it is a stream with no`,
		`"odd:wordy": one of its entries has too many fields`,
		`"odd:grouped": its consumer groups`, `"secret": a read was refused: "NOPERM`, "the 1 keys of database 3"}
	if source.Do(t.Context(), "HSETEX", "odd:fading", "EX", 9999, "FIELDS", 1, "f", "v").Err() == nil { // a newer server
		named = append(named, `"odd:fading": some of its fields have deadlines`)
	}
	named = append(named, "imported 2 keys", fmt.Sprintf("and %d could not be carried", len(named)))
	c.run(t, "", "import", "--insecure", "redis://ann:word@"+address).failed(t, named...)
	c.run(t, "", "export", "--prefix", "odd:").succeeded(t, "exported 2 keys")
	expect(t, c.direct, "2", "EXISTS", "odd:fine", "odd:grouped")

	c.run(t, "", "import", "redis://"+address+"/3").succeeded(t, "imported 1 keys", "of database 0 were not asked for")
	expect(t, c.direct, "1", "GET", "odd:elsewhere")
}
