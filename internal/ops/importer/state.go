package importer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/ops/record"
	"github.com/quayside/tidemark/internal/sys/durable"
)

const (
	// intentPrefix starts the name of a file that lists one group's intents.
	intentPrefix    = "intents-"
	sightingsFolder = "sightings"
	// spentFolder is where the sightings go to be removed, so that a kill leaves no half of them.
	spentFolder = "sightings.spent"
)

// An intent is on disk from before the first of a key's several writes until after the last. It tells a later run that a part
// of the key is the import's own work. And it gives that run the ONCE ids of the writes that may still be on their way.
type intent struct {
	Key   record.Text `json:"key"`
	Nonce string      `json:"nonce"`
}

// checkpoint says that every key before Position has been carried or named.
type checkpoint struct {
	// Of names the source and the flags. A position means nothing with others.
	Of string `json:"of"`
	// Region is the only one in which the ids of the intents hold.
	Region string `json:"region"`
	// Token is any that the cluster has issued, since no other accepts it. It is empty before the first write.
	Token    string `json:"token"`
	Position string `json:"position"`
	Named    int64  `json:"named"`
	// Inherited has the intents of earlier runs, until their keys have been met again.
	Inherited []intent `json:"inherited"`
	// Passed says, by run, how many of its groups lie before Position.
	Passed map[uint64]uint64 `json:"passed"`
}

// state keeps the folder from which an import can go on after a kill at any moment.
type state struct {
	folder    *record.StateFolder
	target    *Target
	sightings sightings
	run       uint64

	mutex  sync.Mutex
	saved  checkpoint
	queue  []*group // in the source's order, from the first that is not done
	groups uint64   // so far
	// namedSincePosition counts failures that a later run would name again.
	namedSincePosition int64

	// inheritedMutex is apart from the other, since that is held while the disk is waited for.
	inheritedMutex sync.Mutex
	inherited      map[string]string // nonces by key
}

