package server

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/sys/release"
	"github.com/quayside/tidemark/internal/sys/resident"
)

// infoSections are the parts of INFO's reply, in order. Only those that are asked for are worked out.
var infoSections = []struct {
	name  string
	lines func(*connection) []string
}{
	{"Server", (*connection).serverInfo},
	{"Clients", (*connection).clientsInfo},
	{"Memory", func(*connection) []string { return []string{fmt.Sprint("used_memory:", resident.Bytes())} }},
	{"Persistence", func(*connection) []string {
		return []string{"loading:0", "rdb_bgsave_in_progress:0", "aof_rewrite_in_progress:0"}
	}},
	{"Stats", (*connection).statsInfo},
	{"Replication", func(*connection) []string { return []string{"role:master"} }},
	{"Cluster", func(*connection) []string { return []string{"cluster_enabled:1"} }},
	{"Keyspace", (*connection).keyspaceInfo},
}

func (c *connection) info(arguments [][]byte) ([]byte, *command.Error) {
	var parts []string
	for _, section := range infoSections {
		names := []string{strings.ToUpper(section.name), "ALL", "DEFAULT", "EVERYTHING"}
		asksForIt := func(word []byte) bool { return slices.Contains(names, keyword(word)) }
		if len(arguments) == 0 || slices.ContainsFunc(arguments, asksForIt) {
			lines := append([]string{"# " + section.name}, section.lines(c)...)
			parts = append(parts, strings.Join(lines, "\r\n")+"\r\n")
		}
	}
	c.fromLibrary = false
	return resp.AppendBulkString(nil, strings.Join(parts, "\r\n")), nil
}

func (c *connection) serverInfo() []string {
	s := c.server
	layout := s.config.Map()
	self := layout.Nodes[s.config.Self]
	return []string{
		"redis_version:" + redisVersion, "redis_mode:standalone", "server_name:tidemark",
		"tidemark_version:" + release.Current().Release, "tidemark_commit:" + release.Current().Commit,
		"node:" + self.Name, "region:" + layout.Regions[self.Region],
		fmt.Sprint("process_id:", os.Getpid()), fmt.Sprint("uptime_in_seconds:", int(time.Since(s.started).Seconds())),
	}
}

func (c *connection) clientsInfo() []string {
	s := c.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return []string{
		fmt.Sprint("connected_clients:", len(s.pipelines)), fmt.Sprint("blocked_clients:", s.blocked.Load()),
		fmt.Sprint("maxclients:", s.config.Limits.Connections),
		fmt.Sprint("client_buffer_bytes:", int64(s.config.Limits.TotalBytes)-s.memory.free.Load()),
	}
}

func (c *connection) statsInfo() []string {
	s := c.server
	var requests uint64
	for _, reading := range s.config.Meter.Read() {
		requests += reading.Requests()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return []string{fmt.Sprint("total_connections_received:", s.accepted), fmt.Sprint("total_commands_processed:", requests)}
}

// keyspaceInfo is empty if there is no count to give, or the user may not list every key.
func (c *connection) keyspaceInfo() []string {
	if c.user.CheckScan(everyKey) != nil {
		return nil
	}
	// Some libraries send INFO on every new connection, to see that the server is ready. That must not start a scan.
	if !c.fromLibrary {
		c.pipeline.flush() // earlier requests should not wait for this
		c.server.refreshKeyCount()
	}
	keys, countedAt := c.server.keyCount.latest()
	if countedAt.IsZero() {
		return nil
	}
	return []string{fmt.Sprintf("db0:keys=%d,age_ms=%d", keys, time.Since(countedAt).Milliseconds())}
}
