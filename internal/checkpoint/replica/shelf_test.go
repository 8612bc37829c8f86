package replica_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// serves reports whether the peer gives a stranger the first chunk of a state.
func (r *rig) serves(s *pb.Snapshot) bool {
	const stranger = 77
	want := wire.Frame{Kind: wire.Want, Step: s.Step, Name: vector.Digest(s.Digest).Short(), Payload: vector.Set{1}.Append(nil)}
	want.Checksum = vector.Checksum(want.Payload)
	r.disk.member.Receive(r.now, stranger, want)
	_, ok := r.disk.member.NextKept(stranger, nil)
	return ok
}

func TestACustodianHoldsTwoCheckpointsAndEveryResultSinceWithNoTrainer(t *testing.T) {
	r := newRig(t, false)
	r.advice.Custodian = true
	for _, step := range []uint64{16, 32, 48} {
		r.commit(step + 2)
		r.name(step)
		r.wait(3 * time.Second)
	}
	r.wantStates(32, 48)
	spans := r.standing().Spans
	if results := r.disk.Results(); len(results) != 18 || len(spans) != 2 || spans[0].ToStep != 50 || spans[1].ToStep != 50 {
		t.Errorf("it has %d results, and the spans %v", len(results), spans)
	}
}

func TestACustodianSaysWhereALostResultEndsItsSpan(t *testing.T) {
	r := newRig(t, false)
	r.lose(19)
	r.commit(20)
	r.name(16)
	r.advice.Custodian = true
	if r.wait(5 * time.Second); !r.standing().Lacking || r.standing().Spans[0].ToStep != 18 {
		t.Errorf("it reports %v", r.standing())
	}
}

func TestASaveIsServedOnlyWhileItIsAppointedOrOnceItIsNamed(t *testing.T) {
	r := newRig(t, false)
	r.advice.SavesEachStep = true
	r.train(2)
	save := r.disk.Saved(0, 2).Snapshot
	if r.serves(save) || len(r.standing().Saved) > 0 {
		t.Error("it is on offer unasked")
	}
	r.advice.Appointment = &pb.Appointment{Attempt: 1, Step: 2}
	if r.advise(); !r.serves(save) || len(r.standing().Saved) > 0 {
		t.Error("its checker cannot have it, or anybody is sent to it")
	}
	if r.name(2); !r.serves(save) || len(r.standing().Saved) != 1 {
		t.Error("it is not the checkpoint's file")
	}
}

func TestTwoUnnamedStatesStayOfWhichOneIsTheAppointed(t *testing.T) {
	r := newRig(t, false)
	r.advice.SavesEachStep, r.advice.Appointment = true, &pb.Appointment{Attempt: 1, Step: 2}
	r.train(6)
	r.wantStates(2, 6)
	r.name(2)
	r.train(9)
	r.wantStates(2, 8, 9)
}

func TestAdviceFromBeforeACheckpointDoesNotDeleteIt(t *testing.T) {
	r := newRig(t, false)
	r.advice.Custodian = true
	r.commit(32)
	r.name(16)
	r.name(32)
	r.wait(3 * time.Second)
	r.advice.Checkpoints = r.advice.Checkpoints[:1]
	r.wait(3 * time.Second)
	r.wantStates(16, 32)
}

func TestAnOldCheckpointStaysWhileItIsBeingTakenOrItsHostKeepsIt(t *testing.T) {
	r := newRig(t, false)
	r.advice.Custodian, r.disk.kept = true, []uint64{2}
	r.commit(4)
	oldest := r.name(1).Source.Snapshot
	for step := uint64(2); step <= 4; step++ {
		r.wait(2 * time.Second)
		r.serves(oldest)
		r.name(step)
	}
	r.wait(2 * time.Second)
	r.wantStates(1, 2, 3, 4)
	r.wait(5 * time.Second)
	r.wantStates(2, 3, 4)
}

func TestAMovedPeerKeepsItsOldStagesFilesUntilThatStagesFloorPassesThem(t *testing.T) {
	r := newRig(t, false)
	r.advice.SavesEachStep = true
	r.train(3)
	r.disk.Heed(&pb.Advice{Goal: &pb.Position{Stage: 1, Step: 40}, Floors: []uint64{3, 32}, ReplacedBelow: []uint64{4, 33}})
	r.wait(3 * time.Second)
	r.wantStates(3)
	if s := r.standing(); len(s.Saves) != 1 || s.Saves[0].Snapshot.Stage != 0 || len(s.Spans) > 0 {
		t.Errorf("it reports %v for its new stage", s)
	}
}

