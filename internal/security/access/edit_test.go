package access

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestAddingAndRemovingUsersKeepsWhatWasWrittenByHand(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	path := filepath.Join(t.TempDir(), "users.toml")
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		text := "# who may log in\n"
		for number := range 4 {
			text += fmt.Sprintf("\n# about u%d\n[u%[1]d]\npassword_sha256 = %q\nread = [\n  'a:', # why u%[1]d\n]\n",
				number, digest("x"))
		}
		text = []string{
			text, "\ufeff" + text, strings.TrimSpace(text), strings.ReplaceAll(text, "\n", "\r\n"),
		}[seed%4]
		check(os.WriteFile(path, []byte(text), 0o600))
		users, err := LoadUsers(path)
		check(err)
		for step := range 3 {
			delete(users, fmt.Sprint("u", random.IntN(6)))
			_, err := users.Add(fmt.Sprint("new.", step), Rights{Admin: random.IntN(2) == 0})
			check(err)
			check(users.Save(path))
		}
		saved, err := LoadUsers(path)
		check(err)
		content, err := os.ReadFile(path)
		check(err)
		if !slices.Equal(slices.Sorted(maps.Keys(saved)), slices.Sorted(maps.Keys(users))) {
			t.Fatalf("seed %d: the wrong users are in:\n%s", seed, content)
		}
		for number := range 4 {
			name := fmt.Sprint("u", number)
			if !strings.Contains(string(content), "# about "+name) ||
				strings.Contains(string(content), "# why "+name) != (users[name] != nil) {
				t.Fatalf("seed %d: the comments on %s are wrong in:\n%s", seed, name, content)
			}
		}
	}
}
