package porting

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
)

const everyType = `{"key":"lines:count","type":"string","deadline":4102444800123,"value":"7"}
{"key":{"base64":"bGluZXM6/w=="},"type":"string","value":{"base64":"/gA="}}
{"key":"lines:é \"<\n","type":"string","value":""}
{"key":"lines:cart","type":"hash","deadline":4102444800123,"value":[["hat","1"],[{"base64":"/w=="},"\u0000"]]}
{"key":"lines:tags","type":"set","deadline":4102444800123,"value":["","red",{"base64":"/w=="}]}
{"key":"lines:ranks","type":"zset","value":[["ann","1.5"],["bob","-inf"]]}
`

func stringLine(key, value string) string {
	return fmt.Sprintf(`{"key":%q,"type":"string","value":%q}`+"\n", key, value)
}

func (c cluster) testLinesComeBackTheSame(t *testing.T) {
	const expired = `{"key":"lines:old","type":"hash","deadline":1000000000000,"value":[["f","v"]]}`
	c.run(t, "\ufeff"+everyType+"\r\n{\"key\":\n"+expired, "import", "-").
		failed(t, "not one whole object", "1 had expired, and 1 could not")
	expectLines(t, c.run(t, "", "export", "--prefix", "lines:", "--region", "ap").succeeded(t), everyType)

	id := do(t, c.direct, "XADD", "lines:chat", "*", "says", "hi", "says", "\xff")
	chat := fmt.Sprintf(`{"key":"lines:chat","type":"stream","value":[{"id":%q,"fields":%s}]}`+"\n",
		id, `["says","hi","says",{"base64":"/w=="}]`)
	file := filepath.Join(t.TempDir(), "keys.jsonl")
	c.run(t, "", "export", "--prefix", "lines:", file).succeeded(t)
	c.run(t, "", "export", file).failed(t, "exists")
	saved, err := os.ReadFile(file)
	must(t, err)
	expectLines(t, string(saved), everyType+chat)

	want := content(t, c.direct, "lines:chat")
	for range 2 { // the second import must not be taken for a repeat of the first
		do(t, c.direct, "DEL", "lines:chat")
		c.run(t, "", "import", file).succeeded(t, "imported 1 keys")
		got := content(t, c.direct, "lines:chat")
		if got != want {
			t.Errorf("the stream has %s, want %s", got, want)
		}
	}
}

func (c cluster) testExistingKeys(t *testing.T) {
	lines := ""
	export := []string{"export"}
	for _, prefix := range []string{"existing:", strongPrefix + "existing:"} {
		export = append(export, "--prefix", prefix)
		lines += strings.ReplaceAll(`{"key":"@value","type":"string","value":"new"}
{"key":"@timed","type":"string","value":"1"}
{"key":"@part","type":"hash","value":[["a","1"],["b","2"]]}
{"key":"@other","type":"hash","value":[["a","1"]]}
{"key":"@typed","type":"hash","value":[["a","1"]]}
{"key":"@same","type":"string","value":"1"}
`, "@", prefix)
		for _, write := range [][]any{
			{"SET", prefix + "value", "old"}, {"SET", prefix + "timed", 1, "PXAT", farOff}, {"SET", prefix + "same", 1},
			{"HSET", prefix + "part", "a", 1}, {"HSET", prefix + "other", "z", 1}, {"XADD", prefix + "typed", "*", "a", 1},
		} {
			do(t, c.direct, append([]any{"STRONG", "-", "TIMEOUT", 60000}, write...)...)
		}
	}
	before := c.run(t, "", export...).succeeded(t)
	c.run(t, lines, "import", "-").failed(t, `part": the cluster has it`, "2 were there already", "10 could not")
	expectLines(t, c.run(t, "", export...).succeeded(t), before)
	c.run(t, lines, "import", "-", "--replace").succeeded(t, "imported 10 keys")
	expectLines(t, c.run(t, "", export...).succeeded(t), lines)
	repeats := stringLine("twice", "a") + stringLine("twice", "b")
	c.run(t, repeats, "import", "-").failed(t, "imported 1 keys", `"twice"`)
	expect(t, c.direct, "a", "GET", "twice")
	c.run(t, repeats+repeats, "import", "-", "--replace").succeeded(t, "imported 3 keys")
	expect(t, c.direct, "b", "GET", "twice")
}

// addUser returns a folder, and the arguments with which a tool that runs there reads standard input as that user.
func (c cluster) addUser(t *testing.T, name string, rights ...string) (folder string, arguments []string) {
	folder = t.TempDir()
	password := start(t, folder, "", append([]string{"user", "add", name, "--config", c.path("tidemark.toml")}, rights...)...).succeeded(t)
	must(t, os.WriteFile(filepath.Join(folder, "password"), []byte(password), 0o600))
	c.run(t, "", "reload").succeeded(t)
	return folder, []string{"-", "--addr", c.address, "--ca", c.path("certs/ca.pem"), "--user", name, "--password-file=password"}
}

