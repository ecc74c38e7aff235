package service

import (
	"testing"
	"testing/synctest"
	"time"
)

// A session has no image from its Watch until its Freeze, which waits for every other shard.
func TestASessionLastsForAsLongAsItIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, request := &Service{sessions: map[sessionID]*session{}}, Message{Session: 7}
		isOpen := func() bool {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return s.sessions[idOf(request)] != nil
		}
		if _, err := s.open(idOf(request)); err != nil {
			t.Fatal(err)
		}
		for range 10 {
			time.Sleep(AbandonAfter / 2)
			_, _ = s.lookUp(request)
		}
		if !isOpen() {
			t.Error("the session was dropped while it was being renewed")
		}
		time.Sleep(AbandonAfter + time.Second)
		if isOpen() {
			t.Error("the session outlived its tool")
		}
	})
}
