package access

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAUsersFileHoldsRightsButNoPassword(t *testing.T) {
	path, users := filepath.Join(t.TempDir(), "users.toml"), Users{}
	password, _ := users.Add("ann@quayside.example", Rights{Read: Prefixes{"cart:"}})
	if err := users.Save(path); err != nil {
		t.Fatal(err)
	}
	if content, _ := os.ReadFile(path); strings.Contains(string(content), password) {
		t.Errorf("the file holds the password:\n%s", content)
	}
	loaded, err := LoadUsers(path)
	if err != nil {
		t.Fatal(err)
	}
	policy := Policy{Users: loaded}
	if ann := policy.Login("ann@quayside.example", password); ann == nil || !ann.Read.Cover([]byte("cart:1")) || ann.Admin {
		t.Errorf("logged in as %+v", ann)
	}
	if policy.Login("ann@quayside.example", users["ann@quayside.example"].PasswordHash) != nil {
		t.Error("the hash works as a password")
	}
}

func TestAnEmptyUsersFileLetsNobodyIn(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users.toml")
	os.WriteFile(path, nil, 0o600)
	users, err := LoadUsers(path)
	if policy := (Policy{Users: users}); err != nil || policy.Login(DefaultUser, "") != nil || policy.Renew(nil) != nil {
		t.Errorf("somebody got in, or else %v", err)
	}
}

func TestAMistakenUsersFileIsRefusedWithoutQuotingIt(t *testing.T) {
	path, valid := filepath.Join(t.TempDir(), "users.toml"), "[ann]\npassword_sha256 = '"+digest("")+"'\n"
	for content, want := range map[string]string{
		"[ann]\npassword_sha256 = SECRET":   "line 2",
		"[ann]\npassword_sha256 = 'SECRET'": "no valid password_sha256",
		valid + "password = 'SECRET'":       `no setting called "ann.password"`,
		valid + "read = ['cart:*']":         "not a prefix",
		valid + "write = ['']":              "not a prefix",
	} {
		os.WriteFile(path, []byte(content), 0o600)
		if _, err := LoadUsers(path); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%q gave %v, want %q", content, err, want)
		}
	}
}
