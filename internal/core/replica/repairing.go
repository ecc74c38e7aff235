package replica

import "github.com/quayside/tidemark/internal/core/regional"

// repairing implements consensus.Repair.
type repairing struct{ *Replica }

// InDoubt leaves out a purge, which reconciles on disks that are whole.
func (r repairing) InDoubt() bool { return r.regional.Reconciling() && !r.regional.Purging() }

func (r repairing) MayEndDoubt(command []byte) bool { return regional.MayEndDoubt(command) }

func (r repairing) AwaitsDisks() bool { return len(r.exchange.AwaitedDisks()) > 0 }
