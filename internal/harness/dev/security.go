package dev

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/quayside/tidemark/internal/security/access"
	"github.com/quayside/tidemark/internal/security/certificate"
	"github.com/quayside/tidemark/internal/security/login"
	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/shell/monitor"
	"github.com/quayside/tidemark/internal/sys/durable"
)

const (
	certificatesFolder = "certs"
	usersFile          = "users.toml"
	passwordFile       = "password"
)

// secure gives the folder certificates and a user with every right, unless it has them.
func (o *Options) secure(settings *config.Config) error {
	settings.Certificates, settings.Users = certificatesFolder, usersFile
	if _, err := certificate.Make(filepath.Join(o.Dir, certificatesFolder), certificate.Order{Hosts: settings.Hosts()}); err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(o.Dir, usersFile)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	users := access.Users{}
	password, err := users.Add(access.DefaultUser, access.AllRights())
	if err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(o.Dir, passwordFile), []byte(password+"\n")); err != nil {
		return err
	}
	return users.Save(filepath.Join(o.Dir, usersFile))
}

// refuseDowngrade fails if the folder has been secure and would now be served without a password.
func (o *Options) refuseDowngrade() error {
	users := filepath.Join(o.Dir, usersFile)
	if _, err := os.Stat(users); o.Secure || errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return fmt.Errorf("%s holds a secure cluster; start it with --secure, or delete %s to serve its data to anyone",
		o.Dir, users)
}

// gate admits to the supervisor's console whoever was an admin when it started.
func (o *Options) gate() (monitor.Gate, error) {
	gate := monitor.Gate{Guard: new(access.Guard)}
	if !o.Secure {
		return gate, nil
	}
	users, err := access.LoadUsers(filepath.Join(o.Dir, usersFile))
	if err != nil {
		return gate, err
	}
	keys, err := certificate.Load(filepath.Join(o.Dir, certificatesFolder), certificate.Operator)
	gate.Guard.Enforce(&access.Policy{Users: users})
	gate.Keyring = certificate.NewKeyring(keys)
	return gate, err
}

// Login returns the way in to the cluster, which is the zero one unless it is secure.
func (h *Handle) Login() (login.Login, error) {
	settings, err := config.Load(filepath.Join(h.dir, configFile))
	if err != nil || settings.Certificates == "" {
		return login.Login{}, err
	}
	trusted, err := certificate.LoadTrust(certificate.TrustPath(filepath.Join(h.dir, certificatesFolder)))
	if err != nil {
		return login.Login{}, err
	}
	password, err := os.ReadFile(filepath.Join(h.dir, passwordFile))
	return login.Login{TLS: &tls.Config{RootCAs: trusted}, Password: strings.TrimSpace(string(password))}, err
}
