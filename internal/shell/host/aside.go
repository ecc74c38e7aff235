package host

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// This file numbers the folders damaged-N and struck-N. Any of them may have the only copy of a write, so a node deletes none.

// mostFoldersInADay of each kind keeps a fault that repeats from filling the disk. At the bound the node does not go on.
// Older folders do not count, or a sound node would stop at its ninth bad sector, however many years that took.
const mostFoldersInADay = 8

// numberedFolders returns the paths of those that have a format's name, in the order of their numbers.
func (h *host) numberedFolders(format string) (paths []string) {
	entries, _ := os.ReadDir(h.Folder) // a folder that cannot be read fails whatever comes next
	var numbers []int
	for _, entry := range entries {
		var number int
		if _, err := fmt.Sscanf(entry.Name(), format, &number); err == nil && entry.Name() == fmt.Sprintf(format, number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	for _, number := range numbers {
		paths = append(paths, filepath.Join(h.Folder, fmt.Sprintf(format, number)))
	}
	return paths
}

// recentFolders counts those that were made within a day of now, by a clock that may since have been set back.
func (h *host) recentFolders(format string) (count int) {
	for _, path := range h.numberedFolders(format) {
		if info, err := os.Stat(path); err != nil || time.Since(info.ModTime()).Abs() < 24*time.Hour {
			count++
		}
	}
	return count
}

// unusedFolder returns the path for one more.
func (h *host) unusedFolder(format string) (string, error) {
	used := h.numberedFolders(format)
	if h.recentFolders(format) >= mostFoldersInADay {
		return "", fmt.Errorf("this node has made %d folders such as %s within a day; find the cause, and move them to another disk", mostFoldersInADay, used[0])
	}
	for number := 1; ; number++ {
		if path := filepath.Join(h.Folder, fmt.Sprintf(format, number)); !slices.Contains(used, path) {
			return path, nil
		}
	}
}
