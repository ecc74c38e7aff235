package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/security/certificate"
	"github.com/quayside/tidemark/internal/shell/config"
)

func newCertsCommand() *cobra.Command {
	var configPath string
	var order certificate.Order
	var revokedNodes []string
	var revokeOperator bool
	command := &cobra.Command{
		Use:   "certs --config FILE",
		Short: "Make the certificates that a cluster lacks",
		Long: `Make the certificates that a cluster lacks, in the folder that its configuration
names with a line such as: certificates = "certs". Run it again after adding a
node or changing an address. For a name that is not a node's address, such as a load
balancer's, add a line such as: certificate_names = ["us.tidemark.example"].

  ca.pem          copy to every node, and give to clients
  revoked.toml    copy to every node
  nodes/NAME.pem  copy to that node alone
  operator.pem    keep, for "tidemark init"
  ca.key          keep off the nodes: whoever has it can join the cluster

Running nodes take new files at "tidemark reload", or on SIGHUP.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.Load(configPath)
			if err != nil {
				return err
			} else if settings.Certificates == "" {
				return fmt.Errorf(`first add this line at the top of %s: certificates = "certs"`, configPath)
			}
			order.Hosts = settings.Hosts()
			for _, name := range revokedNodes {
				order.Revoke = append(order.Revoke, certificate.Node(name))
			}
			if revokeOperator {
				order.Revoke = append(order.Revoke, certificate.Operator)
			}
			written, err := certificate.Make(settings.Locate(settings.Certificates), order)
			for _, path := range written {
				fmt.Fprintln(command.OutOrStdout(), "wrote", path)
			}
			if len(order.Revoke) > 0 && err == nil {
				fmt.Fprintln(command.OutOrStdout(), "copy revoked.toml to every node, and run `tidemark reload`")
			}
			if len(written) == 0 && err == nil {
				fmt.Fprintln(command.OutOrStdout(), "every certificate is there already, and valid")
			}
			if warning := certificate.Warning(settings.Locate(settings.Certificates), order.Hosts); warning != "" {
				fmt.Fprintln(command.ErrOrStderr(), "Warning:", warning)
			}
			return err
		},
	}
	requireConfig(command, &configPath)
	// --renew gives every node and the operator two more years; there is no other gain to measure. It is off so that a run
	// for a new node leaves the other certificates alone. Turn it on before they expire, and after --new-authority. See
	// journal/security.md.
	command.Flags().BoolVar(&order.Renew, "renew", false, "replace the certificates of the nodes and the operator, which last two years")
	// --new-authority is the first step in giving up an authority's key; there is no gain to measure. It is off because
	// every node and client must then be given the new ca.pem. Turn it on if that key has leaked, or is about to expire.
	// It has no journal entry of its own; see journal/security.md, and docs/security.md for the steps.
	command.Flags().BoolVar(&order.NewAuthority, "new-authority", false, "sign with a new authority from now on, and add it to the end of ca.pem")
	command.Flags().StringSliceVar(&revokedNodes, "revoke", nil,
		"revoke every certificate that this `node` has had; it gets a new one if it is still in the configuration")
	// --revoke-operator shuts out whoever has a copy of operator.pem; there is no gain to measure. It is off because
	// honest copies stop working too. Turn it on if one has leaked. See journal/token-keys.md.
	command.Flags().BoolVar(&revokeOperator, "revoke-operator", false,
		"revoke every certificate that the operator has had, and make a new one")
	return command
}
