package shop

import (
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

// featureErrands are those that Options.Features adds. Their weights are relative.
func featureErrands() []errand {
	const reads, writes = false, true
	return []errand{
		{20, 1, (*page).readItemAtOnce, reads},
		{20, 1, (*page).readFreshPrice, reads},
		{4, 3, (*page).renewLogin, writes},
		{4, 2, (*page).followThread, writes},
		{4, 2, (*page).changeWishes, writes},
		{4, 2, (*page).likeItem, writes},
		{0.5, 4, (*page).tryVoucher, writes},
	}
}

// features is what a shop remembers to check those errands.
type features struct {
	// identity is in the rankings' keys, so that this generator knows every write to them.
	identity string
	// These have an element for each item.
	likes  []atomic.Int32 // that were sent
	prices []atomic.Pointer[acknowledged]
}

func newFeatures(items int) *features {
	return &features{
		identity: strconv.FormatUint(rand.Uint64(), 36),
		likes:    make([]atomic.Int32, items),
		prices:   make([]atomic.Pointer[acknowledged], items),
	}
}

// belongings is what a shopper remembers to check those errands. Nobody else writes its keys.
type belongings struct {
	loginKey, wishesKey []byte

	login uint64 // the version, or absent
	// The login's lifetime began between these.
	loginSent, loginAnswered time.Time

	wishes uint16 // a bit for each member

	cursor   []byte
	followed []command.EntryID // the latest that the cursor has passed
}

func (p *page) belongings() *belongings {
	if p.shopper.belongings == nil {
		p.shopper.belongings = &belongings{
			loginKey: p.uniqueName(nil, "login:"), wishesKey: p.uniqueName(nil, "wishes:"), cursor: []byte("0"),
		}
	}
	return p.shopper.belongings
}

// abandonBelongings gives the shopper new keys after a write that may land at any later time.
func (p *page) abandonBelongings(inDoubt bool) {
	if inDoubt {
		p.shopper.belongings = nil
	}
}

func decimal[Number int | int64](number Number) []byte {
	return strconv.AppendInt(nil, int64(number), 10)
}
