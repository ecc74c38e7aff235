package dev

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/BurntSushi/toml"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/security/access"
	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/shell/identity"
	"github.com/quayside/tidemark/internal/sys/durable"
)

const (
	clusterFile = "cluster.json"
	configFile  = "tidemark.toml"
	controlFile = "control.json"
	// folderOwner is the owner named in the supervisor's copy of the identity.
	folderOwner = "tidemark dev"
)

var regions = [hlc.Regions]string{"us", "eu", "ap"}

// ConfigPath returns where the cluster in a folder has its configuration.
func ConfigPath(dir string) string { return filepath.Join(dir, configFile) }

// Ports come in blocks, with one port in each for every node. The last block
// has only the supervisor's.
const (
	clientPorts = iota
	peerPorts
	adminPorts
	controlPorts
)

// PortCount returns how many ports the cluster listens on, from Port up.
func (o *Options) PortCount() int { return controlPorts*hlc.Regions*o.NodesPerRegion + 1 }

func (o *Options) address(block, index int) string {
	return fmt.Sprintf("127.0.0.1:%d", o.Port+block*hlc.Regions*o.NodesPerRegion+index)
}

// centralRegion returns the region with the least sum of round trips to the
// others, which is the one that the longest link does not touch.
func (o *Options) centralRegion() string {
	longest := 2
	for link, roundTrip := range o.RoundTrips {
		if roundTrip > o.RoundTrips[longest] {
			longest = link
		}
	}
	return regions[(longest+2)%hlc.Regions]
}

func (o *Options) config() *config.Config {
	settings := &config.Config{Regions: regions[:], Home: o.centralRegion(), BacklogKiB: o.BacklogKiB, Shards: o.Shards}
	for _, region := range regions {
		for number := range o.NodesPerRegion {
			index := len(settings.Nodes)
			settings.Nodes = append(settings.Nodes, config.Node{
				Name:      fmt.Sprintf("%s-%d", region, number+1),
				Region:    region,
				Client:    o.address(clientPorts, index),
				Peer:      o.address(peerPorts, index),
				Admin:     o.address(adminPorts, index),
				LocalDisk: o.LocalDisks,
			})
		}
	}
	return settings
}

// prepareFolder founds a cluster in the folder unless there is one, and writes
// the configuration that its nodes will read.
func (o *Options) prepareFolder() (*identity.Identity, error) {
	if err := o.refuseDowngrade(); err != nil {
		return nil, err
	}
	settings := o.config()
	founded, err := o.findIdentity(settings)
	if err != nil {
		return nil, err
	}
	if count := len(founded.Map.Nodes) / hlc.Regions; count != o.NodesPerRegion {
		return nil, fmt.Errorf("%s holds a cluster with %d nodes to a region; use --nodes %d or another folder", o.Dir, count, count)
	}
	settings.Home = founded.Map.Regions[founded.Map.Home] // fixed at founding, whatever the round trips are now
	if err := settings.Matches(founded.Map); err != nil {
		return nil, err
	}
	if err := founded.Save(o.Dir, folderOwner); err != nil {
		return nil, err
	}
	if settings.StrongOnly, err = o.strongOnly(); err != nil {
		return nil, err
	}
	if o.Secure {
		if err := o.secure(settings); err != nil {
			return nil, err
		}
	}
	content, err := toml.Marshal(settings)
	if err != nil {
		return nil, err
	}
	founded.Map = settings.Readdress(founded.Map)
	return founded, durable.WriteFile(ConfigPath(o.Dir), content)
}

// strongOnly returns the one setting that may be edited by hand, and so outlasts a restart.
// It is never nil, so that the file has a line to edit.
func (o *Options) strongOnly() (access.Prefixes, error) {
	if o.StrongOnly != nil {
		return o.StrongOnly, nil
	}
	earlier, err := config.Load(ConfigPath(o.Dir))
	if errors.Is(err, os.ErrNotExist) {
		return access.Prefixes{}, nil
	} else if err != nil {
		return nil, err
	}
	return append(access.Prefixes{}, earlier.StrongOnly...), nil
}

// findIdentity also looks in the nodes' folders, which may have been copied here alone.
func (o *Options) findIdentity(settings *config.Config) (*identity.Identity, error) {
	if founded, err := identity.Load(o.Dir, folderOwner); founded != nil || err != nil {
		return founded, err
	}
	for _, node := range settings.Nodes {
		founded, err := identity.Load(filepath.Join(o.Dir, node.Name), node.Name)
		if founded != nil || err != nil && !errors.Is(err, identity.ErrDamaged) {
			return founded, err
		}
	}
	return identity.New(settings.NewMap()), nil
}
