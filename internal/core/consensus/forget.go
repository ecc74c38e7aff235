package consensus

import "github.com/quayside/tidemark/internal/storage/disk"

// Forgetting rids a group's stores of its entries up to one, and of the rows that those replaced. It waits for every member
// to have them. A later entry must follow, since only that tells the members so.
type Forgetting struct {
	group   *Group
	through uint64
	saving  bool
}

// Forget begins with the entries that have been applied.
func Forget(group *Group) *Forgetting { return &Forgetting{group: group, through: group.applied.Index} }

// Known reports whether this member has heard that all have the entries.
func (f *Forgetting) Known() bool { return f.group.everyoneHas >= f.through }

// Step reports whether the stores have been given the last of the deletions. If not, it hastens them.
func (f *Forgetting) Step() (done bool) {
	g := f.group
	if g.log.Base().Index >= f.through && (g.archive == nil || g.archive.base.Index >= f.through) {
		return true
	}
	if !f.saving && f.Known() {
		f.saving = true
		g.freeze(func(view disk.View, _ uint64, _ []byte) {
			view.Close()
			f.saving = false
		})
	}
	return false
}