func openState(ctx context.Context, i Import) (*state, error) {
	folder, err := record.OpenStateFolder(i.StatePath)
	if err != nil {
		return nil, err
	}
	s := &state{folder: folder, target: i.Target, inherited: map[string]string{}}
	err = s.load(ctx, i)
	if err == nil {
		s.sightings, err = openSightings(filepath.Join(folder.Path, sightingsFolder))
	}
	if err == nil {
		err = s.inherit()
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *state) close() {
	_ = s.sightings.close() // each is on disk already
	s.folder.Close()
}

func (s *state) load(ctx context.Context, i Import) error {
	s.saved.Region, s.saved.Passed = s.target.region, map[uint64]uint64{}
	found, err := s.folder.Load(record.CheckpointFile, &s.saved)
	if err != nil {
		return err
	}
	same, err := s.target.adoptToken(ctx, s.saved.Token)
	switch {
	case err != nil:
		return err
	case !same:
		return fmt.Errorf("%s is from an interrupted import into another cluster; remove it, or give another --state",
			s.folder.Path)
	case s.saved.Region != s.target.region:
		return fmt.Errorf("%s is from an interrupted import into the region %q; go on there", s.folder.Path, s.saved.Region)
	}
	goesOn, err := i.Source.prepare(ctx, s.target, s.saved.Position)
	if err != nil {
		return err
	}
	if !goesOn && s.saved.Position != "" {
		i.Report.Log("the source may have changed since the interrupted run, so every key is looked at again")
	}
	of := fmt.Sprintf("%q %q %t", i.Source.Name(), i.Selection, i.Replace)
	if s.saved.Of != of || s.saved.Token == "" || !goesOn {
		s.rewind()
	}
	s.saved.Of = of
	s.run = mathrand.Uint64()
	if found {
		i.Report.Resume(s.saved.Named)
	}
	return nil
}

func (s *state) rewind() {
	s.saved.Position = ""
	s.saved.Named = 0
	clear(s.saved.Passed)
}

// inherit moves the intents that an earlier run has left into the checkpoint.
func (s *state) inherit() error {
	names, err := s.files(intentPrefix)
	if err != nil {
		return err
	}
	all := s.saved.Inherited
	for _, name := range names {
		var intents []intent
		if strings.HasSuffix(name, ".json") { // any other was never whole, so no write followed it
			_, err = s.folder.Load(name, &intents)
		}
		if err != nil {
			return err
		}
		all = append(all, intents...)
	}
	for _, each := range all {
		s.inherited[string(each.Key)] = each.Nonce
	}
	err = s.sightings.note(slices.Collect(maps.Keys(s.inherited)), sighting{}) // an earlier release kept none
	if err == nil {
		err = s.save()
	}
	if err != nil {
		return err
	}
	return s.forget(intentPrefix)
}

func (s *state) files(prefix string) (names []string, _ error) {
	entries, err := os.ReadDir(s.folder.Path)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (s *state) forget(prefix string) error {
	names, err := s.files(prefix)
	for _, name := range names {
		err = errors.Join(err, s.folder.Forget(name))
	}
	return err
}

// remove takes the checkpoint first, so that none outlives its sightings.
func (s *state) remove() error {
	spent := filepath.Join(s.folder.Path, spentFolder)
	err := errors.Join(s.forget(record.CheckpointFile), s.sightings.close(), os.RemoveAll(spent))
	if err == nil {
		err = durable.Rename(filepath.Join(s.folder.Path, sightingsFolder), spent)
	}
	return errors.Join(err, os.RemoveAll(spent))
}

// isCurrent reports whether a sighting is this run's, or one from which it has gone on. All groups must have ended.
func (s *state) isCurrent(at sighting) bool {
	return at.run == s.run || at.group < s.saved.Passed[at.run]
}

func (s *state) inheritedNonce(key string) (nonce string, found bool) {
	s.inheritedMutex.Lock()
	defer s.inheritedMutex.Unlock()
	nonce, found = s.inherited[key]
	return nonce, found
}

func (s *state) disinherit(key string) {
	s.inheritedMutex.Lock()
	defer s.inheritedMutex.Unlock()
	delete(s.inherited, key)
}

func (s *state) enqueue(g *group) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	g.number = s.groups
	s.groups++
	s.queue = append(s.queue, g)
}

// begin gives jobs their nonces, and saves their intents. It returns the name of that file, if one is needed.
func (s *state) begin(jobs []*job) (intentFile string, _ error) {
	nonce := rand.Text()[:16] // 80 bits. The cluster stores every id, so they are kept short.
	var intents []intent
	for _, j := range jobs {
		j.freshNonce = nonce
		if j.resumed {
			continue
		}
		j.nonce = nonce
		if j.Type != record.String || j.Deadline != 0 { // any other takes one write, and a repeat of that does no harm
			intents = append(intents, intent{record.Text(j.Key), nonce})
		}
	}
	if len(intents) == 0 {
		return "", nil
	}
	intentFile = intentPrefix + nonce + ".json"
	return intentFile, s.folder.Save(intentFile, intents)
}

// end takes a group whose keys have all been carried or named.
func (s *state) end(g *group, intentFile string) error {
	if intentFile != "" {
		err := s.folder.Forget(intentFile)
		if err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	g.done = true
	for len(s.queue) > 0 && s.queue[0].done {
		s.pass(s.queue[0])
		s.queue = s.queue[1:]
	}
	return nil
}

// keepSaving saves checkpoints until the context ends.
func (s *state) keepSaving(ctx context.Context) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(record.CheckpointInterval):
			err = s.save()
		}
	}
	return err
}

func (s *state) pass(g *group) {
	s.namedSincePosition += g.named.Load()
	if g.position != "" {
		s.saved.Position = g.position
		s.saved.Passed[s.run] = g.number + 1
		s.saved.Named += s.namedSincePosition
		s.namedSincePosition = 0
	}
}

// saveAtExit is for when all groups have ended.
func (s *state) saveAtExit(rewind bool) error {
	if rewind {
		s.rewind()
	}
	return s.save()
}

func (s *state) save() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.saved.Token = s.target.anyToken()
	s.saved.Inherited = nil
	s.inheritedMutex.Lock()
	for key, nonce := range s.inherited {
		s.saved.Inherited = append(s.saved.Inherited, intent{record.Text(key), nonce})
	}
	s.inheritedMutex.Unlock()
	return s.folder.Save(record.CheckpointFile, s.saved)
}
