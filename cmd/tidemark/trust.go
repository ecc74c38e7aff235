package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/ops/admin"
)

func newTrustDisksCommand() *cobra.Command {
	var cluster clusterFlags
	var yes, inStrongLogs, acceptLoss bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "trust-disks REGION...",
		Short: "Vouch that a region's running machines were not restored, so that it serves again",
		Long: `After a reboot a machine cannot prove that its disk has not gone back in time.
A shard with too many such copies waits for its absent machines, or for both other
regions. This gives your word that the running machines of the named regions were
not restored, and that none was replaced or struck since it last served. Any shard
that has a majority of such machines then serves again.

The strong logs are shared by all regions, so a false word there can lose strong
writes everywhere. It counts in them only with --risk-strong-writes. It then also
ends their wait for the regions' accounts, which holds back all strong requests.

Without --yes this changes nothing, and tells what is at stake. With it, the exit
status is 0 if every running machine took the word, whether or not all shards serve.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, regions []string) error {
			ctx, output := command.Context(), command.OutOrStdout()
			members, err := cluster.members(ctx)
			if err != nil {
				return err
			}
			trust, err := admin.PlanTrust(ctx, members, regions)
			if err != nil {
				return err
			}
			if trust.InStrongLogs, trust.AcceptLoss = inStrongLogs, acceptLoss; !yes {
				fmt.Fprint(output, trust.Stakes())
				return errors.New("nothing was changed; to give your word, add --yes")
			}
			if err := trust.Give(ctx, output); err != nil {
				return err
			}
			return trust.ReportService(ctx, timeout, output)
		},
	}
	cluster.addTo(command)
	// --yes ends the wait of a region that cannot prove its disks: it served 0.4 to 0.6 s later, in single runs. It is off
	// so that the command first says what is at stake, since a false word loses acknowledged writes. Turn it on when you
	// know that no disk went back, and no machine was replaced or struck. See journal/refuse-until-proven.md.
	command.Flags().BoolVar(&yes, "yes", false, "give the word")
	// --risk-strong-writes also brings back strong logs that have five members absent or unproven; how soon was not
	// measured. It is off because a false word then harms every region, and can sell a hold twice. Turn it on only when
	// status asks for it, and you are sure of the disks. See journal/bugs/L13-word-in-strong-logs.md.
	command.Flags().BoolVar(&inStrongLogs, admin.StrongLogsFlag, false, "let the word count in the strong logs too, where a false one can sell a hold twice in any region")
	// --accept-loss brings back writes in a cut after a reboot on clocks that were or are wrong. It is off because such a write
	// can be lost at the heal. Turn it on if status still says that writes are refused, and the heal is far off. See journal/unwitnessed-outage.md.
	command.Flags().BoolVar(&acceptLoss, "accept-loss", false, "take writes though the clocks leave the time in doubt, so that an earlier deadline may take them at the heal")
	command.Flags().DurationVar(&timeout, "timeout", 10*time.Second, "how long to watch for the shards to serve")
	return command
}
