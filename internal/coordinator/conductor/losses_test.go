package conductor

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

const (
	oldKeeper, newcomer, theArchive = 1, 2, 9
	archivedStep, lostStep          = 7, 10
)

// An outage is a stage whose one keeper has gone silent with steps that the archive lacks. A newcomer is stuck.
type outage struct {
	*Conductor
	now     time.Time
	reports map[uint64]*pb.Report
	stored  []*pb.Receipt
	aborted uint64 // a step in the ledger, or 0
}

func stuckAt(stage uint32, step uint64, saved ...*pb.Snapshot) *pb.Standing {
	return &pb.Standing{Trainer: &pb.Position{Stage: stage, Step: step}, Stuck: true, Saved: saved}
}

func keptReceipt(stage uint32, step uint64) *pb.Receipt {
	return &pb.Receipt{Stage: stage, Step: step, Plan: 1, Members: []*pb.Receipt_Member{{Id: oldKeeper, Name: "ada"}}}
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
	if stages > 1 {
		config.Settings.Pipeline = &pb.Pipeline{Microbatches: 1}
	}
	return config
}

func newOutage(state pb.Controls_State, stages uint32) *outage {
	now := time.Unix(1e9, 0)
	c := New(now, outageConfig(state, stages))
	inOfficeSince := slices.Repeat([]*pb.Receipt{{Step: archivedStep}}, int(stages))
	c.losses.Watch(now, checkpoint.Take(nil, inOfficeSince), &c.archives, nil, time.Second)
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
			receipt := keptReceipt(at.Stage, at.Step)
			if at.Step == o.aborted {
				receipt.Aborted, receipt.Members = "so", nil
			}
			o.Learn(receipt)
		}
		o.stored = append(o.stored, o.Drain().Receipts...)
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
	testkit.KnownBug(t, "a-stopped-runs-rollback-is-brief", "no rollback is on offer any more")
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

func TestAStageRollsBackByItselfOnlyIfAllWhoHadTheStepsAreRevokedOrLackThem(t *testing.T) {
	unvouched := &pb.Snapshot{Step: lostStep, Sketch: sketchOf(1), Contradicted: true}
	for name, c := range map[string]struct {
		change    func(*outage)
		rollsBack bool
	}{
		"nothing else":            {func(*outage) {}, true},
		"there is no archive":     {func(o *outage) { delete(o.reports, theArchive) }, false},
		"the archive is reading":  {func(o *outage) { o.reports[theArchive].Archive.Stages = nil }, false},
		"the archive is counting": {func(o *outage) { o.reports[theArchive].Archive.Stages[0].Stuck = false }, false},
		"the archive is empty":    {func(o *outage) { o.reports[theArchive].Archive.Stages[0] = &pb.Standing{} }, false},
		"nobody needs the state":  {func(o *outage) { o.reports[newcomer].Standing.Stuck = false }, false},
		"a later state is saved":  {func(o *outage) { o.reports[newcomer].Standing = stuckAt(0, archivedStep, unvouched) }, false},
		"a trainer has the state": {func(o *outage) {
			o.reports[5] = &pb.Report{Standing: &pb.Standing{Trainer: &pb.Position{Step: lostStep}}}
		}, false},
		"only the first weights are left": {func(o *outage) {
			o.reports[newcomer].Standing, o.reports[theArchive].Archive.Stages[0] = stuckAt(0, 0), &pb.Standing{Stuck: true}
		}, false},
	} {
		o := newOutage(pb.Controls_STATE_RUNNING, 1)
		o.Revoke(oldKeeper)
		if c.change(o); (o.wait() != nil) != c.rollsBack {
			t.Errorf("if the keeper is revoked and %s, the receipts are %v", name, o.stored)
		}
	}
}

