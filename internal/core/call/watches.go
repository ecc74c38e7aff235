package call

import "github.com/quayside/tidemark/internal/model/topology"

// Watches tells blocked reads of changes. Its zero value is ready, and whoever sets the watches bounds them.
type Watches struct{ lists map[topic][]*Watch }

// topic is one key, or else a whole shard.
type topic struct {
	key        string
	shard      topology.ShardID
	wholeShard bool
}

// Watch fires at most once each time that it is set.
type Watch struct {
	// Fire is called in the middle of a change, so it must only take note.
	Fire func()

	topic topic
	index int // in its list
	set   bool
}

// IsSet reports whether the watch has yet to fire or be cleared.
func (w *Watch) IsSet() bool { return w.set }

// SetOnKey has a watch fire at the next change to a key.
func (s *Watches) SetOnKey(w *Watch, key []byte) { s.set(w, topic{key: string(key)}) }

// SetOnShard has a watch fire at the next ShardChanged.
func (s *Watches) SetOnShard(w *Watch, shard topology.ShardID) {
	s.set(w, topic{shard: shard, wholeShard: true})
}

func (s *Watches) set(w *Watch, on topic) {
	s.Clear(w)
	if s.lists == nil {
		s.lists = map[topic][]*Watch{}
	}
	list := s.lists[on]
	*w = Watch{Fire: w.Fire, topic: on, index: len(list), set: true}
	s.lists[on] = append(list, w)
}

// Clear ends a watch, if it is set.
func (s *Watches) Clear(w *Watch) {
	if !w.set {
		return
	}
	w.set = false
	list := s.lists[w.topic]
	last := len(list) - 1
	if last == 0 {
		delete(s.lists, w.topic)
		return
	}
	list[last].index = w.index
	list[w.index] = list[last]
	list[last] = nil
	s.lists[w.topic] = list[:last]
}

// KeyChanged fires the watches on a key.
func (s *Watches) KeyChanged(key []byte) {
	// A key that is converted only to look it up is not copied.
	if len(s.lists) > 0 && s.lists[topic{key: string(key)}] != nil {
		s.fire(topic{key: string(key)})
	}
}

// ShardChanged fires the watches on a shard, and not those on its keys.
func (s *Watches) ShardChanged(shard topology.ShardID) {
	if len(s.lists) > 0 {
		s.fire(topic{shard: shard, wholeShard: true})
	}
}

func (s *Watches) fire(changed topic) {
	list := s.lists[changed]
	delete(s.lists, changed)
	for _, w := range list {
		w.set = false
		w.Fire()
	}
}
