package certificate

import (
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// Digests has a digest of what each of a holder's files says, by the file's name. How a file was saved makes no difference.
type Digests map[string]string

func digestOf(content any) string { return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, content))) }

func (d Digests) addAuthorities(authorities []*x509.Certificate) {
	var each []string
	for _, authority := range authorities {
		each = append(each, digestOf(authority.Raw))
	}
	slices.Sort(each)
	d[TrustPath("")] = digestOf(slices.Compact(each))
}

func (d Digests) addRevocations(revoked revocations) { d[revocationsFile] = digestOf(revoked) }

func (d Digests) addOwn(holder Holder, leaf *x509.Certificate) {
	d[holder.path("")] = digestOf(leaf.Raw)
}

// Digests tells what the keys were loaded from.
func (k *Keys) Digests() Digests { return k.digests }

// ReadDigests returns the Digests of a holder that had loaded a folder. It leaves out each file that is not there, or is private.
func ReadDigests(folder string, holder Holder) (Digests, error) {
	digests := Digests{}
	var failures []error
	read := func(path string, add func() error) {
		if file, err := os.Open(path); err == nil {
			failures = append(failures, file.Close(), add())
		}
	}
	read(TrustPath(folder), func() error {
		_, authorities, err := readAuthorities(TrustPath(folder))
		digests.addAuthorities(authorities)
		return err
	})
	read(filepath.Join(folder, revocationsFile), func() error {
		revoked, err := loadRevocations(folder)
		digests.addRevocations(revoked)
		return err
	})
	read(holder.path(folder), func() error {
		own, err := readKeyPair(holder.path(folder))
		if err == nil {
			digests.addOwn(holder, own.Leaf)
		}
		return err
	})
	return digests, errors.Join(failures...)
}
