package replica

import (
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/storage/changelog"
)

// feedKeeper does the change feed's background work. Changes.go serves its readers.
type feedKeeper struct {
	*shardLogs
	server
	setting task
	wokenAt changelog.Position
}

// tick has the leader's log follow the shard map's prefixes, and begin a new history when one has ended.
func (k *feedKeeper) tick() {
	if k.setting.running || k.regional.Feed().Records(k.Cluster.Feed) || !k.Serving() {
		return
	}
	k.start(&k.setting, "settings of the feed", k.regionalLog, regional.SetFeed(k.Random.Uint64()|1, k.Cluster.Feed), nil)
}

// wakeReaders ends the waits of those in BLOCK, if the feed has news.
func (k *feedKeeper) wakeReaders() {
	if latest := k.regional.Feed().Latest(); latest != k.wokenAt {
		k.wokenAt = latest
		k.Watches.ShardChanged(k.shard)
	}
}
