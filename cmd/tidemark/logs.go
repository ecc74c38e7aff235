package main

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/sys/logqueue"
)

// errLogged ends a command whose failure is already in its log.
var errLogged = errors.New("see the log")

// logFlags say how a node writes its log. The zero value is text, from the level info up.
type logFlags struct{ format, level string }

func (f *logFlags) addTo(command *cobra.Command) {
	command.Flags().StringVar(&f.format, "log-format", "text", "text (key=value) or json, one event to a line")
	command.Flags().StringVar(&f.level, "log-level", "info", "debug, info, warn or error")
}

// processLog is the one way to standard error for a process that serves. Nothing that it does waits for the reader.
type processLog struct {
	*slog.Logger
	queue  *logqueue.Queue
	asJSON bool
}

// open takes over standard error, and the default loggers that libraries use.
func (f *logFlags) open(attributes ...any) (*processLog, error) {
	var level slog.Level
	if f.level != "" && level.UnmarshalText([]byte(f.level)) != nil {
		return nil, fmt.Errorf("--log-level takes debug, info, warn or error, not %q", f.level)
	}
	if f.format != "" && f.format != "text" && f.format != "json" {
		return nil, fmt.Errorf("--log-format takes text or json, not %q", f.format)
	}
	log := &processLog{queue: logqueue.Stderr(), asJSON: f.format == "json"}
	options := &slog.HandlerOptions{Level: level}
	var handler slog.Handler = slog.NewTextHandler(log.queue, options)
	if log.asJSON {
		handler = slog.NewJSONHandler(log.queue, options)
	}
	log.Logger = slog.New(handler).With(attributes...)
	log.queue.OnResume(func(dropped uint64) {
		log.Warn("the log's output was too slow or failed, so lines were dropped", "lines", dropped)
	})
	slog.SetDefault(log.Logger)
	return log, nil
}

// conclude writes the last lines. It keeps a JSON log readable by programs to its end, which matters most.
func (l *processLog) conclude(failure error) error {
	defer l.queue.Flush()
	switch {
	case failure == nil:
		return nil
	case l.asJSON:
		l.Error("stopped", "error", failure)
	default:
		fmt.Fprintln(l.queue, "tidemark:", failure)
	}
	return errLogged
}
