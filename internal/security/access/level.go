package access

import (
	"fmt"
	"strings"

	"github.com/quayside/tidemark/internal/model/command"
)

// LevelMark comes between the name and the level in a login such as ann+strong. No user's name has it.
const LevelMark = "+"

// ParseLevel reads the name of a level, in any case.
func ParseLevel(name string) (command.Level, error) {
	for level := command.Eventual; level <= command.Strong; level++ {
		if strings.EqualFold(name, level.String()) {
			return level, nil
		}
	}
	return 0, fmt.Errorf("%.32q is not a level; write strong, causal or eventual", name)
}

// LoginAt returns what a user logs in as to have bare commands at a level.
func LoginAt(name string, level command.Level) string {
	return name + LevelMark + strings.ToLower(level.String())
}
