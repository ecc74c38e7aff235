package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/ops/importer"
	"github.com/quayside/tidemark/internal/ops/record"
	"github.com/quayside/tidemark/internal/security/certificate"
)

// sourcePasswordVariable is not redis-cli's own, since that may hold Tidemark's password.
const sourcePasswordVariable = "TIDEMARK_SOURCE_PASSWORD"

// Each garbage collection goes through thousands of writers' stacks, so an import has few while its memory is low.
const (
	importGCPercent   = 400
	importMemoryBytes = 384 << 20
)

type importFlags struct {
	importer.Import
	cluster clusterFlags
	region  string
	// These say how to get in to a Redis.
	passwordPath, trustPath, certificatePath, keyPath string
}

func newImportCommand() *cobra.Command {
	var f importFlags
	command := &cobra.Command{
		Use:   "import FILE | - | redis[s]://[USER@]HOST[:PORT][/DATABASE]",
		Short: "Copy keys from a live Redis or Valkey, or from lines of JSON",
		Long: `Copy keys from a live Redis or Valkey, standalone or a cluster, or from lines of
JSON as export writes them. "-" is standard input. It needs the rights to read
and write those keys.

A key that exists with other content is left alone, unless --replace is given.
Each key that is not carried is named, and the command then fails. Streams keep
their order, and get new ids. Stop all other writes to these keys, at both ends.

After an interruption, run the same command in the same folder to go on.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return f.run(command, arguments[0]) },
	}
	f.cluster.addTo(command)
	addPrefixFlag(command, &f.Selection)
	flags := command.Flags()
	flags.StringVar(&f.region, "region", "", "the region to write in (default the first)")
	command.MarkFlagsMutuallyExclusive("region", "addr")
	// --replace brings keys up to date with the source; there is no gain to measure. It is off because it destroys what
	// clients have written to them. Turn it on while the source is still the only one in use. See journal/import.md.
	flags.BoolVar(&f.Replace, "replace", false, "overwrite keys that exist with other content")
	flags.StringVar(&f.StatePath, "state", "", "keep what is needed to go on in this `folder` (default tidemark-import-*)")
	flags.StringVar(&f.passwordPath, "source-password-file", "",
		"read Redis's password from this `file` (default $"+sourcePasswordVariable+")")
	flags.StringVar(&f.trustPath, "source-ca", "", "with rediss://, trust the authorities in this `file`")
	flags.StringVar(&f.certificatePath, "source-cert", "", "with rediss://, show the certificate in this `file`")
	flags.StringVar(&f.keyPath, "source-key", "", "the `file` with that certificate's key (default the same)")
	return command
}

func (f *importFlags) run(command *cobra.Command, from string) error {
	ctx := command.Context()
	debug.SetGCPercent(importGCPercent)
	debug.SetMemoryLimit(importMemoryBytes)
	logging.Disable() // whatever matters comes back as an error
	f.Report = newReport(command)
	source, err := f.openSource(command, from)
	if err != nil {
		return err
	}
	defer source.Close()
	addresses, err := f.addresses(ctx)
	if err != nil {
		return err
	}
	f.Target, err = importer.Dial(ctx, addresses, f.Report)
	if err != nil {
		return err
	}
	defer f.Target.Close()
	f.StatePath = cmp.Or(f.StatePath, fmt.Sprintf("tidemark-import-%.4x", sha256.Sum256([]byte(f.Source.Name()))))
	return withProgress(f.Report, func() string { return describeImport(f.Report) }, func() error { return f.Run(ctx) })
}

func describeImport(report *record.Report) string {
	return fmt.Sprintf("imported %d keys in %d writes; %d were there already, %d had expired, and %d could not be carried",
		report.Carried.Load(), report.Writes.Load(), report.Same.Load(), report.Expired.Load(), report.Named.Load())
}

// addresses lists nodes of one region. It asks no node for the others, since that takes the admin right.
func (f *importFlags) addresses(ctx context.Context) (addresses []string, _ error) {
	if f.cluster.address != "" {
		return []string{f.cluster.address}, nil
	}
	members, err := f.cluster.listed(ctx)
	if err != nil {
		return nil, err
	}
	for _, member := range members {
		if member.Region == cmp.Or(f.region, members[0].Region) {
			addresses = append(addresses, member.Address)
		}
	}
	if len(addresses) == 0 {
		return nil, fmt.Errorf("there is no region called %q", f.region)
	}
	return addresses, nil
}

func (f *importFlags) openSource(command *cobra.Command, from string) (io.Closer, error) {
	if strings.Contains(from, "://") {
		server, err := f.openRedis(command, from)
		f.Source = server
		return server, err
	}
	if from == standardStream {
		f.Source = importer.NewLines("standard input", command.InOrStdin())
		return io.NopCloser(nil), nil
	}
	path, err := filepath.Abs(from)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil && strings.Contains(from, "@") { // it may be a mistyped address, with a password
		err = errors.Unwrap(err)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; give a file, - for standard input, or redis://HOST:PORT", err)
	}
	f.Source = importer.NewLines(path, file)
	return file, nil
}

func (f *importFlags) openRedis(command *cobra.Command, address string) (*importer.Redis, error) {
	parsed, options, err := parseSource(address)
	if err != nil {
		return nil, err
	}
	options.Password = cmp.Or(options.Password, os.Getenv(sourcePasswordVariable))
	if f.passwordPath != "" {
		options.Password, err = readPassword(f.passwordPath)
	}
	if err == nil {
		err = f.amendTLS(options.TLSConfig)
	}
	if err != nil {
		return nil, err
	}
	insecure, _ := command.Flags().GetBool("insecure") // the same flag allows it for the cluster's password
	if options.Password != "" && options.TLSConfig == nil && options.Network == "tcp" && !insecure {
		return nil, errors.New("the source's password would cross the network unencrypted; use rediss://, or add --insecure")
	}
	databaseChosen := parsed.Query().Has("db") || (options.Network == "tcp" && strings.Trim(parsed.Path, "/") != "")
	return importer.OpenRedis(command.Context(), *options, databaseChosen, f.Report)
}

// errSourceAddress quotes nothing, since any part of a malformed address may be a part of its password.
var errSourceAddress = errors.New("the source's address is malformed; write redis://[USER@]HOST[:PORT][/DATABASE], " +
	"and give any password with --source-password-file")

func parseSource(address string) (*url.URL, *redis.Options, error) {
	parsed, err := url.Parse(address)
	if err != nil {
		return nil, nil, errSourceAddress
	}
	options, err := redis.ParseURL(address)
	// A password with one of / ? # ends the host early, and its start would be dialled and shown as that.
	_, rest, _ := strings.Cut(address, "://")
	hostEnd := strings.IndexAny(rest, "/?#")
	if err != nil || (options.Network == "tcp" && hostEnd >= 0 && strings.Contains(rest[hostEnd:], "@")) {
		return nil, nil, errSourceAddress
	}
	return parsed, options, nil
}

func (f *importFlags) amendTLS(settings *tls.Config) (err error) {
	if settings == nil && cmp.Or(f.trustPath, f.certificatePath, f.keyPath) != "" {
		return errors.New("--source-ca, --source-cert and --source-key need an address that starts with rediss://")
	}
	if f.trustPath != "" {
		settings.RootCAs, err = certificate.LoadTrust(f.trustPath)
	}
	if err == nil && f.certificatePath != "" {
		settings.Certificates = make([]tls.Certificate, 1)
		settings.Certificates[0], err = tls.LoadX509KeyPair(f.certificatePath, cmp.Or(f.keyPath, f.certificatePath))
	}
	return err
}
