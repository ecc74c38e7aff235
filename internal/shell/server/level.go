package server

import (
	"cmp"
	"strings"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/security/access"
)

// This file decides the level of a connection's bare commands. When a library reconnects by itself it repeats
// its login, and nothing else. So the login sets the level, and CONSISTENCY may only weaken it.

// askedLevel is a level that a client may have asked for.
type askedLevel struct {
	level command.Level
	asked bool
}

// splitLogin takes the level, if there is one, from a login such as ann+strong.
func splitLogin(login string) (name string, level askedLevel, err *command.Error) {
	name, suffix, found := strings.Cut(login, access.LevelMark)
	if !found {
		return name, askedLevel{}, nil
	}
	parsed, unknown := access.ParseLevel(suffix)
	if unknown != nil {
		// The suffix is not quoted, since a client that has swapped its arguments has its password there.
		return "", askedLevel{}, command.Errorf(command.Invalid, "a login is <user>, <user>+strong, <user>+causal or <user>+eventual")
	}
	return name, askedLevel{level: parsed, asked: true}, nil
}

// loginLevel returns the level that a new connection would get with this one's login. It follows a reload of the users.
func (c *connection) loginLevel() command.Level {
	if c.named.asked {
		return c.named.level
	}
	return c.user.DefaultLevel()
}

// bareLevel keeps to what CONSISTENCY has accepted, even if a reload has since lowered the user's level.
func (c *connection) bareLevel() command.Level {
	if c.chosen.asked {
		return c.chosen.level
	}
	return c.loginLevel()
}

func (c *connection) consistency(arguments [][]byte) ([]byte, *command.Error) {
	if len(arguments) == 0 {
		return resp.AppendSimple(nil, c.bareLevel().String()), nil
	}
	level, known := levelNamed([]byte(keyword(arguments[0])))
	if !known || len(arguments) > 1 {
		return nil, command.Errorf(command.Invalid,
			"write CONSISTENCY STRONG, CAUSAL or EVENTUAL, up to this login's %v; for the strongest, log in as %s",
			c.loginLevel(), c.loginFor(command.Strong))
	}
	if level > c.loginLevel() {
		return nil, command.Errorf(command.Invalid,
			"CONSISTENCY can only weaken this login's level, %v, since a reconnect would lose it; log in as %s",
			c.loginLevel(), c.loginFor(level))
	}
	c.chosen = askedLevel{level: level, asked: true}
	c.refusals.level = false
	return replyOK, nil
}

// checkLevelTravels refuses routes to a cluster client whose other connections could run at a weaker level with no error.
//
// Some libraries use the login in a URL only for that address. Their other connections send no login, or only a password,
// and so are the default user's, at that user's own level. No node can tell those from another client's. Nor can it
// tell a client that logs in everywhere from one that does not, so both are refused here, where the level is still seen.
func (c *connection) checkLevelTravels() *command.Error {
	name := cmp.Or(c.user.Name(), access.DefaultUser)
	if name != access.DefaultUser || c.loginLevel() <= c.user.DefaultLevel() {
		return nil
	}
	return command.Errorf(command.WrongLevel,
		"a cluster client cannot log in as %s, since its other connections could run at %v with no error; "+
			"log in as a user with a name, or use a client of one node, or put the level before each command",
		access.LoginAt(name, c.loginLevel()), c.user.DefaultLevel())
}

// loginFor tells the client how to log in at a level.
func (c *connection) loginFor(level command.Level) string {
	login := access.LoginAt(cmp.Or(c.user.Name(), access.DefaultUser), level)
	if c.policy.Users == nil {
		return login + " with any password"
	}
	return login
}