func TestNoRollbackIsOfferedWhileAnArchiveReadsItsDiskOrToAStateThatNobodyHas(t *testing.T) {
	for name, change := range map[string]func(*outage){
		"reading": func(o *outage) { o.reports[theArchive].Archive.Stages = nil },
		"counting": func(o *outage) {
			o.reports[theArchive].Archive.Stages[0] = &pb.Standing{Trainer: &pb.Position{Step: 4}}
		},
		"it has the next result, though no state": func(o *outage) {
			o.reports[theArchive].Archive.Stages[0] = &pb.Standing{Results: []*pb.Position{{Step: archivedStep + 1}}}
		},
		"no state": func(o *outage) {
			o.reports[newcomer].Standing, o.reports[theArchive].Archive.Stages[0] = &pb.Standing{Stuck: true}, &pb.Standing{}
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
	lost, other := stuckAt(0, archivedStep), &pb.Standing{Trainer: &pb.Position{Stage: 1, Step: lostStep}}
	lost.Spans = []*pb.Span{{FromStep: 2, ToStep: archivedStep}}
	other.Spans = []*pb.Span{{Stage: 1, FromStep: 2, ToStep: 5}, {Stage: 1, FromStep: 9, ToStep: lostStep}}
	o.reports[theArchive].Archive.Stages, o.reports[newcomer+1] = []*pb.Standing{lost, other}, &pb.Report{Standing: &pb.Standing{}}
	o.Revoke(oldKeeper)
	if o.wait() != nil || o.Losses()[0].Waiver.GetToStep() != 5 {
		t.Fatalf("the organiser is shown %v, and the receipts are %v", o.Losses(), o.stored)
	}
	if o.waive(5, lostStep); !slices.Equal(o.wait(), []string{"5 at 11"}) || len(o.stored) != 2 {
		t.Errorf("the receipts are %v", o.stored)
	}
}

func TestNoStageRollsBackByItselfWhileSomebodyMayBeAwayWithTheSteps(t *testing.T) {
	for name, change := range map[string]func(*outage){
		"a second archive, or a newcomer, that only an earlier conductor heard": func(o *outage) { o.losses = checkpoint.Losses{} },
		"a peer that is in no receipt, and has been forgotten": func(o *outage) {
			o.reports[5] = &pb.Report{Standing: &pb.Standing{Saved: []*pb.Snapshot{{Step: lostStep}}}}
			o.wait()
			delete(o.reports, 5)
			o.wait()
			delete(o.volunteers, 5)
		},
		"a peer that went silent as it fetched the state": func(o *outage) {
			o.reports[5] = &pb.Report{Standing: &pb.Standing{Fetching: &pb.Snapshot{Step: lostStep}}}
			o.wait()
			delete(o.reports, 5)
			o.wait()
		},
	} {
		o := newOutage(pb.Controls_STATE_STOPPED, 1)
		change(o)
		if o.Revoke(oldKeeper); o.wait() != nil {
			t.Errorf("it gives up the steps of %s", name)
		}
	}
}

func TestTheOrganisersWordLapsesWithTheStallThatItWasGivenFor(t *testing.T) {
	o := newOutage(pb.Controls_STATE_STOPPED, 1)
	o.wait()
	word := o.Losses()[0].Waiver
	o.reports[oldKeeper] = &pb.Report{Standing: &pb.Standing{Saved: []*pb.Snapshot{{Step: lostStep}}}}
	o.wait()
	o.Control(&pb.Controls{Version: 2, State: o.controls.State, Waivers: []*pb.Waiver{word}})
	o.wait()
	if delete(o.reports, oldKeeper); o.wait() != nil {
		t.Error("the keeper came back in time, and its next absence gives the steps up")
	}
}

func TestOtherFirstWeightsNeitherHideALossNorAreRolledBackTo(t *testing.T) {
	first, other := &pb.Snapshot{Digest: []byte("first")}, &pb.Snapshot{Digest: []byte("other")}
	o := newOutage(pb.Controls_STATE_RUNNING, 1)
	delete(o.reports, theArchive)
	o.reports[newcomer].Standing = &pb.Standing{Stuck: true, First: first, Saved: []*pb.Snapshot{other}}
	if o.wait(); len(o.Losses()) != 1 || o.Losses()[0].Waiver != nil {
		t.Errorf("the organiser is shown %v", o.Losses())
	}
}

func TestAnArchiveIsToldWhoseStatesAreOfARevokedKey(t *testing.T) {
	o := newOutage(pb.Controls_STATE_RUNNING, 1)
	o.wait()
	o.Revoke(oldKeeper)
	saved := []*pb.Snapshot{{Step: 6, GivenBy: newcomer}, {Step: 7, GivenBy: oldKeeper}}
	o.Drain()
	o.Hear(o.now, Arrival{ID: theArchive, Report: &pb.Report{Archive: &pb.ArchiveReport{Stages: []*pb.Standing{{Saved: saved}}}}})
	var told []uint64
	for _, sent := range o.Drain().Orders {
		for _, advice := range sent.Order.ArchiveAdvice {
			told = append(told, advice.Revoked...)
		}
	}
	if !slices.Equal(told, []uint64{oldKeeper}) {
		t.Errorf("it is told of %v", told)
	}
}

func TestAPipelineGoesNoFurtherBackThanAllDisksTogetherMust(t *testing.T) {
	o := newOutage(pb.Controls_STATE_STOPPED, 2)
	o.aborted = 5
	delete(o.reports, theArchive)
	o.reports[newcomer].Standing.Spans = []*pb.Span{{FromStep: 2, ToStep: archivedStep}}
	o.reports[newcomer+1] = &pb.Report{Standing: &pb.Standing{Saved: []*pb.Snapshot{{Stage: 1, Step: 3}}, Results: []*pb.Position{{Stage: 1, Step: 4}}}}
	o.reports[newcomer+2] = &pb.Report{Standing: &pb.Standing{Results: []*pb.Position{{Stage: 1, Step: 6}}}}
	if o.wait(); o.Losses()[0].Waiver.GetToStep() != 6 {
		t.Errorf("the organiser is shown %v", o.Losses())
	}
}

func TestAPeerThatIsStuckInOneStageStallsNoOther(t *testing.T) {
	o := newOutage(pb.Controls_STATE_RUNNING, 2)
	delete(o.reports, theArchive)
	o.reports[newcomer].Standing = stuckAt(1, archivedStep) // the next plan has it in stage 0
	if o.wait(); len(o.Losses()) != 1 || o.Losses()[0].At.Stage != 1 {
		t.Errorf("the organiser is shown %v", o.Losses())
	}
}

func TestAStageWithOnlyAnUnvouchedStateSaysSoAndWaitsForTheWord(t *testing.T) {
	o := newOutage(pb.Controls_STATE_RUNNING, 1)
	o.reports[oldKeeper] = &pb.Report{Standing: &pb.Standing{Saved: []*pb.Snapshot{{Step: lostStep, Sketch: sketchOf(1), Contradicted: true}}}}
	if o.wait() != nil || len(o.Losses()) != 1 || o.Losses()[0].At.Step != archivedStep || !o.Losses()[0].Unvouched {
		t.Fatalf("the organiser is shown %v, and the receipts are %v", o.Losses(), o.stored)
	}
	if o.waive(archivedStep, lostStep); !slices.Equal(o.wait(), []string{"7 at 11"}) {
		t.Errorf("after the organiser's word, the receipts are %v", o.stored)
	}
}

// Without it, the next step could commit with a small part of the stage, or with an absurd weight.
func TestARollbackKeepsTheStagesScale(t *testing.T) {
	o := newOutage(pb.Controls_STATE_RUNNING, 1)
	o.stages[0].last.Scale = &pb.Scale{Weight: 1, Norm: 2, TotalWeight: 3}
	o.waive(archivedStep, lostStep)
	if len(o.wait()) != 1 || o.stored[len(o.stored)-1].Scale.GetTotalWeight() != 3 {
		t.Errorf("the receipts are %v", o.stored)
	}
}

// rolledBackFar has given up 50 steps for the state of the peer that is stuck.
func rolledBackFar(t *testing.T, hadTrained bool) *outage {
	const farStep = archivedStep + 50
	o := newOutage(pb.Controls_STATE_STOPPED, 1)
	o.stages[0].last.Step, o.stages[0].last.Members[0].OnDisk, o.stages[0].step = farStep, true, farStep+1
	delete(o.reports, theArchive)
	o.reports[newcomer].Standing.Saved = agreedState(archivedStep, "returner's")
	if o.wait(); hadTrained {
		o.Learn(&pb.Receipt{Step: archivedStep, Members: []*pb.Receipt_Member{{Id: newcomer}}})
	}
	if o.waive(archivedStep, farStep); o.wait() == nil {
		t.Fatalf("the organiser is shown %v", o.Losses())
	}
	o.Stored(o.now, o.stored...)
	o.reports[newcomer].Standing.Stuck = false
	return o
}

func (o *outage) offersAState() bool {
	o.wait()
	return len(o.census.Advise(&pb.Standing{}, o.stages[0].position(), 1).Sources) > 0
}

func TestTheStateThatAStageRollsBackToIsOfferedOnlyIfItsHolderHadTrained(t *testing.T) {
	for _, hadTrained := range []bool{true, false} {
		if rolledBackFar(t, hadTrained).offersAState() != hadTrained {
			t.Errorf("that it had trained is %v, and that its state is offered is not", hadTrained)
		}
	}
}

func TestTheStateThatAStageRollsBackToIsOfferedByTheNextLeaderToo(t *testing.T) {
	o, next := rolledBackFar(t, true), outageConfig(pb.Controls_STATE_STOPPED, 1)
	next.Epoch, next.LastReceipts = 2, o.stored
	if o.Conductor = New(o.now, next); !o.offersAState() {
		t.Error("a newcomer is offered nothing")
	}
}
