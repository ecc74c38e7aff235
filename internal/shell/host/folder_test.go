package host

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/shell/identity"
)

func TestDamagedDataIsNeverDeleted(t *testing.T) {
	h := &host{Options: Options{Folder: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	for number := 1; number <= mostFoldersInADay+1; number++ {
		name := fmt.Sprint("file-", number)
		for _, store := range [...]string{logStore, stateStore} {
			os.MkdirAll(filepath.Join(h.inStores(store), name), 0o755)
		}
		err := h.setAside(errors.New("damage"))
		if overBound := number > mostFoldersInADay; (err != nil) != overBound || h.hasStores() != overBound {
			t.Errorf("setting aside number %d gave %v", number, err)
		}
	}
	if kept, _ := filepath.Glob(filepath.Join(h.Folder, "*", "*", "file-*")); len(kept) != 2*(mostFoldersInADay+1) {
		t.Errorf("only these are left: %v", kept)
	}
}

// foundedFolder is a data folder with both copies of the identity file, and something in each store.
func foundedFolder(t *testing.T) (*host, *identity.Identity) {
	h := &host{Options: Options{Folder: t.TempDir(), Name: "us-1", Logger: slog.New(slog.DiscardHandler)}}
	cluster := identity.New(&topology.Map{})
	for _, store := range [...]string{logStore, stateStore} {
		os.MkdirAll(h.inStores(store), 0o700)
	}
	if err := errors.Join(cluster.Save(h.Folder, h.Name), cluster.Save(h.inStores(""), h.Name)); err != nil {
		t.Fatal(err)
	}
	return h, cluster
}

func TestOnlyTheDamagedStoreIsSetAside(t *testing.T) {
	for damaged, sound := range map[string]string{logStore: stateStore, stateStore: logStore} {
		h, _ := foundedFolder(t)
		err := h.setAside(storeFailure{damaged, errors.New("damage")})
		if err != nil || h.has(damaged) || !h.has(sound) || h.has(logLostFile) != (damaged == logStore) {
			t.Errorf("with the %s store damaged: %v; it is kept %v, the other %v, and the log counts as lost %v", damaged, err, h.has(damaged), h.has(sound), h.has(logLostFile))
		}
	}
}

func TestADamagedIdentityFileCostsNoStore(t *testing.T) {
	garble := func(path string) error { return os.WriteFile(path, []byte("garbled"), 0o600) }
	leave := func(string) error { return nil }
	for name, example := range map[string]struct {
		first, second          func(string) error
		loads, refused, stores bool
	}{
		"damaged":               {garble, leave, true, false, true},
		"missing":               {os.Remove, leave, true, false, true},
		"the copy damaged":      {leave, garble, true, false, true},
		"damaged, with no copy": {garble, os.Remove, false, true, true}, // as in an earlier release's folder
		"both missing":          {os.Remove, os.Remove, false, true, true},
		"both damaged":          {garble, garble, false, false, false},
	} {
		h, cluster := foundedFolder(t)
		example.first(filepath.Join(h.Folder, identity.FileName))
		example.second(h.inStores(identity.FileName))
		loaded, err := h.loadIdentity()
		if (loaded != nil && loaded.ID == cluster.ID) != example.loads || (err != nil) != example.refused {
			t.Errorf("%s: loaded %v, with the error %v", name, loaded != nil, err)
		}
		if h.hasStores() != example.stores || h.has(logLostFile) == example.stores {
			t.Errorf("%s: the stores are kept %v, and the log counts as lost %v", name, h.hasStores(), h.has(logLostFile))
		}
	}
}
