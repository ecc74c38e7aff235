// Package config owns the configuration file, which is the same on every
// machine of a cluster:
//
//	regions = ["us", "eu", "ap"]
//	home = "eu"      # optional: where strong leaders prefer to be; default the second region
//	shards = 12      # optional: default two for each node of a region
//	cache_mib = 512  # optional: memory for recently used keys
//	backlog_kib = 4194304             # optional: writes that a shard keeps for an absent region
//	dead_after = "10m"                # optional: when a silent node's replicas are rebuilt elsewhere
//	erase_within = "24h"              # optional: how long a deleted value may stay in a node's files
//	certificates = "certs"            # optional: a folder; turns on TLS
//	users = "users.toml"              # optional: a file; turns on passwords
//	strong_only = ["stock:", "hold:"] # optional: prefixes that refuse weaker writes
//	nodes = [
//	  { name = "us-1", region = "us", client = "10.0.1.1:7000", peer = "10.0.1.1:7100", admin = "10.0.1.1:7200" },
//	  ...
//	]
//
// A Config that came from Load is complete and consistent.
package config

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/slot"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/security/access"
	"github.com/quayside/tidemark/internal/sys/textfile"
)

const (
	maxCacheMiB   = 1 << 20
	maxBacklogKiB = 1 << 30
)

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Config describes a cluster. Once it is founded, its regions, home and shards may not change.
type Config struct {
	Regions  []string `toml:"regions"`
	Home     string   `toml:"home,omitempty"`
	Shards   int      `toml:"shards,omitzero"`
	CacheMiB int      `toml:"cache_mib,omitzero"`
	// BacklogKiB bounds the writes that a shard keeps for an absent region, which past it copies the whole shard.
	// By default the free disk does.
	BacklogKiB int `toml:"backlog_kib,omitzero"`
	// DeadAfter is the silence after which a node's replicas are rebuilt elsewhere.
	DeadAfter time.Duration `toml:"dead_after,omitzero"`
	// EraseWithin bounds how long a deleted value stays in a node's files.
	EraseWithin time.Duration `toml:"erase_within,omitzero"`
	// Certificates and Users are paths for Locate, and empty when not in use.
	// They keep strangers out, which has no figure, and are off so that a cluster on loopback needs no setting up. They
	// cost 21,653 operations per CPU-second against 23,627, at 320,000 a second (docs/performance.md). Turn both on for
	// any other cluster; a node refuses to start there without them. See journal/security.md.
	Certificates string `toml:"certificates,omitempty"`
	Users        string `toml:"users,omitempty"`
	// CertificateNames are further names for every node's certificate, such as those of load balancers.
	CertificateNames []string `toml:"certificate_names,omitempty"`
	// StrongOnly keeps a weaker write from going round a strong check, such as a bound on stock; that gain was not
	// measured. It is empty by default because only the application knows its prefixes, and such keys take no writes on
	// the minority side of a cut. Turn it on for stock and holds. See journal/strong-only.md.
	StrongOnly access.Prefixes `toml:"strong_only"`
	Nodes      []Node          `toml:"nodes"`

	// Path is the file that this came from.
	Path string `toml:"-"`
}

