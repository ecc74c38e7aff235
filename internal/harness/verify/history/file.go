package history

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
)

const formatVersion = 1

// header is the first line of a saved history. Each later line is an
// operation, so that grep can pull out one key or one client.
type header struct {
	Version int `json:"version"`
	Count   int `json:"operations"`
	*History
}

// Save writes the history as lines of JSON.
func (h *History) Save(to io.Writer) error {
	buffered := bufio.NewWriter(to)
	encoder := json.NewEncoder(buffered)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(header{formatVersion, len(h.Operations), h}); err != nil {
		return err
	}
	for index := range h.Operations {
		if err := encoder.Encode(&h.Operations[index]); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// Load reads what Save wrote.
func Load(from io.Reader) (*History, error) {
	decoder := json.NewDecoder(from)
	head := header{History: &History{}}
	if err := decoder.Decode(&head); err != nil {
		return nil, fmt.Errorf("this is not a saved history: %w", err)
	}
	if head.Version != formatVersion {
		return nil, fmt.Errorf("the history is in format %d and this program reads format %d", head.Version, formatVersion)
	}
	for index := range head.Count {
		var operation Operation
		if err := decoder.Decode(&operation); err != nil {
			return nil, fmt.Errorf("the history breaks off at operation %d of %d: %w", index, head.Count, err)
		}
		head.Operations = append(head.Operations, operation)
	}
	return head.History, nil
}
