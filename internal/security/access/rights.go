// Package access owns who may do what: users and their passwords, their rights,
// and the prefixes whose keys take only strong writes.
//
// A node has one Guard, which holds the Policy in force. Whatever serves a
// caller logs them in with Policy.Login, and asks the User that it gets before
// every action. A policy without users lets everyone do everything.
package access

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/command"
)

// EveryKey is the prefix that all keys have.
const EveryKey = "*"

// Prefixes is a set of keys: those that begin with any of its strings.
type Prefixes []string

// Cover reports whether key is in the set.
func (p Prefixes) Cover(key []byte) bool {
	for _, prefix := range p {
		if prefix == EveryKey || len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix {
			return true
		}
	}
	return false
}

// Check refuses what was probably meant as a pattern, and would match nothing.
func (p Prefixes) Check() error {
	if index := slices.IndexFunc(p, func(prefix string) bool {
		return prefix == "" || prefix != EveryKey && strings.HasSuffix(prefix, "*")
	}); index >= 0 {
		return fmt.Errorf(`%q is not a prefix; write the start of a key, such as "cart:", or "*" for every key`, p[index])
	}
	return nil
}

// Rights is what a user may do.
type Rights struct {
	Read  Prefixes `toml:"read,omitempty"`
	Write Prefixes `toml:"write,omitempty"`
	// Admin allows the TIDEMARK command, and a node's pages for operators.
	Admin bool `toml:"admin,omitempty"`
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
	if special := bytes.IndexAny(pattern, `*?[\`); special >= 0 {
		pattern = pattern[:special]
	}
	if !r.Admin && !r.Read.Cover(pattern) {
		return command.Errorf(command.NoPermission, "this user may not read every key that could match; start MATCH with a prefix that they may read")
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
