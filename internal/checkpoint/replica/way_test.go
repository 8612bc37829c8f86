package replica_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

func TestAJoinerLoadsTheNewestCheckpointAndAppliesWhatFollows(t *testing.T) {
	r := newRig(t, false)
	r.commit(40)
	r.name(16)
	r.name(32)
	r.want("load 32")
	r.wantTrueWeights()
}

func TestAReturnerTakesTheWayThatDownloadsLeast(t *testing.T) {
	for missed, did := range map[uint64]string{4: "", 28: "load 40"} {
		r := newRig(t, false)
		r.train(12)
		r.commit(12 + missed)
		r.name(12 + missed)
		r.want(did)
		r.wantTrueWeights()
	}
}

func TestAnUnsettledCheckpointIsLoadedOnlyByItsOwnComputer(t *testing.T) {
	for own, did := range map[bool]string{false: "load 16", true: "load 32"} {
		r := newRig(t, false)
		r.commit(33)
		r.name(16)
		r.advice.Checkpoints = append(r.advice.Checkpoints, &pb.Named{Source: r.offer(32, trueWeights(32)), Own: own})
		r.want(did)
	}
}

func TestAFileThatWasFetchedForACheckIsNeverLoaded(t *testing.T) {
	r := newRig(t, false)
	r.commit(32)
	r.name(16)
	r.advice.Appointment = &pb.Appointment{Attempt: 1, Step: 32, Check: r.offer(32, 666)}
	r.wait(time.Second)
	r.want("load 16, save 32")
	if v := r.standing().Verdict; v == nil || v.Agrees || v.Attempt != 1 {
		t.Errorf("the verdict on a forgery is %v", v)
	}
}

func TestARestartedTrainerGoesOnFromItsOwnSave(t *testing.T) {
	r := newRig(t, false)
	r.advice.SavesEachStep = true
	r.train(20)
	r.name(16)
	r.at = nil
	r.want("load 20")
}

func TestACheckpointThatNobodyGivesIsPassedOverForTheOlder(t *testing.T) {
	r := newRig(t, false)
	r.commit(33)
	r.name(16)
	r.giver.Drop(r.giver.State(r.name(32).Source.Snapshot))
	r.want("load 16")
	r.wantTrueWeights()
}

func TestALostResultIsPassedOverByALaterCheckpoint(t *testing.T) {
	for name, lose := range map[string]func(*rig){"result": func(r *rig) { r.lose(15) }, "receipt": func(r *rig) { delete(r.ledger, 15) }} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, false)
			r.train(14)
			r.commit(17)
			r.name(16)
			lose(r)
			r.want("load 16")
			r.wantTrueWeights()
		})
	}
}

func TestAStuckTrainerAsksTheWholeStageAndIsThenToldToAskTheOrganiser(t *testing.T) {
	r := newRig(t, false)
	r.train(1)
	r.commit(2)
	r.lose(2)
	began := r.now
	for !r.standing().Stuck {
		testkit.Must(r.step())
	}
	if took := r.now.Sub(began); !slices.Contains(r.asked, 3) || took > 2*member.StuckAfter {
		t.Errorf("it is stuck after %v, having asked %v", took, r.asked)
	}
	err := r.tryToCatchUp()
	if took := r.now.Sub(began); !errors.Is(err, shelf.ErrStuck) || !strings.Contains(err.Error(), "swarmweave status") || took.Round(5*time.Second) != 20*time.Second {
		t.Errorf("after %v it is told: %v", took, err)
	}
	r.lose(0)
	if r.want(""); r.standing().Stuck {
		t.Error("it is still stuck")
	}
}

func TestAPeerThatIsStillReadingItsDiskIsNotStuck(t *testing.T) {
	r := newRig(t, false)
	r.train(1)
	r.commit(2)
	r.lose(2)
	r.disk.NoteReading(true)
	if err := r.tryToCatchUp(); !errors.Is(err, errNeverCurrent) || r.standing().Stuck {
		t.Errorf("it ends with %v", err)
	}
}

func TestACustodianIsAskedBeforeAStepsManyDeadMembers(t *testing.T) {
	r := newRig(t, false)
	r.train(0)
	r.commit(1)
	r.ledger[1].Members, r.advice.Custodians = nil, []*pb.Source_Holder{{Id: giver}}
	for id := range uint64(60) {
		r.ledger[1].Members = append(r.ledger[1].Members, &pb.Receipt_Member{Id: 100 + id})
	}
	began := r.now
	if r.catchUp(); r.now.Sub(began) > time.Second {
		t.Errorf("it took %v", r.now.Sub(began))
	}
}

func TestAReplaySpendsNoRoundTripsOnEachStep(t *testing.T) {
	r := newRig(t, false)
	r.train(0)
	r.commit(64)
	began := r.now
	if r.catchUp(); r.reads > 4 || r.now.Sub(began) > (64+8)*beat {
		t.Errorf("64 steps took %d reads and %d beats", r.reads, r.now.Sub(began)/beat)
	}
}

