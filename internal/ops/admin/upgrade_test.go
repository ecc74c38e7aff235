package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/topology"
)

func TestStatusSaysWhereAnUpgradeStands(t *testing.T) {
	earlier, later := topology.Support{Newest: 2, Floor: 2}, topology.Support{Newest: 3, Floor: 2}
	floored := topology.Support{Newest: 3, Floor: 3}
	for _, c := range []struct {
		first, second topology.Support
		want          string
	}{
		{earlier, earlier, "[] []"},
		{later, earlier, "[] []"},
		{later, later, "[] [{Version 2 is active, and every node that answers can run version 3."},
		{floored, later, "[] [{The upgrade to version 3 is unfinished."},
		{floored, earlier, "[{The cluster needs version 3, which node-1 cannot run."},
	} {
		var o Overview
		for index, support := range []topology.Support{c.first, c.second} {
			report := &Report{Support: support}
			report.ActiveVersion = 2
			o.Nodes = append(o.Nodes, Answer{Member: Member{Name: fmt.Sprint("node-", index)}, Report: report})
		}
		o.findVersions()
		if got := fmt.Sprint(o.Problems, o.Warnings); !strings.HasPrefix(got, c.want) {
			t.Errorf("%+v and %+v gave %s", c.first, c.second, got)
		}
	}
}

func TestNoVersionBecomesActiveBesideABacklog(t *testing.T) {
	for behind, want := range map[int64]string{200: "<nil>", 2 * WorryingLagMilliseconds: "must first catch up"} {
		trailing := &Report{}
		trailing.Ready, trailing.BehindMilliseconds = true, map[string]int64{"us": behind}
		err := checkInStep([]Answer{{Member: Member{Region: "us"}, Report: &Report{}}, {Member: Member{Region: "eu"}, Report: trailing}})
		if !strings.HasSuffix(fmt.Sprint(err), want) {
			t.Errorf("%d ms behind gave %v", behind, err)
		}
	}
}
