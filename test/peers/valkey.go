package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
)

// startValkey starts a primary and eight replicas, with no delays. Only the primary syncs before a write is answered.
func startValkey(ctx context.Context, s *servers) (store, error) {
	const copies = 9
	for index := range copies {
		arguments := fmt.Sprintf("--bind 127.0.0.1 --port %d --save --appendonly yes --appendfsync always "+
			"--repl-diskless-sync-delay 0", *port+index)
		if index > 0 {
			arguments += fmt.Sprint(" --replicaof 127.0.0.1 ", *port)
		}
		if _, err := s.start("valkey-server", arguments); err != nil {
			return nil, err
		}
	}
	if err := s.await(ctx, func(context.Context) error { return checkReplicas(copies - 1) }); err != nil {
		return nil, err
	}
	all := new(pipelines)
	for index := range copies {
		if err := all.add(ctx, address(index), address(0), nil); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func checkReplicas(want int) error {
	socket, err := net.Dial("tcp", address(0))
	if err != nil {
		return err
	}
	defer socket.Close()
	_, writeErr := socket.Write([]byte("INFO replication\r\n"))
	report, readErr := readString(bufio.NewReader(socket))
	if online := bytes.Count(report, []byte("state=online")); online < want {
		return errors.Join(writeErr, readErr, fmt.Errorf("%d of %d replicas are online", online, want))
	}
	return nil
}