func TestAFullDiskIsToldAtOnceAndReported(t *testing.T) {
	r := newRig(t, false)
	r.commit(16)
	r.name(16)
	r.disk.isFull = true
	if err := r.tryToCatchUp(); !errors.Is(err, shelf.ErrNoRoom) || !r.standing().Full {
		t.Errorf("it ends with %v", err)
	}
	r.disk.isFull = false
	r.catchUp()
	r.wantTrueWeights()
}

func TestADiskThatTakesAFileButNotItsChunksIsReportedFull(t *testing.T) {
	r := newRig(t, false)
	r.commit(16)
	r.name(16)
	r.advice.Custodian, r.disk.takesNoChunks = true, true
	if r.wait(time.Second); !r.standing().Full {
		t.Errorf("it reports %v", r.standing())
	}
}

func TestADiskThatHasRoomAgainIsNotFullThoughTheRefusedChunkNeverComesAgain(t *testing.T) {
	r := newRig(t, false)
	r.commit(16)
	r.name(16)
	r.advice.Custodian, r.disk.takesNoChunks = true, true
	r.wait(time.Second)
	r.disk.takesNoChunks, r.loses = false, func(uint64, wire.Frame) bool { return true }
	if r.wait(15 * time.Second); r.standing().Full {
		t.Errorf("it reports %v", r.standing())
	}
}

func TestAFetchOutlastsNewerCheckpointsWhileItIsTheCheapestWay(t *testing.T) {
	r := newRig(t, false)
	r.commit(4)
	r.name(1)
	r.name(2)
	slow := true
	r.loses = func(_ uint64, f wire.Frame) bool { return slow && f.Chunk >= 12 }
	for r.standing().FetchedBytes == 0 {
		testkit.Must(r.step())
	}
	r.name(3)
	r.name(4)
	slow = false
	r.want("load 2")
}

func TestAStepThatWasGivenUpIsSetAsideAndItsRollbackIsNoPlainAbort(t *testing.T) {
	r := newRig(t, false)
	r.advice.SavesEachStep = true
	r.train(4)
	rollbacks := []*pb.Rollback{{ToStep: 2, AtStep: 5}}
	r.ledger[5], r.advice.Goal.Step = &pb.Receipt{Step: 5, Aborted: "rolled back", Rollbacks: rollbacks}, 5
	if err := r.tryToCatchUp(); !errors.Is(err, errNeverCurrent) || r.at.Step != 4 {
		t.Fatalf("on advice from before the rollback, it comes to step %d (%v)", r.at.Step, err)
	}
	r.advice.Rollbacks = rollbacks
	r.advise()
	if r.want("load 0, save 5"); r.weights != trueWeights(2) || !slices.Equal(r.disk.aside, []uint64{3, 4}) {
		t.Errorf("it has the weights %d, and has set aside %v", r.weights, r.disk.aside)
	}
}

func TestATrainerWithOtherFirstWeightsHasNoState(t *testing.T) {
	r := newRig(t, false)
	first := r.nameAs(0, 7).Source.Snapshot
	r.first = &pb.FirstWeightsReply{First: &pb.FirstWeights{Snapshot: first}}
	r.at = &pb.Position{}
	testkit.Must(r.step())
	if at := r.standing().Trainer; at != nil || !r.Clear(r.at, 0, 0).Outdated {
		t.Errorf("it is reported at %v", at)
	}
	for r.weights != 7 {
		testkit.Must(r.step())
	}
	if c := r.Clear(r.at, replica.StartOf(first), time.Hour); c.Outdated || c.Request.GetFix() == nil {
		t.Errorf("with the stage's weights, its clearance is %+v", c)
	}
}

func TestAPeerThatFindsNoFirstWeightsSaysThatItIsStuck(t *testing.T) {
	r := newRig(t, false)
	first := r.nameAs(0, 7)
	first.Source.Holders = nil
	r.first = &pb.FirstWeightsReply{First: &pb.FirstWeights{Snapshot: first.Source.Snapshot, Fixed: true}}
	for r.at == nil {
		testkit.Must(r.step())
	}
	made, _, _, _ := filled(0, 8, stateBytes)
	r.LearnFirst(r.Offer(made), r.first)
	r.at = nil
	if err := r.tryToCatchUp(); !errors.Is(err, replica.ErrNoFirst) || !r.standing().Stuck || r.Begins(made) {
		t.Errorf("it ends with %v", err)
	}
}

func TestAFetchSpendsNoTimeOnHoldersThatAreKnownToBeSilent(t *testing.T) {
	const silent = 3
	r := newRig(t, false)
	r.train(0)
	r.commit(1)
	r.ledger[1].Members = []*pb.Receipt_Member{{Id: silent}}
	seats := []*pb.Seat{{Id: me}, {Id: giver}, {Id: silent, Drop: &pb.Drop{Reason: pb.Drop_REASON_SILENT}}}
	r.disk.member.Follow(r.now, &pb.Schedule{Serial: 9, Step: 2, Values: resultBytes / 4, Seats: seats})
	if r.catchUp(); slices.Contains(r.asked, silent) {
		t.Errorf("it asks %v", r.asked)
	}
}

