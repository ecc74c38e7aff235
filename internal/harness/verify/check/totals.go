package check

import "slices"

// checkFieldCount bounds how many of the fields that a reply is about can have had a value.
func (j *judgement) checkFieldCount() {
	read, view := j.read, j.read.view
	written, possible, certain := map[string]bool{}, map[string]bool{}, map[string]bool{}
	evidence := []*attempt{read}
	for _, w := range read.key.writes {
		counted := !view.oneField || w.field == view.field
		if !counted || w.effect != assign || w == read.write || !w.possibleFor(read) {
			continue
		}
		written[w.field] = true
		if later := j.replacerOf(w); later != nil {
			evidence = append(evidence, later.attempts...)
			continue
		}
		possible[w.field] = true
		if slices.Contains(j.required, w) && len(j.removersOf(w)) == 0 {
			certain[w.field] = true
			evidence = append(evidence, w.attempts...)
		}
	}
	switch found := int(view.total); {
	case found > len(written):
		j.violate(Written, just(read), "#%d finds %d values, but only %d can have been written",
			read.ID, found, len(written))
	case found > len(possible), found < len(certain) && !view.orMore:
		j.violate(j.promise, just(evidence...),
			"#%d finds %d values, but the writes that it must reflect leave %d to %d",
			read.ID, found, len(certain), len(possible))
	}
}

// checkTotal bounds a count, or a Redis stream's length, that does not name its parts.
func (j *judgement) checkTotal() {
	read, total := j.read, j.read.view.total
	var least, most, certain int64
	onlyGrows := true
	for _, w := range read.key.writes {
		amount := w.share()
		onlyGrows = onlyGrows && amount >= 0
		if w == read.write || slices.Contains(j.required, w) {
			certain += amount
		} else if w.possibleFor(read) {
			least, most = least+min(amount, 0), most+max(amount, 0)
		}
	}
	switch {
	case total > certain+most && onlyGrows:
		j.violate(Written, just(read), "#%d shows %d, but the writes that could have taken effect come to %d",
			read.ID, total, certain+most)
	case total < certain+least || total > certain+most:
		j.violate(j.promise, just(read),
			"#%d shows %d, but the %d writes that it must reflect put it between %d and %d",
			read.ID, total, len(j.required), certain+least, certain+most)
	case onlyGrows:
		j.checkTotalHasNotFallen(total)
	}
	if read.carried || read.key.hasBare {
		read.key.totals = append(read.key.totals, read)
	}
}

// checkTotalHasNotFallen holds a total that only grows to the earlier ones in the reader's past.
func (j *judgement) checkTotalHasNotFallen(total int64) {
	for _, earlier := range j.read.key.totals {
		inPast := earlier.carried && (j.read.Final || j.known.has(earlier))
		if !inPast && !j.read.follows(earlier) {
			continue
		}
		if rest := total - j.addedSince(earlier); rest < earlier.view.total-j.destroyedSince(earlier) {
			j.violate(j.promise, func() []*attempt { return trail(j.read, earlier) },
				"#%d goes back to %d from the %d of #%d", j.read.ID, rest, earlier.view.total, earlier.ID)
			return
		}
	}
}

// share returns what a write adds to a count, or to a Redis stream's length.
func (w *write) share() int64 {
	if w.key.kind == redisStream {
		return 1
	}
	return w.amount
}

// destroyedSince returns how much of an earlier total can have been destroyed before this reply.
func (j *judgement) destroyedSince(earlier *attempt) (total int64) {
	for _, w := range j.read.key.writes {
		if w.possibleAt(earlier) && !w.outlasts(j.read) {
			total += w.share()
		}
	}
	return total
}

// addedSince returns how much of its total the reply owes to writes that an earlier one cannot have included.
func (j *judgement) addedSince(earlier *attempt) (total int64) {
	for _, w := range j.read.key.writes {
		included := j.read.view.shows(w)
		if j.read.view.totalOnly {
			included = w == j.read.write || slices.Contains(j.required, w)
		}
		if included && !w.possibleBy(earlier.Return) {
			total += w.share()
		}
	}
	return total
}
