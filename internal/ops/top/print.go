package top

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/sampler"
	"github.com/quayside/tidemark/internal/model/timeline"
)

const (
	mostMissingLines = 3
	// OtherLines bounds the lines of a view's text that are not rows of its three lists.
	OtherLines = 1 + (mostMissingLines + 1) + 3*2
	// A longer key loses its middle, since keys often differ only at their ends.
	mostKeyRunes = 48
)

// String returns the view for a person to read.
func (v View) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s requests/s at %d of %d nodes, over the last %d s\n",
		figure(v.Rate), v.Nodes, v.Nodes+len(v.Missing), sampler.WindowSeconds)
	for index, missing := range v.Missing {
		if index == mostMissingLines {
			fmt.Fprintf(&text, "! So are %d more; --json lists them.\n", len(v.Missing)-index)
			break
		}
		fmt.Fprintf(&text, "! %s is left out: %s\n", missing.Node, missing.Why)
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	if len(v.Keys) > 0 {
		fmt.Fprintln(table, "\nSHARE\tREQ/S\tSHARD\tHOTTEST KEYS")
	} else if v.Rate > 0 {
		fmt.Fprintln(table, "\nNo key stands out.")
	}
	for _, key := range v.Keys {
		fmt.Fprintf(table, "%4.1f%%\t%s\t%d\t%s\n", 100*key.Share, figure(key.Rate), key.Shard, shorten(key.Key))
	}
	if len(v.Shards) > 0 {
		fmt.Fprintln(table, "\nSHARE\tREQ/S\tHOTTEST SHARDS")
	}
	for _, shard := range v.Shards {
		fmt.Fprintf(table, "%4.1f%%\t%s\t%d\n", 100*shard.Share, figure(shard.Rate), shard.Shard)
	}
	if len(v.Slow) > 0 {
		fmt.Fprintln(table, "\nMS\tAGO\tNODE\tWHERE THE TIME WENT\tSLOWEST REQUESTS")
	} else if v.Rate > 0 {
		fmt.Fprintf(table, "\nNo request took %d ms.\n", sampler.SlowAfter.Milliseconds())
	}
	for _, slow := range v.Slow {
		fmt.Fprintf(table, "%s\t%.0fs\t%s\t%s\t%s\n",
			figure(slow.Milliseconds), slow.SecondsAgo, slow.place(), slow.stages(), slow.request())
	}
	table.Flush()
	return text.String()
}

func (s Slow) place() string {
	if s.ForwardedBy != "" {
		return s.Node + " for " + s.ForwardedBy
	}
	return s.Node
}

// stages names those that took a twentieth of the time or more.
func (s Slow) stages() string {
	var parts []string
	for _, stage := range s.Stages {
		name := stage.Stage
		if name == timeline.Forwarded.String() {
			name += " to " + s.ForwardedTo
		}
		if share := stage.Milliseconds / s.Milliseconds; share >= 0.05 {
			parts = append(parts, fmt.Sprintf("%.0f%% %s", 100*share, name))
		}
	}
	return strings.Join(parts, ", ")
}

func (s Slow) request() string {
	text := s.Level + " " + cmp.Or(s.Command, "write")
	if s.Key != nil {
		text += " " + shorten(*s.Key)
	} else if s.Shard != nil {
		text += fmt.Sprintf(" (shard %d)", *s.Shard)
	}
	if s.OtherKeys > 0 {
		text += fmt.Sprintf(" and %d more", s.OtherKeys)
	}
	if s.Error != "" {
		text = string(command.Class(s.Error).Public()) + ": " + text // a node of an earlier release passes on a script's own
	}
	return text
}

func shorten(key sampler.Key) string {
	runes := []rune(key.String())
	if len(runes) <= mostKeyRunes {
		return string(runes)
	}
	return string(runes[:mostKeyRunes/2]) + "…" + string(runes[len(runes)-mostKeyRunes/2:])
}

func figure(value float64) string {
	if value > 0 && value < 10 {
		return fmt.Sprintf("%.1f", value)
	}
	return fmt.Sprintf("%.0f", value)
}
