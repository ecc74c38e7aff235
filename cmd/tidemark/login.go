package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/security/certificate"
	"github.com/quayside/tidemark/internal/security/login"
	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/sys/textfile"
)

// passwordVariable takes the place of a flag, which anyone could read in the list of processes.
const passwordVariable = "TIDEMARK_PASSWORD"

// loginFlags say how to get in to a secure cluster.
type loginFlags struct {
	trustPath, user, passwordPath string
	insecure                      bool
}

var errClearPassword = errors.New(
	"the password would cross the network unencrypted; add --ca, or --insecure if the cluster has no certificates")

// addLoginFlags puts a login in the command's context before it runs. What the
// flags do not say comes from usual.
func addLoginFlags(command *cobra.Command, usual func() (login.Login, error)) {
	var f loginFlags
	flags := command.Flags()
	flags.StringVar(&f.trustPath, "ca", "", "use TLS, and trust the authorities in this `file`")
	flags.StringVar(&f.user, "user", "", `log in as this user (default "default")`)
	flags.StringVar(&f.passwordPath, "password-file", "", "read the password from this `file` (default $"+passwordVariable+")")
	// --insecure lets a tool log in to nodes that have users but no certificates; no gain in speed was measured. It is off
	// because anyone on the path can then read the password. Turn it on only on loopback or a closed network. See
	// journal/security.md.
	flags.BoolVar(&f.insecure, "insecure", false, "send passwords even without TLS")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		entry, err := usual()
		if err == nil {
			err = f.amend(&entry)
		}
		command.SetContext(login.With(command.Context(), entry))
		return err
	}
}

func (f *loginFlags) amend(entry *login.Login) (err error) {
	if f.user != "" {
		entry.User, entry.Password = f.user, ""
	}
	if f.passwordPath != "" {
		entry.Password, err = readPassword(f.passwordPath)
		if err != nil {
			return err
		}
	}
	if f.trustPath != "" {
		entry.TLS, err = certificate.ClientSettings(f.trustPath)
		if err != nil {
			return err
		}
	}
	// A variable that was set for a secure cluster must not go to another in the clear, unless a user is named.
	if entry.Password == "" && (entry.TLS != nil || f.user != "") {
		entry.Password = os.Getenv(passwordVariable)
	}
	if entry.Password != "" && entry.TLS == nil && !f.insecure {
		return errClearPassword
	}
	return nil
}

func readPassword(path string) (string, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return "", err
	}
	password := strings.TrimSpace(string(text))
	if password == "" || strings.ContainsAny(password, "\r\n") {
		return "", fmt.Errorf("%s is empty or has several lines, and must hold just the password", path)
	}
	return password, nil
}

func noLogin() (login.Login, error) { return login.Login{}, nil }

// localLogin leaves a folder that is no cluster's for the command to complain of.
func localLogin(dir string) (login.Login, error) {
	local, err := dev.Open(dir)
	if dir == "" || err != nil {
		return noLogin()
	}
	return local.Login()
}

func configuredLogin(configPath string) (entry login.Login, err error) {
	settings, err := config.Load(configPath)
	if err == nil && settings.Certificates != "" {
		entry.TLS, err = certificate.ClientSettings(certificate.TrustPath(settings.Locate(settings.Certificates)))
	}
	return entry, err
}
