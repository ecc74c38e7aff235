// Package console owns the web page that shows a cluster live, and the JSON behind it.
//
// The nodes are asked only while someone is looking, and no more often however
// many are. The page can change nothing unless it is given a Sandbox.
package console

import (
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"

	"github.com/quayside/tidemark/internal/ops/admin"
)

//go:embed page
var files embed.FS

// Config is what a console is built from.
type Config struct {
	Members func() []admin.Member
	// Sandbox is nil except in a local cluster.
	Sandbox Sandbox
	// Keyless leaves out the hottest keys and the slowest requests, which only an admin may ask for.
	Keyless bool
}

type console struct {
	Config
	watcher watcher
}

// New returns the page and all that it calls. It must be served behind Guard.
func New(config Config) http.Handler {
	c := &console{Config: config, watcher: watcher{keyless: config.Keyless}}
	page, _ := fs.Sub(files, "page")
	routes := http.NewServeMux()
	routes.Handle("GET /", http.FileServerFS(page))
	routes.HandleFunc("GET /api/cluster", c.cluster)
	routes.HandleFunc("GET /api/shards", c.shards)
	if c.Sandbox != nil {
		routes.HandleFunc("POST /api/cut/{region}", c.cut)
		routes.HandleFunc("POST /api/heal", func(http.ResponseWriter, *http.Request) { c.Sandbox.Heal() })
		routes.HandleFunc("POST /api/requests", c.requests)
	}
	return routes
}

func (c *console) cluster(reply http.ResponseWriter, request *http.Request) {
	seen := c.watcher.look(request.Context(), c.Members)
	seen.Keyless = c.Keyless
	if c.Sandbox != nil {
		seen.Sandbox, seen.Cuts = true, c.Sandbox.Cuts()
	}
	writeJSON(reply, seen)
}

func (c *console) shards(reply http.ResponseWriter, request *http.Request) {
	writeJSON(reply, c.watcher.look(request.Context(), c.Members).shards)
}

func writeJSON(reply http.ResponseWriter, value any) {
	reply.Header().Set("Content-Type", "application/json")
	json.NewEncoder(reply).Encode(value)
}