// Node describes one machine. Its addresses are those at which others reach it.
type Node struct {
	Name   string `toml:"name"`
	Region string `toml:"region"`
	// Rack is optional. A shard's copies in a region avoid sharing one.
	Rack   string `toml:"rack,omitempty"`
	Client string `toml:"client"`
	Peer   string `toml:"peer"`
	// Admin is for HTTP: metrics, health, the console and profiles. It is optional.
	// Its gain was not measured, and it is off because it opens another port, whose address the operator must choose. Turn
	// it on wherever the cluster is monitored. See journal/seeing.md.
	Admin string `toml:"admin,omitempty"`
	// LocalDisk declares that the node's disk never goes back to an earlier state, so that it keeps its proof through a reboot.
	// A region that loses power during a cut then serves again by itself. It is off because only the operator can know
	// that, and a false word gives stale reads. Turn it on for disks that have no snapshots. See journal/local-disks.md.
	LocalDisk bool `toml:"local_disk,omitempty"`
	// Listen is the host to listen on, if the machine does not have that of its addresses, as behind NAT.
	Listen string `toml:"listen,omitempty"`
	// These come before Listen, and give the port too.
	ListenClient string `toml:"listen_client,omitempty"`
	ListenPeer   string `toml:"listen_peer,omitempty"`
	ListenAdmin  string `toml:"listen_admin,omitempty"`
	// Lanes, unless zero, is how many threads share the node's shards. By default its cores decide.
	Lanes int `toml:"lanes,omitzero"`
	// CertificateNames are further names for this node's certificate alone.
	CertificateNames []string `toml:"certificate_names,omitempty"`
}

// Load reads and checks a configuration file.
func Load(path string) (*Config, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("configuration: %w", err)
	}
	config := Config{Path: path}
	metadata, err := toml.Decode(string(text), &config)
	if err == nil {
		if unknown := metadata.Undecoded(); len(unknown) > 0 {
			err = fmt.Errorf("there is no setting called %q", unknown[0].String())
		} else {
			err = errors.Join(config.checkSettings(), config.checkNodes(), config.StrongOnly.Check())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("configuration %s: %w", path, err)
	}
	return &config, nil
}

func (c *Config) checkSettings() error {
	if len(c.Regions) != hlc.Regions {
		return fmt.Errorf("regions must list exactly %d names, not %d", hlc.Regions, len(c.Regions))
	}
	for index, region := range c.Regions {
		switch {
		case !validName.MatchString(region):
			return fmt.Errorf("region name %q must be 1 to 63 letters, digits, dots, dashes or underscores", region)
		case slices.Index(c.Regions, region) != index:
			return fmt.Errorf("region %s is listed twice", region)
		case !slices.ContainsFunc(c.Nodes, func(node Node) bool { return node.Region == region }):
			return fmt.Errorf("region %s has no nodes", region)
		}
	}
	switch {
	case c.Home != "" && !slices.Contains(c.Regions, c.Home):
		return fmt.Errorf("home is %q, which is not one of the regions %v", c.Home, c.Regions)
	case c.Shards < 0 || c.Shards > slot.Count:
		return fmt.Errorf("shards must be from 1 to %d, not %d", slot.Count, c.Shards)
	case c.DeadAfter != 0 && c.DeadAfter < time.Second:
		return fmt.Errorf("dead_after must be a second or more, written as \"10m\", and is %v", c.DeadAfter)
	case c.EraseWithin != 0 && c.EraseWithin < time.Minute:
		return fmt.Errorf("erase_within must be a minute or more, written as \"24h\", and is %v", c.EraseWithin)
	case c.BacklogKiB < 0 || c.BacklogKiB > maxBacklogKiB:
		return fmt.Errorf("backlog_kib must be from 1 to %d, not %d", maxBacklogKiB, c.BacklogKiB)
	case c.CacheMiB < 0 || c.CacheMiB > maxCacheMiB:
		return fmt.Errorf("cache_mib must be from 1 to %d, not %d", maxCacheMiB, c.CacheMiB)
	}
	return checkCertificateNames(c.CertificateNames)
}

