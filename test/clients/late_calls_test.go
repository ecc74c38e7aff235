package clients

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
)

// A site answers the paths /late and /streaming in these steps. It uses the session for streams in the second.
//
//  1. It starts a write to the key "held", and reads "arrived", which a node answers once it has that write.
//  2. It sends "begun" as the start of its body. The node then answers the write.
//  3. It waits for that write, writes "key", and reads it. It adds each outcome to the body: OK, or the error's first word.
func refusesCallsThatNoCookieCanCarry(t *testing.T, d *driver) {
	for _, name := range d.interfaces() {
		for path, want := range map[string]string{"late": "begun UNKNOWN ERR ERR, 0 ran", "streaming": "begun OK OK OK, 2 ran"} {
			t.Run(name+"-"+path, func(t *testing.T) {
				arrived, begun := make(chan struct{}), make(chan struct{})
				noteArrival := sync.OnceFunc(func() { close(arrived) })
				var lateCalls sync.Map // by command, since a slow call may be sent again
				var ran atomic.Int64
				r := startRegion(t, func(q request) string {
					switch q.words[1] {
					case "held":
						noteArrival()
						<-begun
					case "arrived":
						<-arrived
					default:
						if _, repeated := lateCalls.LoadOrStore(q.words[0], true); !repeated {
							ran.Add(1)
						}
					}
					return succeed(q)
				})
				port := valueOf[int](r.connect(t, d).with(order{Options: options{Interface: name}}).ask("serve"))
				response, err := (&http.Client{Timeout: visitTimeout}).Get(fmt.Sprintf("http://127.0.0.1:%d/%s", port, path))
				close(begun)
				must(t, err)
				defer response.Body.Close()
				body, err := io.ReadAll(response.Body)
				must(t, err)
				if got := fmt.Sprintf("%s, %d ran", body, ran.Load()); got != want {
					t.Errorf("got %q, and not %q", got, want)
				}
			})
		}
	}
}
