// Package knob is scaffolding for experiments: settings that change while a node runs, and timers of stages.
package knob

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Knob is a setting.
type Knob struct {
	name  string
	usual int64
	atomic.Int64
}

// Stage is a timer.
type Stage struct {
	name    string
	mutex   sync.Mutex
	samples []time.Duration
}

var (
	mutex  sync.Mutex
	knobs  []*Knob
	stages []*Stage
	// Timing says whether stages are timed.
	Timing = os.Getenv("KNOBS") != ""
	procs  = New("PROCS", 0)
	gc     = New("GC", 0)
)

// New makes a setting.
func New(name string, usual int64) *Knob {
	k := &Knob{name: name, usual: usual}
	k.Store(usual)
	mutex.Lock()
	defer mutex.Unlock()
	knobs = append(knobs, k)
	return k
}

// Micro is the setting as microseconds.
func (k *Knob) Micro() time.Duration { return time.Duration(k.Load()) * time.Microsecond }

// On is the setting as a switch.
func (k *Knob) On() bool { return k.Load() != 0 }

// NewStage makes a timer.
func NewStage(name string) *Stage {
	s := &Stage{name: name}
	mutex.Lock()
	defer mutex.Unlock()
	stages = append(stages, s)
	return s
}

// Note takes a sample.
func (s *Stage) Note(took time.Duration) {
	if Timing {
		s.mutex.Lock()
		s.samples = append(s.samples, took)
		s.mutex.Unlock()
	}
}

func init() {
	if Timing {
		go follow()
	}
}

func follow() {
	last, label := "", "none"
	usualProcs := max(5, runtime.GOMAXPROCS(0))
	for range time.Tick(20 * time.Millisecond) {
		text, _ := os.ReadFile(os.Getenv("KNOBS"))
		if string(text) == last || len(text) == 0 {
			continue
		}
		last = string(text)
		words := strings.Fields(last)
		mutex.Lock()
		oldProcs, oldGC := procs.Load(), gc.Load()
		for _, k := range knobs {
			value := k.usual
			for _, word := range words {
				if given, ok := strings.CutPrefix(word, k.name+"="); ok {
					value, _ = strconv.ParseInt(given, 10, 64)
				}
			}
			k.Store(value)
		}
		if procs.Load() != oldProcs {
			if procs.On() {
				runtime.GOMAXPROCS(int(procs.Load()))
			} else {
				runtime.GOMAXPROCS(usualProcs)
			}
		}
		if gc.Load() != oldGC && gc.On() {
			debug.SetGCPercent(int(gc.Load()))
		}
		for _, s := range stages {
			s.mutex.Lock()
			took := s.samples
			s.samples = make([]time.Duration, 0, min(len(took)*2, 1<<15))
			s.mutex.Unlock()
			if len(took) == 0 {
				continue
			}
			var sum time.Duration
			for _, each := range took {
				sum += each
			}
			slices.Sort(took)
			fmt.Fprintln(os.Stderr, "STAGE", label, s.name, len(took), sum.Microseconds()/int64(len(took)), took[len(took)*99/100].Microseconds(), took[len(took)-1].Microseconds())
		}
		mutex.Unlock()
		label = words[0]
	}
}
