package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

type archiveFlags struct {
	Dir string `default:"swarmweave-archive" type:"path" help:"The archive's folder. Allow room for 8 states and 96 vectors of each stage."`
}

type archiveCommand struct {
	Token string `arg:"" env:"SWARMWEAVE_JOIN" help:"The run's secret token, from 'invite --coordinator'. It is not stored."`
	archiveFlags
	Port          int     `default:"7500" help:"The TCP port at which volunteers fetch from it, which must be open; 0 picks a free one."`
	UpLimitMbit   float32 `help:"Never upload faster than this."`
	DownLimitMbit float32 `help:"Never download faster than this."`
}

func (c archiveCommand) Run(ctx context.Context, log *slog.Logger) error {
	const mbit = 1e6 / 8
	asDaemon(log)
	token, err := identity.ParseToken(c.Token)
	if err != nil {
		return err
	}
	if min(c.UpLimitMbit, c.DownLimitMbit) < 0 {
		return errors.New("speeds cannot be negative")
	}
	return peer.Run(ctx, peer.Config{
		Invite: identity.Invite{Coordinators: token.Coordinators, Pin: token.Authority.Pin()}, Authority: token.Authority,
		Dir: c.Dir, Port: c.Port, AskRouter: true, UpLimit: c.UpLimitMbit * mbit, DownLimit: c.DownLimitMbit * mbit, Log: log,
	})
}

type exportCommand struct {
	To string `arg:"" type:"path" help:"The folder in which to create model.safetensors and optimizer.safetensors."`
	archiveFlags
}

func (c exportCommand) Run(ctx context.Context) error {
	model, err := archivestore.Store{Dir: c.Dir}.Model()
	if err != nil {
		return err
	}
	defer model.Close()
	if err := model.Export(c.To); err != nil {
		return err
	}
	fmt.Printf("Exported the model and its optimizer's state after step %d to %s.\n", model.Step, c.To)
	if model.Damage != "" {
		fmt.Printf("Warning: %s.\n", model.Damage)
	}
	var snapshots []*pb.Snapshot
	for _, file := range model.Stages {
		snapshots = append(snapshots, file.Snapshot)
		if warning := observe.RevokedWarning(file.Snapshot, file.Name()); warning != "" {
			fmt.Println("Warning:", warning)
		}
	}
	verdict, err := peer.Judge(ctx, c.Dir, snapshots)
	if err != nil {
		fmt.Printf("Warning: no coordinator answers, so the run may have gone further than that, or lost that step (%v).\n", err)
	}
	traces, ties := observe.TraceWarnings(model.Step, verdict.Traces), observe.TieWarnings(snapshots, verdict.Last)
	for _, warning := range slices.Concat(traces, ties, observe.ExportWarnings(model.Step, verdict.Last)) {
		fmt.Println("Warning:", warning)
	}
	for _, note := range observe.OneKeyNotes(snapshots) {
		fmt.Println("Note:", note)
	}
	return nil
}