func (c *Config) checkNodes() error {
	if len(c.Nodes) > topology.MostNodes {
		return fmt.Errorf("there are %d nodes, and the limit is %d", len(c.Nodes), topology.MostNodes)
	}
	named := map[string]bool{}
	owners := map[string]string{}
	for _, node := range c.Nodes {
		switch {
		case !validName.MatchString(node.Name):
			return fmt.Errorf("node name %q must be 1 to 63 letters, digits, dots, dashes or underscores", node.Name)
		case named[node.Name]:
			return fmt.Errorf("node %s is listed twice", node.Name)
		case !slices.Contains(c.Regions, node.Region):
			return fmt.Errorf("node %s is in region %q, which is not one of %v", node.Name, node.Region, c.Regions)
		case node.Lanes < 0 || node.Lanes > peers.MostLanes:
			return fmt.Errorf("node %s can have from 1 to %d lanes, not %d", node.Name, peers.MostLanes, node.Lanes)
		}
		named[node.Name] = true
		if err := node.checkListening(); err != nil {
			return err
		}
		if node.Admin != "" && !validAddress(node.Admin) {
			return fmt.Errorf("node %s needs an admin address of the form host:port, or none, and has %q", node.Name, node.Admin)
		}
		for _, address := range []string{node.Client, node.Peer} {
			if !validAddress(address) {
				return fmt.Errorf("node %s needs client and peer addresses of the form host:port, and has %q", node.Name, address)
			}
			if owner, taken := owners[address]; taken {
				return fmt.Errorf("address %s is used twice, by %s and %s", address, owner, node.Name)
			}
			owners[address] = node.Name
		}
	}
	return nil
}

// Find returns the node with this name.
func (c *Config) Find(name string) (Node, error) {
	index := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Name == name })
	if index < 0 {
		return Node{}, fmt.Errorf("the configuration has no node called %q", name)
	}
	return c.Nodes[index], nil
}

// Locate resolves a path in the configuration, which is relative to the file's own folder.
func (c *Config) Locate(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(c.Path), path)
}

// NewMap lays out a new cluster.
func (c *Config) NewMap() *topology.Map {
	home := hlc.Region(1)
	if c.Home != "" {
		home = c.region(c.Home)
	}
	nodes := make([]topology.Node, len(c.Nodes))
	for index, node := range c.Nodes {
		nodes[index] = c.Describe(node)
	}
	return topology.New([hlc.Regions]string(c.Regions), home, nodes, c.Shards)
}

// Describe returns a node as a map has it.
func (c *Config) Describe(node Node) topology.Node {
	return topology.Node{Name: node.Name, Region: c.region(node.Region), Rack: node.Rack, ClientAddress: node.Client, PeerAddress: node.Peer}
}

func (c *Config) region(name string) hlc.Region { return hlc.Region(slices.Index(c.Regions, name)) }

// Matches fails if the configuration cannot be that of the cluster with this map.
// Either may have nodes that the other lacks, since nodes come and go.
func (c *Config) Matches(founded *topology.Map) error {
	switch home := founded.Regions[founded.Home]; {
	case !slices.Equal(c.Regions, founded.Regions[:]):
		return disagreement("regions", c.Regions, founded.Regions)
	case c.Home != "" && c.Home != home:
		return disagreement("home", c.Home, home)
	case c.Shards != 0 && c.Shards != len(founded.Shards):
		return disagreement("the number of shards", c.Shards, len(founded.Shards))
	}
	for _, node := range c.Nodes {
		if id := founded.Find(node.Name); id != topology.Nobody && founded.Nodes[id].Region != c.region(node.Region) {
			return disagreement("the region of "+node.Name, node.Region, founded.Regions[founded.Nodes[id].Region])
		}
	}
	return nil
}

// Readdress returns a copy of a map in which the nodes listed here have the addresses given here.
func (c *Config) Readdress(agreed *topology.Map) *topology.Map {
	current := agreed.Clone()
	for _, node := range c.Nodes {
		if id := current.Find(node.Name); id != topology.Nobody {
			member := &current.Nodes[id]
			member.ClientAddress = announced(node.Client, member.ClientAddress)
			member.PeerAddress = announced(node.Peer, member.PeerAddress)
		}
	}
	return current
}

func disagreement(what string, configured, founded any) error {
	return fmt.Errorf("the configuration gives %s as %v, but the cluster was founded with %v; that cannot change",
		what, configured, founded)
}
