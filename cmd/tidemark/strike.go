package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/ops/admin"
)

func newStrikeCommand() *cobra.Command {
	var cluster clusterFlags
	var acceptLoss, poweredOff bool
	command := &cobra.Command{
		Use:   "strike NODE...",
		Short: "Let blocked groups go on without a dead machine, or without a lost disk",
		Long: `Let blocked groups go on without a dead machine. Acknowledged writes that only
that machine still holds are lost. Without --accept-loss this changes nothing,
and tells what is at stake. A strike lasts until the machine is heard from,
and gives up nothing that it writes later. So give it again if a group
still waits after another machine has started.
For a running machine whose disk is empty or has gone back in time, it gives up
the disks that the machine had before. Status names the machines: give them all.
For a running machine whose data is damaged, it gives up only that data.
For a name that now runs on another host, it is of the host that had it before,
and lasts two minutes.
A machine that was removed can be struck while a group waits for it.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			members, err := cluster.members(command.Context())
			if err != nil {
				return err
			}
			// All are planned from one survey, since the first strike may end the wait that the others are for.
			answers := admin.Survey(command.Context(), members)
			var strikes []*admin.Strike
			for _, name := range arguments {
				strike, err := admin.PlanStrike(answers, name)
				if err != nil {
					return err
				}
				strike.PoweredOff = poweredOff
				fmt.Fprint(command.OutOrStdout(), strike.Stakes())
				strikes = append(strikes, strike)
			}
			if !acceptLoss {
				return errors.New("nothing was changed; to go ahead, add --accept-loss")
			}
			for index, strike := range strikes {
				others := slices.DeleteFunc(slices.Clone(members), func(member admin.Member) bool { return member.Name == arguments[index] })
				err = errors.Join(err, strike.Carry(command.Context(), len(others), command.OutOrStdout()))
			}
			return err
		},
	}
	cluster.addTo(command)
	// --accept-loss lets the groups that wait for a dead machine go on; they are promised to within 15 s, and no finer
	// figure was measured. It is off so that the command first says what is at stake: the writes that only that machine
	// has. Turn it on when the machine cannot return. See journal/bootstrap.md and journal/bugs/L11-struck-pair.md.
	command.Flags().BoolVar(&acceptLoss, "accept-loss", false, "go ahead, although acknowledged writes may be lost")
	// --powered-off lets a group go on without machines that could be a quorum by themselves; how soon was not measured.
	// It is off because silence does not show that they have stopped, and if they run there are two groups. Turn it on
	// when status asks for it, and you have seen that the machine is off. See journal/bugs/L11-struck-pair.md.
	command.Flags().BoolVar(&poweredOff, admin.PoweredOffFlag, false, "vouch that the machine itself is off, and not just its process; status says when a group needs this")
	return command
}
