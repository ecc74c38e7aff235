package main

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"os"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
)

// Each member has three ports. Its peers know only the proxy's.
const (
	clientPort = iota * regions
	peerPort
	proxyPort
)

// serveEtcd runs one member, in the current folder.
func serveEtcd(ctx context.Context, region int) error {
	at := func(first int) []url.URL { return []url.URL{{Scheme: "http", Host: address(first + region)}} }
	var members []string
	for other := range regions {
		members = append(members, fmt.Sprintf("%d=http://%s", other, address(proxyPort+other)))
	}
	config := embed.NewConfig()
	config.Name = strconv.Itoa(region)
	config.Dir = "data"
	config.LogLevel = "fatal"
	config.ListenClientUrls = at(clientPort)
	config.AdvertiseClientUrls = at(clientPort)
	config.ListenPeerUrls = at(peerPort)
	config.AdvertisePeerUrls = at(proxyPort)
	config.InitialCluster = strings.Join(members, ",")
	if _, err := embed.StartEtcd(config); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

// etcdReads says whether a member answers reads by itself, or makes them linearizable.
type etcdReads struct{ local bool }

// start starts a member in each region, with default settings. The proxies that delay them are not measured.
func (e etcdReads) start(ctx context.Context, s *servers) (store, error) {
	const workersPerMember = 2000
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	for region := range regions {
		listener, err := net.Listen("tcp", address(proxyPort+region))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { listener.Close() })
		go proxy(listener, region)
		if _, err := s.start(self, fmt.Sprintf("--etcd-member %d --port %d", region, *port)); err != nil {
			return nil, err
		}
	}
	all := newWorkers()
	for region := range regions {
		endpoints := []string{address(clientPort + region)}
		member, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { member.Close() })
		err = s.await(ctx, func(ctx context.Context) error {
			_, err := member.Get(ctx, "ready")
			return err
		})
		if err != nil {
			return nil, err
		}
		for range workersPerMember {
			all.add(e.caller(member))
		}
	}
	return all, nil
}

func (e etcdReads) caller(member *clientv3.Client) caller {
	var options []clientv3.OpOption
	if e.local {
		options = append(options, clientv3.WithSerializable())
	}
	return func(r request) (string, error) {
		ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
		defer cancel()
		if r.write {
			_, err := member.Put(ctx, r.key, r.value)
			return "", err
		}
		reply, err := member.Get(ctx, r.key, options...)
		if err != nil || len(reply.Kvs) == 0 {
			return "", err
		}
		return string(reply.Kvs[0].Value), nil
	}
}
