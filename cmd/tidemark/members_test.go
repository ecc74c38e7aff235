package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/topology"
)

// fakeCluster's nodes give its map, and note any other question.
type fakeCluster struct {
	mutex  sync.Mutex
	layout *topology.Map
	asked  []string
}

func (f *fakeCluster) start(t *testing.T, name string, region hlc.Region) topology.Node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			f.answer(name, connection)
		}
	}()
	return topology.Node{Name: name, Region: region, ClientAddress: listener.Addr().String()}
}

func (f *fakeCluster) answer(name string, connection net.Conn) {
	defer connection.Close()
	request, err := resp.NewReader(connection).Read()
	if err != nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	reply, _ := json.Marshal(f.layout)
	if request.Elements[1].String() != "MAP" {
		f.asked, reply = append(f.asked, name), []byte("{}")
	}
	connection.Write(resp.AppendBulk(nil, reply))
}

// Since the file was written, us-2 has been added and ap-1 has moved. The file's eu-2 never joined.
func TestToolsGoByTheClustersMembers(t *testing.T) {
	var cluster fakeCluster
	founders := []topology.Node{cluster.start(t, "us-1", 0), cluster.start(t, "eu-1", 1), cluster.start(t, "ap-1", 2)}
	added, stranger, old := cluster.start(t, "us-2", 0), cluster.start(t, "eu-2", 1), cluster.start(t, "the old ap-1", 2)
	old.Name = "ap-1"
	regions := [...]string{"us", "eu", "ap"}
	layout := topology.New(regions, 1, founders, 1)
	layout.Version, layout.Nodes = 1, append(layout.Nodes, added)
	var file strings.Builder
	file.WriteString("regions = ['us', 'eu', 'ap']\nhome = 'eu'\n")
	for index, node := range []topology.Node{founders[0], founders[1], stranger, old} {
		fmt.Fprintf(&file, "[[nodes]]\nname = %q\nregion = %q\nclient = %q\npeer = '127.0.0.1:%d'\n",
			node.Name, regions[node.Region], node.ClientAddress, index+1)
	}
	path := filepath.Join(t.TempDir(), "tidemark.toml")
	if err := os.WriteFile(path, []byte(file.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	for command, arguments := range map[*cobra.Command][]string{
		newReloadCommand(): nil, newStatusCommand(): nil, newStrongOnlyCommand(): nil, newTopCommand(): {"--once"},
		newStrikeCommand(): {"us-2"},
	} {
		cluster.mutex.Lock()
		cluster.layout, cluster.asked = layout, nil
		cluster.mutex.Unlock()
		command.SetArgs(append(arguments, "--config", path))
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		err := command.ExecuteContext(t.Context())
		cluster.mutex.Lock()
		if slices.Sort(cluster.asked); !slices.Equal(cluster.asked, []string{"ap-1", "eu-1", "us-1", "us-2"}) {
			t.Errorf("%s asked %q, and gave %v", command.Name(), cluster.asked, err)
		}
		cluster.mutex.Unlock()
	}
}
