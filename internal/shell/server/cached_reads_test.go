package server

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/security/token"
)

// cachedReader answers every read at once. One in three sees something new, and so needs a new token.
type cachedReader struct {
	backend
	reply []byte
}

func (c cachedReader) TryRead(request *command.Request, _ time.Time, buffer []byte) (command.Response, bool) {
	past := request.Past
	if past.Vector[0]%3 == 0 {
		past.Vector[1]++
	}
	return command.Response{Reply: append(buffer, c.reply...), Past: past}, true
}

// BenchmarkCachedReads is a reactor's own work: parsing, tokens and replies. Each request has another token.
func BenchmarkCachedReads(b *testing.B) {
	const depth = 32
	reply := resp.AppendBulk(nil, make([]byte, 300))
	for name, algorithm := range map[string]token.Algorithm{"HMAC": token.HMAC, "AES": token.AES} {
		b.Run(name, func(b *testing.B) {
			keys := topology.FirstTokenKeys(topology.TokenSecret{1})
			tokens := token.NewSigner("test", keys)
			tokens.SignWith(keys, algorithm)
			client := startSigning(b, Limits{}, cachedReader{describe, reply}, tokens).dial()
			var requests []byte
			for number := range hlc.Timestamp(depth) {
				text := string(tokens.Append(nil, command.Past{Vector: hlc.Vector{number}}))
				level := [...]string{"CAUSAL", "EVENTUAL"}[rand.IntN(2)]
				requests = resp.AppendCommand(requests, level, text, "GET", "listing:12345")
			}
			replies := make([]byte, depth*(len("*2\r\n")+len(reply)+len(resp.AppendBulkString(nil, tokenAt(1)))))
			b.ResetTimer()
			for range b.N / depth {
				client.Write(requests)
				if _, err := io.ReadFull(client, replies); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
