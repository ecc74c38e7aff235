package interop

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/harness/dev"
)

var (
	exampleLine = regexp.MustCompile(`(?m)^(us|eu|ap)> (.*?) +→ (.*)$`)
	exampleWord = regexp.MustCompile(`"[^"]*"|\S+`)
	// statedReply matches the start of a description that gives one exact reply.
	statedReply = regexp.MustCompile(`^(OK|placed|ship-\d+|cup 4 teapot 1|-?\d+(?: -?\d+)?)(?:$|;|, (?:and|since|so|once) |, or nil)`)
	namedToken  = regexp.MustCompile(`and token (\w)`)
)

// Every write that has a level is sent a second time under its id, as after a lost reply: a strong one in another region.
func TestTheModellingExamplesGiveTheirRepliesThoughEachWriteIsRepeated(t *testing.T) {
	page, err := os.ReadFile("../../docs/modelling.md")
	if err != nil {
		t.Fatal(err)
	}
	nodes := startCluster(t, dev.Options{NodesPerRegion: 1, RoundTrips: nearby}).addresses
	send := func(region string, words []any) (reply, token string) {
		client := redis.NewClient(&redis.Options{Addr: nodes[region+"-1"], Protocol: 2, ReadTimeout: patience, MaxRetries: -1})
		defer client.Close()
		value, err := client.Do(t.Context(), words...).Result()
		if err != nil {
			t.Fatalf("%s> %v gave %v", region, words, err)
		}
		if both, is := value.([]any); is && (words[0] == "STRONG" || words[0] == "CAUSAL" || words[0] == "EVENTUAL") {
			value, token = both[0], both[1].(string)
		}
		return strings.Trim(render(value), "[]"), token
	}
	tokens, checked := map[string]string{"-": "-"}, 0
	for number, line := range exampleLine.FindAllStringSubmatch(string(page), -1) {
		region, description := line[1], line[3]
		var words []any
		for _, word := range exampleWord.FindAllString(line[2], -1) {
			words = append(words, strings.Trim(word, `"`))
		}
		level := words[0]
		levelled := level == "STRONG" || level == "CAUSAL" || level == "EVENTUAL"
		writes := levelled && !regexp.MustCompile(`GET|RESERVED|XFOLLOW`).MatchString(words[2].(string))
		if levelled {
			words[1] = tokens[words[1].(string)]
		}
		if writes {
			words = append([]any{level, words[1], "ONCE", "example-" + strconv.Itoa(number)}, words[2:]...)
		}
		stated := statedReply.FindStringSubmatch(description)
		reply, token := send(region, words)
		if level == "EVENTUAL" && !writes && stated != nil {
			eventually(t, line[0], func() bool { reply, _ = send(region, words); return reply == stated[1] })
		}
		if level == "STRONG" {
			region = map[string]string{"us": "eu", "eu": "ap", "ap": "us"}[region]
		}
		if writes {
			if again, _ := send(region, words); again != reply {
				t.Errorf("%s\ngave %s, and its repeat %s", line[0], reply, again)
			}
		}
		if name := namedToken.FindStringSubmatch(description); name != nil {
			tokens[name[1]] = token
		}
		if stated != nil {
			if checked++; reply != stated[1] {
				t.Errorf("%s\ngave %s", line[0], reply)
			}
		}
	}
	if checked < 30 {
		t.Errorf("only %d replies were checked", checked)
	}
}
