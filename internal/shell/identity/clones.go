package identity

import "github.com/quayside/tidemark/internal/sys/hostid"

// noteClones reports whether any of the members that have answered is on a clone of this node's computer.
// The transport would refuse the two each other's frames, but other nodes would pass those on.
func (k *Keeper) noteClones(answers []answer) bool {
	clones := hostid.Clones{k.name}
	for _, other := range answers {
		if other.identity != nil && other.host.IsCloneOf(k.Host) {
			clones = append(clones, other.name)
		}
	}
	if len(clones) == 1 {
		k.clones.Store(nil)
		return false
	}
	k.clones.Store(&clones)
	return true
}

// Obstacle says why Await has lately kept the node out of a cluster that it found, or is nil.
func (k *Keeper) Obstacle() error {
	if clones := k.clones.Load(); clones != nil {
		return *clones
	}
	return nil
}

func placesOf(answers []answer) (places []hostid.Placed) {
	for _, answer := range answers {
		places = append(places, hostid.Placed{Name: answer.name, Host: answer.host})
	}
	return places
}