// A result's file does not name its stage, so a peer that has moved and restarted has others of the same steps.
func TestAResultOfAnotherStageExtendsNoSpan(t *testing.T) {
	for number, reach := range map[uint64]uint64{2e6: 2, 666: 1} {
		r := newRig(t, false)
		r.commit(2)
		r.disk.Add(r.disk.Hold(filled(1, trueWeights(1), stateBytes)), nil)
		r.name(1)
		_, file, fingerprint, _ := filled(2, number, resultBytes)
		r.disk.member.Restore(2, file, vector.LayoutOfBytes(resultBytes, chunkValues, 0, quantize.Span{}), fingerprint)
		if r.wait(time.Second); r.standing().Spans[0].ToStep != reach {
			t.Errorf("with the result %d, its spans are %v", number, r.standing().Spans)
		}
	}
}

func TestASyncThatFailsBecauseItsFileWasLetGoIsNoFullDisk(t *testing.T) {
	r := newRig(t, false)
	item := r.disk.Hold(filled(1, 1, stateBytes))
	r.disk.Resume(item)
	r.disk.Drop(item)
	if r.disk.Sealed(r.now, item, false); r.standing().Full {
		t.Error("it passes for one")
	}
}

func TestAStoppedPeerGivesAnArchiveAMomentToBeHeard(t *testing.T) {
	r := newRig(t, false)
	r.advice.SavesEachStep = true
	r.train(1)
	for _, unarchived := range []bool{true, false} {
		if r.Heed(&pb.Order{Stay: new(true), Unarchived: unarchived}); r.Lingers(time.Second) != unarchived || r.Lingers(3*time.Second) {
			t.Errorf("that no archive is heard is %v, and that it lingers is %v", unarchived, r.Lingers(time.Second))
		}
	}
}

func TestACustodianFetchesNoFasterThanItIsAdvisedUnlessItsTrainerWaits(t *testing.T) {
	r := newRig(t, false)
	r.advice.Custodian, r.advice.StockRate = true, stateBytes/8
	r.commit(32)
	r.name(16)
	file := r.name(32).Source.Snapshot
	if r.wait(4 * time.Second); r.standing().FetchedBytes < stateBytes/3 || r.standing().FetchedBytes > stateBytes*3/4 {
		t.Fatalf("in half the time it has %d of %d bytes", r.standing().FetchedBytes, stateBytes)
	}
	began := r.now
	if r.catchUp(); r.disk.State(file) == nil || r.now.Sub(began) > time.Second {
		t.Errorf("its trainer has waited %v", r.now.Sub(began))
	}
}

func TestACustodianThatIsSlowerThanTheCheckpointsStillFinishesSome(t *testing.T) {
	r := newRig(t, false)
	r.advice.Custodian, r.advice.StockRate = true, stateBytes/8
	for _, step := range []uint64{16, 32} {
		r.commit(step)
		r.name(step)
		r.wait(6 * time.Second)
	}
	if saved := r.standing().Saved; len(saved) != 1 {
		t.Errorf("it has %v", saved)
	}
}

func TestTheLastResultsGoBeforeALargeState(t *testing.T) {
	r := newRig(t, false)
	r.commit(20)
	r.advice.Custodian, r.advice.Large = true, true
	r.name(16)
	for r.standing().Fetching == nil && len(r.standing().Saved) == 0 && r.now.Unix() < 1e9+60 {
		r.tick()
	}
	if reached := r.disk.Reach(16, 20); reached < 19 {
		t.Errorf("it begins the state with the results up to step %d", reached)
	}
	r.wait(time.Second)
	r.wantStates(16)
}

func TestALargeStateWaitsWhileACommitNeedsTheLink(t *testing.T) {
	r := newRig(t, false)
	r.commit(20)
	r.advice.Custodian, r.advice.Large, r.disk.Yields = true, true, true
	r.name(16)
	r.wait(10 * time.Second)
	r.wantStates()
	r.disk.Yields = false
	r.wait(3 * time.Second)
	r.wantStates(16)
}
