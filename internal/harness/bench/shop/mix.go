package shop

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// Mix gives each kind of request its share of all requests. Shares are
// relative: they need not add up to 100.
type Mix map[string]float64

// DefaultMix returns the standard mix, in percent.
func DefaultMix() Mix {
	return Mix{
		"listing": 41, "views": 12, "view": 5,
		"price": 18, "cart": 12, "thread": 5.8, "cart-change": 2, "cart-clear": 0.3, "edit": 1, "message": 0.8,
		"stock": 0.9, "strong-cart": 0.3, "checkout": 0.9,
	}
}

// Set implements pflag.Value. It changes the shares that text names, from left
// to right; "all" names every one.
func (m Mix) Set(text string) error {
	for part := range strings.SplitSeq(text, ",") {
		name, number, _ := strings.Cut(part, "=")
		share, err := strconv.ParseFloat(number, 64)
		if _, known := m[name]; !known && name != "all" || err != nil || share < 0 {
			return fmt.Errorf("cannot use %q; want NAME=SHARE as in %v", part, m)
		}
		for each := range m {
			if each == name || name == "all" {
				m[each] = share
			}
		}
	}
	return nil
}

// String implements pflag.Value.
func (m Mix) String() string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(m)) {
		parts = append(parts, fmt.Sprintf("%s=%g", name, m[name]))
	}
	return strings.Join(parts, ",")
}

// Type implements pflag.Value.
func (m Mix) Type() string { return "name=share,..." }

// errand is a run of requests that belong together.
type errand struct {
	weight   float64
	requests float64
	start    func(*page)
	writes   bool
}

// plan is a mix as errands.
type plan struct {
	errands        []errand
	weight         float64 // of all errands
	errandsPerPage float64
	strongShare    float64
}

const requestsPerPage = 9

// plan makes featurePercent of all requests those of featureErrands.
func (m Mix) plan(featurePercent float64) (plan, error) {
	// Reads that follow a write come out of the share for reads of that kind.
	const readsPerMessage, rounding = 1.5, 1e-9
	cartReads := m["cart"] - m["cart-change"] - m["cart-clear"]
	threadReads := m["thread"] - readsPerMessage*m["message"]
	if min(cartReads, threadReads) < -rounding {
		return plan{}, errors.New("writes are read back, so the mix needs cart >= cart-change + cart-clear and thread >= 1.5 * message")
	}
	const reads, writes = false, true
	p := plan{errands: []errand{
		{m["listing"], 1, (*page).glanceAtListing, reads},
		{m["views"], 1, (*page).readViews, reads},
		{m["view"], 1, (*page).countView, writes},
		{m["price"] / 2, 2, (*page).comparePrice, reads},
		{m["edit"] / 2, 2, (*page).editItem, writes},
		{cartReads, 1, (*page).readCart, reads},
		{m["cart-change"], 2, (*page).changeCart, writes},
		{m["cart-clear"], 2, (*page).clearCart, writes},
		{m["strong-cart"], 1, (*page).reviewCart, reads},
		{threadReads, 1, (*page).readThread, reads},
		{m["message"] / 2, 5, (*page).askSeller, writes},
		{m["stock"], 1, (*page).readStock, reads},
		{m["checkout"] / 3, 3, (*page).checkOut, writes},
	}}
	requests := requestsOf(p.errands)
	if requests <= 0 {
		return plan{}, errors.New("the mix is empty")
	}
	if featurePercent > 0 {
		added := featureErrands()
		scale := requests * featurePercent / (100 - featurePercent) / requestsOf(added)
		for _, each := range added {
			each.weight *= scale
			p.errands = append(p.errands, each)
		}
		requests = requestsOf(p.errands)
	}
	for _, each := range p.errands {
		p.weight += each.weight
	}
	p.errandsPerPage = requestsPerPage * p.weight / requests
	p.strongShare = (m["stock"] + m["strong-cart"] + m["checkout"]) / requests
	return p, nil
}

func requestsOf(errands []errand) (requests float64) {
	for _, each := range errands {
		requests += each.weight * each.requests
	}
	return requests
}

// pageLength draws a number of errands. Rounding at random keeps the mean exact.
func (p *plan) pageLength(random *rand.Rand) int {
	return int(p.errandsPerPage*(0.5+random.Float64()) + random.Float64())
}

func (p *plan) draw(random *rand.Rand) *errand {
	for {
		left := random.Float64() * p.weight
		for index := range p.errands {
			if left -= p.errands[index].weight; left < 0 {
				return &p.errands[index]
			}
		}
	}
}
