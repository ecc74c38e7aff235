package host

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/shell/identity"
)

func TestTheCheckRefusesAFolderThatALaterReleaseHasUpgraded(t *testing.T) {
	settings := &config.Config{Regions: []string{"us", "eu", "ap"}}
	for _, region := range settings.Regions {
		node := config.Node{Name: region, Region: region, Client: "127.0.0.1:1", Peer: "127.0.0.1:2"}
		settings.Nodes = append(settings.Nodes, node)
	}
	options := Options{Config: settings, Name: "us", Folder: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	cluster := identity.New(settings.NewMap())
	for _, floor := range []version.Number{version.Newest, version.Newest + 1} {
		cluster.Map.Gate.Floor = floor
		if err := cluster.Save(options.Folder, "us"); err != nil {
			t.Fatal(err)
		}
		err := Check(t.Context(), options)
		refused := err != nil && strings.Contains(err.Error(), "a later release has upgraded it")
		if refused != (floor > version.Newest) || (err != nil && !refused) {
			t.Errorf("with the floor at version %d, the check gives %v", floor, err)
		}
	}
}
