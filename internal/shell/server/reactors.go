package server

import (
	"runtime"
	"slices"
	"sync"

	"github.com/quayside/tidemark/internal/sys/reactor"
)

// ReactorsFor returns how many reactors suit a node with so many cores. Each has rounds of its own, which cost the
// same however few requests share them, so a small node has one.
func ReactorsFor(cores int) int {
	const coresPerReactor, most = 4, 16
	return min(max(cores/coresPerReactor, 1), most)
}

// reactors shares a server's connections among its reactors. A connection stays with the one that it joins.
type reactors struct {
	all   []*reactor.Reactor
	stops []func()

	mutex  sync.Mutex
	joined []int // how many connections each has
}

func startReactors(count int) *reactors {
	r := &reactors{joined: make([]int, count)}
	helpers := runtime.GOMAXPROCS(0) / 2 / count
	for range count {
		next := reactor.New()
		r.all = append(r.all, next)
		r.stops = append(r.stops, sync.OnceFunc(next.Start(helpers)))
	}
	return r
}

// Usage says how much each of the server's reactors has worked.
func (s *Server) Usage() (each []reactor.Usage) {
	for _, next := range s.reactors.all {
		each = append(each, next.Usage())
	}
	return each
}

// join returns the reactor that has the fewest connections.
func (r *reactors) join() *reactor.Reactor {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	chosen := slices.Index(r.joined, slices.Min(r.joined))
	r.joined[chosen]++
	return r.all[chosen]
}

func (r *reactors) leave(left *reactor.Reactor) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.joined[slices.Index(r.all, left)]--
}

func (r *reactors) stop() {
	for _, stop := range r.stops {
		stop()
	}
}
