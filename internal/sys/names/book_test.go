package names

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// nameServer answers after a delay. With no address, it fails.
type nameServer struct {
	mutex   sync.Mutex
	address string
	delay   time.Duration
	queries int
}

func (s *nameServer) set(address string, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.address = address
	s.delay = delay
}

func (s *nameServer) lookUp(context.Context, string, string) ([]netip.Addr, error) {
	s.mutex.Lock()
	s.queries++
	address := s.address
	delay := s.delay
	s.mutex.Unlock()
	time.Sleep(delay)
	if address == "" {
		return nil, errors.New("no answer")
	}
	return []netip.Addr{netip.MustParseAddr(address)}, nil
}

// expect runs on the fake clock of synctest, so its times are exact.
func expect(t *testing.T, book *Book, want string, after time.Duration) {
	t.Helper()
	began := time.Now()
	addresses, err := book.Resolve(t.Context(), "us-1.example")
	if err != nil || addresses[0].String() != want || time.Since(began) != after {
		t.Errorf("got %v, %v after %v; want %s after %v", addresses, err, time.Since(began), want, after)
	}
}

func TestOnlyTheFirstAnswerIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &nameServer{address: "127.0.0.1", delay: 5 * time.Second}
		book := NewBook(server.lookUp, nil)
		expect(t, book, "127.0.0.1", 5*time.Second)

		server.set("127.0.0.2", 5*time.Second)
		time.Sleep(time.Minute)
		expect(t, book, "127.0.0.1", patience)
		expect(t, book, "127.0.0.1", 0)
		time.Sleep(5 * time.Second)
		expect(t, book, "127.0.0.2", 0)

		server.set("", 0)
		time.Sleep(time.Minute)
		expect(t, book, "127.0.0.2", 0)
		expect(t, NewBook(server.lookUp, book.Save()), "127.0.0.2", 0)

		server.set("127.0.0.3", time.Millisecond)
		time.Sleep(time.Minute)
		expect(t, book, "127.0.0.3", time.Millisecond)
	})
}

func TestALookupOutlivesAnImpatientCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &nameServer{address: "127.0.0.1", delay: 5 * time.Second}
		book := NewBook(server.lookUp, []byte("{damaged"))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := book.Resolve(ctx, "us-1.example"); err == nil {
			t.Error("an address came from nowhere")
		}
		expect(t, book, "127.0.0.1", 4*time.Second)
	})
}

func TestRedialsDoNotFloodTheNameServer(t *testing.T) {
	for _, address := range []string{"127.0.0.1", ""} {
		synctest.Test(t, func(t *testing.T) {
			server := &nameServer{address: address}
			book := NewBook(server.lookUp, nil)
			for range 500 {
				if _, err := book.Resolve(t.Context(), "us-1.example"); (err != nil) != (address == "") {
					t.Fatalf("the server says %q, and the error is %v", address, err)
				}
				time.Sleep(20 * time.Millisecond)
			}
			if server.queries != 10 {
				t.Errorf("%d queries in ten seconds", server.queries)
			}
		})
	}
}
