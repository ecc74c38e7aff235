package pebblestore

import "sync"

// readPool runs reads on a few lasting goroutines. A new goroutine for each read
// would have to grow its stack to Pebble's depth every time.
type readPool struct {
	most     func() int
	complete func(callbacks []func())
	running  sync.WaitGroup

	mutex   sync.Mutex
	waiting []laterRead
	// idle has the channel on which each idle goroutine waits. The last has the warmest stack.
	idle    []chan laterRead
	started int
	closing bool
}

type laterRead struct{ read, done func() }

// ReadLater implements disk.Store. Its callers bound how many wait.
func (s *Store) ReadLater(read, done func()) { s.reads.add(laterRead{read, done}) }

// ScanLater is for disk.ScanLater.
func (s *Store) ScanLater(read, done func()) { s.scans.add(laterRead{read, done}) }

func (p *readPool) add(next laterRead) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case len(p.idle) > 0:
		last := len(p.idle) - 1
		p.idle[last] <- next
		p.idle = p.idle[:last]
	case p.started < p.most():
		p.started++
		p.running.Go(func() { p.work(next) })
	default:
		p.waiting = append(p.waiting, next)
	}
}

func (p *readPool) work(next laterRead) {
	inbox := make(chan laterRead, 1)
	callbacks := make([]func(), 1)
	for next.read != nil {
		next.read()
		callbacks[0] = next.done
		p.complete(callbacks)
		callbacks[0] = nil
		p.offer(inbox)
		next = <-inbox
	}
}

// offer sees to it that inbox gets the next read, or an empty one once the pool is closing and none waits.
func (p *readPool) offer(inbox chan laterRead) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case len(p.waiting) > 0:
		inbox <- p.waiting[0]
		p.waiting[0] = laterRead{}
		p.waiting = p.waiting[1:]
	case p.closing:
		p.started--
		close(inbox)
	default:
		p.idle = append(p.idle, inbox)
	}
}

// close returns once every read has ended.
func (p *readPool) close() {
	p.mutex.Lock()
	p.closing = true
	for _, inbox := range p.idle {
		p.started--
		close(inbox)
	}
	p.idle = nil
	p.mutex.Unlock()
	p.running.Wait()
}