func (c cluster) testRights(t *testing.T) {
	folder, asAnn := c.addUser(t, "ann", "--read", "ann:", "--write", "ann:", "--read", "shown:", "--level", "eventual")
	lines := stringLine("ann:1", "v") + stringLine("shown:1", "v") + stringLine("hidden:1", "v")
	start(t, folder, lines, append([]string{"import"}, asAnn...)...).
		failed(t, `"shown:1": the cluster refused a write: NOPERM`, `"hidden:1": a read was refused: "NOPERM`)
	expect(t, c.direct, "[v <nil> <nil>]", "MGET", "ann:1", "shown:1", "hidden:1")
	start(t, folder, "", append([]string{"export"}, asAnn...)...).failed(t, "admin right")
}

// The import judges a key's size before it writes, and must draw the line just where a node does.
func (c cluster) testTheLargestKeys(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes 32 MiB")
	}
	// These are what a node counts for each element besides its value.
	for kind, overhead := range map[string]int{"hash": 18, "stream": 39} {
		key := "largest:" + kind
		value := strings.Repeat("v", command.MaxValueBytes-overhead)
		line := func(extra string) string {
			var elements []string
			for name := 'a'; len(elements) < 16; name++ {
				element := fmt.Sprintf(`["%c","%s%s"]`, name, value, extra)
				if kind == "stream" {
					element = `{"fields":` + element + `}`
				}
				elements = append(elements, element)
				extra = ""
			}
			return fmt.Sprintf(`{"key":%q,"type":%q,"value":[%s]}`, key, kind, strings.Join(elements, ","))
		}
		c.run(t, line("v"), "import", "-").failed(t, "it is too large", "in 0 writes")
		c.run(t, line(""), "import", "-").succeeded(t, "imported 1 keys")
		if kind == "hash" && c.direct.HSet(t.Context(), key, "a", value+"v").Err() == nil {
			t.Error("a node takes the hash that the import refused")
		}
		do(t, c.direct, "CAUSAL", "-", "TIMEOUT", 60000, "DEL", key)
	}
}

func (c cluster) testTheLargestSortedSet(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes 16 MiB")
	}
	const memberBytes, overhead = 1024, 65
	var members []string
	for number := range command.MaxCollectionBytes / memberBytes {
		members = append(members, fmt.Sprintf(`["%0*d","1"]`, memberBytes-overhead, number))
	}
	line := `{"key":"largest:ranks","type":"zset","value":[` + strings.Join(members, ",") + `]}`
	c.run(t, strings.Replace(line, "0", "00", 1), "import", "-").failed(t, "it is too large", "in 0 writes")
	c.run(t, line, "import", "-").succeeded(t, "imported 1 keys")
	if c.direct.Do(t.Context(), "ZADD", "largest:ranks", 1, "").Err() == nil {
		t.Error("a node has room for more")
	}
}

func (c cluster) testOpenReservationsAreNamed(t *testing.T) {
	for _, key := range []string{"stock:open", "stock:sold"} {
		do(t, c.direct, "SET", key, 10, "NX")
		do(t, c.direct, "RESERVE", key, "first", 3, "PX", 3600_000)
	}
	do(t, c.direct, "RESERVE", "stock:open", "second", 1, "PX", 3600_000)
	do(t, c.direct, "CONFIRM", "stock:sold", "first")
	lines := c.run(t, "", "export", "--prefix", "stock:").failed(t, `"stock:open": its open reservations`, "(1 in all)")
	expectLines(t, lines, stringLine("stock:open", "6")+stringLine("stock:sold", "7"))

	counts := stringLine("stock:open", "10") + stringLine("stock:sold", "10") + stringLine("{stock:open}beside", "10")
	c.run(t, counts, "import", "-", "--replace").failed(t, `"stock:open": the cluster has open reservations`, "imported 2 keys")
	folder, asBo := c.addUser(t, "bo", "--read", "*", "--write", "*")
	start(t, folder, counts, append([]string{"import", "--replace"}, asBo...)...).failed(t, `"stock:open": its shard has open`)
	for _, other := range []string{stringLine("stock:open", "sold out"), `{"key":"stock:open","type":"hash","value":[["f","v"]]}`} {
		c.run(t, other, "import", "-", "--replace").failed(t, `"stock:open": the cluster has open reservations`)
	}
	expect(t, c.direct, "6", "GET", "stock:open")
	do(t, c.direct, "STRONG", "-", "TIMEOUT", 60000, "DEL", "stock:open")
	c.run(t, counts, "import", "-").failed(t, `"stock:open": the cluster has open reservations`)
}

func (c cluster) testAnExpiredKeyReplacesToo(t *testing.T) {
	lines := ""
	for _, key := range []string{"outdated", strongPrefix + "outdated"} {
		do(t, c.direct, "STRONG", "-", "TIMEOUT", 60000, "HSET", key, "f", "old")
		lines += `{"key":"` + key + `","type":"hash","deadline":1000000000000,"value":[["f","v"]]}` + "\n"
	}
	c.run(t, lines, "import", "-").failed(t, "and 2 could not")
	expect(t, c.direct, "2", "EXISTS", "outdated", strongPrefix+"outdated")
	c.run(t, lines, "import", "-", "--replace").succeeded(t, "2 had expired")
	expect(t, c.direct, "0", "EXISTS", "outdated", strongPrefix+"outdated")
}
