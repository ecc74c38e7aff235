package cluster

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/quayside/tidemark/internal/harness/dev/devtest"
)

// forward passes connections from one loopback address to another, as NAT would.
func forward(t *testing.T, from, to string) {
	listener, err := net.Listen("tcp", from)
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			outer, err := listener.Accept()
			if err != nil {
				return
			}
			inner, err := net.Dial("tcp", to)
			if err != nil {
				outer.Close()
				continue
			}
			go func() { io.Copy(inner, outer); inner.Close() }()
			go func() { io.Copy(outer, inner); outer.Close() }()
		}
	}()
}

func TestASecureNodeIsReachedThroughNATAndByABalancersName(t *testing.T) {
	t.Parallel()
	const balancer = "us.tidemark.example"
	m := newSecureMachines(t)
	inner := fmt.Sprint("127.0.0.1:", devtest.Ports(t, 1))
	forward(t, m.clients["us-1"], inner)
	rewrite(t, m.config, `name = "us-1"`, fmt.Sprintf("name = 'us-1'\nlisten_client = %q", inner))
	rewrite(t, m.config, "regions =", fmt.Sprintf("certificate_names = [%q]\nregions =", balancer))
	succeeds(t, "certs", "--config", m.config)
	// Every file is saved as PowerShell saves it.
	for _, path := range []string{m.config, m.folder("users.toml"), m.folder("ann.password"), m.folder("certs/ca.pem")} {
		saved, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(
			strings.ReplaceAll(readFile(t, path), "\n", "\r\n"))
		must(t, err)
		must(t, os.WriteFile(path, []byte(saved), 0o600))
	}
	m.found()
	succeeds(t, m.as("ann", "reload")...)

	must(t, os.WriteFile(m.folder("empty"), nil, 0o600))
	fails(t, "holds no certificate", "status", m.clients["us-1"], "--ca", m.folder("empty"), "--password-file", m.folder("ann.password"))
	fails(t, "is empty", "status", "--config", m.config, "--password-file", m.folder("empty"))

	entry := m.login("shop")
	entry.TLS.ServerName = balancer
	_, announced, _ := net.SplitHostPort(m.clients["us-1"])
	m.await(entry, "CLUSTER SHARDS", announced)
}

// shorten signs a file's certificate again, unchanged but for when it runs out.
func shorten(t *testing.T, path, signerPath string, end time.Time) {
	signer, err := tls.LoadX509KeyPair(signerPath, signerPath)
	must(t, err)
	block, rest := pem.Decode([]byte(readFile(t, path)))
	template, err := x509.ParseCertificate(block.Bytes)
	must(t, err)
	template.NotAfter = end
	block.Bytes, err = x509.CreateCertificate(rand.Reader, template, signer.Leaf, template.PublicKey, signer.PrivateKey)
	must(t, err)
	must(t, os.WriteFile(path, append(pem.EncodeToMemory(block), rest...), 0o600))
}

func TestExpiryIsWarnedOfAndItsRemedyWorks(t *testing.T) {
	t.Parallel()
	m := newSecureMachines(t)
	signer := m.folder("certs/ca.key")
	shorten(t, m.folder("certs/ca.pem"), signer, time.Now().Add(time.Hour))
	if printed := succeeds(t, "certs", "--config", m.config); !strings.Contains(printed, "The authority expires") {
		t.Errorf("certs says:\n%s", printed)
	}
	m.found()
	if printed := eventuallySucceeds(t, m.as("ann", "status")...); !strings.Contains(printed, "--new-authority") {
		t.Errorf("status says:\n%s", printed)
	}

	// The certificate must still be good when the node reads it, however busy the machine is.
	for lifetime := 2 * time.Second; lifetime < patience; lifetime *= 2 {
		shorten(t, m.folder("certs/nodes/us-1.pem"), signer, time.Now().Add(lifetime))
		if _, err := tidemark(t, m.as("ann", "reload")...); err == nil {
			break
		}
	}
	m.await(m.login("ann"), "PING", "expired")
	fails(t, "systemctl reload tidemark", m.as("ann", "reload")...)
	succeeds(t, "certs", "--renew", "--config", m.config)
	eventuallySucceeds(t, m.as("ann", "reload")...)
	m.await(m.login("shop"), "STRONG - GET cart:ann", "teapot")
}
