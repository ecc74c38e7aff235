package table

import (
	"strings"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// A sorted set that serves as a queue loses members at one end, and is read from that end. Each read would pass over
// all the removed score rows, in the cache and then in the store, until a compaction. So a table remembers where its
// scans have found nothing. That changes no answer, and is not stored.

// mostVacancies bounds the keys for which a table does so. Past that it starts afresh.
const mostVacancies = 256

// vacancy is the names from start up to but not including end, among which a key has no score row.
type vacancy struct{ start, end string }

// vacantEnds has the lowest that a key's ascending scans have found, and the highest that its descending ones have.
type vacantEnds struct {
	low, high vacancy
	between   holes
}

type vacancies map[string]*vacantEnds

// narrow returns the bounds of a scan, without any vacancy that they end in.
func (v vacancies) narrow(key []byte, start, end string) (string, string) {
	ends := v[string(key)]
	if ends == nil {
		return start, end
	}
	if ends.low.start <= start {
		start = max(start, ends.low.end)
	}
	if end <= ends.high.end {
		end = min(end, ends.high.start)
	}
	return start, end
}

// of returns what is known of a key, and makes room for that if it is new.
func (v vacancies) of(key []byte) *vacantEnds {
	ends := v[string(key)]
	if ends == nil {
		if len(v) == mostVacancies {
			clear(v)
		}
		ends = new(vacantEnds)
		v[string(key)] = ends
	}
	return ends
}

// note records what a scan passed before its first row.
func (v vacancies) note(key []byte, order disk.Order, found vacancy) {
	ends := v.of(key)
	if order == disk.Ascending {
		ends.low.take(found, found.start < ends.low.start)
	} else {
		ends.high.take(found, found.end > ends.high.end)
	}
}

// take joins a vacancy that meets this one. Otherwise it keeps whichever is nearer the key's end.
func (v *vacancy) take(found vacancy, nearer bool) {
	meets := found.start <= v.end && v.start <= found.end
	if meets {
		found = vacancy{min(v.start, found.start), max(v.end, found.end)}
	}
	if found != *v && (meets || nearer || v.start >= v.end) {
		*v = vacancy{strings.Clone(found.start), strings.Clone(found.end)}
	}
}

// fill must be called for each new score row.
func (v vacancies) fill(key []byte, name string) {
	ends := v[string(key)]
	if ends == nil {
		return
	}
	ends.between.fill(name)
	if ends.low.start <= name && name < ends.low.end {
		ends.low.end = name
	}
	if ends.high.start <= name && name < ends.high.end {
		ends.high.start = name + "\x00"
	}
}
