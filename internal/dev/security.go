package dev

import (
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/quayside/tidemark/internal/access"
	"github.com/quayside/tidemark/internal/certificate"
	"github.com/quayside/tidemark/internal/config"
	"github.com/quayside/tidemark/internal/durable"
	"github.com/quayside/tidemark/internal/login"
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
