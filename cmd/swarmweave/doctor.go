package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/doctor"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

type doctorCommand struct {
	Invite string `arg:"" optional:"" env:"SWARMWEAVE_INVITE" help:"The run's invite. With it the doctor enrols the peer in --dir, and checks the network too."`
	volunteerFlags
	monthlyFlag
	// Off by default, as people read text. Turn it on for a script. There is no gain to measure, and no journal entry.
	JSON bool `help:"Print JSON."`
}

func (c doctorCommand) Run(ctx context.Context) (err error) {
	config, err := c.sharedConfig(slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	if c.Invite != "" {
		if config.Invite, err = identity.ParseInvite(c.Invite); err != nil {
			return err
		}
	}
	monthlyBytes, err := c.monthlyBytes()
	if err != nil {
		return err
	}
	var findings []doctor.Finding
	doctor.Examine(ctx, config, monthlyBytes, func(f doctor.Finding) {
		findings = append(findings, f)
		if c.JSON {
			return
		}
		fmt.Printf("%-8s %-12s %s\n", f.Grade, f.Check, observe.Printable(f.Found))
		if f.Remedy != "" {
			fmt.Printf("%21s %s\n", "->", f.Remedy)
		}
	})
	if c.JSON {
		err = printJSON(findings)
	}
	if slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Grade == doctor.Failure }) {
		return errors.New("this machine cannot take part yet: mend what failed, and run the doctor again")
	}
	return err
}
