package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAStateBeforeTheFloorStaysUntilItsReplacementIsProved(t *testing.T) {
	r := newRig(t, false)
	r.advice.SavesEachStep = true
	r.train(3)
	r.commit(32)
	r.name(16)
	r.name(32)
	r.advice.ReplacedBelow = nil
	r.wait(3 * time.Second)
	r.wantStates(2, 3)
	r.advice.ReplacedBelow = []uint64{uint64(checkpoint.WayTo(16))}
	r.wait(time.Second)
	r.wantStates()
}

func TestAFileThatWasTakenForTheAppointedStepStaysThoughItsCustodianIsReplaced(t *testing.T) {
	r := newRig(t, false)
	r.commit(16)
	r.advice.Appointment, r.advice.Take, r.advice.ReplacedBelow = &pb.Appointment{Attempt: 1, Step: 16}, r.offer(16, trueWeights(16)), []uint64{17}
	r.wait(2 * time.Second)
	r.advice.Take = nil
	r.wait(10 * time.Second)
	r.wantStates(16)
}

// holdOld gives the disk a checkpoint and the results up to a step, as a restart does: without their receipts.
func (r *rig) holdOld(from, to uint64) {
	item := r.disk.Hold(filled(from, trueWeights(from), stateBytes))
	item.Named = &pb.Named{Source: &pb.Source{Snapshot: item.Snapshot}, Settled: true}
	r.disk.Add(item, nil)
	for step := from + 1; step <= to; step++ {
		r.disk.AddResult(filled(step, 1e6*step, resultBytes))
	}
}

func TestAfterARestartTheResultsSinceAnUnlistedCheckpointAreReported(t *testing.T) {
	r := newRig(t, true)
	r.commit(100)
	r.holdOld(32, 45)
	if r.wait(2 * time.Second); r.standing().Spans[0].ToStep != 45 {
		t.Errorf("its spans are %v", r.standing().Spans)
	}
}

func TestAReceiptThatIsPrunedKeepsNoOtherFromBeingRead(t *testing.T) {
	r := newRig(t, false)
	r.commit(20)
	delete(r.ledger, 1)
	r.holdOld(0, 0)
	r.name(0)
	r.name(16)
	r.advice.Custodian = true
	if r.wait(5 * time.Second); r.disk.Reach(16, 20) != 20 {
		t.Errorf("after %d reads it has come to step %d", r.reads, r.disk.Reach(16, 20))
	}
}

func TestACustodianFetchesTheResultsThatAreHeldBack(t *testing.T) {
	r := newRig(t, false)
	r.commit(34)
	r.name(16)
	r.name(32)
	r.advice.Custodian, r.advice.SafeStep, r.advice.HeldBack = true, 4, &pb.Span{FromStep: 4, ToStep: 16}
	if r.wait(5 * time.Second); !checkpoint.SyncedPart(r.standing().HeldBack).Replaces(16) {
		t.Errorf("it has %v", r.standing().HeldBack)
	}
}

func TestNoResultIsFetchedThatWasGivenUp(t *testing.T) {
	r := newRig(t, false)
	r.commit(34)
	r.name(16)
	r.name(32)
	r.advice.Rollbacks = []*pb.Rollback{{ToStep: 2, AtStep: 12}}
	r.advice.Custodian, r.advice.SafeStep, r.advice.HeldBack = true, 4, &pb.Span{FromStep: 4, ToStep: 16}
	if r.wait(5 * time.Second); r.disk.resultsAside > 0 {
		t.Errorf("it has fetched %d files, only to set them aside", r.disk.resultsAside)
	}
}

func TestAResultWhoseSyncHasFailedCountsOnlyOnceItIsWrittenAnew(t *testing.T) {
	r := newRig(t, false)
	r.commit(1)
	r.advice.Custodian, r.failsSyncs = true, true
	r.wait(2 * time.Second)
	failed := r.disk.Results()[0].File
	if span := r.disk.Span(0, 1); span.ToStep != 1 || span.UnsyncedStep != 1 {
		t.Errorf("it reports %v", span)
	}
	r.lose(1)
	r.failsSyncs = false
	r.wait(15 * time.Second)
	if span, kept := r.disk.Span(0, 1), r.disk.Results()[0].File; span.ToStep != 1 || span.UnsyncedStep != 0 || kept == failed || numberIn(kept) != 1e6 {
		t.Errorf("with room again, it reports %v", span)
	}
}

func TestStatesThatAnotherStageHasGivenUpAreSetAside(t *testing.T) {
	r := newRig(t, false)
	r.advice.SavesEachStep = true
	r.train(3)
	r.disk.Heed(&pb.Advice{
		Goal: &pb.Position{Stage: 1, Step: 40}, Floors: []uint64{16, 16}, ReplacedBelow: []uint64{40, 40}, GivenUp: []*pb.Span{{FromStep: 2, ToStep: 4}},
	})
	if r.wait(3 * time.Second); !slices.Equal(r.disk.aside, []uint64{3}) {
		t.Errorf("it has set the steps %v aside", r.disk.aside)
	}
}

func TestACustodianFetchesAndKeepsTheCheckpointOnWhichAnEditionBegan(t *testing.T) {
	r := newRig(t, false)
	r.commit(48)
	r.advice.Custodian, r.advice.Boundaries = true, []*pb.Named{r.name(16)}
	r.name(32)
	r.name(48)
	r.wait(10 * time.Second)
	r.wantStates(16, 32, 48)
}

// Or a leaver would wait for it in vain.
func TestACustodianWhoseTrainerHasNotAskedReportsItsResultsFromStepOne(t *testing.T) {
	r := newRig(t, false)
	r.commit(3)
	r.advice.Custodian = true
	if r.wait(2 * time.Second); len(r.standing().Spans) != 1 || r.standing().Spans[0].ToStep != 3 {
		t.Errorf("its spans are %v", r.standing().Spans)
	}
}
