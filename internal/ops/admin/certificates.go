package admin

import (
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/security/certificate"
)

const distrustRemedy = "run `tidemark certs`, copy ca.pem and the node's own file to its machine, " +
	"and there run `systemctl reload tidemark` or send SIGHUP"

// distrusted reports whether an error says that a node's certificate was not accepted.
func distrusted(err error) bool {
	_, is := errors.AsType[*tls.CertificateVerificationError](err)
	return is
}

// expiryWarnings names the nodes whose certificates, or authorities, will soon run out.
func expiryWarnings(answers []Answer) (warnings []Problem) {
	for _, ofAuthority := range []bool{true, false} {
		first := certificate.Expiry{At: time.Now().Add(certificate.WarningPeriod), OfAuthority: ofAuthority}
		var names []string
		for _, answer := range answers {
			report := answer.Report
			if report == nil || report.CertificateExpires.IsZero() || report.AuthorityExpiresFirst != ofAuthority {
				continue
			}
			if time.Until(report.CertificateExpires) < certificate.WarningPeriod {
				names = append(names, answer.Name)
			}
			if report.CertificateExpires.Before(first.At) {
				first.At = report.CertificateExpires
			}
		}
		subject := "The certificate"
		if ofAuthority {
			subject = "The authority"
		}
		if len(names) > 0 {
			what := fmt.Sprintf("%s of %s expires, the first at %s. No new connection will then be made.",
				subject, strings.Join(names, ", "), first.At.Format(time.RFC3339))
			warnings = append(warnings, Problem{what, first.Remedy()})
		}
	}
	return warnings
}
