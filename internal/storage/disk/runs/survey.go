package runs

import (
	"bytes"
	"math/rand/v2"
	"time"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// The runs above a base do not tell how much of it is garbage: a small row replaces a large one when a key is deleted.
// So the store measures that. It picks bytes of a table's files at random, and asks whether their rows still count.

// surveySamples gives a share to within about five hundredths.
const surveySamples = 64

// surveyOne surveys the table that has waited longest for it, of those that have changed.
func (s *Store) surveyOne(now time.Time) (found bool, err error) {
	chosen, wholeMerges := s.planner.chooseSurvey(s.hold, now)
	if chosen == nil {
		return false, nil
	}
	defer chosen.release()
	share, err := s.garbageShare(chosen)
	if err != nil {
		return true, TableError{chosen.Start, err}
	}
	s.planner.mutex.Lock()
	defer s.planner.mutex.Unlock()
	own := s.planner.noteOf(chosen)
	own.surveyedAt = now
	if own.wholeMerges == wholeMerges {
		own.surveyed = chosen
		own.surveyedBytes = bytesOf(chosen.runs...)
		own.garbageBytes = int64(share * float64(own.surveyedBytes))
	}
	signal(s.changed)
	return true, nil
}

// chooseSurvey returns a table that it holds, or nil.
func (p *planner) chooseSurvey(hold func() *version, now time.Time) (chosen *table, wholeMerges int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	v := hold()
	defer v.release()
	oldest := now.Add(-p.surveyInterval)
	if p.diskFull {
		oldest = now.Add(-p.surveyInterval / 8)
	}
	for _, each := range v.tables {
		own := p.noteOf(each)
		matters := v.converted(each) && each.runs[0].inputs == 0 && bytesOf(each.runs...) >= p.leastWasteBytes/4
		if matters && own.surveyed != each && !own.surveyedAt.After(oldest) {
			chosen, wholeMerges, oldest = each, own.wholeMerges, own.surveyedAt
		}
	}
	if chosen != nil {
		chosen.hold()
	}
	return chosen, wholeMerges
}

// garbageShare takes samples that are evenly spaced over the table's files.
func (s *Store) garbageShare(t *table) (float64, error) {
	stride := bytesOf(t.runs...)/surveySamples + 1
	next, dead := rand.Int64N(stride), 0
	for position, each := range t.runs {
		for f := range each.files {
			for ; next < f.size; next += stride {
				sample, err := f.sample(float64(next) / float64(f.size))
				if err != nil {
					return 0, f.blame(err)
				}
				family := hashOf(sample.name[:s.layout.Family(sample.name)])
				_, replaced, err := search(t.runs[position+1:], sample.name, &family)
				if err != nil {
					return 0, err
				}
				there := each.overlapping(only(sample.name))
				if replaced || sample.deleted || len(there) == 0 || there[0].file != f {
					dead++
				}
			}
			next -= f.size
		}
	}
	return float64(dead) / surveySamples, nil
}

// sample draws a row from the block at some fraction of the file, each in proportion to its size. It leaves out the value.
func (f *file) sample(fraction float64) (drawn row, err error) {
	index, err := f.loaded()
	if err != nil {
		return row{}, err
	}
	var blocks window
	defer blocks.release()
	number := index.blockAt(int64(fraction*float64(f.rowBytes)), &blocks.walker)
	blocks.reset(disk.Ascending, sweeping)
	blocks.cover(f, index, number, number+1)
	content, err := blocks.next()
	if err != nil {
		return row{}, err
	}
	var rows rowReader
	rows.start(content)
	leftAfter := rand.IntN(max(1, len(content)))
	for rows.next() && len(rows.rest) > leftAfter {
	}
	if rows.malformed {
		return row{}, errMalformedRow
	}
	return row{name: bytes.Clone(rows.name), deleted: rows.deleted}, nil
}
