package conductor

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

const (
	oldKeeper, newcomer, theArchive        = 1, 2, 9
	checkpointStep, archivedStep, lostStep = 2, 7, 10
)

// An outage is a stage whose one keeper has gone silent with steps that the archive lacks. A newcomer is stuck.
type outage struct {
	*Conductor
	now     time.Time
	reports map[uint64]*pb.Report
	stored  []*pb.Receipt
	named   []*pb.Checkpoint
}

// fileOf is a stage's file of the checkpoint of a step.
func fileOf(stage uint32, step uint64) *pb.Snapshot {
	return &pb.Snapshot{Stage: stage, Step: step, Digest: []byte{byte(step)}, SizeBytes: 1}
}

func checkpointOf(stages uint32, step uint64, basis pb.Checkpoint_Basis) *pb.Checkpoint {
	record := &pb.Checkpoint{Step: step, Settled: basis == pb.Checkpoint_BASIS_TWO_KEYS}
	for stage := range stages {
		record.Files = append(record.Files, &pb.Checkpoint_File{Stage: stage, Digest: fileOf(stage, step).Digest, SizeBytes: 1, Basis: basis})
	}
	return record
}

// stuckAt has the checkpoint, and the results up to a step.
func stuckAt(stage uint32, step uint64) *pb.Standing {
	return &pb.Standing{Stuck: true, Saved: []*pb.Snapshot{fileOf(stage, checkpointStep)}, Spans: []*pb.Span{{Stage: stage, FromStep: checkpointStep, ToStep: step}}}
}

func keptReceipt(stage uint32, step uint64) *pb.Receipt {
	return &pb.Receipt{Stage: stage, Step: step, Plan: 1, Members: []*pb.Receipt_Member{{Id: oldKeeper, Name: "ada"}}, InheritedStep: new(uint64(0))}
}

func outageConfig(state pb.Controls_State, stages uint32) Config {
	config := Config{
		Settings: &pb.Settings{Values: 1000, Stages: stages, DeadlineMs: 1000}, ChunkValues: 100, Epoch: 1, Log: slog.New(slog.DiscardHandler),
		Plans: []*pb.Plan{{Version: 1, FirstStep: 1, Controls: &pb.Controls{Version: 1, State: state}}},
	}
	for stage := range stages {
		seats := &pb.Plan_Stage{Groups: []*pb.Plan_Group{{Peers: []uint64{newcomer + uint64(stage)}}}}
		config.Plans[0].Stages, config.LastReceipts = append(config.Plans[0].Stages, seats), append(config.LastReceipts, keptReceipt(stage, lostStep))
	}
	config.Checkpoints = []*pb.Checkpoint{checkpointOf(stages, checkpointStep, pb.Checkpoint_BASIS_TWO_KEYS)}
	if stages > 1 {
		config.Settings.Pipeline = &pb.Pipeline{Microbatches: 1}
	}
	return config
}

func newOutage(state pb.Controls_State, stages uint32) *outage {
	now := time.Unix(1e9, 0)
	c := New(now, outageConfig(state, stages))
	return &outage{Conductor: c, now: now, reports: map[uint64]*pb.Report{
		newcomer:   {Standing: stuckAt(0, archivedStep)},
		theArchive: {Archive: &pb.ArchiveReport{Stages: []*pb.Standing{stuckAt(0, archivedStep)}}},
	}}
}

// wait lets a minute pass, and returns the rollbacks that were made.
func (o *outage) wait() (rollbacks []string) {
	for end := o.now.Add(time.Minute); o.now.Before(end); o.now = o.now.Add(paceEvery) {
		for id, said := range o.reports {
			report := &pb.Report{Life: 1, Number: uint64(o.now.UnixMilli()), Hello: &pb.Hello{}, Standing: said.Standing, Archive: said.Archive, Leaving: said.Leaving}
			o.Hear(o.now, Arrival{ID: id, Name: fmt.Sprint("peer-", id), Report: report})
		}
		o.Tick(o.now)
		for _, at := range o.Unread() {
			o.Learn(keptReceipt(at.Stage, at.Step))
		}
		out := o.Drain()
		for _, record := range out.Checkpoints {
			o.Named(o.now, record)
		}
		if out.Entry != nil {
			out.Receipts = out.Entry.Receipts
		}
		o.stored, o.named = append(o.stored, out.Receipts...), append(o.named, out.Checkpoints...)
	}
	for _, receipt := range o.stored {
		if back := receipt.Rollback(); back != nil {
			rollbacks = append(rollbacks, fmt.Sprint(back.ToStep, " at ", back.AtStep))
		}
	}
	return rollbacks
}

