package certificate

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

var oneNode = map[string][]string{"a": {"127.0.0.1"}}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func contentOf(path string) string { return string(must(os.ReadFile(path))) }

func overwrite(path, content string) { must(0, os.WriteFile(path, []byte(content), 0o600)) }

func TestFilesAreReadAsEditorsSaveThem(t *testing.T) {
	utf16 := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)
	for form, save := range map[string]func(string) string{
		"CRLF":            func(text string) string { return strings.ReplaceAll(text, "\n", "\r\n") },
		"no last newline": strings.TrimSpace,
		"a BOM":           func(text string) string { return "\ufeff" + text },
		"UTF-16":          func(text string) string { return must(utf16.NewEncoder().String(text)) },
		"commented out":   func(text string) string { return "#" + strings.ReplaceAll(text, "\n", "\n#") + "\n" + text },
	} {
		folder := t.TempDir()
		for _, path := range must(Make(folder, Order{Hosts: oneNode})) {
			overwrite(path, save(contentOf(path)))
		}
		written, err := Make(folder, Order{Hosts: oneNode, NewAuthority: true})
		_, authorities, _ := readAuthorities(TrustPath(folder))
		if err != nil || len(written) != 2 || len(authorities) != 2 {
			t.Errorf("%s: wrote %v (%v), and there are %d authorities", form, written, err, len(authorities))
		}
	}
}

func TestADamagedFileOfAuthoritiesIsRefusedAndNothingChanges(t *testing.T) {
	folder := t.TempDir()
	must(Make(folder, Order{Hosts: oneNode}))
	first := contentOf(TrustPath(folder))
	must(Make(folder, Order{Hosts: oneNode, NewAuthority: true}))
	second := strings.TrimPrefix(contentOf(TrustPath(folder)), first)
	lines := strings.SplitAfter(first, "\n")
	signer := contentOf(signerPath(folder))
	for form, damaged := range map[string]string{
		"run together":   strings.TrimSpace(first) + second,
		"a BOM within":   first + "\ufeff" + second,
		"indented":       " " + strings.ReplaceAll(first, "\n", "\n ") + "\n" + second,
		"no first line":  strings.Join(lines[1:], "") + second,
		"no last line":   strings.Join(lines[:len(lines)-2], "") + second,
		"a line missing": strings.Replace(first, lines[2], "", 1) + second,
		"cut short":      first + second[:100],
	} {
		overwrite(TrustPath(folder), damaged)
		written, err := Make(folder, Order{Hosts: oneNode, NewAuthority: true})
		if err == nil || !strings.Contains(err.Error(), "damaged") || contentOf(signerPath(folder)) != signer {
			t.Errorf("%s: wrote %v (%v)", form, written, err)
		}
	}

	overwrite(TrustPath(folder), first)
	if written, err := Make(folder, Order{Hosts: oneNode, Renew: true}); err == nil || len(written) > 0 {
		t.Errorf("with the signing authority deleted, wrote %v (%v)", written, err)
	}
	must(0, os.Remove(TrustPath(folder)))
	if written, err := Make(folder, Order{Hosts: oneNode}); err == nil || len(written) > 0 {
		t.Errorf("with ca.pem mislaid, wrote %v (%v)", written, err)
	}
}

func TestWhateverInAChainExpiresFirstIsWarnedOf(t *testing.T) {
	authority := func(name string, lifetime time.Duration) *x509.Certificate {
		return &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(lifetime).Truncate(time.Second),
			KeyUsage: x509.KeyUsageCertSign, IsCA: true,
		}
	}
	for _, lifetimes := range [][2]time.Duration{{day, 9 * day}, {9 * day, day}, {999 * day, 999 * day}, {day, -time.Hour}} {
		folder := t.TempDir()
		root := authority("root", lifetimes[0])
		middle := authority("middle", lifetimes[1])
		trusted := must(issue(signerPath(folder), root, nil))
		rootKeys := must(readKeyPair(signerPath(folder)))
		trusted = append(trusted, must(issue(signerPath(folder), middle, &rootKeys))...)
		overwrite(TrustPath(folder), string(trusted))
		_, err := Make(folder, Order{Hosts: oneNode})
		if lifetimes[1] < 0 {
			if err == nil || !strings.Contains(err.Error(), "--new-authority") {
				t.Errorf("signing with an authority that has expired gave %v", err)
			}
			continue
		}
		want := min(lifetimes[0], lifetimes[1], holderLifetime)
		expiry := must(Load(folder, Node("a"))).Expiry()
		soon := want < holderLifetime
		if (time.Until(expiry.At)-want).Abs() > time.Hour || expiry.OfAuthority != soon {
			t.Errorf("under authorities that last %v, the expiry is %+v", lifetimes, expiry)
		}
		if warning := Warning(folder, oneNode); strings.Contains(warning, "--new-authority") != soon {
			t.Errorf("under authorities that last %v, the warning is %q", lifetimes, warning)
		}
	}
}
