package server

import (
	"sync"
	"sync/atomic"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/security/access"
)

var errNoSeat = command.Errorf(command.Overloaded, "this user has too many of this node's connections; close some, or use another node")

// seatsPerFreeSeat is how many connections a user may have for each that is still free. One user alone
// gets seven eighths of them, and whoever comes next gets seven eighths of the rest.
const seatsPerFreeSeat = 7

// One seat in so many is kept for admins, or a few users together could still take them all.
const seatsPerAdminSeat = 32

// seats shares a node's connections among its users. A connection keeps its seat until it has ended and its
// requests have too, even if it logs out. Otherwise it could leave requests running, and hold a place that counted against nobody.
type seats struct {
	mutex   sync.Mutex
	holders map[*pipeline]*access.User
	byName  map[string]*party
	swept   *access.Policy // the latest whose removed users have been hung up on
}

// party is one user's connections.
type party struct {
	seats   int
	resting atomic.Int64 // are sitting out rounds
}

// take seats a connection among a user's, or returns nil if they have more than their share. An admin is never refused.
func (s *seats) take(p *pipeline, user *access.User, capacity int) (joined *party) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	earlier := s.holders[p]
	staying := earlier != nil && earlier.Name() == user.Name()
	free := capacity - capacity/seatsPerAdminSeat - len(s.holders)
	if joined = s.byName[user.Name()]; joined == nil {
		joined = new(party)
	}
	if !staying && !user.Admin && joined.seats >= seatsPerFreeSeat*free {
		return nil
	}
	if s.holders == nil {
		s.holders, s.byName = map[*pipeline]*access.User{}, map[string]*party{}
	}
	s.vacate(p)
	s.holders[p], s.byName[user.Name()] = user, joined
	joined.seats++
	return joined
}

func (s *seats) leave(p *pipeline) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.vacate(p)
}

// vacate needs the mutex to be held.
func (s *seats) vacate(p *pipeline) {
	user := s.holders[p]
	if user == nil {
		return
	}
	delete(s.holders, p)
	left := s.byName[user.Name()]
	if left.seats--; left.seats == 0 {
		delete(s.byName, user.Name())
	}
}

// sweep hangs up on the users that a policy has removed, if over half of the seats are taken.
// Otherwise they find out at their next command.
func (s *seats) sweep(policy *access.Policy, capacity int) {
	var gone []*pipeline
	s.mutex.Lock()
	if s.swept != policy && len(s.holders) > capacity/2 {
		s.swept = policy
		for p, user := range s.holders {
			if policy.Renew(user) == nil {
				gone = append(gone, p)
				s.vacate(p)
			}
		}
	}
	s.mutex.Unlock()
	for _, p := range gone {
		p.abort()
	}
}
