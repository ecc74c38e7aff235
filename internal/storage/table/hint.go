package table

import "github.com/quayside/tidemark/internal/storage/arena"

// Hint says that TryRead will soon be asked for a key. Any goroutine may call it.
func (t *Table) Hint(key []byte) arena.Hint { return t.cache.packed.Hint(t.owner, key) }
