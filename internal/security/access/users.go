package access

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"

	"github.com/BurntSushi/toml"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/sys/durable"
	"github.com/quayside/tidemark/internal/sys/textfile"
)

// DefaultUser is who a client that gives only a password logs in as, as in Redis.
const DefaultUser = "default"

const digestBytes = 2 * sha256.Size

var (
	validName   = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,62}$`)
	validDigest = regexp.MustCompile(`^[0-9a-f]{64}$`)
)

// User is an entry of the users file.
type User struct {
	name         string
	PasswordHash string `toml:"password_sha256"`
	// Level names the level of a login that names none. It is causal if empty.
	Level string `toml:"level,omitempty"`
	Rights
}

// Name is empty where no password is needed.
func (u *User) Name() string { return u.name }

// DefaultLevel returns the level that Level names.
func (u *User) DefaultLevel() command.Level {
	if u.Level == "" {
		return command.Causal
	}
	level, err := ParseLevel(u.Level)
	if err != nil {
		panic("access: a user's level was not checked")
	}
	return level
}

// Users is the users file, by name.
type Users map[string]*User

// Add adds or replaces a user, and returns their new password.
//
// Passwords are 130 random bits, and never chosen. Nobody can search that many,
// so one SHA-256 protects them as well as a slow hash would, and checking a
// wrong one costs the node no more than it cost to send.
func (u Users) Add(name string, rights Rights) (password string, err error) {
	password = rand.Text()
	user := &User{name: name, PasswordHash: digest(password), Rights: rights}
	if err := user.check(); err != nil {
		return "", err
	}
	u[name] = user
	return password, nil
}

// HasAdmin reports whether any user is an admin.
func (u Users) HasAdmin() bool {
	for _, user := range u {
		if user.Admin {
			return true
		}
	}
	return false
}

func digest(password string) string {
	sum := sha256.Sum256([]byte(password))
	return hex.EncodeToString(sum[:])
}

func (u *User) check() error {
	if !validName.MatchString(u.name) {
		return fmt.Errorf("user name %q must be 1 to 63 letters, digits, dots, dashes, underscores or @", u.name)
	}
	if !validDigest.MatchString(u.PasswordHash) {
		return fmt.Errorf("user %s has no valid password_sha256; run `tidemark user add` for them", u.name)
	}
	if _, err := ParseLevel(u.Level); err != nil && u.Level != "" {
		return fmt.Errorf("user %s: %w", u.name, err)
	}
	if err := errors.Join(u.Read.Check(), u.Write.Check()); err != nil {
		return fmt.Errorf("user %s: %w", u.name, err)
	}
	return nil
}

// LoadUsers reads and checks a users file. Its errors are fit for a log.
func LoadUsers(path string) (Users, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("users file: %w", err)
	}
	users := Users{}
	metadata, err := toml.Decode(string(text), &users)
	if syntax, is := errors.AsType[toml.ParseError](err); is {
		// The parser's own message may quote the file.
		return nil, fmt.Errorf("users file %s is not valid at line %d, column %d; it must be TOML, with straight quotes, "+
			"plain spaces and line ends, and each name once", path, syntax.Position.Line, syntax.Position.Col)
	} else if err != nil {
		return nil, fmt.Errorf("users file: %w", err)
	} else if unknown := metadata.Undecoded(); len(unknown) > 0 {
		return nil, fmt.Errorf("users file %s: there is no setting called %q", path, unknown[0].String())
	}
	for name, user := range users {
		user.name = name
		if err := user.check(); err != nil {
			return nil, fmt.Errorf("users file %s: %w", path, err)
		}
	}
	return users, nil
}

// Save replaces a users file, which only its owner may read. It keeps the file's comments where it can.
func (u Users) Save(path string) error {
	earlier, _ := textfile.Read(path) // one that cannot be read has nothing to keep
	if content, ok := u.edited(earlier); ok {
		return durable.WriteFile(path, content)
	}
	content, err := toml.Marshal(u)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, content)
}
