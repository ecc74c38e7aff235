package regional

import (
	"fmt"
	"testing"

	"github.com/quayside/tidemark/internal/core/evaluate"
)

// BenchmarkWidestKey times the one entry that empties the widest sorted set, when nothing of it is cached.
func BenchmarkWidestKey(b *testing.B) {
	full := servingMachine(b, us)
	full.each(b, evaluate.MaxCollectionElements/1024, func(batch string) []string {
		words := []string{"ZADD", "top"}
		for member := range 1024 {
			words = append(words, fmt.Sprint(member*7919%1000), fmt.Sprintf("%s.%-150d", batch, member))
		}
		return words
	})
	for b.Loop() {
		b.StopTimer()
		m := full.restarted(b)
		m.beginEntry()
		b.StartTimer()
		m.do(b, "DEL", "top")
	}
}
