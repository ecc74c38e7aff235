// Package certificate owns a cluster's TLS: making its certificates, and using
// them to prove who is at each end of a connection. They live in one folder:
//
//	ca.pem          the authorities to trust; every node and client needs it
//	ca.key          the authority that signs; no node needs it
//	revoked.toml    the certificates not to trust; every node needs it
//	operator.pem    a certificate and key for `tidemark init`
//	nodes/NAME.pem  a node's certificate and key, in one file so that they change together
//
// A certificate's subject says whose it is. Peers are known by that and not by
// their addresses, so one node cannot pass for another on the same machine.
package certificate

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/quayside/tidemark/internal/sys/durable"
)

const (
	day               = 24 * time.Hour
	authorityLifetime = 3650 * day
	holderLifetime    = 730 * day
	// backdating lets a machine whose clock is behind use a new certificate.
	backdating = day
)

// TrustPath returns the file of trusted authorities in a folder.
func TrustPath(folder string) string { return filepath.Join(folder, "ca.pem") }

func signerPath(folder string) string { return filepath.Join(folder, "ca.key") }

// Holder is whom a certificate belongs to.
type Holder struct{ role, name string }

const nodeRole = "node"

// Operator may found a cluster, but cannot act as a node or learn its secrets.
var Operator = Holder{"operator", "operator"}

// Unchecked is any caller in a cluster without certificates, where all are trusted alike.
var Unchecked = Holder{role: "unchecked caller"}

// Node returns the holder that is the named node.
func Node(name string) Holder { return Holder{nodeRole, name} }

// NodeName returns the name of the node that a holder is, if it is one.
func (h Holder) NodeName() (name string, isNode bool) { return h.name, h.role == nodeRole }

func holderOf(certificate *x509.Certificate) Holder {
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		return Holder{units[0], certificate.Subject.CommonName}
	}
	return Holder{name: certificate.Subject.CommonName}
}

func (h Holder) String() string {
	if h == Operator {
		return "the operator"
	}
	return fmt.Sprintf("%s %q", h.role, h.name)
}

func (h Holder) path(folder string) string {
	if h == Operator {
		return filepath.Join(folder, "operator.pem")
	}
	return filepath.Join(folder, "nodes", h.name+".pem")
}

// Order says which certificates a folder should hold.
type Order struct {
	// Hosts gives, for each node, the names and IP addresses that clients reach it by.
	Hosts map[string][]string
	// Renew replaces even the certificates that are still good.
	Renew bool
	// NewAuthority signs with a new authority from now on, and trusts it beside the old.
	NewAuthority bool
	// Revoke voids every certificate issued so far to these holders. Those that still need one get another.
	Revoke []Holder
}

// Make issues whatever a folder lacks, and returns the files that it wrote.
func Make(folder string, order Order) (written []string, err error) {
	if err := durable.MakeFolder(filepath.Join(folder, "nodes")); err != nil {
		return nil, err
	}
	// Two at once could lose a revocation, or leave certificates of an authority that ca.pem lacks.
	err = durable.Edit(TrustPath(folder), func() (err error) {
		written, err = fill(folder, order)
		return err
	})
	return written, err
}

func fill(folder string, order Order) (written []string, err error) {
	// All that may have been edited by hand is read before anything is written.
	trusted, _, err := readAuthorities(TrustPath(folder))
	isNew := errors.Is(err, os.ErrNotExist)
	if err != nil && !isNew {
		return nil, err
	}
	if _, err := loadRevocations(folder); err != nil {
		return nil, err
	}
	if _, err := os.Stat(signerPath(folder)); err == nil && isNew && !order.NewAuthority {
		return nil, fmt.Errorf("%s is missing, though its key is there; put it back, or start again with --new-authority",
			TrustPath(folder))
	}
	if isNew || order.NewAuthority {
		if err := makeAuthority(folder, trusted); err != nil {
			return nil, err
		}
		written = []string{TrustPath(folder), signerPath(folder)}
	}
	signer, err := loadSigner(folder)
	if err != nil {
		return written, err
	}
	revoked, listed, err := revoke(folder, order)
	if err != nil {
		return written, err
	}
	written = append(written, listed...)
	templates := []*x509.Certificate{holderTemplate(Operator, nil)}
	for _, name := range slices.Sorted(maps.Keys(order.Hosts)) {
		templates = append(templates, holderTemplate(Node(name), order.Hosts[name]))
	}
	for _, template := range templates {
		holder := holderOf(template)
		if !order.Renew && serves(folder, holder, order.Hosts[holder.name]) {
			continue
		}
		template.Subject.SerialNumber = strconv.FormatUint(revoked.generation(holder), 10)
		if _, err := issue(holder.path(folder), template, &signer); err != nil {
			return written, err
		}
		written = append(written, holder.path(folder))
	}
	return written, nil
}

// serves reports whether the folder has a good certificate for a holder at these hosts.
func serves(folder string, holder Holder, hosts []string) bool {
	keys, err := Load(folder, holder)
	return err == nil && !slices.ContainsFunc(hosts, func(host string) bool { return keys.own.Leaf.VerifyHostname(host) != nil })
}

// loadSigner fails unless what the authority signed would be trusted, since that would replace certificates that work.
func loadSigner(folder string) (tls.Certificate, error) {
	signer, err := readKeyPair(signerPath(folder))
	if err != nil {
		return signer, fmt.Errorf("cannot sign certificates; do this where the authority's key is kept: %w", err)
	}
	_, authorities, err := readAuthorities(TrustPath(folder))
	if err != nil {
		return signer, err
	}
	sameKey := func(authority *x509.Certificate) bool {
		return bytes.Equal(authority.RawSubjectPublicKeyInfo, signer.Leaf.RawSubjectPublicKeyInfo)
	}
	authorities = slices.DeleteFunc(authorities, func(authority *x509.Certificate) bool {
		return time.Now().After(authority.NotAfter)
	})
	if !slices.ContainsFunc(authorities, sameKey) {
		return signer, fmt.Errorf("the authority of %s has expired, or is not in %s; put it back there, or make "+
			"another with --new-authority", signerPath(folder), TrustPath(folder))
	}
	return signer, nil
}

// makeAuthority adds an authority after the text of those that are trusted already.
func makeAuthority(folder string, trusted []byte) error {
	if len(trusted) > 0 && !bytes.HasSuffix(trusted, []byte("\n")) {
		trusted = append(trusted, '\n')
	}
	public, err := issue(signerPath(folder), &x509.Certificate{
		Subject:  pkix.Name{CommonName: "Tidemark authority " + rand.Text()[:8]},
		NotAfter: time.Now().Add(authorityLifetime),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, MaxPathLenZero: true,
	}, nil)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(TrustPath(folder), append(trusted, public...)); err != nil {
		return err
	}
	return os.Chmod(TrustPath(folder), 0o644)
}

func holderTemplate(holder Holder, hosts []string) *x509.Certificate {
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: holder.name, OrganizationalUnit: []string{holder.role}},
		NotAfter: time.Now().Add(holderLifetime),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if holder != Operator {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// issue writes a certificate with a new key, and returns the certificate alone. With no signer it signs itself.
func issue(path string, template *x509.Certificate, signer *tls.Certificate) (public []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.BasicConstraintsValid = time.Now().Add(-backdating), true
	signed, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return nil, err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	public = pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: signed})
	return public, durable.WriteFile(path, slices.Concat(public, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})))
}
