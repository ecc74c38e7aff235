package arena

// Credit decides what is evicted. An entry starts with none, uses earn it, and laps in which space
// is short spend it. Uses that come close together count as one, so a key that is
// written, read back and never wanted again goes before one that is wanted every minute.
const (
	useCredit  = 4
	mostCredit = 32
	dead       = 0xff

	epochsInLap = 32
	// tinyBytes is the size up to which evicting an entry frees too little to be worth a read of the disk.
	tinyBytes = 256
)

// standing is an entry's credit, and the epoch in which it last earned some.
type standing struct{ credit, epoch byte }

const epochShift, keySizeShift = 8, 16

// with returns an entry's first word.
func (s standing) with(keySize int) uint32 {
	return uint32(s.credit) | uint32(s.epoch)<<epochShift | uint32(keySize)<<keySizeShift
}

func (e entry) standing() standing {
	word := e.firstWord().Load()
	return standing{byte(word), byte(word >> epochShift)}
}

func (e entry) setStanding(s standing) { e.firstWord().Store(s.with(e.keyEnd() - headerSize)) }

func (a *Arena) newcomer() standing { return standing{epoch: byte(a.epoch.Load())} }

// Use notes that all of an entry's content was needed. It is only for the goroutine that changes the arena.
func (a *Arena) Use(owner Owner, key []byte) {
	if e := a.look(owner, key).entry; e != nil {
		a.reward(e)
	}
}

// reward may race with another, and the two then count as one. It cannot race with the entry's death: a reader holds the mutex.
func (a *Arena) reward(e entry) {
	if now, held := byte(a.epoch.Load()), e.standing(); now-held.epoch > 1 {
		e.setStanding(standing{min(held.credit+useCredit, mostCredit), now})
	}
}

// aged spends credit faster when the arena is so full that laps free hardly anything.
func (a *Arena) aged(credit byte) byte {
	if a.live > a.budget/8*7 {
		return credit / 4
	}
	return credit - 1
}

// spares reports whether an entry is tiny, while such entries are not what fills the arena.
func (a *Arena) spares(e entry) bool { return len(e) <= tinyBytes && a.liveTiny < a.budget/4 }

// count adds an entry to the totals if sign is 1, or takes it out if -1.
func (a *Arena) count(e entry, sign int) {
	if a.live += sign * len(e); len(e) <= tinyBytes {
		a.liveTiny += sign * len(e)
	}
	if sign > 0 {
		if a.added += len(e); a.added > a.budget/epochsInLap {
			a.added = 0
			a.epoch.Add(1)
		}
	}
}
