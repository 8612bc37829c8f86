package replica_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// wantStranded has the trainer keep its state of step 20, and never be told to train on it.
func (r *rig) wantStranded() {
	r.Helper()
	if err := r.tryToCatchUp(); !errors.Is(err, errNeverCurrent) || len(r.did) > 0 || r.at.Step != 20 {
		r.Fatalf("the trainer did %q, and ends with %v", r.did, err)
	}
	if s := r.standing(); !s.CannotReplay || !s.InDoubt || !s.Stuck {
		r.Errorf("it reports %v", s)
	}
}

func TestADoubtedStateThatCannotBeReplayedIsKeptAndNotTrainedOn(t *testing.T) {
	r := newRig(t, false)
	r.commit(20)
	r.name(8)
	r.name(16)
	r.at, r.weights, r.advice.SavesEachStep = &pb.Position{Step: 20}, trueWeights(20), true
	r.want("save 20")
	r.lose(18)
	r.advice.DisagreedIn = 5
	if testkit.Must(r.step()); r.standing().Trainer != nil {
		t.Error("it counts as current while it waits")
	}
	if r.wantStranded(); len(r.standing().Saves) != 1 {
		t.Errorf("it reports %v", r.standing())
	}
	r.name(20)
	if r.want("load 20"); r.standing().InDoubt {
		t.Error("a checkpoint does not end the doubt")
	}
}

func TestALiveStateIsKeptIfAResultHasRottedEverywhere(t *testing.T) {
	r := afterACheckpoint(t)
	r.disk.Result(r.ledger[18]).File.(*file).data[0] ^= 1
	r.lose(18)
	r.advice.DisagreedIn = 5
	r.wantStranded()
}

func TestAGradientIsNotHandedInOnceItsStateIsInDoubt(t *testing.T) {
	r := afterACheckpoint(t)
	if r.advice.DisagreedIn = 5; r.Bind(r.now, r.trainer()) || !r.IsStale(r.at) {
		t.Error("it is handed in")
	}
	if r.want("load 16"); !r.Bind(r.now, r.trainer()) {
		t.Error("nor is the one after the replay")
	}
}

func TestATieThatStandsDoesNotBeginASlowReplayAnew(t *testing.T) {
	r := afterACheckpoint(t)
	tie := func(step uint64) {
		r.ledger[step], r.advice.Goal.Step = &pb.Receipt{Step: step, Aborted: "tied", Tie: []*pb.Volunteer{{Id: me}}}, step
		r.disk.Note(r.ledger[step])
		r.advise()
	}
	for tie(21); len(r.did) == 0; {
		testkit.Must(r.step())
	}
	tie(22)
	if r.want("load 16"); r.standing().Sketch == nil {
		t.Error("it does not vote")
	}
}

func TestAFollowerVotesBesideALoneMemberAndSaysIfThatWasUnlikeIt(t *testing.T) {
	r := newRig(t, false)
	r.catchUp()
	for step, lie := range []uint64{0, 0, 0, 1e9} {
		r.commit(uint64(step + 1))
		r.ledger[r.advice.Goal.Step].Sketch = sketchOf(trueWeights(uint64(step)) + lie)
		r.catchUp()
		if s := r.standing(); step > 1 && (!s.Follows || s.Sketch == nil) || s.Dissents != (lie > 0) {
			t.Errorf("after step %d it reports %v", step+1, s)
		}
	}
	if r.Bind(r.now, r.trainer()); r.standing().Follows {
		t.Error("one that computes passes for a follower")
	}
}

func TestACheckerReplaysThoughNobodyHasHeardItsVerdict(t *testing.T) {
	r := afterACheckpoint(t)
	r.advice.Appointment = &pb.Appointment{Attempt: 1, Step: 20, Check: r.offer(20, 666)}
	r.want("save 20")
	r.wait(time.Second)
	r.advice.Appointment = &pb.Appointment{Attempt: 3, Step: 32}
	r.want("load 16")
}

func TestASaveThatWasPutOffIsNotKeptOnceItsStateIsGivenUp(t *testing.T) {
	r := afterACheckpoint(t)
	r.train(21)
	begun := r.Saving(21)
	r.advice.DisagreedIn = 5
	r.want("load 16")
	r.AddSaved(begun, r.disk.Hold(filled(21, 666, stateBytes)), nil)
	r.wantStates(16)
}

func TestASecondTryAfterARefusedInputIsStaleIfItsStateHasComeIntoDoubt(t *testing.T) {
	r := afterACheckpoint(t)
	r.Bind(r.now, r.trainer())
	r.disk.member.Refuse(r.now, 21, errors.New("it has a NaN"))
	if r.advice.DisagreedIn = 5; r.Bind(r.now, r.trainer()) || !r.IsStale(r.at) {
		t.Error("it may hand in")
	}
}

func TestATrainerThatHasFinishedLeavesItsDoubtedSaveForAThirdKeyToBearOut(t *testing.T) {
	r := afterACheckpoint(t)
	r.advice.SavesEachStep = true
	r.train(21)
	r.last, r.advice.Released = true, true
	r.catchUp()
	r.advice.DisagreedIn = 5
	r.wait(beat)
	if s := r.standing(); !s.InDoubt || !slices.ContainsFunc(s.Saves, func(save *pb.Save) bool { return save.Snapshot.Step == 21 }) {
		t.Errorf("it reports %v", s)
	}
}

func TestAReplicaVotesWithoutAHandInAndReplaysIfTwoComputersWereUnlikeIt(t *testing.T) {
	for _, isSeconded := range []bool{false, true} {
		r := afterACheckpoint(t)
		if r.catchUp(); r.standing().Sketch == nil {
			t.Error("it does not vote")
		}
		r.commit(21)
		r.ledger[21].Sketch, r.ledger[21].Seconded = sketchOf(trueWeights(20)+1e9), isSeconded
		if r.catchUp(); slices.Contains(r.did, "load 16") != isSeconded {
			t.Errorf("the receipt is seconded: %v, and the trainer did %q", isSeconded, r.did)
		}
	}
}