// waive gives the organiser's word for some steps, in the stall that it is shown.
func (o *outage) waive(to, last uint64) {
	word := &pb.Waiver{ToStep: to, LastStep: last}
	if o.wait(); len(o.Losses()) > 0 {
		word.StalledAtMs = o.Losses()[0].Waiver.GetStalledAtMs()
	}
	o.Control(&pb.Controls{Version: o.controls.Version + 1, State: o.controls.State, Waivers: []*pb.Waiver{word}})
}

func TestOnlyTheOrganisersWordGivesUpTheStepsOfSilentPeers(t *testing.T) {
	for _, state := range []pb.Controls_State{pb.Controls_STATE_RUNNING, pb.Controls_STATE_PAUSED, pb.Controls_STATE_STOPPED} {
		o := newOutage(state, 1)
		if rollbacks := o.wait(); rollbacks != nil {
			t.Fatalf("%v: it rolls back to %v by itself", state, rollbacks)
		}
		if loss := o.Losses()[0]; !slices.Equal(loss.Awaited, []string{"ada"}) || loss.Waiver.GetToStep() != archivedStep || loss.Waiver.LastStep != lostStep {
			t.Errorf("%v: the organiser is shown %v", state, loss)
		}
		for _, other := range [][2]uint64{{archivedStep - 1, lostStep}, {archivedStep, lostStep - 1}} {
			if o.waive(other[0], other[1]); o.wait() != nil {
				t.Fatalf("%v: it rolls back on a word for the steps %v", state, other)
			}
		}
		if o.waive(archivedStep, lostStep); !slices.Equal(o.wait(), []string{"7 at 11"}) {
			t.Errorf("%v: after the organiser's word, the receipts are %v", state, o.stored)
		}
	}
}

func TestAStageWhoseHoldersAreGoneForGoodGoesOnUnaided(t *testing.T) {
	testkit.KnownBug(t, "a-wiped-stage-waits-for-the-organiser", "it still waits")
	if newOutage(pb.Controls_STATE_RUNNING, 1).wait() == nil {
		t.Error("after a minute it still waits")
	}
}

func TestAStoppedRunsRollbackIsStillOnOfferOnceItsStuckTrainerHasExited(t *testing.T) {
	o := newOutage(pb.Controls_STATE_STOPPED, 1)
	isOnOffer := func() bool { return len(o.Losses()) == 1 && o.Losses()[0].Waiver.GetToStep() == archivedStep }
	if o.wait(); !isOnOffer() {
		t.Fatalf("while the trainer is stuck, the organiser is shown %v", o.Losses())
	}
	o.reports[newcomer].Leaving = true // as its trainer has been told `stopped`
	if o.wait(); !isOnOffer() {
		t.Error("no rollback is on offer any more")
	}
}

func TestNoStageRollsBackByItselfThoughAllWhoHadTheStepsAreRevoked(t *testing.T) {
	o := newOutage(pb.Controls_STATE_RUNNING, 1)
	if o.Revoke(oldKeeper); o.wait() != nil {
		t.Errorf("the receipts are %v", o.stored)
	}
}

func TestNoRollbackIsOfferedWhileAnArchiveReadsItsDiskOrToAStateThatNobodyHas(t *testing.T) {
	for name, change := range map[string]func(*outage){
		"reading":  func(o *outage) { o.reports[theArchive].Archive.Stages = nil },
		"counting": func(o *outage) { o.reports[theArchive].Archive.Stages[0].Stuck = false },
		"no state": func(o *outage) {
			o.reports[newcomer].Standing, o.reports[theArchive].Archive.Stages[0] = &pb.Standing{Stuck: true}, &pb.Standing{}
		},
		"only a state that no checkpoint names": func(o *outage) {
			o.reports[newcomer].Standing.Spans[0].FromStep, o.reports[theArchive].Archive.Stages[0] = checkpointStep+1, &pb.Standing{}
		},
	} {
		o := newOutage(pb.Controls_STATE_RUNNING, 1)
		change(o)
		if o.waive(archivedStep, lostStep); o.wait() != nil || len(o.Losses()) != 1 || o.Losses()[0].Waiver != nil {
			t.Errorf("%s: the organiser is shown %v, and the receipts are %v", name, o.Losses(), o.stored)
		}
	}
}

