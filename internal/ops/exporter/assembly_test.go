package exporter

import (
	"bufio"
	"fmt"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/record"
	"github.com/quayside/tidemark/internal/storage/table"
)

func TestAKeyWithAHiddenTypeIsWrittenAndNamed(t *testing.T) {
	const value, field, member = "", table.Fields + "teapot", table.Members + "x"
	for _, c := range []struct {
		cells         []string
		shown, hidden string
	}{
		{[]string{value}, "string", ""},
		{[]string{field}, "hash", ""},
		{[]string{value, field}, "hash", "the string that"},
		{[]string{field, member}, "set", "the hash that"},
		{[]string{value, field, member}, "set", "the string and hash that"},
	} {
		var lines, log strings.Builder
		report := &record.Report{Log: func(format string, arguments ...any) { fmt.Fprintf(&log, format, arguments...) }}
		r := &run{Export: Export{Report: report}, out: bufio.NewWriter(&lines), current: assembly{key: "cart"}}
		r.current.add(archive.DeadlineItem([]byte("cart"), 1e15))
		for _, name := range c.cells {
			r.current.add(archive.Item{Name: []byte(name), Value: []byte("1")})
		}
		if r.writeCurrent() != nil || r.out.Flush() != nil || !strings.Contains(lines.String(), `"type":"`+c.shown+`"`) {
			t.Errorf("%q gave %q; want a %s", c.cells, &lines, c.shown)
		}
		if named := report.Named.Load() == 1; named != (c.hidden != "") || !strings.Contains(log.String(), c.hidden) {
			t.Errorf("%q had this named: %q; want %q", c.cells, &log, c.hidden)
		}
	}
}
