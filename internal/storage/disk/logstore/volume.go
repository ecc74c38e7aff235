package logstore

import (
	"fmt"
	"os"
	"path/filepath"
)

// CheckVolume fails if a store at a path, which need not exist yet, would be on a disk whose sectors are larger than a block.
//
// Writing through the kernel's cache would work there, but is not safe. Each commit would rewrite the sector that holds
// the ones before it, so a loss of power could tear commits that had been confirmed.
func CheckVolume(path string) error { return checkVolume(path, blockBytes) }

func checkVolume(path string, writeBytes int) error {
	folder := path
	for folder != filepath.Dir(folder) {
		if _, err := os.Stat(folder); err == nil {
			break
		}
		folder = filepath.Dir(folder)
	}
	if refusesDirectWrite(folder, writeBytes) {
		return fmt.Errorf("the disk that holds %s cannot write %d bytes at a time, which the log needs in order to survive "+
			"a loss of power; put the data folder on a disk whose sectors are no larger than that", folder, writeBytes)
	}
	return nil
}
