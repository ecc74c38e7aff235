package runs

import (
	"sync"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/direct"
)

// searcher is one call of SearchLater, and the store as that reads it. It steps aside for all but a search of runs.
type searcher struct {
	store  *Store
	task   *direct.Task
	search func(disk.Reader)
	done   [1]func()
	job    func(*direct.Task) // is run, made once
}

var searchers sync.Pool

// SearchLater is for disk.SearchLater.
func (s *Store) SearchLater(search func(disk.Reader), done func()) {
	if !direct.HasTasks() || len(s.current.Load().tables) == 0 {
		disk.SearchApart(s, s, search, done)
		return
	}
	next, _ := searchers.Get().(*searcher)
	if next == nil {
		next = new(searcher)
		next.job = next.run
	}
	next.store, next.search, next.done[0] = s, search, done
	s.searching.Add(1)
	direct.Start(next.job)
}

func (r *searcher) run(task *direct.Task) {
	s := r.store
	r.task = task
	r.search(r)
	s.options.Complete(r.done[:])
	*r = searcher{job: r.job}
	searchers.Put(r)
	s.searching.Done()
}

func (r *searcher) Get(key []byte) ([]byte, bool) {
	r.task.StepAside()
	return r.store.Get(key)
}

func (r *searcher) Scan(span disk.Span, order disk.Order, visit func(key, value []byte) bool) {
	r.task.StepAside()
	r.store.Scan(span, order, visit)
}

func (r *searcher) ScanFamily(span disk.Span, mostBytes int, visit func(key, value []byte) bool) (small bool) {
	return r.store.scanFamily(r.task, span, mostBytes, visit)
}
