package evaluate_test

import (
	"bytes"
	"testing"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// BenchmarkCommands measures all that depends on the operation: parsing, pricing and evaluating.
func BenchmarkCommands(b *testing.B) {
	for _, c := range []struct{ setup, line string }{
		{"SET k lamp", "GET k"},
		{"HSET k a 1 b 2 c 3", "HGET k b"},
		{"HSET k a 1 b 2 c 3", "HGETALL k"},
		{"XADD k * text hello", "XREVRANGE k + - COUNT 20"},
		{"SET k lamp", "SET k rug"},
		{"HSET k a 1 b 2 c 3", "HINCRBY k b 1"},
	} {
		words := bytes.Fields([]byte(c.line))
		b.Run(string(words[0]), func(b *testing.B) {
			record := newRecord()
			writer := new(evaluate.Writer)
			parsed := new(command.Command)
			parsed.Parse(bytes.Fields([]byte(c.setup)))
			parts, _ := writer.Write(record, parsed, cell.Author{Stamp: 1})
			record.Merge(parts, hlc.Vector{})
			buffer := make([]byte, 0, 1024)
			b.ReportAllocs()
			for b.Loop() {
				parsed.Parse(words)
				if parsed.Operation.Writes() {
					evaluate.WriteCost(parsed)
					evaluate.HeldCost(record, parsed)
					writer.Write(record, parsed, cell.Author{Stamp: 2})
				} else {
					evaluate.ReadCost(record, parsed)
					evaluate.Read(buffer, record, parsed)
				}
			}
		})
	}
}
