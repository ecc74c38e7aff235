package admin

import (
	"strings"
	"testing"
)

func TestUndeclaredDisksAreWarnedOfAndCostNoHealth(t *testing.T) {
	for _, example := range []struct {
		declared [4]bool // of us-1, us-2, eu-1 and ap-1
		local    bool
		want     string
	}{
		{declared: [4]bool{true, true, true, true}},
		{local: true},
		{declared: [4]bool{true, false, true, false}, want: "Warning: `local_disk` is not set for us-2, ap-1. If two such machines"},
		{want: "Warning: No disk is declared local. If two such machines"},
	} {
		answers := healthy()
		for index, answer := range answers {
			answer.Report.Rack, answer.Report.LocalDisk, answer.Report.Local = answer.Name, example.declared[index], example.local
		}
		overview := Summarize(answers)
		var text strings.Builder
		overview.Print(&text)
		if !overview.Healthy || len(overview.Warnings) != min(len(example.want), 1) || !strings.Contains(text.String(), example.want) {
			t.Errorf("%+v gives:\n%s", example, &text)
		}
	}
}
