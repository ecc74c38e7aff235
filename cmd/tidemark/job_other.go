//go:build !linux

package main

import "os/exec"

// runAsJob leaves the command in the terminal's process group, where it can ask for a password.
func runAsJob(command *exec.Cmd) error { return command.Run() }
