// Package monitor owns a node's admin address, which speaks HTTP:
//
//	/healthz        200 unless the node has stalled
//	/readyz         200 if it should be sent causal and eventual requests; ?level=strong asks for all three
//	/metrics        for Prometheus
//	/debug/pprof/   Go's profiles
//	/               the console
//
// Where the node has users, metrics need one, the console needs the right to monitor, and profiles need an admin.
// It does nothing until it is asked, and nothing here changes the node.
package monitor

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/shell/console"
	"github.com/quayside/tidemark/internal/shell/metrics"
)

const (
	mostHeaderBytes = 16 << 10
	readTimeout     = 10 * time.Second
	// idleTimeout outlasts the usual pause between scrapes. It also bounds a reply, besides a profile's own length.
	idleTimeout = 70 * time.Second
)

// Config is what a monitor is built from.
type Config struct {
	Address string // as configured, perhaps with a host name
	Report  func() admin.Report
	// Console is for admins, and KeylessConsole for users who may only monitor.
	Console, KeylessConsole http.Handler
	Gate                    Gate
	Logger                  *slog.Logger
	Callers                 int // bounds the connections; the default is MostCallers
}

// Serve answers on listener until stop is called.
func Serve(listener net.Listener, config Config) (stop func() error) {
	server := &http.Server{
		Handler: config.routes(), MaxHeaderBytes: mostHeaderBytes,
		ReadTimeout: readTimeout, WriteTimeout: idleTimeout, IdleTimeout: idleTimeout,
		ConnContext: withCaller, ConnState: renewAllowance,
		ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug), // strangers must not fill the log
	}
	listener = newListener(listener, cmp.Or(config.Callers, MostCallers))
	if keyring := config.Gate.Keyring; keyring != nil {
		listener = tls.NewListener(listener, keyring.ForClients())
	}
	go server.Serve(listener)
	return server.Close
}

func (c Config) routes() http.Handler {
	profiles := http.NewServeMux()
	profiles.HandleFunc("/debug/pprof/", pprof.Index)
	profiles.HandleFunc("/debug/pprof/cmdline", pprof.Cmdline)
	profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)

	routes := http.NewServeMux()
	checks := &probes{report: c.Report}
	routes.HandleFunc("GET /healthz", checks.health)
	routes.HandleFunc("GET /readyz", checks.readiness)
	routes.Handle("GET /metrics", c.Gate.Users(metrics.Handler(c.Report)))
	routes.Handle("/debug/pprof/", console.Guard(c.Address, c.Gate.Admins(profiles)))
	routes.Handle("/", console.Guard(c.Address, c.Gate.Monitors(c.Console, c.KeylessConsole)))
	return routes
}
