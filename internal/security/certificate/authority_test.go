package certificate

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestMakeIssuesOnlyWhatIsLacking(t *testing.T) {
	folder, hosts := t.TempDir(), map[string][]string{"us-1": {"10.0.1.1"}}
	expect := func(order Order, want ...string) {
		t.Helper()
		order.Hosts = hosts
		written, err := Make(folder, order)
		for index, path := range written {
			written[index] = filepath.Base(path)
			public := path == TrustPath(folder) || written[index] == revocationsFile
			if info, _ := os.Stat(path); !public && info.Mode().Perm() != 0o600 {
				t.Errorf("%s holds a key, and has mode %v", path, info.Mode())
			}
		}
		if err != nil || !slices.Equal(written, want) {
			t.Fatalf("wrote %v (%v), want %v", written, err, want)
		}
	}
	expect(Order{}, "ca.pem", "ca.key", "revoked.toml", "operator.pem", "us-1.pem")
	expect(Order{})
	hosts["us-2"] = []string{"us-2.example.com"}
	expect(Order{}, "us-2.pem")
	hosts["us-1"] = []string{"10.0.1.9"}
	expect(Order{}, "us-1.pem")
	expect(Order{NewAuthority: true}, "ca.pem", "ca.key")
	expect(Order{Renew: true}, "operator.pem", "us-1.pem", "us-2.pem")
	expect(Order{Revoke: []Holder{Node("us-2")}}, "revoked.toml", "us-2.pem")
	expect(Order{})
	misspelt := Order{Hosts: hosts, Revoke: []Holder{Node("su-2")}}
	if written, err := Make(folder, misspelt); err == nil || len(written) > 0 {
		t.Errorf("revoking a misspelt name wrote %v (%v)", written, err)
	}

	os.Rename(Node("us-1").path(folder), Node("us-2").path(folder))
	if _, err := Load(folder, Node("us-2")); err == nil {
		t.Error("us-2 could start with the certificate of us-1")
	}
	os.Remove(signerPath(folder))
	if written, err := Make(folder, Order{Hosts: hosts}); err == nil || len(written) > 0 {
		t.Errorf("without the authority's key, wrote %v (%v)", written, err)
	}
}

func TestAClientOfTLS12GetsNoCBC(t *testing.T) {
	folder := t.TempDir()
	if _, err := Make(folder, Order{Hosts: map[string][]string{"a": {"127.0.0.1"}}}); err != nil {
		t.Fatal(err)
	}
	keys, err := Load(folder, Node("a"))
	if err != nil {
		t.Fatal(err)
	}
	for suite, allowed := range map[uint16]bool{
		tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256: true, tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA: false, tls.TLS_ECDHE_ECDSA_WITH_AES_256_CBC_SHA: false,
	} {
		near, far := net.Pipe()
		go tls.Server(far, NewKeyring(keys).ForClients()).Handshake()
		err := tls.Client(near, &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{suite}}).Handshake()
		if near.Close(); allowed != (err == nil) {
			t.Errorf("%s gave %v", tls.CipherSuiteName(suite), err)
		}
	}
}
