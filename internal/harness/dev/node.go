package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/quayside/tidemark/internal/harness/dev/faults"
	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/shell/host"
	"github.com/quayside/tidemark/internal/shell/identity"
	"github.com/quayside/tidemark/internal/sys/logqueue"
)

// What a node inherits from its supervisor, and keeps if it restarts itself.
const (
	lifelineDescriptor = 3
	boardDescriptor    = 4
)

// RunNode is a node's side of the supervisor. It refuses to run in a process
// that a supervisor did not start.
func RunNode(ctx context.Context, dir, name string, logger *slog.Logger, queue *logqueue.Queue) error {
	if _, err := syscall.GetsockoptInt(lifelineDescriptor, syscall.SOL_SOCKET, syscall.SO_TYPE); err != nil {
		return errors.New("only `tidemark dev` can start this kind of node; use `tidemark node`")
	}
	lifeline, boardFile := os.NewFile(lifelineDescriptor, "lifeline"), os.NewFile(boardDescriptor, "board")
	defer runtime.KeepAlive(boardFile)
	go func() {
		io.Copy(io.Discard, lifeline)
		os.Exit(1) // the supervisor is gone
	}()
	board, err := faults.MapBoard(boardFile)
	if err != nil {
		return err
	}
	settings, err := config.Load(ConfigPath(dir))
	if err != nil {
		return err
	}
	cluster, err := identity.Load(dir, folderOwner)
	if err != nil {
		return err
	} else if cluster == nil {
		return fmt.Errorf("%s has lost its %s; restart `tidemark dev`", dir, identity.FileName)
	}
	injector := faults.NewInjector(board, cluster.Map.Nodes, cluster.Map.Find(name))
	return host.Run(ctx, host.Options{
		Config:       settings,
		Name:         name,
		Folder:       filepath.Join(dir, name),
		Logger:       logger,
		LogQueue:     queue,
		Identity:     cluster,
		Surroundings: surroundings{injector, lastReboot(dir, name)},
		Listening:    func() { lifeline.Write([]byte{1}) },
	})
}
