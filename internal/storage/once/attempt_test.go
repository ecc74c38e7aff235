package once

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

func attemptAt(t *testing.T, request command.Request, line string) *Attempt {
	t.Helper()
	parsed, err := command.Parse(bytes.Fields([]byte(line)))
	if err != nil {
		t.Fatal(line, err)
	}
	request.Command, request.Once = parsed, []byte("id")
	var user wire.Writer
	EncodeUser(&user, &request, version.Fourth)
	attempt := new(Attempt)
	attempt.Decode(wire.NewReader(user.Bytes), request.Once, &request.Command)
	return attempt
}

func TestOnlyTheSameCommandFromTheSameUserGetsTheFirstReply(t *testing.T) {
	lines := []string{
		"SET k a", "SET k b", "SET k a NX", "SET k a XX", "SET k a GET", "SET k a IFEQ b", "SET k a KEEPTTL",
		"SET k a PX 5", "SET k a PX 6", "SET k a PXAT 5", "DEL k", "PERSIST k", "EXPIRE k 5", "INCRBY k 1", "DECRBY k 1",
		"INCREX k BYINT 1 UBOUND 5", "INCREX k BYINT 1 UBOUND 6", "HSET k a bc", "HSET k ab c", "HDEL k a", "SADD k a",
		"SREM k a", "XADD k * a bc", "XDEL k 1-1", "XDEL k 1-2", "XTRIM k MAXLEN 1", "XTRIM k MINID 1", "XTRIM k MINID 2",
		"ZADD k 1 a", "ZADD k 2 a", "ZREMRANGEBYSCORE k 1 2", "ZREMRANGEBYSCORE k (1 2",
		"RESERVE k a 1 PX 5000", "RESERVE k a 2 PX 5000", "RESERVE k a 1 PX 6000", "CONFIRM k a", "RELEASE k a",
	}
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() command.Request {
		return command.Request{
			User: []string{"", "ann"}[random.IntN(2)], Level: command.Level(random.IntN(2)), Timeout: time.Duration(random.Int()),
		}
	}
	for pair := range 10 * len(lines) * len(lines) {
		firstLine, nextLine := lines[pair%len(lines)], lines[pair/len(lines)%len(lines)]
		first, next := draw(), draw()
		reply, settled := attemptAt(t, next, nextLine).Meet(attemptAt(t, first, firstLine).Receipt([]byte("+first")))
		sameUser, sameLine := first.User == next.User, firstLine == nextLine
		if settled != (sameUser || sameLine) || (string(reply) == "+first") != (sameUser && sameLine) {
			t.Fatalf("after %q from %q, %q from %q got %q", firstLine, first.User, nextLine, next.User, reply)
		}
	}
}

// A release that hashed a command otherwise would refuse its repeats after an upgrade.
func TestAReceiptKeepsItsForm(t *testing.T) {
	name, kept := attemptAt(t, command.Request{User: "ann"}, "SET k value PX 5").Receipt([]byte("+OK"))
	if got := fmt.Sprintf("%x %x", name, kept); got != "036964 03616e6ec82f6f69ad771b792b4f4b" {
		t.Errorf("the receipt is %s", got)
	}
}
