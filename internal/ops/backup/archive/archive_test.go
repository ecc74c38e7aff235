package archive

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// write makes a backup of two keys, one of which spans two pages, and of an empty shard.
func write(t *testing.T) (folder string) {
	folder = t.TempDir()
	field := func(key, name string) Item { return Item{[]byte(key), []byte("f" + name), []byte("value")} }
	manifest := Manifest{Began: time.Now().UTC(), Region: "us", Cut: hlc.Vector{1, 2, 3}}
	for shard, pages := range [][]Page{{Page{}.Append(field("", "a")).Append(field("k", "a")), Page{}.Append(field("k", "b"))}, {nil}} {
		part, err := WritePart(folder, shard, func(yield func(Page, error) bool) {
			for _, page := range pages {
				yield(page, nil)
			}
		})
		must(t, err)
		manifest.Parts = append(manifest.Parts, part)
	}
	must(t, Complete(folder, manifest))
	return folder
}

func TestTwoBackupsCannotTakeOneFolder(t *testing.T) {
	folder := t.TempDir()
	release, err := Create(folder)
	must(t, err)
	if _, err := Create(folder); err == nil {
		t.Error("a second backup took the folder before the first had written to it")
	}
	release()
	_, err = Create(folder) // as after a backup that could not begin
	must(t, err)
}

func TestEveryKindOfDamageIsFound(t *testing.T) {
	folder := write(t)
	manifest, err := Verify(folder)
	must(t, err)
	if keys, _ := manifest.Totals(); keys != 2 {
		t.Errorf("counted %d keys", keys)
	}
	paths, _ := filepath.Glob(filepath.Join(folder, "*"))
	for _, path := range paths {
		original, err := os.ReadFile(path)
		must(t, err)
		refused := func(damage string, offset int, content []byte) {
			must(t, os.WriteFile(path, content, 0o600))
			if _, err := Verify(folder); err == nil {
				t.Errorf("%s passed with %s at byte %d", filepath.Base(path), damage, offset)
			}
		}
		for offset := range original {
			flipped := bytes.Clone(original)
			flipped[offset] ^= 1
			refused("a flipped bit", offset, flipped)
			refused("its end", offset, original[:offset])
		}
		refused("a second copy", len(original), bytes.Repeat(original, 2))
		must(t, os.Remove(path))
		if _, err := Verify(folder); err == nil {
			t.Errorf("a backup passed without %s", filepath.Base(path))
		}
		must(t, os.WriteFile(path, original, 0o600))
	}
	if _, err := Create(folder); len(paths) != 3 || err == nil {
		t.Errorf("a folder with %v should not take another backup", paths)
	}
}

// Zeros are empty items, and compress to almost nothing.
func TestASmallArchiveCannotTakeMuchMemory(t *testing.T) {
	const items = 1 << 20
	folder := t.TempDir()
	part, err := WritePart(folder, 0, func(yield func(Page, error) bool) { yield(make(Page, 3*items), nil) })
	if err != nil {
		t.Fatal(err)
	}
	var total, most int
	err = part.Read(folder, func(some []Item) error {
		total, most = total+len(some), max(most, len(some))
		return nil
	})
	if err != nil || total != items || most > 16<<10 {
		t.Errorf("%d bytes gave %d items, up to %d at once: %v", part.Bytes, total, most, err)
	}
}

// Pages are compressed side by side, and the larger take longer. A reader allows a window of only a mebibyte.
func TestPagesOfAnySizeComeBackInOrder(t *testing.T) {
	folder, random := t.TempDir(), rand.New(rand.NewPCG(1, 0))
	const pages = 200
	part, err := WritePart(folder, 0, func(yield func(Page, error) bool) {
		for number := range pages {
			value := make([]byte, random.IntN(1<<random.IntN(23)))
			yield(Page{}.Append(Item{Key: []byte{byte(number)}, Value: value}), nil)
		}
	})
	must(t, err)
	var keys []byte
	must(t, part.Read(folder, func(items []Item) error {
		keys = append(keys, items[0].Key...)
		return nil
	}))
	if len(keys) != pages || part.Keys != pages || !slices.IsSorted(keys) {
		t.Errorf("%d keys came back as %v", part.Keys, keys)
	}
}
