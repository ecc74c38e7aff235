package access

import (
	"bytes"
	"maps"
	"slices"

	"github.com/BurntSushi/toml"
)

// edited returns the text of a users file with users added and removed so that it says u, and with its comments
// and layout kept. It fails for any other change, and for a user who does not have a table of their own.
func (u Users) edited(text []byte) (result []byte, ok bool) {
	added := maps.Clone(u)
	for _, table := range splitTables(text) {
		var inTable Users
		if toml.Unmarshal(table, &inTable) != nil {
			return nil, false
		}
		kept := len(inTable) == 0
		for name := range inTable {
			kept = kept || u[name] != nil
			delete(added, name)
		}
		if kept {
			result = append(result, table...)
		}
	}
	if len(added) > 0 {
		addition, err := toml.Marshal(added)
		if err != nil {
			return nil, false
		}
		result = slices.Concat(bytes.TrimRight(result, "\r\n"), []byte("\n\n"), addition)
		result = bytes.TrimLeft(result, "\n")
	}
	return result, u.saidBy(result)
}

// splitTables cuts a file before each table's header, and after the table's last setting.
func splitTables(text []byte) (parts [][]byte) {
	var table, comments []byte
	for line := range bytes.Lines(text) {
		content := bytes.TrimSpace(line)
		switch {
		case len(content) == 0 || content[0] == '#':
			comments = append(comments, line...)
			continue
		case content[0] == '[':
			parts = append(parts, table, comments)
			table = slices.Clone(line)
		default:
			table = slices.Concat(table, comments, line)
		}
		comments = nil
	}
	return append(parts, table, comments)
}

func (u Users) saidBy(text []byte) bool {
	parsed := Users{}
	if toml.Unmarshal(text, &parsed) != nil {
		return false
	}
	got, gotErr := toml.Marshal(parsed)
	want, wantErr := toml.Marshal(u)
	return gotErr == nil && wantErr == nil && bytes.Equal(got, want)
}
