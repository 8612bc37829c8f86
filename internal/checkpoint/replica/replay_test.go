package replica_test

import (
	"errors"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// afterACheckpoint has a trainer at step 20, with a checkpoint of step 16 that it has not fetched.
func afterACheckpoint(t *testing.T) *rig {
	r := newRig(t, false)
	r.train(16)
	r.name(8)
	r.name(16)
	r.train(20)
	return r
}

func TestAReplicaThatIsFoundWrongReplaysOnceFromACheckpoint(t *testing.T) {
	for name, find := range map[string]func(*rig){
		"refused":   (*rig).refuse,
		"tied":      func(r *rig) { r.refuse(); r.ledger[22].Dropped, r.ledger[22].Tie = nil, []*pb.Volunteer{{Id: me}} },
		"disagreed": func(r *rig) { r.advice.DisagreedIn = 5 },
	} {
		t.Run(name, func(t *testing.T) {
			r := afterACheckpoint(t)
			r.advice.SavesEachStep, r.slip = true, 1e9
			r.train(21)
			r.advice.SavesEachStep = false
			find(r)
			if r.tick(); len(r.standing().Saves) > 0 {
				t.Error("it still reports its saves")
			}
			r.want("load 16")
			r.wantTrueWeights()
			r.wantStates(16)
			r.want("")
		})
	}
}

func TestAReplicaInDoubtStillReplaysIfItIsMovedAwayAndBack(t *testing.T) {
	r := afterACheckpoint(t)
	r.slip = 1e9
	r.train(21)
	r.advice.DisagreedIn = 5
	for _, stage := range []uint32{0, 1, 0} {
		r.advice.Goal.Stage = stage
		r.advise()
	}
	r.want("load 16")
	r.wantTrueWeights()
}

func TestAForcedReplayDoesNotBeginWithTheReplicasOwnUnsettledCheckpoint(t *testing.T) {
	r := afterACheckpoint(t)
	r.advice.Checkpoints = append(r.advice.Checkpoints, &pb.Named{Source: r.offer(20, 666), Own: true, Basis: pb.Checkpoint_BASIS_ONCE})
	r.advice.DisagreedIn = 5
	r.want("load 16")
}

func TestACheckpointsSketchHasAReplicaReloadOnce(t *testing.T) {
	for name, c := range map[string]struct {
		slip               uint64
		wasExact, isShared bool
		atOnce, or         string
	}{
		"diverged":                    {slip: 1e9, atOnce: "load 32"},
		"drifted":                     {slip: 2e6, or: "load 32"},
		"rounded":                     {slip: 100},
		"no longer the equal":         {slip: 100, wasExact: true, or: "load 32"},
		"the author rounds otherwise": {slip: 100, wasExact: true, isShared: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, false)
			if r.train(16); c.wasExact {
				r.name(16)
			}
			r.slip = c.slip
			if r.train(33); c.isShared {
				r.ledger[33].Sketch = sketchOf(trueWeights(32) + c.slip)
				r.ledger[33].Members = []*pb.Receipt_Member{{Id: me}, {Id: giver}, {Id: 3}}
			}
			r.name(32)
			r.want(c.atOnce)
			r.wait(time.Second)
			r.want(c.or)
			r.wait(time.Second)
			r.want("")
		})
	}
}

func TestEveryReplicaSavesTheAppointedStep(t *testing.T) {
	r := afterACheckpoint(t)
	r.advice.Appointment = &pb.Appointment{Attempt: 1, Step: 22}
	r.commit(23)
	r.want("save 22")
	r.advice.Appointment = &pb.Appointment{Attempt: 2, Step: 23}
	r.want("save 23")
	r.advice.Appointment = &pb.Appointment{Attempt: 3, Step: 21}
	r.want("")
	r.advice.Appointment.Needed = true
	r.catchUp()
	r.wait(time.Second)
	r.want("again 16, save 21")
	r.wantTrueWeights()
}

func TestALoneMemberComputesTwice(t *testing.T) {
	for name, c := range map[string]struct {
		slip   uint64
		did    string
		agrees bool
	}{
		"the same":    {0, "again 16, save 22", true},
		"other bytes": {1, "again 16, save 22, again 23", true},
		"a mishap":    {1e4, "again 16, save 22, load 16, save 22, save 23, again 16, save 22", true},
	} {
		t.Run(name, func(t *testing.T) {
			r := afterACheckpoint(t)
			r.advice.Appointment, r.advice.SavesEachStep, r.slip = &pb.Appointment{Attempt: 1, Step: 22}, true, c.slip
			r.train(23)
			r.advice.Appointment.Twice = true
			r.wait(time.Second)
			r.catchUp()
			r.wait(time.Second)
			r.want(c.did)
			first := r.disk.Saved(0, 22)
			if v := r.standing().Verdict; v.GetAgrees() != c.agrees || v.GetCompared() != first.Snapshot {
				t.Errorf("the verdict is %v", v)
			}
		})
	}
}