func TestADeadTrainersStepDoesNotKeepTheOrganiserFromRollingBack(t *testing.T) {
	o := newOutage(pb.Controls_STATE_RUNNING, 1)
	o.reports[oldKeeper] = &pb.Report{Standing: &pb.Standing{Trainer: &pb.Position{Step: lostStep}}}
	if o.waive(archivedStep, lostStep); o.wait() == nil {
		t.Errorf("the organiser is shown %v", o.Losses())
	}
}

func TestAPipelineGoesBackToAStepThatEveryStageCanReach(t *testing.T) {
	o := newOutage(pb.Controls_STATE_STOPPED, 2)
	lost, other := stuckAt(0, archivedStep), stuckAt(1, 5)
	o.reports[theArchive].Archive.Stages, o.reports[newcomer+1] = []*pb.Standing{lost, other}, &pb.Report{Standing: &pb.Standing{}}
	o.Revoke(oldKeeper)
	if o.wait() != nil || o.Losses()[0].Waiver.GetToStep() != 5 {
		t.Fatalf("the organiser is shown %v, and the receipts are %v", o.Losses(), o.stored)
	}
	if o.waive(5, lostStep); !slices.Contains(o.wait(), "5 at 11") || len(o.stored) != 2 {
		t.Errorf("the receipts are %v", o.stored)
	}
}

func TestTheOrganisersWordLapsesWithTheStallThatItWasGivenFor(t *testing.T) {
	o := newOutage(pb.Controls_STATE_STOPPED, 1)
	o.wait()
	word := o.Losses()[0].Waiver
	o.reports[oldKeeper] = &pb.Report{Standing: stuckAt(0, lostStep)}
	o.wait()
	o.Control(&pb.Controls{Version: 2, State: o.controls.State, Waivers: []*pb.Waiver{word}})
	o.wait()
	if delete(o.reports, oldKeeper); o.wait() != nil {
		t.Error("the keeper came back in time, and its next absence gives the steps up")
	}
}

func TestADiskThatClaimsTheLostStepsHidesNoStallFromTrainersThatAreAllStuck(t *testing.T) {
	o := newOutage(pb.Controls_STATE_RUNNING, 1)
	o.reports[newcomer].Standing.Trainer, o.reports[newcomer].Standing.Computes = &pb.Position{Step: archivedStep}, true
	o.reports[5] = &pb.Report{Standing: stuckAt(0, lostStep)}
	if o.wait(); len(o.Losses()) != 1 || o.Losses()[0].Waiver.GetToStep() != archivedStep {
		t.Errorf("the organiser is shown %v", o.Losses())
	}
}

func TestTheOrganiserMayAcceptWhatOneMachineHasComputedBeyondALostResult(t *testing.T) {
	o, config := newOutage(pb.Controls_STATE_RUNNING, 1), outageConfig(pb.Controls_STATE_RUNNING, 1)
	config.Checkpoints = append(config.Checkpoints, checkpointOf(1, lostStep, pb.Checkpoint_BASIS_ONCE))
	o.Conductor, o.reports[oldKeeper] = New(o.now, config), &pb.Report{Standing: &pb.Standing{Saved: []*pb.Snapshot{fileOf(0, lostStep)}}}
	if o.wait(); o.named != nil || o.Losses()[0].AcceptableStep != lostStep {
		t.Fatalf("the organiser is shown %v, and the ledger has %v", o.Losses(), o.named)
	}
	o.Control(controls.Change{Waivers: []controls.Waiver{{ToStep: lostStep, Accepts: true}}}.After(o.controls))
	if o.wait() != nil || len(o.named) != 1 || !o.named[0].Settled || o.named[0].Files[0].Basis != pb.Checkpoint_BASIS_ACCEPTED {
		t.Errorf("the ledger has %v and %v", o.named, o.stored)
	}
}

