package server

import "sync/atomic"

const (
	// allowanceBytes is what a connection may hold without drawing on the
	// pool, so that ordinary requests go on while others have emptied it.
	allowanceBytes = 32 << 10
	// loanBytes is the unit of borrowing, which keeps most requests off the shared counter.
	loanBytes = 32 << 10
)

// pool is the memory that all connections share.
type pool struct{ free atomic.Int64 }

func (p *pool) take(bytes int) bool {
	for {
		free := p.free.Load()
		if free < int64(bytes) {
			return false
		}
		if p.free.CompareAndSwap(free, free-int64(bytes)) {
			return true
		}
	}
}

// account counts the memory that one connection holds.
type account struct {
	pool           *pool
	held, borrowed int
}

// charge adds to what is held, unless the pool cannot cover it.
func (a *account) charge(bytes int) bool {
	if loan := loanFor(a.held + bytes); loan > a.borrowed {
		if !a.pool.take(loan - a.borrowed) {
			return false
		}
		a.borrowed = loan
	}
	a.held += bytes
	return true
}

func (a *account) refund(bytes int) {
	a.held -= bytes
	if loan := loanFor(a.held); loan < a.borrowed {
		a.pool.free.Add(int64(a.borrowed - loan))
		a.borrowed = loan
	}
}

func loanFor(held int) int {
	return (max(held-allowanceBytes, 0) + loanBytes - 1) / loanBytes * loanBytes
}
