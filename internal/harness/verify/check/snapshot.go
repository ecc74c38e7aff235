package check

// The keys of a causal MGET are recorded as one GET each. Each is owed all that the writes which any of them shows
// depended on.

// snapshot is the GETs of one MGET.
type snapshot struct {
	reads   []*attempt
	decoded bool
	known   past
}

func (c *checker) groupSnapshots() {
	groups := map[int]*snapshot{}
	for _, a := range c.attempts {
		if a.Snapshot == 0 || !a.Answered() {
			continue
		}
		if groups[a.Snapshot] == nil {
			groups[a.Snapshot] = new(snapshot)
		}
		a.snapshot = groups[a.Snapshot]
		a.snapshot.reads = append(a.snapshot.reads, a)
	}
}

// decodeTogether gives all the reads their views, before any is judged.
func (c *checker) decodeTogether(s *snapshot) {
	if s.decoded {
		return
	}
	s.decoded = true
	for _, read := range s.reads {
		read.view = c.decode(read)
		if read.view == nil {
			continue
		}
		for _, w := range read.view.shown {
			w.fixPast(read.Return)
		}
		s.known = c.newJudgement(read).known
	}
}
