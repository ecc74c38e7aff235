package certificate

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
)

// Keys is one holder's certificate, the authorities that it trusts, and the certificates that it does not.
type Keys struct {
	own     tls.Certificate
	trusted *x509.CertPool
	revoked revocations
	expiry  Expiry
	digests Digests
}

// Load reads a holder's keys, and fails unless its peers would accept them.
func Load(folder string, holder Holder) (*Keys, error) {
	_, authorities, err := readAuthorities(TrustPath(folder))
	if err != nil {
		return nil, err
	}
	revoked, err := loadRevocations(folder)
	if err != nil {
		return nil, err
	}
	path := holder.path(folder)
	own, err := readKeyPair(path)
	keys := &Keys{own: own, trusted: poolOf(authorities), revoked: revoked, digests: Digests{}}
	if err == nil {
		err = keys.verify([]*x509.Certificate{own.Leaf}, holder)
	}
	if err != nil {
		return nil, fmt.Errorf("%s cannot be used; `tidemark certs` makes it: %w", path, err)
	}
	keys.digests.addAuthorities(authorities)
	keys.digests.addRevocations(revoked)
	keys.digests.addOwn(holder, own.Leaf)
	// Clients may need the further certificates in the holder's own file.
	for _, encoded := range own.Certificate[1:] {
		further, err := x509.ParseCertificate(encoded)
		if err != nil {
			return nil, fmt.Errorf("%s has a damaged certificate: %w", path, err)
		}
		authorities = append(authorities, further)
	}
	keys.expiry = expiryOf(own.Leaf, authorities)
	return keys, nil
}

// LoadTrust reads a file of authorities.
func LoadTrust(path string) (*x509.CertPool, error) {
	_, authorities, err := readAuthorities(path)
	if err != nil {
		return nil, err
	}
	return poolOf(authorities), nil
}

// ClientSettings returns the TLS settings with which to reach the client ports of
// nodes. It reads a file of authorities, and the revocations beside it if there are any.
func ClientSettings(trustPath string) (*tls.Config, error) {
	trusted, err := LoadTrust(trustPath)
	if err != nil {
		return nil, err
	}
	revoked, err := loadRevocations(filepath.Dir(trustPath))
	if err != nil {
		return nil, err
	}
	return clientSettings(trusted, revoked), nil
}

// clientSettings keeps a password from a machine that has only a revoked certificate to show.
func clientSettings(trusted *x509.CertPool, revoked revocations) *tls.Config {
	return &tls.Config{
		RootCAs:          trusted,
		VerifyConnection: func(state tls.ConnectionState) error { return revoked.check(state.PeerCertificates[0]) },
	}
}

// Revocations counts the revocations that these keys know of.
func (k *Keys) Revocations() uint64 { return k.revoked.total() }

// CheckFollows fails if these keys lack a revocation that earlier ones have. None is ever taken back, so a file is then old or missing.
func (k *Keys) CheckFollows(earlier *Keys) error {
	lacking := k.revoked.Operator < earlier.revoked.Operator
	for name, count := range earlier.revoked.Nodes {
		lacking = lacking || k.revoked.Nodes[name] < count
	}
	if lacking {
		return fmt.Errorf("%s is missing or old, and would make a revoked certificate good again; copy it from where `tidemark certs` runs",
			revocationsFile)
	}
	return nil
}

// Expiry says when the holder's certificate, or an authority above it, runs out.
func (k *Keys) Expiry() Expiry { return k.expiry }

// anyHolder stands for every node and the operator.
var anyHolder Holder

// verify checks that a trusted authority issued a peer's certificate to the wanted holder, and has not revoked it.
func (k *Keys) verify(presented []*x509.Certificate, wanted Holder) error {
	if len(presented) == 0 {
		return errors.New("no certificate was presented")
	}
	_, err := presented[0].Verify(x509.VerifyOptions{Roots: k.trusted, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	switch holder := holderOf(presented[0]); {
	case err != nil:
	case holder != Operator && holder.role != nodeRole:
		err = fmt.Errorf("the certificate of %q is neither a node's nor the operator's", holder.name)
	case holder != wanted && wanted != anyHolder:
		err = fmt.Errorf("the certificate belongs to %v, not to %v", holder, wanted)
	default:
		err = k.revoked.check(presented[0])
	}
	if err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: presented, Err: err}
	}
	return nil
}
