package rig

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// Exec runs a command on each of the hosts, and waits for all. If one fails, the others are killed.
// It is not among the orders: a rig runs a program only for its own command line.
func (r *Rig) Exec(ctx context.Context, hosts []int, command []string, settings ...string) error {
	network, ok := r.network.(emulated)
	if !ok {
		return fmt.Errorf("%s needs the emulated network", command[0])
	}
	group, ctx := errgroup.WithContext(ctx)
	for rank, host := range hosts {
		peer := r.Cast[host]
		cmd := exec.CommandContext(ctx, command[0], command[1:]...) //nolint:gosec // the user's own command
		cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, ownGroup()
		cmd.Cancel = func() error { return signalGroup(cmd.Process, syscall.SIGKILL) } // its children too
		cmd.Env = append(append(os.Environ(), settings...),
			fmt.Sprint("RANK=", rank), fmt.Sprint("WORLD_SIZE=", len(hosts)),
			fmt.Sprint("MASTER_ADDR=", network.Addr(hosts[0])), "MASTER_PORT=29500",
			"LAB_NAME="+peer.Name, fmt.Sprint("LAB_WEIGHT=", peer.Weight), fmt.Sprint("LAB_COMPUTE=", peer.Compute),
			fmt.Sprint("LAB_ADDRESS=", network.Addr(host)), fmt.Sprint("LAB_UP_MBIT=", peer.UpMbit), "LAB_PEER_DIR="+r.folder(host),
		)
		group.Go(func() error {
			if err := r.runOn(host, cmd); err != nil {
				return fmt.Errorf("%s on %s: %w", command[0], peer.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// runOn runs a command on a host, to its end.
func (r *Rig) runOn(host int, cmd *exec.Cmd) error {
	if err := r.network.Start(host, cmd); err != nil {
		return err
	}
	forget := r.sweeper.Watch(cmd.Process.Pid)
	defer forget()
	return cmd.Wait()
}