func TestAPeerThatWasStuckInOneStageIsNotStuckInAnother(t *testing.T) {
	r := newRig(t, false)
	r.train(1)
	r.commit(2)
	for r.lose(2); !r.standing().Stuck; {
		testkit.Must(r.step())
	}
	r.disk.Heed(&pb.Advice{Goal: &pb.Position{Stage: 1, Step: 2}, Custodian: true})
	if r.tick(); r.standing().Stuck {
		t.Error("it is")
	}
}

func TestALateFetchDoesNotReplaceTheFirstWeights(t *testing.T) {
	r := newRig(t, false)
	r.advice.Custodian = true
	first, _, _, _ := filled(0, 8, stateBytes)
	r.first = &pb.FirstWeightsReply{First: &pb.FirstWeights{Snapshot: first, Fixed: true}}
	r.AddSaved(r.Saving(0), r.disk.Hold(filled(0, 8, stateBytes)), nil)
	r.nameAs(0, 7)
	r.wait(3 * time.Second)
	for r.at == nil {
		testkit.Must(r.step())
	}
	if r.wantStates(0, 0); r.weights != 8 {
		t.Errorf("it loads the weights %d", r.weights)
	}
}

func TestAFailedReadCostsAReplayNoResult(t *testing.T) {
	r := newRig(t, false)
	r.train(3)
	r.lose(2)
	r.disk.Result(r.ledger[2]).Forget(0)
	r.at = nil
	if err := r.tryToCatchUp(); !errors.Is(err, shelf.ErrStuck) {
		t.Fatalf("it ends with %v", err)
	}
	for _, again := range r.disk.member.Rereadings() {
		again.Run()
		again.End()
	}
	r.catchUp()
	r.wantTrueWeights()
}

// A joiner's first result is not delivered until its peer has a seat, and a large state takes long to load.
func TestResultsAreFetchedWhileTheTrainerDoesNotAsk(t *testing.T) {
	r := newRig(t, false)
	r.commit(28)
	r.name(16)
	for r.at == nil {
		testkit.Must(r.step())
	}
	if r.wait(time.Second); r.disk.Reach(16, 28) != 28 {
		t.Errorf("it has them up to step %d", r.disk.Reach(16, 28))
	}
}

func TestAPeerThatLoadsAnotherStagesFirstWeightsHasMoved(t *testing.T) {
	r := newRig(t, false)
	r.train(1)
	before := r.standing().MovedAfter
	r.disk.Heed(&pb.Advice{Goal: &pb.Position{Stage: 1, Step: 2}})
	if r.Loaded(replica.Leg{}); before != 0 || r.standing().MovedAfter == 0 {
		t.Errorf("it said %d, and now says %d", before, r.standing().MovedAfter)
	}
}

func TestAMoveBeforeTheFirstStepDoesNotPinAPeer(t *testing.T) {
	r := newRig(t, false)
	for stage := range uint32(3) {
		r.disk.Heed(&pb.Advice{Goal: &pb.Position{Stage: stage}})
		r.Loaded(replica.Leg{})
	}
	if after := r.standing().MovedAfter; after != 0 {
		t.Errorf("it says that it moved after step %d", after)
	}
}

func TestARollbackLeadsToTheCheckpointAndNotToAnotherSaveOfItsStep(t *testing.T) {
	r := newRig(t, false)
	r.train(15)
	r.advice.SavesEachStep, r.slip = true, 100 // which no sketch shows
	r.train(16)
	r.advice.SavesEachStep = false
	r.name(16)
	r.train(17)
	r.advice.Rollbacks = []*pb.Rollback{{ToStep: 16, AtStep: 18}}
	r.ledger[18], r.advice.Goal.Step = &pb.Receipt{Step: 18, Aborted: "rewound", Rollbacks: r.advice.Rollbacks}, 18
	r.advise()
	if r.catchUp(); r.weights != trueWeights(16) {
		t.Errorf("its weights are %d, not %d", r.weights, trueWeights(16))
	}
}

func TestAStateIsOnTheDiskOnlyWithItsCheckpointAndEveryResultSince(t *testing.T) {
	r := newRig(t, false)
	want := func(isOnDisk bool, when string) {
		t.Helper()
		if r.HasStateOnDisk() != isOnDisk {
			t.Errorf("%s, it is on the disk: %v", when, !isOnDisk)
		}
	}
	r.commit(32)
	r.name(16)
	r.name(32)
	r.commit(35)
	want(false, "with a checkpoint that only others have")
	r.catchUp()
	want(true, "after catching up")
	r.disk.Drop(r.disk.Results()[1])
	want(false, "with a result lost")
}
