package certificate

import (
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/BurntSushi/toml"

	"github.com/quayside/tidemark/internal/sys/durable"
	"github.com/quayside/tidemark/internal/sys/textfile"
)

const revocationsFile = "revoked.toml"

const revocationsHeading = "# How often each holder's certificates have been revoked.\n" +
	"# `tidemark certs --revoke` writes this. Copy it to every node, and run `tidemark reload`.\n"

// revocations counts how often each holder's certificates have been revoked.
//
// A certificate carries the count at its issue, which is its generation, and is revoked once the
// count is higher. So one revocation covers every copy and every earlier renewal, and needs no clock.
type revocations struct {
	Operator uint64            `toml:"operator"`
	Nodes    map[string]uint64 `toml:"nodes"`
}

// loadRevocations takes a folder without the file to have revoked nothing.
func loadRevocations(folder string) (revocations, error) {
	path := filepath.Join(folder, revocationsFile)
	revoked := revocations{Nodes: map[string]uint64{}}
	var metadata toml.MetaData
	text, err := textfile.Read(path)
	if err == nil {
		metadata, err = toml.Decode(string(text), &revoked)
	}
	switch {
	case errors.Is(err, os.ErrNotExist):
		return revoked, nil
	case err != nil:
		return revoked, fmt.Errorf("cannot read %s; copy it again from where `tidemark certs` runs: %w", path, err)
	case len(metadata.Undecoded()) > 0:
		return revoked, fmt.Errorf("%s has the unknown setting %q", path, metadata.Undecoded()[0])
	}
	return revoked, nil
}

func (r revocations) save(path string) error {
	content, err := toml.Marshal(r)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(path, append([]byte(revocationsHeading), content...)); err != nil {
		return err
	}
	return os.Chmod(path, 0o644)
}

// generation returns the earliest generation of a holder's certificates that is still good.
func (r revocations) generation(holder Holder) uint64 {
	if holder == Operator {
		return r.Operator
	}
	return r.Nodes[holder.name]
}

func (r revocations) total() uint64 {
	total := r.Operator
	for _, count := range r.Nodes {
		total += count
	}
	return total
}

func (r revocations) check(certificate *x509.Certificate) error {
	holder := holderOf(certificate)
	generation, _ := strconv.ParseUint(certificate.Subject.SerialNumber, 10, 64) // one without is of the first
	if generation < r.generation(holder) {
		return fmt.Errorf("this certificate of %v has been revoked", holder)
	}
	return nil
}

// revoke brings a folder's list up to date with an order, and returns the list and the files that it wrote.
func revoke(folder string, order Order) (revoked revocations, written []string, err error) {
	revoked, err = loadRevocations(folder)
	if err != nil {
		return revoked, nil, err
	}
	for _, holder := range order.Revoke {
		if holder == Operator {
			revoked.Operator++
			continue
		}
		// A misspelt name would revoke nothing, and look as if it had.
		_, configured := order.Hosts[holder.name]
		if _, err := os.Stat(holder.path(folder)); err != nil && !configured {
			return revoked, nil, fmt.Errorf("nothing was revoked: %v is not in the configuration, and %w", holder, err)
		}
		revoked.Nodes[holder.name]++
	}
	path := filepath.Join(folder, revocationsFile)
	if _, err := os.Stat(path); err == nil && len(order.Revoke) == 0 {
		return revoked, nil, nil
	}
	if err := revoked.save(path); err != nil {
		return revoked, nil, err
	}
	return revoked, []string{path}, nil
}
