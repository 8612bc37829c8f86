package rig

import (
	"context"
	"fmt"
	"strings"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// Found creates the run as an operator would: init, then the coordinators. It returns the peers' invite.
// Only the rig of machine 0 has coordinators.
func (r *Rig) Found(ctx context.Context, handicaps []string) (invite string, err error) {
	coordinators := len(r.Scenario.CoordinatorSites)
	if _, err := r.output(append(r.initArguments(), handicaps...)...); err != nil {
		return "", err
	}
	if err := r.renewToken(); err != nil {
		return "", err
	}
	for host := range coordinators {
		if err := r.start(host); err != nil {
			return "", err
		}
	}
	for host := range coordinators {
		if err := r.await(ctx, r.Cast[host].Name+" to vote", func() error { return r.voting(ctx, host, coordinators) }); err != nil {
			return "", err
		}
		r.tell(history.Event{Kind: history.Ready, Name: r.Cast[host].Name})
	}
	if err := r.await(ctx, "an invite", func() (err error) {
		invite, err = r.inviteToAll(coordinators)
		return err
	}); err != nil {
		return "", err
	}
	return invite, r.renewToken() // one that loses its disk must know where the others are
}

func (r *Rig) initArguments() []string {
	work := r.Scenario.Work
	flag := func(name string, value any) string { return fmt.Sprintf("--%s=%v", name, value) }
	arguments := []string{
		"init", flag("dir", r.folder(0)), flag("address", r.network.coordinatorAddress(0)), flag("name", r.Scenario.Name),
		flag("coordinators", len(r.Scenario.CoordinatorSites)), flag("stages", work.Stages),
		flag("values", work.Values()), flag("deadline", scenario.Seconds(work.DeadlineS)),
		flag("group-min", work.GroupSize[0]), flag("group-max", work.GroupSize[1]),
		flag("microbatches", work.Microbatches), flag("overlap", work.Overlap), flag("activation-bytes", work.ActivationBytes()),
	}
	if work.TargetS > 0 {
		arguments = append(arguments, flag("target", scenario.Seconds(work.TargetS)))
	} else if work.Noise > 0 {
		arguments = append(arguments, flag("noise", work.Noise))
	}
	return arguments
}

func (r *Rig) voting(ctx context.Context, host, coordinators int) error {
	status, err := r.CoordinatorStatus(ctx, host)
	if err == nil && status.Voters < coordinators {
		return fmt.Errorf("it counts %d voters, not %d", status.Voters, coordinators)
	}
	return err
}

func (r *Rig) inviteToAll(coordinators int) (string, error) {
	text, err := r.output("invite", "--dir", r.folder(0))
	if err != nil {
		return "", err
	}
	invite, err := identity.ParseInvite(text)
	if err == nil && len(invite.Coordinators) < coordinators {
		return "", fmt.Errorf("it lists %d of the %d coordinators", len(invite.Coordinators), coordinators)
	}
	return text, err
}

func (r *Rig) renewToken() error {
	token, err := r.output("invite", "--dir", r.folder(0), "--coordinator")
	r.mu.Lock()
	defer r.mu.Unlock()
	r.token = token
	return err
}

// output runs a short command on the first coordinator's host.
func (r *Rig) output(arguments ...string) (string, error) {
	var out, problems strings.Builder
	cmd := command(r.Product, arguments...)
	cmd.Stdout, cmd.Stderr = &out, &problems
	if err := r.runOn(0, cmd); err != nil {
		return "", fmt.Errorf("swarmweave %s: %w: %s", arguments[0], err, strings.TrimSpace(problems.String()))
	}
	return strings.TrimSpace(out.String()), nil
}
