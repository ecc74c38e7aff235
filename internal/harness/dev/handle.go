package dev

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"github.com/quayside/tidemark/internal/ops/admin"
)

// Node is an entry of cluster.json.
type Node struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	Addr   string `json:"addr"` // for clients
	PID    int    `json:"pid"`  // 0 when stopped
	Data   string `json:"data"`
	Debug  string `json:"debug"` // the admin address: /metrics, /debug/pprof/ and the rest
}

type listing struct {
	Nodes []Node `json:"nodes"`
}

// Handle reaches a local cluster from any process. It is safe for concurrent use.
type Handle struct{ dir string }

// Open returns a handle on the cluster whose folder is dir.
func Open(dir string) (*Handle, error) {
	handle := &Handle{dir}
	if _, err := handle.Nodes(); err != nil {
		return nil, err
	}
	return handle, nil
}

// Dir returns the cluster's folder.
func (h *Handle) Dir() string { return h.dir }

// Nodes lists the nodes as they are now: us-1 first, region by region.
func (h *Handle) Nodes() ([]Node, error) {
	var listed listing
	err := h.read(clusterFile, &listed)
	return listed.Nodes, err
}

// Members lists the nodes for package admin.
func (h *Handle) Members() ([]admin.Member, error) {
	nodes, err := h.Nodes()
	members := make([]admin.Member, len(nodes))
	for index, node := range nodes {
		members[index] = admin.Member{Name: node.Name, Region: node.Region, Address: node.Addr}
	}
	return members, err
}

// Fault takes the words of `tidemark fault`, and returns once that fault is in
// force. A fault that has been asked for goes ahead even if ctx ends.
func (h *Handle) Fault(ctx context.Context, words ...string) error {
	var control controlPoint
	if err := h.read(controlFile, &control); err != nil {
		return err
	}
	body, err := json.Marshal(faultRequest{control.Key, words})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+control.Address, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return fmt.Errorf("no answer from `tidemark dev --dir %s`; is it running? (%w)", h.dir, errors.Join(ctx.Err(), err))
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	reason, _ := io.ReadAll(io.LimitReader(response.Body, maxControlBytes))
	return errors.New(string(bytes.TrimSpace(reason)))
}

func (h *Handle) read(name string, value any) error {
	content, err := os.ReadFile(filepath.Join(h.dir, name))
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s is not the folder of a local cluster; give the --dir of `tidemark dev`", h.dir)
	} else if err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}
