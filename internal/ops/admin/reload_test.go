package admin

import (
	"fmt"
	"testing"
)

func TestReloadComparesWhatEachNodeLoaded(t *testing.T) {
	members := []Member{{Name: "a"}, {Name: "b"}}
	old, changed := Files{"users": "1"}, Files{"users": "2"}
	for _, c := range []struct {
		loaded []Files
		own    Files
		want   string
	}{
		{[]Files{changed, changed}, changed, "<nil>"},
		{[]Files{old, old}, changed, "a: users differs from yours\nb: users differs from yours"},
		{[]Files{changed, old}, changed, "b: users differs from yours"},
		{[]Files{changed, old}, nil, "b: users differs from a's"},
		{[]Files{old, old}, nil, "<nil>"},
		{[]Files{nil, old}, changed, "b: users differs from yours"},
	} {
		if got := fmt.Sprint(CheckLoaded(members, c.loaded, []Files{c.own, c.own})); got != c.want {
			t.Errorf("%+v gave %q", c, got)
		}
	}
}
