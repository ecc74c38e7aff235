package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/model/topology"
)

// The node under test is 0. Node 1 shares its region, and 2 and 3 are in the others.
var nodes = []topology.Node{{Region: 0}, {Region: 0}, {Region: 1}, {Region: 2}}

const forever = 1000 * time.Hour

type rig struct {
	*Injector
	supervisor *Board // a second mapping, as in the supervisor's process
	receive    func(topology.NodeID, [][]byte)
	release    func() time.Duration
	delivered  chan string
}

func newRig(t *testing.T) *rig {
	file, err := NewBoardFile(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var boards [2]*Board
	for index := range boards {
		if boards[index], err = MapBoard(file); err != nil {
			t.Fatal(err)
		}
	}
	r := &rig{Injector: NewInjector(boards[0], nodes, 0), supervisor: boards[1], delivered: make(chan string, 10_000)}
	r.receive, r.release = r.Delay(func(_ topology.NodeID, frames [][]byte) {
		for _, frame := range frames {
			r.delivered <- string(frame[:min(len(frame), 40)])
		}
	})
	return r
}

func (r *rig) send(from topology.NodeID, text string) { r.receive(from, [][]byte{[]byte(text)}) }

func (r *rig) next(t *testing.T) string {
	t.Helper()
	for wait := r.release(); len(r.delivered) == 0; wait = r.release() {
		if wait > forever {
			t.Fatal("nothing was delivered")
		}
		time.Sleep(wait)
	}
	return <-r.delivered
}

func (r *rig) releaseAll() {
	for wait := r.release(); wait < forever; wait = r.release() {
		time.Sleep(wait)
	}
}

func TestFramesAreNeverEarly(t *testing.T) {
	r := newRig(t)
	r.supervisor.SetRoundTrip(1, 0, 40*time.Millisecond)
	r.supervisor.Lag(0, 10*time.Millisecond)
	for from, want := range map[topology.NodeID]time.Duration{1: 10 * time.Millisecond, 2: 30 * time.Millisecond} {
		for range 5 {
			sent := time.Now()
			r.send(from, "frame")
			if r.next(t); time.Since(sent) < want {
				t.Errorf("a frame from %d took %v, want at least %v", from, time.Since(sent), want)
			}
		}
	}
}

func TestHealFreesLaggedFramesInOrder(t *testing.T) {
	r := newRig(t)
	r.supervisor.Lag(0, forever)
	for number := range 5000 {
		if number == 2500 {
			r.supervisor.Heal()
		}
		r.send(1, fmt.Sprint(number))
	}
	for number := range 5000 {
		if got := r.next(t); got != fmt.Sprint(number) {
			t.Fatalf("frame %s came in place of %d", got, number)
		}
	}
}

func TestACutTakesFramesInFlight(t *testing.T) {
	r := newRig(t)
	r.supervisor.Lag(0, forever)
	r.send(2, "in flight")
	r.supervisor.Cut(1, 0)
	r.send(2, "during the cut")
	r.supervisor.Lag(0, 0)
	r.releaseAll()
	r.supervisor.Heal()
	r.send(2, "after")
	if got := r.next(t); got != "after" {
		t.Errorf("%q crossed the cut", got)
	}
}

func TestFaultsTouchOnlyWhatTheyName(t *testing.T) {
	r := newRig(t)
	for _, fault := range []struct {
		apply   func(*Board)
		reaches [3]bool
	}{
		{func(b *Board) { b.Cut(0, 2) }, [3]bool{true, true, false}},
		{func(b *Board) { b.Cut(1, 2) }, [3]bool{true, true, true}},
		{func(b *Board) { b.Sever(2, 0) }, [3]bool{true, false, true}},
		{func(b *Board) { b.Sever(0, 1) }, [3]bool{false, true, true}},
		{func(b *Board) { b.Sever(1, 2) }, [3]bool{true, true, true}},
		{func(b *Board) { b.Isolate(1) }, [3]bool{false, true, true}},
		{func(b *Board) { b.Isolate(0) }, [3]bool{}},
		{func(b *Board) { b.Skew(1, time.Hour) }, [3]bool{true, true, true}},
	} {
		r.supervisor.Heal()
		fault.apply(r.supervisor)
		if got := [3]bool{r.Reaches(1), r.Reaches(2), r.Reaches(3)}; got != fault.reaches || r.Skew() != 0 {
			t.Errorf("reaches %v with skew %v, want %v", got, r.Skew(), fault.reaches)
		}
	}
}

func TestHeldFramesAreBounded(t *testing.T) {
	r := newRig(t)
	r.supervisor.Lag(0, forever)
	frame := make([]byte, 1<<20)
	for range 10 * maxHeldBytes >> 20 {
		r.receive(2, [][]byte{frame})
	}
	r.supervisor.Heal()
	r.releaseAll()
	if kept := len(r.delivered); kept != maxHeldBytes>>20 {
		t.Errorf("%d MiB were kept, want %d", kept, maxHeldBytes>>20)
	}
}

func TestAHangHoldsUpEveryKindOfFile(t *testing.T) {
	const category = vfs.WriteCategoryUnspecified
	for kind, open := range map[string]func(files vfs.FS, old string) (vfs.File, error){
		"created":  func(files vfs.FS, old string) (vfs.File, error) { return files.Create(old+".new", category) },
		"reopened": func(files vfs.FS, old string) (vfs.File, error) { return files.OpenReadWrite(old, category) },
		"reused": func(files vfs.FS, old string) (vfs.File, error) {
			return files.ReuseForWrite(old, old+".new", category)
		},
	} {
		r, old := newRig(t), filepath.Join(t.TempDir(), "old")
		os.WriteFile(old, nil, 0o600)
		file, err := open(r.Files(), old)
		if err != nil {
			t.Fatal(err)
		}
		r.supervisor.Hang(0)
		written := make(chan struct{})
		go func() {
			file.Write([]byte("entry"))
			close(written)
		}()
		select {
		case <-written:
			t.Errorf("a write to a %s file went through a hung disk", kind)
		case <-time.After(10 * longestWait):
		}
		r.supervisor.Heal()
		<-written
		file.Close()
	}
}
