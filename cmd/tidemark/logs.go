package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"
)

// errLogged ends a command whose failure is already in its log.
var errLogged = errors.New("see the log")

// logFlags say how a node writes its log.
type logFlags struct{ format, level string }

func (f *logFlags) addTo(command *cobra.Command) {
	command.Flags().StringVar(&f.format, "log-format", "text", "text (key=value) or json, one event to a line")
	command.Flags().StringVar(&f.level, "log-level", "info", "debug, info, warn or error")
}

func (f *logFlags) open(output io.Writer, node string) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(f.level)) != nil {
		return nil, fmt.Errorf("--log-level takes debug, info, warn or error, not %q", f.level)
	}
	switch options := (&slog.HandlerOptions{Level: level}); f.format {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)).With("node", node), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)).With("node", node), nil
	}
	return nil, fmt.Errorf("--log-format takes text or json, not %q", f.format)
}

// conclude keeps a JSON log readable by programs to its last line, which matters most.
func (f *logFlags) conclude(logger *slog.Logger, failure error) error {
	if failure == nil || f.format != "json" {
		return failure
	}
	logger.Error("stopped", "error", failure)
	return errLogged
}
