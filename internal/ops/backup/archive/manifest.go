// Package archive owns a backup on disk: a folder with one compressed part for
// each shard that was read, and a manifest that is written last.
//
// The manifest has a checksum of each part and of itself, so a folder that is
// incomplete, or in which anything has changed, does not pass Verify.
package archive

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/sys/durable"
)

const (
	manifestFile  = "manifest.json"
	formatVersion = 4
)

// Manifest describes a backup.
type Manifest struct {
	Format int       `json:"format"`
	Began  time.Time `json:"began"`
	Region string    `json:"region"`            // that was read
	Absent string    `json:"without,omitempty"` // a region that was not asked
	// Released lists the shards that lack the end of Absent's part of Cut. Writes to others may depend on that.
	Released []int `json:"released,omitempty"`
	// Cut is the causal past that the backup holds: exactly, if no shard is in Released.
	Cut   hlc.Vector `json:"cut"`
	Parts []Part     `json:"parts"`
	// Reservations has items of a key, an id and its row, as of the key's count in Parts. Format 1 has none.
	Reservations []Part `json:"reservations,omitempty"`
	Checksum     string `json:"sha256"` // of all the above
}

// Totals returns the number of keys in the backup, and the size of its files.
func (m Manifest) Totals() (keys, bytes int64) {
	for _, part := range m.Parts {
		keys, bytes = keys+part.Keys, bytes+part.Bytes
	}
	for _, part := range m.Reservations {
		bytes += part.Bytes
	}
	return keys, bytes
}

// encode returns the manifest's file, with its checksum made anew.
func (m Manifest) encode() ([]byte, error) {
	m.Checksum = ""
	content, err := json.Marshal(m)
	if err != nil {
		return nil, err
	}
	m.Checksum = fmt.Sprintf("%x", sha256.Sum256(content))
	encoded, err := json.MarshalIndent(m, "", "  ")
	return append(encoded, '\n'), err
}

// claimFile is in a folder while a backup is being written to it.
const claimFile = "in-progress"

// Create makes the folder for a new backup, or accepts an empty one. It keeps any other backup out until release is called.
// A lock would not do, since the two may be on machines that share a volume.
func Create(folder string) (release func(), _ error) {
	if err := durable.MakeFolder(folder); err != nil {
		return nil, err
	}
	taken := fmt.Errorf("%s is not empty; give each backup a folder of its own", folder)
	claim, err := os.OpenFile(filepath.Join(folder, claimFile), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if errors.Is(err, os.ErrExist) {
		return nil, taken
	} else if err != nil {
		return nil, err
	}
	claim.Close()
	release = func() { os.Remove(claim.Name()) } // one that stays does the backup no harm
	if entries, err := os.ReadDir(folder); err != nil || len(entries) > 1 {
		release()
		return nil, cmp.Or(err, taken)
	}
	return release, nil
}

// Complete writes the manifest, which makes the folder a backup. Its format is the newest, unless it names one.
func Complete(folder string, manifest Manifest) error {
	manifest.Format = cmp.Or(manifest.Format, formatVersion)
	encoded, err := manifest.encode()
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(folder, manifestFile), encoded)
}

// Verify reads all of a backup, and returns its manifest if it is whole.
func Verify(folder string) (Manifest, error) {
	manifest, err := readManifest(folder)
	if err != nil {
		return Manifest{}, err
	}
	var readers errgroup.Group
	const mostReaders = 8 // each may hold mostPageBytes
	readers.SetLimit(min(runtime.GOMAXPROCS(0), mostReaders))
	for _, part := range slices.Concat(manifest.Parts, manifest.Reservations) {
		readers.Go(func() error { return part.Read(folder, func([]Item) error { return nil }) })
	}
	return manifest, readers.Wait()
}

func readManifest(folder string) (manifest Manifest, err error) {
	path := filepath.Join(folder, manifestFile)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return manifest, fmt.Errorf("%s has no %s, so it is not a backup or was never finished; use another", folder, manifestFile)
	} else if err != nil {
		return manifest, err
	}
	switch err := json.Unmarshal(encoded, &manifest); {
	case err != nil:
		return manifest, damaged(path, err)
	case manifest.Format < 1 || manifest.Format > formatVersion:
		return manifest, fmt.Errorf("%s has format %d, and this release reads 1 to %d", path, manifest.Format, formatVersion)
	}
	if expected, err := manifest.encode(); err != nil || !bytes.Equal(encoded, expected) {
		return manifest, damaged(path, errChecksum)
	}
	return manifest, nil
}

var errChecksum = errors.New("its checksum does not match")

func damaged(path string, cause error) error {
	return fmt.Errorf("the backup is damaged: %s: %w; use another copy of it, or another backup", path, cause)
}
