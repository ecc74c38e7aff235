package certificate

import (
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"time"
)

// WarningPeriod is how long before a certificate expires it is warned of.
const WarningPeriod = 30 * day

// Expiry says when a chain of certificates stops being valid.
type Expiry struct {
	At time.Time
	// OfAuthority means that an authority is the first to expire, so that renewing does not help.
	OfAuthority bool
}

// Remedy says what to do about an expiry.
func (e Expiry) Remedy() string {
	if e.OfAuthority {
		return "Replace the authority: run `tidemark certs --new-authority`, and give ca.pem to every node and " +
			"client. Then run `tidemark certs --renew`, and copy each node's file. Run `tidemark reload` after each."
	}
	return "Run `tidemark certs --renew`, copy each node's file, and run `tidemark reload`."
}

// expiryOf follows a certificate's issuers up through the given authorities.
// Where one has been issued twice, the later expiry counts.
func expiryOf(leaf *x509.Certificate, authorities []*x509.Certificate) Expiry {
	expiry := Expiry{At: leaf.NotAfter}
	issued := leaf
	for range authorities { // no chain is longer, unless it goes round
		var issuer *x509.Certificate
		for _, candidate := range authorities {
			outlasts := issuer == nil || candidate.NotAfter.After(issuer.NotAfter)
			if outlasts && issued.CheckSignatureFrom(candidate) == nil {
				issuer = candidate
			}
		}
		if issuer == nil || issuer == issued {
			break
		}
		if issuer.NotAfter.Before(expiry.At) {
			expiry = Expiry{At: issuer.NotAfter, OfAuthority: true}
		}
		issued = issuer
	}
	return expiry
}

// Warning describes the first of the nodes' chains to expire, if that is soon or is an authority's doing.
func Warning(folder string, hosts map[string][]string) string {
	var first *Expiry
	for _, name := range slices.Sorted(maps.Keys(hosts)) {
		keys, err := Load(folder, Node(name))
		if err == nil && (first == nil || keys.expiry.At.Before(first.At)) {
			first = &keys.expiry
		}
	}
	switch {
	case first == nil:
	case first.OfAuthority:
		return fmt.Sprintf("The authority expires at %s, and every certificate with it. %s",
			first.At.Format(time.RFC3339), first.Remedy())
	case time.Until(first.At) < WarningPeriod:
		return fmt.Sprintf("A certificate expires at %s. %s", first.At.Format(time.RFC3339), first.Remedy())
	}
	return ""
}
