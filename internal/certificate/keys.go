package certificate

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"time"
)

// Keys is one holder's certificate, and the authorities that it trusts.
type Keys struct {
	own     tls.Certificate
	trusted *x509.CertPool
}

// Load reads a holder's keys, and fails unless its peers would accept them.
func Load(folder string, holder Holder) (*Keys, error) {
	trusted, err := LoadTrust(TrustPath(folder))
	if err != nil {
		return nil, err
	}
	path := holder.path(folder)
	own, err := tls.LoadX509KeyPair(path, path)
	keys := &Keys{own, trusted}
	if err == nil {
		err = keys.verify([]*x509.Certificate{own.Leaf}, holder)
	}
	if err != nil {
		return nil, fmt.Errorf("%s cannot be used; `tidemark certs` makes it: %w", path, err)
	}
	return keys, nil
}

// LoadTrust reads a file of authorities.
func LoadTrust(path string) (*x509.CertPool, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the trusted authorities, which `tidemark certs` makes: %w", err)
	}
	trusted := x509.NewCertPool()
	if !trusted.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return trusted, nil
}

// Expires returns when the holder's certificate runs out.
func (k *Keys) Expires() time.Time { return k.own.Leaf.NotAfter }

// anyHolder stands for every node and the operator.
var anyHolder Holder

// verify checks that a trusted authority issued a peer's certificate to the wanted holder.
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
	}
	if err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: presented, Err: err}
	}
	return nil
}
