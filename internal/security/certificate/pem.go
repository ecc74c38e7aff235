package certificate

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"

	"github.com/quayside/tidemark/internal/sys/textfile"
)

const certificateBlock = "CERTIFICATE"

// readPEM returns a file's text and its blocks. Go's reader passes over a block that an edit has damaged, and
// would so drop an authority in silence. Here only a block that is commented out with # is passed over.
func readPEM(path string) (text []byte, blocks []*pem.Block, err error) {
	text, err = textfile.ReadLoosely(path)
	if err != nil {
		return nil, nil, err
	}
	var pending []byte // the lines of a block that has not ended
	number := 0
	for line := range bytes.Lines(text) {
		number++
		begins := bytes.Contains(line, []byte("-BEGIN "))
		ends := bytes.Contains(line, []byte("-END "))
		if pending == nil && (bytes.HasPrefix(line, []byte("#")) || (!begins && !ends)) {
			continue
		}
		nested := begins && pending != nil
		pending = append(pending, line...)
		if !ends && !nested {
			continue
		}
		block, _ := pem.Decode(pending)
		if block == nil || nested {
			return nil, nil, damagedBlock(path, number)
		}
		blocks = append(blocks, block)
		pending = nil
	}
	if pending != nil {
		return nil, nil, damagedBlock(path, number)
	}
	return text, blocks, nil
}

func damagedBlock(path string, line int) error {
	return fmt.Errorf("%s has a damaged block at or before line %d; each must be whole and not indented, "+
		"with its -----BEGIN and -----END on lines of their own", path, line)
}

// readAuthorities returns a file's text, and at least one certificate.
func readAuthorities(path string) (text []byte, authorities []*x509.Certificate, err error) {
	text, blocks, err := readPEM(path)
	if err != nil {
		return nil, nil, fmt.Errorf("cannot read the trusted authorities, which `tidemark certs` makes: %w", err)
	}
	for _, block := range blocks {
		if block.Type != certificateBlock {
			continue
		}
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, nil, fmt.Errorf("certificate %d of %s is damaged: %w", len(authorities)+1, path, err)
		}
		authorities = append(authorities, authority)
	}
	if len(authorities) == 0 {
		return nil, nil, fmt.Errorf("%s holds no certificate", path)
	}
	return text, authorities, nil
}

// readKeyPair reads a file that holds both a certificate and its key.
func readKeyPair(path string) (tls.Certificate, error) {
	text, _, err := readPEM(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(text, text)
}

func poolOf(authorities []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, authority := range authorities {
		pool.AddCert(authority)
	}
	return pool
}
