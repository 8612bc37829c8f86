package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

type archiveFlags struct {
	Dir string `default:"swarmweave-archive" type:"path" help:"The archive's folder. Allow room for 8 states and 96 vectors of each stage, and three times that for states under 256 MiB."`
}

type archiveCommand struct {
	Token string `arg:"" env:"SWARMWEAVE_JOIN" help:"The run's secret token, from 'invite --coordinator'. It is not stored."`
	archiveFlags
	Port int `default:"7500" help:"The TCP port at which volunteers fetch from it, which must be open; 0 picks a free one."`
	announceFlag
	// The two limits are off by default, as an archive that lags protects less. Set them to keep a part of a shared line free.
	// Their gain was not measured, and the archive's entry does not discuss them (journal/43-the-archive.md).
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
		Dir: c.Dir, Port: c.Port, Announce: c.Announce, AskRouter: true, UpLimit: c.UpLimitMbit * mbit, DownLimit: c.DownLimitMbit * mbit, Log: log,
	})
}

type exportCommand struct {
	To string `arg:"" type:"path" help:"The folder in which to create model.safetensors and optimizer.safetensors."`
	archiveFlags
	// Off by default, as the model is then of no one step. Turn it on when stages have ended apart, to have all that each has
	// learnt. The gain was not measured (journal/bug-last-step-needs-two.md).
	Latest bool `help:"Take each stage's newest state, though their steps differ. Not for a pipeline."`
	// Off by default, as a lone replica that is wrong looks just like one that is right. It gains the last steps of a run whose
	// other replica died. Give it when you trust that machine. The gain was not measured (journal/bug-last-step-needs-two.md).
	Trust []string `placeholder:"ID" help:"Take this volunteer's word for a state that no second replica has borne out, also if it has been revoked. With no coordinator to ask, 'archive' takes it that no tie or revocation has come since the archive last ran, and 'nobody' takes only states that two have borne out."`
}

// What --trust takes beside IDs.
const (
	trustNobody  = "nobody"
	trustArchive = "archive"
)

func (c exportCommand) Run(ctx context.Context) error {
	store := archivestore.Store{Dir: c.Dir}
	disputes, err := store.Disputes()
	if err != nil {
		return err
	}
	choice := archivestore.Choice{Latest: c.Latest, Disputes: disputes, Firm: slices.Contains(c.Trust, trustNobody)}
	for _, text := range c.Trust {
		if text == trustNobody || text == trustArchive {
			continue
		}
		id, err := strconv.ParseUint(text, 16, 64)
		if err != nil {
			return fmt.Errorf("%q is no volunteer's ID: give --trust what an export without it names", text)
		}
		choice.Trust = append(choice.Trust, id)
	}
	model, err := store.Choose(choice)
	if err != nil {
		return err
	}
	defer model.Close()
	verdict, unanswered := peer.Judge(ctx, c.Dir, model.Snapshots())
	choice.Revoked = verdict.Revoked
	for stage, last := range verdict.Last {
		choice.Disputes[stage] = last.GetDispute()
	}
	if slices.ContainsFunc(model.Snapshots(), func(s *pb.Snapshot) bool { return choice.Doubt(s) != "" }) ||
		slices.ContainsFunc(model.Untrusted, func(s *pb.Snapshot) bool { return choice.Doubt(s) == "" }) {
		if model, err = store.Choose(choice); err != nil {
			return err
		}
		defer model.Close()
		verdict, unanswered = peer.Judge(ctx, c.Dir, model.Snapshots())
	}
	if unanswered != nil && !slices.Contains(c.Trust, trustArchive) {
		if err := checkUnjudged(model, choice, unanswered); err != nil {
			return err
		}
	}
	if err := model.Export(c.To); err != nil {
		return err
	}
	c.describe(model, choice)
	if unanswered != nil {
		fmt.Printf("Warning: no coordinator answers, so the run may have gone further than that, or lost that step (%v).\n", unanswered)
	}
	snapshots, traces := model.Snapshots(), observe.TraceWarnings(model.Step, verdict.Traces)
	behind := observe.ExportWarnings(model.Step, verdict.Last)
	if model.IsApart() {
		behind = nil
		for stage := range verdict.Last {
			behind = append(behind, observe.ExportWarnings(snapshots[stage].Step, verdict.Last[stage:stage+1])...)
		}
	}
	for _, warning := range slices.Concat(traces, behind) {
		fmt.Println("Warning:", warning)
	}
	for _, note := range observe.OneWordNotes(snapshots) {
		fmt.Println("Note:", note)
	}
	return nil
}

// checkUnjudged refuses a model that a tie or a revocation may have taken back while the archive was off.
func checkUnjudged(model archivestore.Model, choice archivestore.Choice, unanswered error) error {
	for _, s := range model.Snapshots() {
		if archivestore.IsRevocable(s) && !slices.Contains(choice.Trust, s.GivenBy) {
			return fmt.Errorf("stage %d's state of step %d rests on one volunteer's word, and no coordinator answers that could say if a tie or a revocation "+
				"has taken that back (%w). Start a coordinator, and export again. For the last model that two volunteers have borne out, add --trust %s. "+
				"If you know that neither has come since the archive last ran, add --trust %s", s.Stage, s.Step, unanswered, trustNobody, trustArchive)
		}
	}
	return nil
}

// describe says what was exported, and what else the folder has.
func (c exportCommand) describe(model archivestore.Model, choice archivestore.Choice) {
	if model.IsApart() {
		fmt.Printf("Exported each stage's newest state to %s. They are not of one step.\n", c.To)
	} else {
		fmt.Printf("Exported the model and its optimizer's state after step %d to %s.\n", model.Step, c.To)
	}
	for stage, file := range model.Stages {
		if model.IsApart() {
			fmt.Printf("Stage %d's is of step %d.\n", stage, file.Snapshot.Step)
		}
		if choice.Doubt(file.Snapshot) != "" {
			fmt.Printf("Warning: stage %d's state has only the word of %s, which you have trusted.\n", stage, identity.FormatID(file.Snapshot.GivenBy))
		}
	}
	if model.Damage != "" {
		fmt.Printf("Warning: %s.\n", model.Damage)
	}
	if model.HasLater {
		fmt.Println("Note: the archive has later states of some stages. To export each stage's newest, add --latest.")
	}
	for _, untrusted := range model.Untrusted {
		fmt.Printf("Warning: %s.\n", choice.DescribeUntrusted(untrusted))
	}
}
