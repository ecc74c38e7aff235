package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/security/login"
)

type node struct {
	Addr string
	PID  int
}

// startTidemark starts nine copies, with the delays between regions. Two are synced before a write is answered.
func startTidemark(ctx context.Context, s *servers, flags string) (nodes []node, folder string, err error) {
	folder, err = s.start(*tidemark, fmt.Sprintf("dev --dir . --port %d %s", *port, flags))
	if err != nil {
		return nil, "", err
	}
	var listing struct{ Nodes []node }
	err = s.await(ctx, func(context.Context) error {
		if !strings.Contains("\n"+s.logged(), "\nready") {
			return errors.New("it has not said so")
		}
		text, err := os.ReadFile(filepath.Join(folder, "cluster.json"))
		return errors.Join(err, json.Unmarshal(text, &listing))
	})
	s.measured = nil
	for _, listed := range listing.Nodes {
		s.measured = append(s.measured, listed.PID)
	}
	return listing.Nodes, folder, err
}

func startPipelined(ctx context.Context, s *servers) (store, error) {
	nodes, _, err := startTidemark(ctx, s, "")
	all := new(pipelines)
	for _, each := range nodes {
		err = errors.Join(err, all.add(ctx, each.Addr, each.Addr, newSession()))
	}
	return all, err
}

// startGoClient has a client for each region, and a session for each worker.
func startGoClient(ctx context.Context, s *servers) (store, error) {
	const sessionsPerRegion = 512
	nodes, _, err := startTidemark(ctx, s, "")
	if err != nil {
		return nil, err
	}
	all := newWorkers()
	for region := range regions {
		connected, err := client.Dial(ctx, client.Options{Addresses: []string{nodes[region*len(nodes)/regions].Addr}})
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { connected.Close() })
		for range sessionsPerRegion {
			all.add(sessionCaller(connected.Session()))
		}
	}
	return all, nil
}

func sessionCaller(s *client.Session) caller {
	return func(r request) (string, error) {
		if r.write {
			return "", s.Set(context.Background(), client.Causal, r.key, r.value)
		}
		value, _, err := s.Get(context.Background(), client.Causal, r.key)
		return value, err
	}
}

// startCrowd makes many connections with TLS, each with one request at a time. They share the load equally.
// If this process may open too few files, the first node still gets all of its connections.
func startCrowd(ctx context.Context, s *servers) (store, error) {
	const spareFiles, handshakesAtOnce = 200, 64
	nodes, folder, err := startTidemark(ctx, s, "--secure")
	if err != nil {
		return nil, err
	}
	var files syscall.Rlimit
	authority, authorityErr := os.ReadFile(filepath.Join(folder, "certs", "ca.pem"))
	password, passwordErr := os.ReadFile(filepath.Join(folder, "password"))
	if err := errors.Join(authorityErr, passwordErr, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)); err != nil {
		return nil, err
	}
	secure := login.Login{TLS: &tls.Config{RootCAs: x509.NewCertPool()}, Password: strings.TrimSpace(string(password))}
	secure.TLS.RootCAs.AppendCertsFromPEM(authority)

	all := newWorkers()
	var dialing errgroup.Group
	dialing.SetLimit(handshakesAtOnce)
	count := *connections
	toOthers := min(count, max(0, int(min(files.Cur, 1<<30))-spareFiles-count)/(len(nodes)-1))
	fmt.Printf("tidemark-crowd: %d connections to one node, and %d to each other\n", count, toOthers)
	for _, each := range nodes {
		for range count {
			dialing.Go(func() error {
				socket, err := secure.Dial(ctx, each.Addr)
				if err == nil {
					context.AfterFunc(ctx, func() { socket.Close() })
					all.add(socketCaller(socket))
				}
				return err
			})
		}
		count = toOthers
	}
	return all, dialing.Wait()
}

func socketCaller(socket net.Conn) caller {
	in, own := bufio.NewReaderSize(socket, 1<<10), newSession()
	var out []byte
	return func(r request) (string, error) {
		socket.SetReadDeadline(time.Now().Add(requestTimeout))
		out = appendRequest(out[:0], r, own)
		if _, err := socket.Write(out); err != nil {
			return "", err
		}
		value, err := readReply(in, r, own)
		if err != nil && err != errRefused {
			socket.Close()
		}
		return value, err
	}
}
