// Package access owns who may do what: users and their passwords, their rights,
// and the prefixes whose keys take only strong writes.
//
// A node has one Guard, which holds the Policy in force. Whatever serves a
// caller logs them in with Policy.Login, and asks the User that it gets before
// every action. A policy without users lets everyone do everything.
package access

import (
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/prefixes"
)

// EveryKey is the prefix that all keys have.
const EveryKey = prefixes.EveryKey

// Prefixes is a set of keys: those that begin with any of its strings.
type Prefixes = prefixes.Set

// Rights is what a user may do.
type Rights struct {
	Read  Prefixes `toml:"read,omitempty"`
	Write Prefixes `toml:"write,omitempty"`
	// Admin allows the TIDEMARK command, and a node's pages for operators.
	Admin bool `toml:"admin,omitempty"`
	// Monitor allows those parts of both that change nothing and name no key.
	Monitor bool `toml:"monitor,omitempty"`
}

// AllRights returns the rights to do everything.
func AllRights() Rights {
	return Rights{Read: Prefixes{EveryKey}, Write: Prefixes{EveryKey}, Admin: true}
}

// Check returns NOPERM unless the rights allow an operation on a key.
func (r *Rights) Check(operation command.Operation, key []byte) *command.Error {
	switch {
	case operation.Writes() && !r.Write.Cover(key):
		return command.Errorf(command.NoPermission, "this user may not write the key %.64q", key)
	case operation.Reveals() && !r.Read.Cover(key):
		return command.Errorf(command.NoPermission, "this user may not read the key %.64q", key)
	}
	return nil
}

// CheckScan returns NOPERM unless the rights allow reading every key that a pattern can match.
// An admin may list them all, as a restore must and a backup does anyway.
func (r *Rights) CheckScan(pattern []byte) *command.Error {
	if !r.Admin && !r.Read.Cover(prefixes.OfPattern(pattern)) {
		return command.Errorf(command.NoPermission, "this user may not read every key that could match; start MATCH with a prefix that they may read")
	}
	return nil
}

// CheckAnyKey returns NOPERM unless the rights cover some key. It is for a request that would be logged though it names none.
func (r *Rights) CheckAnyKey() *command.Error {
	if len(r.Read) == 0 && len(r.Write) == 0 {
		return command.Errorf(command.NoPermission, "this user may not use any key, and so may run a script only once version 6 is active")
	}
	return nil
}

// CheckMonitor returns NOPERM unless the rights include watching the cluster, as an admin's do.
func (r *Rights) CheckMonitor() *command.Error {
	if !r.Admin && !r.Monitor {
		return command.Errorf(command.NoPermission, "this user has neither the monitor right nor the admin right")
	}
	return nil
}

// CheckAdmin returns NOPERM unless the rights include administration.
func (r *Rights) CheckAdmin() *command.Error {
	if !r.Admin {
		return command.Errorf(command.NoPermission, "this user lacks the admin right")
	}
	return nil
}
