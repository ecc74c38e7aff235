package logstore

import (
	"cmp"
	"slices"
)

// contents is what a store's files hold.
type contents struct {
	index index
	// ring has the segments that commits have come to, oldest first. Only the last takes more.
	ring []*segment
	// ready has the empty segments that follow those.
	ready      []*segment
	nextID     segmentID // of the segment that will follow all these
	nextCommit uint64
}

func (id segmentID) harmedAt(offset int) error {
	return damaged("%s is not as it was written, at byte %d", id.name(), offset)
}

// loadManifest also returns the names of the segments' files that it does not list.
func (f folder) loadManifest() (m manifest, unlisted []string, err error) {
	content, err := f.readAll(manifestFile)
	if err != nil {
		return m, nil, err
	}
	m, err = decodeManifest(content)
	if err != nil {
		return m, nil, err
	}
	names, err := f.files.List(f.path)
	if err != nil {
		return m, nil, err
	}
	for _, name := range names {
		number, isSegment := segmentNumber(name)
		switch {
		case !isSegment:
		case number < m.first.number:
			unlisted = append(unlisted, name)
		case number >= m.id(len(m.sizes)).number:
			unlisted = append(unlisted, name)
			err = cmp.Or(err, f.checkUnused(name, segmentID{m.first.salt, number}))
		}
	}
	return m, unlisted, err
}

func (f folder) checkUnused(name string, id segmentID) error {
	content, err := f.readAll(name)
	for offset := 0; offset+sectorBytes <= len(content); offset += sectorBytes {
		if id.wrote(content[offset:], offset) {
			return damaged("%s is older than %s", manifestFile, name)
		}
	}
	return err
}

// replay reads every commit. It changes no file.
func (f folder) replay(m manifest) (contents, error) {
	c := contents{index: newIndex(), nextID: m.id(len(m.sizes)), nextCommit: m.firstCommit}
	marked, err := f.readMark(m.first)
	if err != nil {
		return c, err
	}
	var content, payload []byte
	for index, size := range m.sizes {
		next := &segment{segmentID: m.id(index), size: size, firstCommit: c.nextCommit}
		content, err = f.read(next.name(), 0, size, content)
		if err != nil {
			return c, err
		}
		for {
			payload = next.wholeCommit(content, next.usedBytes, payload[:0])
			if len(payload) == 0 {
				break
			}
			if byteOrder.Uint64(payload) != c.nextCommit {
				return c, damaged("commit %d is missing before those in %s", c.nextCommit, next.name())
			}
			c.index.apply(next, payload)
			c.nextCommit++
		}
		next.torn, err = next.judgeEnd(content, next.usedBytes)
		if err != nil {
			return c, err
		}
		c.ready = append(c.ready, next)
		if next.usedBytes > 0 || next.torn {
			c.ring = append(c.ring, c.ready...)
			c.ready = nil
		}
	}
	if confirmed := max(m.nextCommit, marked); c.nextCommit < confirmed {
		return c, damaged("commits %d to %d are missing", c.nextCommit, confirmed-1)
	}
	return c, nil
}

// wholeCommit returns the payload of the commit at an offset, in an empty buffer. It is empty if any of it is not sound.
func (id segmentID) wholeCommit(content []byte, start int, buffer []byte) []byte {
	if start == len(content) || !id.wrote(content[start:], start) {
		return buffer
	}
	_, length := commitOf(content[start:])
	end := start + framedBytes(length)
	if end > len(content) {
		return buffer
	}
	for offset := start; offset < end; offset += sectorBytes {
		if !id.wrote(content[offset:], offset) {
			return buffer[:0]
		}
		buffer = append(buffer, content[offset:offset+payloadBytes]...)
	}
	return buffer[:length]
}

// judgeEnd looks at what follows a segment's last whole commit. It fails unless that proves that no further commit
// was confirmed. Torn means that there is part of one.
func (id segmentID) judgeEnd(content []byte, end int) (torn bool, err error) {
	if end == len(content) {
		return false, nil
	}
	size := blockBytes // the least that a commit here can have covered
	for offset := end; offset < len(content); offset += sectorBytes {
		if !id.wrote(content[offset:], offset) {
			continue
		}
		start, length := commitOf(content[offset:])
		if start != end {
			return false, id.harmedAt(end) // a later commit was begun, so this one had been confirmed
		}
		torn = true
		size = min(framedBytes(length), len(content)-end)
	}
	for sector := range slices.Chunk(content[end:end+size], sectorBytes) {
		if id.neverReached(sector) {
			return torn, nil
		}
	}
	return false, id.harmedAt(end)
}
