// Package names keeps a slow or dead name server from holding up a node.
//
// A Book remembers each host's last good addresses. It looks a host up again when it is asked for, in the background
// and at a bounded rate, and goes on with what it remembers if the answer is late or is a failure. An address that
// is out of date does no harm, since peers check each other's names when they connect.
package names

import (
	"context"
	"encoding/json"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// lookupInterval is the least time from one lookup of a host to the next.
	lookupInterval = time.Second
	// patience is how long a lookup is waited for, from its start, when there is an earlier answer to go on with.
	patience = 200 * time.Millisecond
	// lookupTimeout leaves the resolver time to try each of its three servers twice.
	lookupTimeout = 35 * time.Second
)

// LookupFunc is net.Resolver.LookupNetIP.
type LookupFunc func(ctx context.Context, network, host string) ([]netip.Addr, error)

// Book is safe for concurrent use. It has an entry for each host that it was asked for or has loaded.
type Book struct {
	lookup  LookupFunc
	changed chan struct{}

	mutex   sync.Mutex
	known   map[string][]netip.Addr
	lookups map[string]*lookup // the latest for each host
}

type lookup struct {
	began time.Time
	done  chan struct{}
	// These are set under the book's mutex, before done is closed.
	ended time.Time
	err   error
}

// NewBook returns a book that starts with what Save gave earlier. Anything else counts as empty.
func NewBook(lookUp LookupFunc, saved []byte) *Book {
	book := &Book{lookup: lookUp, changed: make(chan struct{}, 1), lookups: map[string]*lookup{}}
	err := json.Unmarshal(saved, &book.known)
	if err != nil || book.known == nil {
		book.known = map[string][]netip.Addr{}
	}
	return book
}

// Save encodes all that the book knows.
func (b *Book) Save() []byte {
	b.mutex.Lock()
	known := maps.Clone(b.known)
	b.mutex.Unlock()
	encoded, _ := json.Marshal(known) // plain data cannot fail
	return encoded
}

// Changed receives a value when there is something new to save.
func (b *Book) Changed() <-chan struct{} { return b.changed }

// Resolve returns at least one address of a host. It waits for the name server only if it has never had an answer.
func (b *Book) Resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	return b.resolve(ctx, host, patience)
}

// ResolveAfresh is Resolve for a caller that has found the remembered addresses wrong, and would rather wait.
func (b *Book) ResolveAfresh(ctx context.Context, host string) ([]netip.Addr, error) {
	return b.resolve(ctx, host, lookupTimeout)
}

func (b *Book) resolve(ctx context.Context, host string, wait time.Duration) ([]netip.Addr, error) {
	literal, err := netip.ParseAddr(host)
	if err == nil {
		return []netip.Addr{literal}, nil
	}
	latest := b.refresh(host)
	var impatient <-chan time.Time
	if len(b.recall(host)) > 0 {
		impatient = time.After(wait - time.Since(latest.began))
	}
	select {
	case <-latest.done:
	case <-impatient:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	addresses := b.recall(host)
	if len(addresses) == 0 {
		return nil, latest.err
	}
	return addresses, nil
}

func (b *Book) recall(host string) []netip.Addr {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.known[host]
}

// refresh returns the latest lookup of a host, having started one if that is due.
func (b *Book) refresh(host string) *lookup {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	latest := b.lookups[host]
	if latest != nil && (latest.ended.IsZero() || time.Since(latest.ended) < lookupInterval) {
		return latest
	}
	latest = &lookup{began: time.Now(), done: make(chan struct{})}
	b.lookups[host] = latest
	go b.run(host, latest)
	return latest
}

// run outlives whoever asked, so that a caller with a short timeout has the answer at its next try.
func (b *Book) run(host string, started *lookup) {
	defer close(started.done)
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	addresses, err := b.lookup(ctx, "ip", host)
	for index, address := range addresses {
		addresses[index] = address.Unmap()
	}
	// A fixed order, with IPv4 first, keeps a server that rotates its answers from looking like a change.
	slices.SortFunc(addresses, netip.Addr.Compare)

	b.mutex.Lock()
	defer b.mutex.Unlock()
	started.ended = time.Now()
	started.err = err
	if err != nil || slices.Equal(addresses, b.known[host]) {
		return
	}
	b.known[host] = addresses
	select {
	case b.changed <- struct{}{}:
	default:
	}
}
