package access

import (
	"crypto/subtle"
	"sync/atomic"

	"github.com/quayside/tidemark/internal/model/command"
)

// Policy is the rules at one moment. It is not changed once a Guard has it.
type Policy struct {
	// Users is nil when no password is needed. If it is empty, nobody gets in.
	Users Users
	// StrongOnly is the keys that refuse causal and eventual writes.
	StrongOnly Prefixes
	// oneCopy makes every key refuse them. See Guard.RefuseWeakerWrites.
	oneCopy bool
}

var anyone = &User{Rights: AllRights()}

// Login returns the user with this name and password, or nil. It takes the same
// time whether or not the name exists.
func (p *Policy) Login(name, password string) *User {
	if p.Users == nil {
		return anyone
	}
	user, offered := p.Users[name], digest(password)
	var stored [digestBytes]byte
	if user != nil {
		copy(stored[:], user.PasswordHash)
	}
	if subtle.ConstantTimeCompare(stored[:], []byte(offered)) != 1 {
		return nil
	}
	return user
}

// Renew returns what has become of a user who logged in under an earlier policy:
// nil if they have been removed, or their password has changed. A caller who
// has not logged in is nil too, unless no password is needed.
func (p *Policy) Renew(earlier *User) *User {
	if p.Users == nil {
		return anyone
	}
	if earlier != nil {
		if user := p.Users[earlier.name]; user != nil && user.PasswordHash == earlier.PasswordHash {
			return user
		}
	}
	return nil
}

var errOneCopy = command.Errorf(command.WrongLevel,
	"this cluster keeps one copy in each region, so a weaker write could be lost with one disk; send this as STRONG, "+
		"or restore a backup into a cluster that has three nodes in each region")

// CheckLevel returns LEVEL if a request is a weaker write and key, one of its own, is strong-only.
// A restore's writes are weaker, but fill a cluster that has no clients yet.
func (p *Policy) CheckLevel(request *command.Request, key []byte) *command.Error {
	restores := request.Operation.ImportsCells() || request.Operation.ImportsDeadlines()
	switch {
	case request.Level == command.Strong || !request.Operation.Writes() || restores:
	case p.oneCopy:
		return errOneCopy
	case p.StrongOnly.Cover(key):
		return command.Errorf(command.WrongLevel, "the key %.64q takes only strong writes; send this as STRONG, or log in as <user>+strong", key)
	}
	return nil
}

// Guard holds the policy in force. It is safe for concurrent use, and its zero value allows everything.
type Guard struct{ policy atomic.Pointer[Policy] }

var open = new(Policy)

// Policy returns the policy in force, which is the same pointer until the next Enforce.
func (g *Guard) Policy() *Policy {
	if policy := g.policy.Load(); policy != nil {
		return policy
	}
	return open
}

// Enforce replaces the policy. It must not run at the same time as RefuseWeakerWrites.
func (g *Guard) Enforce(policy *Policy) {
	policy.oneCopy = g.Policy().oneCopy
	g.policy.Store(policy)
}

// RefuseWeakerWrites makes every key strong-only, under this policy and all later ones.
// It is for a cluster that keeps one copy in each region.
func (g *Guard) RefuseWeakerWrites() {
	stricter := *g.Policy()
	stricter.oneCopy = true
	g.policy.Store(&stricter)
}