func TestASaveOfAStateThatWasGivenUpIsNotKept(t *testing.T) {
	r := afterACheckpoint(t)
	r.advice.DisagreedIn = 5
	for r.at.Step == 20 {
		testkit.Must(r.step())
	}
	r.AddSaved(r.Saving(20), r.disk.Hold(filled(20, 666, stateBytes)), nil)
	r.wantStates(16)
}

func TestAFinishingTrainerStaysOnlyForTheCheckpointOfItsLastStep(t *testing.T) {
	r := afterACheckpoint(t)
	r.last, r.advice.Appointment = true, &pb.Appointment{Attempt: 1, Step: 20, Twice: true}
	for r.standing().Verdict == nil {
		if testkit.Must(r.step()) {
			t.Fatal("it is let go")
		}
	}
	r.advice.Released = true
	if r.want("save 20, again 16, save 20"); r.standing().Computes {
		t.Error("it is still counted on")
	}
	r.advice.Released = false
	r.commit(21)
	if r.want(""); r.at.Step != 20 {
		t.Error("it is given a later step")
	}
}

func TestAnArchiveGoesOnFromItsOwnStateAndIsToldCurrentOnce(t *testing.T) {
	r := newRig(t, true)
	r.want("load 0")
	r.commit(40)
	r.name(32)
	r.want("save 32")
	if err := r.tryToCatchUp(); !errors.Is(err, errNeverCurrent) || !r.standing().Computes {
		t.Errorf("asked again, it ends with %v", err)
	}
}

func TestAnArchiveReplaysBeforeItObjects(t *testing.T) {
	for name, c := range map[string]struct{ slip, lie uint64 }{"its own mishap": {slip: 1e4}, "a false checkpoint": {lie: 1e4}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, true)
			r.advice.Custodian, r.slip = true, c.slip
			r.want("load 0")
			r.commit(40)
			r.nameAs(32, trueWeights(32)+c.lie)
			r.want("save 32, load 0, save 32")
			r.wantTrueWeights()
			if objection := r.standing().Objection; (objection != nil) != (c.lie > 0) {
				t.Errorf("its objection is %v", objection)
			}
		})
	}
}

// Or else the conductor would keep the peer for a second computation that never comes.
func TestALeavingPeerDoesNotPromiseATrainerThatMayHaveStopped(t *testing.T) {
	r := afterACheckpoint(t)
	if r.wait(time.Minute); !r.standing().Computes {
		t.Error("a long step passes for the trainer's end")
	}
	if r.Part(true); r.standing().Computes {
		t.Error("it does")
	}
}

func TestANewcomerSavesTheLastStepThatChangedAnythingInADesertedRun(t *testing.T) {
	r := newRig(t, false)
	r.commit(20)
	r.name(16)
	r.ledger[21], r.advice.Goal.Step, r.rests = &pb.Receipt{Step: 21, Aborted: "nobody is left"}, 21, true
	r.advise()
	r.want("load 16, save 20")
}

func TestAFinishingTrainerThatSkipsItsSavesIsLetGo(t *testing.T) {
	r := afterACheckpoint(t)
	r.last, r.skipsSaves, r.advice.Appointment = true, true, &pb.Appointment{Attempt: 1, Step: 20, Needed: true}
	r.catchUp()
}

// Its two computations would agree, and so make a state of one computation the model.
func TestASecondComputationNeverBeginsWithWhatWasComputedOnce(t *testing.T) {
	r := newRig(t, false)
	r.commit(24)
	r.name(16)
	r.advice.Checkpoints = append(r.advice.Checkpoints, &pb.Named{Source: r.offer(20, 666), Own: true, Basis: pb.Checkpoint_BASIS_ONCE})
	r.lose(18)
	r.want("load 20")
	r.advice.Appointment = &pb.Appointment{Attempt: 1, Step: 24, Twice: true}
	r.want("save 24")
	for range 30 {
		r.wait(time.Second)
		r.want("")
	}
	if s := r.standing(); s.Verdict != nil || !s.CannotReplay {
		t.Errorf("it reports %v", s)
	}
}

