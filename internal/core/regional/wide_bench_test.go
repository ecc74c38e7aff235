package regional

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// widestKey returns a machine whose key top is a sorted set at the limit.
func widestKey(t testing.TB) *Machine {
	m := servingMachine(t, us)
	m.each(t, evaluate.MaxCollectionElements/1024, func(batch string) []string {
		words := []string{"ZADD", "top"}
		for member := range 1024 {
			words = append(words, fmt.Sprint(member*7919%1000), fmt.Sprintf("%s.%-150d", batch, member))
		}
		return words
	})
	return m
}

func (m *Machine) markTop() {
	m.beginEntry()
	m.Apply(Cover(m.clock+1e6, hlc.Vector{}))
	m.Apply(Lapse(hlc.Max, []byte("top")))
}

// reclaimTop is what the keeper does once the horizon has passed the key.
func (m *Machine) reclaimTop() {
	m.beginEntry()
	m.reclaimKey(m.Record([]byte("top")), []byte("top"), hlc.Max)
}

// BenchmarkWidestKey times the longest entries that a key can cause, once its rows have been fetched.
func BenchmarkWidestKey(b *testing.B) {
	full := widestKey(b)
	timeEntry := func(name string, apply func(*Machine)) {
		header := full.saveNow()
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				m := New(us, table.NewCache(512<<20, table.Secrets{}, nil), time.Minute)
				if err := m.Restore(full.data.space, header); err != nil {
					b.Fatal(err)
				}
				store := m.data.space.Reader.(*memory.Store)
				record := m.Record([]byte("top"))
				record.AvoidDisk()
				record.MissElements()
				record.ExpectMissed(store)
				store.Sync(store.Unsynced())
				m.beginEntry()
				b.StartTimer()
				apply(m)
			}
		})
	}
	timeEntry("DEL", func(m *Machine) { m.do(b, "DEL", "top") })
	full.do(b, "PEXPIRE", "top", "1")
	timeEntry("mark", (*Machine).markTop)
	full.markTop()
	timeEntry("reclaim", (*Machine).reclaimTop)
}
