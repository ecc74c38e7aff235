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

// CheckLevel returns LEVEL if a request is a weaker write and key, one of its own, is strong-only.
// A restore's writes are weaker, but fill a cluster that has no clients yet.
func (p *Policy) CheckLevel(request *command.Request, key []byte) *command.Error {
	restores := request.Operation.ImportsCells() || request.Operation == command.ImportDeadline
	if request.Level != command.Strong && request.Operation.Writes() && !restores && p.StrongOnly.Cover(key) {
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

// Enforce replaces the policy.
func (g *Guard) Enforce(policy *Policy) { g.policy.Store(policy) }