func TestASaveBeyondALostResultWaitsForTheOrganiserUnlessNobodyElseCouldCheckIt(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*pb.Receipt)
		waits  bool
	}{
		"in company":          {func(*pb.Receipt) {}, true},
		"alone":               {func(lost *pb.Receipt) { lost.Members = lost.Members[:1] }, false},
		"of an older release": {func(lost *pb.Receipt) { lost.InheritedStep = nil }, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, false)
			r.commit(18)
			r.name(16)
			r.ledger[18].Members = []*pb.Receipt_Member{{Id: me}, {Id: giver}}
			c.change(r.ledger[18])
			r.lose(18)
			r.AddSaved(r.Saving(18), r.disk.Hold(filled(18, 666, stateBytes)), nil)
			if err := r.tryToCatchUp(); errors.Is(err, shelf.ErrStuck) != c.waits || (r.at == nil) != c.waits {
				t.Fatalf("it comes to %v (%v)", r.at, err)
			}
			r.nameAs(18, 666)
			r.want("load 18")
		})
	}
}

func TestALateSaveOfTheFirstComputationDoesNotPassForTheSecond(t *testing.T) {
	for _, wasAsked := range []bool{true, false} {
		r := afterACheckpoint(t)
		r.advice.Appointment = &pb.Appointment{Attempt: 1, Step: 22}
		r.skipsSaves = true
		if r.train(22); wasAsked {
			r.Told(r.now, r.disk.Receipt(22)) // as after a reload, it is asked again before it has brought the first
		}
		first := r.Saving(22)
		r.save()
		r.advice.Appointment.Twice = true
		r.wait(time.Second)
		for hasLeft := false; !hasLeft || r.at.Step < 22; hasLeft = hasLeft || r.at.Step < 22 {
			testkit.Must(r.step())
		}
		second := r.Saving(22)
		r.catchUp()
		lands := func(of replica.Computation) *pb.Verdict {
			r.AddSaved(of, r.disk.Hold(filled(22, r.weights, stateBytes)), sketchOf(r.weights))
			r.wait(time.Second)
			return r.standing().Verdict
		}
		if lands(first) != nil {
			t.Fatal("two files of one computation make a verdict")
		}
		if verdict := lands(second); !verdict.GetAgrees() {
			t.Errorf("after the second computation the verdict is %v", verdict)
		}
	}
}

func TestARestartDoesNotLaunderASaveThatTheNextStepSpeaksAgainst(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*pb.Receipt)
		did    string
	}{
		"refused":          {func(next *pb.Receipt) { next.Dropped = []*pb.Drop{{Id: me, Reason: pb.Drop_REASON_DIVERGED}} }, "load 21, load 16"},
		"unlike the stage": {func(next *pb.Receipt) { next.Sketch = sketchOf(trueWeights(21)) }, "load 21, load 16"},
		"like it":          {func(next *pb.Receipt) { next.Sketch = sketchOf(666) }, "load 21"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, false)
			r.commit(23)
			r.name(16)
			c.change(r.ledger[22])
			r.AddSaved(r.Saving(21), r.disk.Hold(filled(21, 666, stateBytes)), sketchOf(666))
			r.want(c.did)
		})
	}
}

func TestAnArchiveThatReturnsReplaysFromNoCheckpointThatItHasNotAudited(t *testing.T) {
	r := newRig(t, true)
	r.advice.Custodian = true
	r.train(50)
	r.lose(1)
	r.nameAs(48, trueWeights(48)+1e4)
	r.commit(66)
	r.nameAs(64, trueWeights(64)+1e4)
	for step := uint64(80); step <= 144; step += 16 { // each checkpoint is pushed out before a replay is given up
		for range 5 * time.Second / beat {
			_, _ = r.step() // once it is current, it is kept waiting
		}
		r.commit(step)
		r.nameAs(step, trueWeights(step)+1e4)
	}
	if r.catchUp(); r.weights != trueWeights(144) || r.standing().Objection == nil {
		t.Errorf("having done %q, its objection is %v", r.did, r.standing().Objection)
	}
}

func TestARestartDoesNotBringBackAStateThatWasGivenUpAsWrong(t *testing.T) {
	r := newRig(t, false)
	r.train(15)
	r.advice.SavesEachStep, r.slip = true, 1 // which no sketch shows
	r.train(16)
	r.advice.SavesEachStep, r.advice.DisagreedIn = false, 5
	r.name(16)
	r.want("load 16")
	r.wantTrueWeights()
	r.at = nil
	r.want("load 16")
	r.wantTrueWeights()
}
