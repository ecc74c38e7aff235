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

func (e entry) standing() standing { return standing{e[creditOffset], e[epochOffset]} }

func (a *Arena) newcomer() standing { return standing{epoch: byte(a.epoch.Load())} }

// Use notes that all of an entry's content was needed.
func (a *Arena) Use(owner Owner, key []byte) {
	hashed := a.hash(owner, key)
	defer a.index.lock(hashed).Unlock()
	if e, _ := a.find(hashed, owner, key); e != nil {
		a.reward(e)
	}
}

func (a *Arena) reward(e entry) {
	if now := byte(a.epoch.Load()); now-e[epochOffset] > 1 {
		e[creditOffset], e[epochOffset] = min(e[creditOffset]+useCredit, mostCredit), now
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
