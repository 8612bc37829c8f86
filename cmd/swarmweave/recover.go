package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/transport/local"
)

type recoverCommand struct {
	Dir string `required:"" type:"path" help:"The folder of a coordinator that is running."`
	// Off by default, as the absent may have later steps, which would then be decided again. Give it once they are gone for
	// good (journal/690-witnesses-give-back.md). There is no gain to measure.
	WithoutAbsent bool `env:"-" help:"Go on without the archives and trainers that have not called."`
}

func (c *recoverCommand) Run(ctx context.Context) error {
	if _, err := ledger.ReadAddress(c.Dir); err != nil {
		return err
	}
	var back coordinator.Recovered
	request := coordinator.RecoverRequest{WithoutAbsent: c.WithoutAbsent}
	if err := local.PostJSON(ctx, filepath.Join(c.Dir, coordinator.SocketName), coordinator.RecoverPath, request, &back); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Took back %d receipts from %d witnesses. The stages' last steps are %v.\n", back.Receipts, back.Witnesses, back.LastSteps)
	if len(back.MissingCode) > 0 {
		fmt.Fprintf(os.Stderr, "Only archives keep published code, and none has that of editions %v: publish it again.\n", back.MissingCode)
	}
	if len(back.Absent) > 0 {
		fmt.Fprintf(os.Stderr, "%d have not called: %s.\n", len(back.Absent), strings.Join(back.Absent, ", "))
	}
	if back.Unfinished != "" {
		return errors.New("the run still stands. " + back.Unfinished)
	}
	if back.Unclaimed != "" {
		fmt.Fprintf(os.Stderr, "No witness had yet been given %s, so the run goes on without. Repeat any command that did not succeed.\n", back.Unclaimed)
	}
	if back.EndsInvites {
		fmt.Fprintln(os.Stderr, "Invites with a lower --uses than the default enrol nobody more, as they may have been spent: print new ones.")
	}
	fmt.Fprintln(os.Stderr, "The run goes on. Never start a coordinator on a folder from before this.")
	return nil
}
