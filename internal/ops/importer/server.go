package importer

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

// replyTimeout allows for readBytes on a slow link.
const replyTimeout = 30 * time.Second

// info is a reply to INFO.
type info map[string]map[string]string

// number is zero for an item that the server does not give.
func (i info) number(section, name string) int64 {
	number, _ := strconv.ParseInt(i[section][name], 10, 64)
	return number
}

func (i info) isReplica() bool { return i["Replication"]["role"] == "slave" }

// server is one process of Redis. Its connections never go to another, where a cursor would mean nothing.
type server struct {
	fetcher
	client *redis.Client
	// first is what it said when the run began.
	first info
	// primary is nil unless it is a replica.
	primary *server
	// slots is nil outside a cluster.
	slots *ownedSlots
	// expiresFields is false only if it does not know HPTTL.
	expiresFields bool
	// mostBytes bounds a pipeline's replies, whatever room the server has.
	mostBytes int64
	// swapped means that a later connection has reached another process.
	swapped atomic.Bool
}

var errSwapped = fmt.Errorf("a server has restarted, or its address leads to several, which can hide keys from a scan, %w",
	errSourceChanged)

// connect accepts a certificate for the server's own host, or for the one that the user gave, as hosted clusters have.
func connect(ctx context.Context, options redis.Options) (*server, error) {
	s, err := connectAs(ctx, options)
	if _, misnamed := errors.AsType[x509.HostnameError](err); misnamed {
		options.TLSConfig = forOwnHost(options.TLSConfig, options.Addr)
		s, err = connectAs(ctx, options)
	}
	if err != nil {
		// Redis repeats the arguments of a command that it does not know, and those of AUTH are secret.
		text, _, _ := strings.Cut(err.Error(), ", with args beginning with")
		return nil, fmt.Errorf("asking %s for INFO: %s", options.Addr, text)
	}
	return s, nil
}

func forOwnHost(settings *tls.Config, address string) *tls.Config {
	settings = settings.Clone()
	settings.ServerName, _, _ = net.SplitHostPort(address)
	return settings
}

func connectAs(ctx context.Context, options redis.Options) (_ *server, err error) {
	s := &server{mostBytes: readBytes}
	options.Protocol = 2
	options.ReadTimeout = replyTimeout
	options.MaxRetries = -1 // fetcher.send repeats what fails, in smaller pieces
	options.PoolSize = 1    // each connection takes some of the server's memory
	options.DisableIdentity = true
	options.OnConnect = s.recognize
	s.client = redis.NewClient(&options)
	s.fetcher = fetcher{server: s.client, limits: s}
	if s.first, err = s.client.InfoMap(ctx).Result(); err != nil {
		s.client.Close()
		return nil, err
	}
	return s, nil
}

func (s *server) close() error {
	if s == nil {
		return nil
	}
	return errors.Join(s.client.Close(), s.primary.close())
}

func (s *server) runID() string { return s.first["Server"]["run_id"] }

func (s *server) recognize(ctx context.Context, connection *redis.Conn) error {
	if s.first == nil {
		return nil
	}
	theirs, err := connection.InfoMap(ctx, "server").Result()
	if err == nil && theirs["Server"]["run_id"] != s.runID() {
		s.swapped.Store(true)
		return errSwapped
	}
	return err
}

// beside returns the options for another server, whose address this one has given.
func (s *server) beside(address string, like redis.Options) redis.Options {
	host, port, _ := net.SplitHostPort(address)
	own, _, _ := net.SplitHostPort(s.client.Options().Addr)
	if host == "" || (isLoopback(host) && !isLoopback(own)) { // either stands for this one's machine
		host = own
	}
	like.Network, like.Addr = "tcp", net.JoinHostPort(host, port)
	return like
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// probe finds the commands that an older or hosted server may lack.
func (s *server) probe(ctx context.Context) {
	s.tellsDeadlines = mayRun(s.client.PExpireTime(ctx, "probe").Err())
	s.tellsMemory = mayRun(s.client.MemoryUsage(ctx, "probe").Err())
	s.expiresFields = !isUnknown(s.client.HPTTL(ctx, "probe", "field").Err())
}

func isUnknown(err error) bool { return redis.HasErrorPrefix(err, "unknown") }

// mayRun is false only if the server says that it lacks a command, or that the user may not run it on any key.
func mayRun(err error) bool {
	forbidden := redis.HasErrorPrefix(err, "NOPERM") && strings.Contains(err.Error(), "to run")
	return !forbidden && !isUnknown(err)
}

// fingerprint is the same in two runs only if no key has changed between their starts. It is empty if that is unknown.
func (s *server) fingerprint() string {
	saving := s.first["Persistence"]
	if s.runID() == "" || saving["rdb_changes_since_last_save"] == "" {
		return ""
	}
	own := fmt.Sprintln(s.runID(), s.slots, s.first.history(), s.first["Stats"]["evicted_keys"],
		saving["rdb_changes_since_last_save"], saving["rdb_last_save_time"], saving["rdb_saves"])
	if s.primary == nil {
		return own
	}
	// A replica's figures are from before it caught up, and a full resync changes none of them.
	if theirs := s.primary.fingerprint(); theirs != "" {
		return own + theirs
	}
	return ""
}

// check returns the server's INFO. It fails with errSourceChanged if what has been read so far may be wrong.
func (s *server) check(ctx context.Context) (info, error) {
	reply, err := s.client.InfoMap(ctx).Result()
	now := info(reply)
	evicted := now.number("Stats", "evicted_keys") - s.first.number("Stats", "evicted_keys")
	switch {
	case s.swapped.Load():
		return nil, errSwapped
	case err != nil:
		return nil, err
	case evicted > 0:
		return nil, fmt.Errorf("it has evicted %d keys meanwhile, which may now be in neither store; %s; the copy may have gaps, %w",
			evicted, roomRemedy, errSourceChanged)
	case !stayedInStep(s.first, now):
		return nil, fmt.Errorf("a server has changed its role, or lost its primary, %w", errSourceChanged)
	}
	return now, nil
}

// checkWhole is check, and also looks at the slots and the primary, which costs more.
func (s *server) checkWhole(ctx context.Context) (info, error) {
	now, err := s.check(ctx)
	if err == nil && s.primary != nil {
		_, err = s.checkPrimary(ctx)
	}
	if err != nil || s.slots == nil {
		return now, err
	}
	slots, err := s.readSlots(ctx)
	if err == nil && *slots != *s.slots {
		err = fmt.Errorf("slots have moved, which can hide keys from a scan, %w", errSourceChanged)
	}
	return now, err
}

// patiently repeats a check while the server does not answer.
func patiently(ctx context.Context, check func(context.Context) (info, error)) (now info, _ error) {
	err := persist(ctx, func() (again bool, err error) {
		now, err = check(ctx)
		return worthRepeating(err), err
	})
	return now, err
}

func worthRepeating(err error) bool {
	return err != nil && !errors.Is(err, errSourceChanged) && mayPass(classOf(err))
}
