package transfer_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

type countedView struct {
	disk.View
	open *int
}

func (v countedView) Close() { *v.open-- }

// valueOf gives the first and the last row of each hundred a value that must go in pieces.
func valueOf(name string) []byte {
	if strings.HasSuffix(name, "00") || strings.HasSuffix(name, "99") {
		return []byte(strings.Repeat(name, 5000))
	}
	return []byte("value")
}

func put(store *memory.Store, key string) {
	batch := new(disk.Batch)
	batch.Put([]byte(key), valueOf(key[1:]))
	store.Write(batch, nil)
}

func TestACopyIsExactDespiteLossRepeatsAndLaterWrites(t *testing.T) {
	random, store, clock := rand.New(rand.NewPCG(1, 0)), memory.New(), new(hlc.Clock)
	var got, want []string
	for number := range 200 {
		want = append(want, fmt.Sprintf("%03d", number))
		for _, prefix := range []string{"a", "b", "c"} {
			put(store, prefix+want[number])
		}
	}
	var inFlight []func()
	carry := func(encode func(*wire.Writer), deliver func(*wire.Reader)) {
		var w wire.Writer
		encode(&w)
		for range []int{0, 1, 1, 1, 2, 2}[random.IntN(6)] {
			inFlight = slices.Insert(inFlight, random.IntN(len(inFlight)+1), func() { deliver(wire.NewReader(w.Bytes)) })
		}
	}
	var pull *transfer.Pull
	done := false
	receive := func(r *wire.Reader) {
		if page := transfer.DecodePage(r); pull.Accept(&page) {
			transfer.EachRow(page.Rows, func(name, value []byte) {
				if got = append(got, string(name)); !slices.Equal(value, valueOf(string(name))) {
					t.Errorf("row %s has another value", name)
				}
			})
			if put(store, "blater"); len(page.Next) > 0 {
				pull.Continue()
			}
			done = len(page.Next) == 0
		}
	}
	source := transfer.Source{
		Clock: clock, Store: store, PageBytes: 50,
		Freeze: func(ready func(transfer.Frozen)) { ready(transfer.Frozen{View: store.Freeze(), Prefix: []byte("b")}) },
		Send:   func(_ topology.NodeID, page transfer.Page) { carry(page.Encode, receive) },
	}
	pull = transfer.Start(1, clock, func(request transfer.Request) {
		carry(request.Encode, func(r *wire.Reader) { source.Serve(0, transfer.DecodeRequest(r)) })
	})
	for !done && pull.Tick() {
		clock.Advance(clock.Elapsed() + 10*time.Millisecond)
		store.Sync(random.IntN(store.Unsynced() + 1))
		if source.Tick(); len(inFlight) > 0 {
			next := inFlight[0]
			inFlight = inFlight[1:]
			next()
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("copied %v", got)
	}
}

func TestViewsAreBoundedAndBothEndsGiveUp(t *testing.T) {
	store, clock, open := memory.New(), new(hlc.Clock), 0
	source := transfer.Source{Clock: clock, Store: store, Send: func(topology.NodeID, transfer.Page) {}, Freeze: func(ready func(transfer.Frozen)) {
		open++
		ready(transfer.Frozen{View: countedView{memory.New().Freeze(), &open}, Prefix: []byte("b")})
	}}
	var pull *transfer.Pull
	for session := range uint64(100) {
		pull = transfer.Start(session, clock, func(request transfer.Request) { source.Serve(topology.NodeID(session/2), request) })
	}
	if store.Sync(store.Unsynced()); open == 0 || open > 10 {
		t.Errorf("%d views are open", open)
	}
	clock.Advance(time.Minute)
	if source.Tick(); open != 0 || source.Busy() || pull.Tick() {
		t.Errorf("after a minute's silence %d views are open, or the receiver still waits", open)
	}
}

func TestPagesOfTwoMomentsAreNotMixed(t *testing.T) {
	store, clock, freezes := memory.New(), new(hlc.Clock), byte(0)
	put(store, "b1")
	put(store, "b2")
	var latest transfer.Page
	source := transfer.Source{
		Clock: clock, Store: store, PageBytes: 1, Send: func(_ topology.NodeID, page transfer.Page) { latest = page },
		Freeze: func(ready func(transfer.Frozen)) {
			freezes++
			ready(transfer.Frozen{View: store.Freeze(), Prefix: []byte("b"), Header: []byte{freezes}})
		},
	}
	serve := func(request transfer.Request) {
		for source.Serve(0, request); store.Unsynced() > 0; {
			store.Sync(1)
		}
	}
	pull := transfer.Start(2, clock, serve)
	if !pull.Accept(&latest) {
		t.Fatal("the first page was refused")
	}
	// The opening requests of an earlier copy, and then of this one, come again.
	serve(transfer.Request{Session: 1, Opens: true})
	serve(transfer.Request{Session: 2, Opens: true})
	if pull.Continue(); pull.Accept(&latest) || pull.Tick() {
		t.Error("the copy goes on with a page of another moment")
	}
}

func TestTheNextPageIsReadBeforeItIsAskedFor(t *testing.T) {
	store, open, sent := memory.New(), 1, 0
	for _, key := range []string{"b1", "b2", "b3"} {
		put(store, key)
	}
	source := transfer.Source{
		Clock: new(hlc.Clock), Store: store, PageBytes: 1, Send: func(topology.NodeID, transfer.Page) { sent++ },
		Freeze: func(ready func(transfer.Frozen)) {
			ready(transfer.Frozen{View: countedView{store.Freeze(), &open}, Prefix: []byte("b")})
		},
	}
	for source.Serve(0, transfer.Request{Opens: true}); store.Unsynced() > 0; {
		store.Sync(1)
	}
	if source.Serve(0, transfer.Request{From: []byte("2")}); sent != 2 {
		t.Errorf("%d pages were sent", sent)
	}
	if source.Close(); open != 1 {
		t.Error("the view was closed under a read")
	}
	if store.Sync(1); open != 0 {
		t.Error("the view outlasts its read")
	}
}

// The stalls come at every page, so patience that grew only with the copy's age would never be enough.
func TestACopyOutlastsAStallAtEitherEndButNotAHang(t *testing.T) {
	for name, row := range map[string]struct {
		source, receiver time.Duration
		ends             bool
	}{
		"the source stalls":   {source: 15 * time.Second, ends: true},
		"the receiver stalls": {receiver: 15 * time.Second, ends: true},
		"the source hangs":    {source: time.Minute},
		"the receiver hangs":  {receiver: time.Minute},
	} {
		store, clock := memory.New(), new(hlc.Clock)
		for _, key := range []string{"b1", "b2", "b3"} {
			put(store, key)
		}
		store.Sync(store.Unsynced())
		var pages []transfer.Page
		source := transfer.Source{
			Clock: clock, Store: store, PageBytes: 1, Send: func(_ topology.NodeID, page transfer.Page) { pages = append(pages, page) },
			Freeze: func(ready func(transfer.Frozen)) { ready(transfer.Frozen{View: store.Freeze(), Prefix: []byte("b")}) },
		}
		pull := transfer.Start(1, clock, func(request transfer.Request) { source.Serve(0, request) })
		ended, writing, readAt, writtenAt := false, false, row.source, time.Duration(0)
		for now := time.Duration(0); !ended && pull.Tick(); now += 100 * time.Millisecond {
			clock.Advance(now)
			if source.Tick(); now >= readAt {
				store.Sync(store.Unsynced())
				readAt = now + row.source
			}
			for ; len(pages) > 0; pages = pages[1:] {
				if pull.Accept(&pages[0]) {
					ended, writing, writtenAt = len(pages[0].Next) == 0, true, now+row.receiver
				}
			}
			if writing && !ended && now >= writtenAt {
				writing = false
				pull.Continue()
			}
		}
		if ended != row.ends {
			t.Errorf("when %s, the copy has ended after %v: %v", name, clock.Elapsed(), ended)
		}
	}
}

func TestTheLargestRowGoesInSmallFrames(t *testing.T) {
	const pageBytes = 1 << 20
	store, clock, batch, row := memory.New(), new(hlc.Clock), new(disk.Batch), make([]byte, command.MaxLoggedBytes)
	rand.NewChaCha8([32]byte{}).Read(row)
	batch.Put([]byte("b1"), row)
	store.Write(batch, nil)
	var latest transfer.Page
	source := transfer.Source{
		Clock: clock, Store: store, PageBytes: pageBytes, Send: func(_ topology.NodeID, page transfer.Page) { latest = page },
		Freeze: func(ready func(transfer.Frozen)) { ready(transfer.Frozen{View: store.Freeze(), Prefix: []byte("b")}) },
	}
	pull := transfer.Start(1, clock, func(request transfer.Request) {
		for source.Serve(0, request); store.Unsynced() > 0; {
			store.Sync(1)
		}
	})
	for range len(row) / pageBytes {
		page := latest
		if len(page.Rows) > 4*pageBytes {
			t.Fatalf("a frame has %d MiB", len(page.Rows)>>20)
		}
		if pull.Accept(&page) {
			transfer.EachRow(page.Rows, func(_, value []byte) {
				if bytes.Equal(value, row) {
					row = nil
				}
			})
			break
		}
	}
	if row != nil {
		t.Error("the row did not arrive as it was")
	}
}