// rewind asks for one, which the archive proves if it is to its checkpoint, and returns the word that takes any offer.
func (o *outage) rewind(to uint64) *pb.Controls {
	var change controls.Change
	for stage, standing := range o.reports[theArchive].Archive.Stages {
		standing.ProvedWay = &pb.Way{Id: 1, From: fileOf(uint32(stage), checkpointStep), ToStep: checkpointStep}
		change.Waivers = append(change.Waivers, controls.Waiver{ID: 1, Stage: uint32(stage), ToStep: to, LastStep: lostStep, Rewinds: true})
	}
	o.Control(change.After(o.controls))
	o.wait()
	for stage, shown := range o.Glance(o.now).Archive.Stages {
		change.Waivers[stage].StalledAtMs = shown.Rewind.GetOfferedAtMs()
	}
	return change.After(o.controls)
}

func TestARewindGoesOnceAndOnlyAlongAProvedWay(t *testing.T) {
	for to, want := range map[uint64][]string{checkpointStep: {"2 at 11"}, checkpointStep + 1: nil, lostStep: nil} {
		o := newOutage(pb.Controls_STATE_PAUSED, 1)
		o.reports[newcomer].Standing, o.reports[theArchive].Archive.Stages[0] = &pb.Standing{}, stuckAt(0, lostStep)
		word := o.rewind(to)
		if o.Control(word); !slices.Equal(o.wait(), want) {
			t.Fatalf("the receipts of a rewind to %d are %v", to, o.stored)
		}
		if want == nil {
			continue
		}
		next := outageConfig(pb.Controls_STATE_PAUSED, 1)
		next.LastReceipts, o.stored = o.stored, nil
		o.Conductor = New(o.now, next)
		if o.Control(word); o.wait() != nil || !o.registrar.HasStart(0) {
			t.Errorf("under the next leader the receipts are %v, and newcomers are told %v", o.stored, o.registrar.Advise(5, &pb.Standing{}, 0))
		}
	}
}

func TestAnObjectionPausesTheRunOnceAndLapsesWithItsStep(t *testing.T) {
	o := newOutage(pb.Controls_STATE_RUNNING, 1)
	o.reports[newcomer].Standing.Objection = &pb.Verdict{Compared: fileOf(0, checkpointStep)}
	if o.wait(); o.Objection() != nil {
		t.Fatal("a volunteer can pause the run")
	}
	o.reports[theArchive].Archive.Stages[0].Objection = &pb.Verdict{Compared: fileOf(0, checkpointStep)}
	o.wait()
	paused := controls.Change{Objection: o.Objection()}.After(o.controls)
	o.Control(controls.Change{State: pb.Controls_STATE_RUNNING.Enum()}.After(paused))
	if o.wait(); paused.State != pb.Controls_STATE_PAUSED || o.Objection() != nil || o.Glance(o.now).Archive.Stages[0].Objection == nil {
		t.Errorf("the controls were %v, and after a resume the objection is %v", paused, o.Objection())
	}
	o.reports[newcomer].Standing.MakesFirst = true
	o.Control(o.rewind(0))
	o.wait()
	if o.Stored(o.now, o.stored...); o.Glance(o.now).Archive.Stages[0].Objection != nil {
		t.Error("it is shown after a rewind")
	}
}

// Without it, the next step could commit with a small part of the stage, or with an absurd weight.
func TestARollbackKeepsTheStagesScale(t *testing.T) {
	o := newOutage(pb.Controls_STATE_RUNNING, 1)
	o.stages[0].last.Scale = &pb.Scale{Weight: 1, Norm: 2}
	o.waive(archivedStep, lostStep)
	if len(o.wait()) != 1 || o.stored[len(o.stored)-1].Scale.GetNorm() != 2 {
		t.Errorf("the receipts are %v", o.stored)
	}
}

func TestARewindNeedsNoVolunteer(t *testing.T) {
	for _, stages := range []uint32{1, 2} {
		o := newOutage(pb.Controls_STATE_RUNNING, stages)
		delete(o.reports, newcomer)
		archive := &pb.ArchiveReport{}
		for stage := range stages {
			archive.Stages = append(archive.Stages, stuckAt(stage, lostStep))
		}
		o.reports[theArchive].Archive = archive
		if o.Control(o.rewind(checkpointStep)); len(o.wait()) != int(stages) {
			t.Errorf("with %d stages the receipts are %v", stages, o.stored)
		}
	}
}
