package admin

import (
	"slices"
	"syscall"
	"testing"
)

func TestARefusedConnectionShowsAStoppedNodeOnlyInARegionThatAnswers(t *testing.T) {
	answering := func(name string) Answer {
		return Answer{Member: Member{Name: name, Region: name[:2]}, Report: &Report{}}
	}
	refusing := func(name string) Answer {
		return Answer{Member: Member{Name: name, Region: name[:2]}, Error: syscall.ECONNREFUSED.Error()}
	}
	got := mayBeServing([]Answer{
		answering("us-1"), answering("us-2"), refusing("us-3"),
		answering("eu-1"), refusing("eu-2"), refusing("eu-3"),
		refusing("ap-1"), refusing("ap-2"), refusing("ap-3"),
	})
	if want := []string{"eu-2", "eu-3", "ap-1", "ap-2", "ap-3"}; !slices.Equal(got, want) {
		t.Errorf("these may be serving: %v; want %v", got, want)
	}
}
