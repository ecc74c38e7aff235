package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/security/access"
	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/sys/durable"
)

func newUserCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "user",
		Short: "Add and remove the users who may log in",
		Long: `Add and remove users, in the file that the configuration names with a line such
as: users = "users.toml". To change someone's rights or level, edit that file. Then copy it
to every node, and run "tidemark reload" or send SIGHUP.`,
	}
	command.AddCommand(newUserAddCommand(), newUserRemoveCommand())
	return command
}

func newUserAddCommand() *cobra.Command {
	var configPath, level string
	var rights access.Rights
	command := &cobra.Command{
		Use:   "add NAME --config FILE",
		Short: "Add a user, and print their password, which is kept nowhere",
		Example: `  tidemark user add checkout --config tidemark.toml --read '*' --write cart: --write stock:
  tidemark user add billing --config tidemark.toml --read pay: --write pay: --level strong
  tidemark user add ann --config tidemark.toml --admin > ann.password`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("level") {
				if _, err := access.ParseLevel(level); err != nil {
					return fmt.Errorf("--level: %w", err)
				}
			}
			var password string
			err := changeUsers(configPath, func(users access.Users) (err error) {
				if users[arguments[0]] != nil {
					return fmt.Errorf("%s exists; for a new password, remove them first", arguments[0])
				}
				password, err = users.Add(arguments[0], rights)
				if err == nil {
					users[arguments[0]].Level = strings.ToLower(level)
				}
				return err
			})
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), password)
			}
			return err
		},
	}
	requireConfig(command, &configPath)
	command.Flags().StringArrayVar((*[]string)(&rights.Read), "read", nil, "may read keys with this `prefix`, or * for all; can be repeated")
	command.Flags().StringArrayVar((*[]string)(&rights.Write), "write", nil, "may write keys with this `prefix`, or * for all; can be repeated")
	command.Flags().StringVar(&level, "level", "",
		"the `level` of bare commands after a login that names none: strong, causal (the default) or eventual")
	// --admin lets the user run the operator's commands; there is no gain to measure. It is off so that a service's
	// password cannot strike machines or take a backup. Turn it on for operators only. See journal/security.md.
	command.Flags().BoolVar(&rights.Admin, "admin", false, "may administer the cluster")
	command.Flags().BoolVar(&rights.Monitor, "monitor", false, "may use status and the console, which then names no key")
	return command
}

func newUserRemoveCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "remove NAME --config FILE",
		Short: "Remove a user",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			return changeUsers(configPath, func(users access.Users) error {
				if users[arguments[0]] == nil {
					return fmt.Errorf("there is no user called %q", arguments[0])
				}
				delete(users, arguments[0])
				return nil
			})
		},
	}
	requireConfig(command, &configPath)
	return command
}

func changeUsers(configPath string, change func(access.Users) error) error {
	settings, err := config.Load(configPath)
	if err != nil {
		return err
	} else if settings.Users == "" {
		return fmt.Errorf(`first add this line at the top of %s: users = "users.toml"`, configPath)
	}
	path := settings.Locate(settings.Users)
	return durable.Edit(path, func() error {
		users, err := access.LoadUsers(path)
		if errors.Is(err, os.ErrNotExist) {
			users = access.Users{}
		} else if err != nil {
			return err
		}
		if err := change(users); err != nil {
			return err
		}
		return users.Save(path)
	})
}
