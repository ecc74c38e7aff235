package client

import (
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/security/token"
)

// In a cut, a request that waits for its token must neither hold up one that does not, nor share its budget.
func TestEventualRequestsGoByTheirTokenOnlyIfTheyWaitForIt(t *testing.T) {
	const secondRegion = 0b010
	signer := token.NewSigner("test", topology.FirstTokenKeys(topology.TokenSecret{1}))
	abroad := string(signer.Append(nil, command.Past{Vector: hlc.Vector{5, 7}, Complete: secondRegion}))
	for want, names := range map[uint8]string{
		secondRegion:     "SET DEL HSET HDEL XDEL XTRIM PEXPIRE PERSIST GETEX SREM ZADD ZREM ZREMRANGEBYSCORE unlink INCRBY HINCRBY XADD SADD ZINCRBY incr",
		token.Everywhere: "GET XFOLLOW SCAN",
	} {
		for name := range strings.FieldsSeq(names) {
			r := request{level: Eventual, token: abroad, words: []string{name, "key"}, once: "id"}
			if name == "GET" || name == "XFOLLOW" || name == "SCAN" {
				r.once = ""
			}
			if got := r.atHomeIn(); got != want {
				t.Errorf("%s is at home in %03b, and not in %03b", name, got, want)
			}
		}
	}
}
