package server

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/security/access"
)

func TestNoScriptOfAUserWithNoKeysIsLogged(t *testing.T) {
	for active, want := range map[version.Number]string{version.Fifth: "(error) NOPERM…", version.Sixth: "[false]"} {
		saysIfLogged := backend(func(call Call) {
			call.Done(command.Response{Reply: fmt.Appendf(nil, "*1\r\n*1\r\n+%v\r\n", call.Request.Operation.Writes())})
		})
		activate := func(layout *topology.Map) { layout.Gate.Active = active }
		g := &guarded{harness: startWith(t, Config{Backend: saysIfLogged, Tokens: signer}, activate), passwords: map[string]string{}}
		users := access.Users{}
		g.passwords["metrics"], _ = users.Add("metrics", access.Rights{Monitor: true})
		g.config.Guard.Enforce(&access.Policy{Users: users})
		inArray := strings.Replace(want, "[false]", "[[false]]", 1)
		g.dialAs("metrics").script("EVAL s 0", want, "EVAL_RO s 0", want, "ATOMIC 3 EVAL s 0", inArray, "MULTI", "OK", "EVAL s 0", "QUEUED", "EXEC", inArray)
	}
}

func TestManyLoadsCompileEachScriptOnceAndOneAtATime(t *testing.T) {
	const scripts = 5
	var shelf scriptShelf
	var compiled, compiling atomic.Int32
	check := func([]byte) error {
		compiled.Add(1)
		defer compiling.Add(-1)
		if compiling.Add(1) > 1 {
			t.Error("two scripts were compiled at once")
		}
		runtime.Gosched()
		return nil
	}
	shelf.keep([]byte("return 0")) // as by EVAL, which does not check it
	var loads sync.WaitGroup
	for index := range 200 {
		loads.Go(func() { shelf.load(fmt.Append(nil, "return ", index%scripts), check) })
	}
	loads.Wait()
	if compiled.Load() != scripts {
		t.Errorf("%d scripts were compiled %d times", scripts, compiled.Load())
	}
}
