package holder

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

func sketchOf(value float32) *pb.Sketch {
	return &pb.Sketch{Parts: []*pb.Sketch_Part{{Name: "weights", Tolerance: 1e-3, Values: []float32{value}}}}
}

type noFile struct{ member.File }

func (noFile) Remove() {}

// save gives the holder a whole snapshot of one value.
func save(h *Holder, step uint64, sketch *pb.Sketch) *Snapshot {
	fingerprint, chunks := vector.NewFingerprint(h.layout(vector.ValueBytes)), vector.Set{}
	fingerprint.Add(0, make([]byte, vector.ValueBytes))
	chunks.Add(0)
	digest := fingerprint.Digest()
	s := h.Hold(&pb.Snapshot{Step: step, SizeBytes: vector.ValueBytes, Digest: digest[:], Sketch: sketch}, noFile{}, fingerprint, chunks)
	h.AddSaved(s)
	return s
}

func TestAStagesOnlyPeerCannotVouchForWhatALoneReplicaContradicts(t *testing.T) {
	for lone, offered := range map[float32]bool{1: true, 2: false} {
		now := time.Unix(1e9, 0)
		h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
		save(h, 2, sketchOf(1))
		save(h, 3, sketchOf(5))
		last := &pb.Receipt{Step: 3, LoneSketch: sketchOf(lone), Members: []*pb.Receipt_Member{{Id: 1}}}
		h.Learn(last)
		census := checkpoint.Take([]checkpoint.Peer{{ID: 1, Standing: h.Standing(now)}}, []*pb.Receipt{last})
		if sources := census.Advise(&pb.Standing{Stuck: true}, &pb.Position{Step: 3}, 1).Sources; (len(sources) > 0) != offered {
			t.Errorf("after a step on the weight %v, a stuck peer is offered %v", lone, sources)
		}
	}
}

func TestASourceIsDoubtedOnlyWhileThereIsAnotherWay(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	h.Loaded(save(h, 2, nil))
	h.replica.doubtSource()
	for _, h.stuck = range []bool{false, true} {
		if shown := h.Standing(now).Saved[0]; checkpoint.IsVouched(shown) != h.stuck {
			t.Errorf("stuck is %v, and it shows %v", h.stuck, shown)
		}
	}
}

func TestATrainerThatHandsNothingInLearnsOfItsDriftFromItsSnapshot(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	h.NoteTrainer(&pb.Position{Step: 17})
	save(h, 16, sketchOf(1.0005))
	h.Learn(&pb.Receipt{Step: 17, Sketch: sketchOf(1)})
	if standing := h.Standing(now); !standing.Drifted || standing.Trainer == nil {
		t.Errorf("its standing is %v", standing)
	}
}

func TestATrainerSavesUntilOneOfItsRecentStatesIsVouchedFor(t *testing.T) {
	for _, c := range []struct {
		step        uint64
		drop        *pb.Drop
		tied, saves bool
	}{
		{step: 16 + saveOverdueAfter}, {step: 17 + saveOverdueAfter, saves: true},
		{step: 17 + saveOverdueAfter, tied: true}, {step: 17, tied: true, drop: &pb.Drop{}, saves: true},
	} {
		now, m := time.Unix(1e9, 0), member.New(1, 1, unanswered{})
		h, at := New(now, m, 1, unanswered{}), &pb.Position{Step: c.step}
		m.Follow(now, &pb.Schedule{Serial: 1, Step: c.step + 1, Values: 1000, Seats: []*pb.Seat{{Id: 1, Drop: c.drop}}})
		h.Loaded(save(h, 16, nil))
		save(h, 32, sketchOf(1))
		h.Heed(&pb.Order{Advice: &pb.Advice{Goal: at, Tied: c.tied}})
		if leg, _ := h.Next(now, at); leg.Move != Train || leg.Save != c.saves {
			t.Errorf("in the case %+v, its leg is %+v", c, leg)
		}
	}
}

func TestAFollowerLearnsOfItsDriftAgainAfterAReload(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	for step := uint64(16); step <= 32; step += 16 {
		h.NoteTrainer(&pb.Position{Step: step + 1})
		save(h, step, sketchOf(1.0005))
		h.Learn(&pb.Receipt{Step: step + 1, Sketch: sketchOf(1)})
		if !h.Standing(now).Drifted {
			t.Errorf("its snapshot of step %d shows it nothing", step)
		}
		fresh := save(h, step-1, nil)
		h.replica.fresh = fresh.Snapshot
		if h.Loaded(fresh); h.Standing(now).Drifted {
			t.Errorf("its snapshot of step %d speaks against the state that has replaced it", step)
		}
	}
}

func TestAFollowerRecomputesWhenItsSnapshotHasCausedATie(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	h.NoteTrainer(&pb.Position{Step: 16})
	save(h, 16, sketchOf(1))
	h.Learn(&pb.Receipt{Step: 17, Aborted: "tied", Dropped: []*pb.Drop{{Id: 1, Reason: pb.Drop_REASON_DIVERGED}}})
	if at := h.Standing(now).Trainer; at != nil {
		t.Errorf("it still counts on its state after step %d", at.Step)
	}
}

func TestAContradictedSnapshotDoesNotSpeakAgainstARecomputedState(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	agreed := save(h, 1, nil)
	save(h, 2, sketchOf(1))
	h.Learn(&pb.Receipt{Step: 3, LoneSketch: sketchOf(2)})
	h.NoteTrainer(&pb.Position{Step: 4})
	h.Loaded(agreed)
	late, recomputed := save(h, 4, sketchOf(3)), save(h, 5, sketchOf(4))
	if h.Standing(now); !late.shown.Contradicted || recomputed.shown.Contradicted {
		t.Errorf("it shows %v and %v", late.shown, recomputed.shown)
	}
}

func TestOnlyTheSnapshotOfARecomputedStateVotes(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	votesAfterSaving := func(step uint64) bool {
		h.NoteTrainer(&pb.Position{Step: step})
		save(h, step, sketchOf(2))
		return h.Standing(now).SnapshotVotes
	}
	if votesAfterSaving(3) {
		t.Error("a state that the trainer brought along votes")
	}
	h.NoteTrainer(&pb.Position{Step: 4})
	if h.Loaded(save(h, 2, nil)); votesAfterSaving(4) {
		t.Error("a save that may have begun before the reload votes")
	}
	if h.Learn(&pb.Receipt{Step: 5, Aborted: "tied"}); h.Standing(now).SnapshotVotes || !votesAfterSaving(5) {
		t.Error("the recomputed state does not vote")
	}
}

func TestAFollowerDissentsUntilItHasGivenItsStateUp(t *testing.T) {
	for lone, dissents := range map[float32]bool{1: false, 2: true} {
		now := time.Unix(1e9, 0)
		h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
		agreed := save(h, 1, nil)
		h.Loaded(agreed)
		save(h, 16, sketchOf(1))
		h.NoteTrainer(&pb.Position{Step: 17})
		if h.Learn(&pb.Receipt{Step: 17, LoneSketch: sketchOf(lone)}); h.Standing(now).Dissents != dissents {
			t.Errorf("against a lone replica with the weight %v, its dissent is %v", lone, !dissents)
		}
		h.Loaded(agreed)
		if h.NoteTrainer(&pb.Position{Step: 17}); h.Standing(now).Dissents {
			t.Error("it dissents by a state that it has given up")
		}
	}
}

func TestADissenterRecomputesAsSoonAsItIsRefused(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	agreed := save(h, 1, nil)
	h.Loaded(agreed)
	save(h, 16, sketchOf(1))
	h.NoteTrainer(&pb.Position{Step: 17})
	h.Learn(&pb.Receipt{Step: 17, LoneSketch: sketchOf(2)}, &pb.Receipt{Step: 18, LoneSketch: sketchOf(3)})
	if standing := h.Standing(now); !standing.Dissents || standing.Trainer == nil {
		t.Fatalf("its standing is %v", standing)
	}
	h.Learn(&pb.Receipt{Step: 19, Aborted: "tied", Dropped: []*pb.Drop{{Id: 1, Reason: pb.Drop_REASON_DIVERGED}}})
	if at := h.Standing(now).Trainer; at != nil {
		t.Errorf("it still counts on its state after step %d", at.Step)
	}
	h.Loaded(agreed)
	if h.NoteTrainer(&pb.Position{Step: 19}); h.Standing(now).Trainer == nil {
		t.Error("the refusal counts against its new state too")
	}
}

func TestAWrongSnapshotOfAStateThatWasGivenUpDoesNotCostTheOneThatAReceiptBoreOut(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	agreed := save(h, 3, nil)
	save(h, 7, sketchOf(2))
	h.NoteTrainer(&pb.Position{Step: 7})
	h.Loaded(agreed)
	h.NoteTrainer(&pb.Position{Step: 8})
	h.replica.sketch, h.replica.sketchedAt = sketchOf(1), h.trainer
	h.Learn(&pb.Receipt{Step: 8, Aborted: "tied"}, &pb.Receipt{Step: 9, Sketch: sketchOf(1)})
	if standing := h.Standing(now); standing.Trainer == nil || len(standing.Saved) != 1 {
		t.Errorf("its standing is %v", standing)
	}
}

func TestOneReplicasWordOverrulesNoRecomputedState(t *testing.T) {
	for loneVoter, overruled := range map[uint64]bool{0: true, 2: false} {
		now := time.Unix(1e9, 0)
		h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
		h.Loaded(save(h, 3, nil))
		h.NoteTrainer(&pb.Position{Step: 16})
		save(h, 16, sketchOf(1))
		h.Learn(&pb.Receipt{Step: 17, Sketch: sketchOf(2), LoneVoter: loneVoter})
		if standing := h.Standing(now); (standing.Trainer == nil) != overruled || standing.Dissents == overruled {
			t.Errorf("the lone voter is %d, and its standing is %v", loneVoter, standing)
		}
	}
}

func TestAStateIsGivenUpWithTheSnapshotThatItWasLoadedFrom(t *testing.T) {
	for name, refute := range map[string]func(*Holder){
		"a receipt": func(h *Holder) { h.Learn(&pb.Receipt{Step: 18, Sketch: sketchOf(2)}) },
		"a tie":     func(h *Holder) { h.advice = &pb.Advice{Dispute: &pb.Dispute{AfterStep: 16, BeforeStep: 19}} },
	} {
		now := time.Unix(1e9, 0)
		h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
		h.Loaded(save(h, 17, sketchOf(1)))
		h.NoteTrainer(&pb.Position{Step: 17})
		if refute(h); h.Standing(now).Trainer != nil {
			t.Errorf("%s speaks against its source, and the state stands", name)
		}
	}
}

func TestAReplicaThatWasExactlyTheStagesReloadsAtItsFirstDifference(t *testing.T) {
	for exactFor, reloads := range map[uint64]bool{1: false, exactSteps: true} {
		now := time.Unix(1e9, 0)
		h := New(now, member.New(1, 1, unanswered{}), 1, &shelf{})
		for step := range exactFor + 1 {
			h.replica.sketch, h.replica.sketchedAt = sketchOf(1), &pb.Position{Step: step}
			if h.NoteTrainer(h.replica.sketchedAt); step == exactFor {
				h.replica.sketch = sketchOf(1.00001)
				save(h, step, h.replica.sketch)
			}
			h.Learn(&pb.Receipt{Step: step + 1, Sketch: sketchOf(1)})
			h.Standing(now)
		}
		if s := h.Standing(now); s.Drifted != reloads || checkpoint.IsVouched(s.Saved[0]) == reloads {
			t.Errorf("after %d steps without a difference, its standing is %v", exactFor, s)
		}
	}
}

func (*shelf) Vouch(member.File, *pb.Snapshot) {}

// These records are a host that keeps what it is told of each step's snapshot.
type records struct {
	unanswered
	of map[uint64]*pb.Snapshot
}

func (r records) Vouch(_ member.File, as *pb.Snapshot) { r.of[as.Step] = as }

func TestTheDiskRecordsWhereASavedStateCameFrom(t *testing.T) {
	disk := records{of: map[uint64]*pb.Snapshot{}}
	h := New(time.Unix(1e9, 0), member.New(1, 1, unanswered{}), 1, disk)
	save(h, 2, sketchOf(1))
	copied := save(h, 3, nil)
	copied.shown.Copied, copied.shown.WordStep = true, 3
	h.Loaded(copied)
	h.NoteTrainer(&pb.Position{Step: 3})
	h.NoteOutcome(4)
	save(h, 4, sketchOf(1))
	save(h, 9, sketchOf(1))
	if disk.of[2].GetTraced() || disk.of[9].GetTraced() {
		t.Errorf("weights that the trainer brought along are recorded as %v and %v", disk.of[2], disk.of[9])
	}
	if s := disk.of[4]; !s.GetTraced() || s.WordStep != 3 {
		t.Errorf("what it computed from a copy is recorded as %v", s)
	}
	h.Learn(&pb.Receipt{Step: 5, Sketch: sketchOf(1), LoneVoter: 2, AgreedStep: 1})
	if standing := h.Standing(time.Unix(1e9, 0)); disk.of[4].Agreed || disk.of[4].WordStep != 3 || standing.WordStep != 3 {
		t.Errorf("once it has agreed with the replica that it copied, it is %v", disk.of[4])
	}
}

func TestAFollowerSavesEachStepOfAMemberThatIsAlone(t *testing.T) {
	for members, saves := range map[uint32]bool{1: true, 2: false} {
		now, m := time.Unix(1e9, 0), member.New(1, 1, unanswered{})
		h := New(now, m, 1, unanswered{})
		h.Loaded(save(h, 4, nil))
		for step := uint64(4); step <= 5; step++ {
			at := &pb.Position{Step: step}
			h.Heed(&pb.Order{Advice: &pb.Advice{Goal: at}})
			m.Follow(now, &pb.Schedule{Serial: step, Step: step + 1, Values: 1000, Seats: []*pb.Seat{{Id: 1}}})
			h.Learn(&pb.Receipt{Step: step, Sketched: true, Whole: &pb.Receipt_Totals{Members: members}})
			if leg, _ := h.Next(now, at); leg.Move != Train || leg.Save != (saves && step == 5) {
				t.Errorf("beside %d members, its leg at step %d is %+v", members, step, leg)
			}
		}
	}
}

// A tie spares a lone replica's word while every party's state rests on it.
func TestACopyIsNoLongerTheRootOfATrainerThatHasBegunAnew(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	copied := save(h, 7, nil)
	copied.shown.Copied = true
	root := func() uint64 { return checkpoint.Take(nil, []*pb.Receipt{{Step: 9}}).Root(0, h.Standing(now)) }
	if h.Loaded(copied); root() != 7 {
		t.Fatalf("its state rests on step %d", root())
	}
	if h.Loaded(nil); root() != 0 {
		t.Errorf("it has begun from the first weights, and is taken to rest on step %d", root())
	}
}

func TestARecomputingReplicaThatDriftsDoesNotSkipAheadOnOneReplicasWord(t *testing.T) {
	for _, c := range []struct {
		at            uint64
		agreed, takes bool
	}{{21, false, false}, {21, true, true}, {34, false, true}} {
		now := time.Unix(1e9, 0)
		h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
		fresh := save(h, 34, nil).Snapshot
		h.NoteTrainer(&pb.Position{Step: c.at})
		h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 35}, Fresh: &pb.Source{Snapshot: checkpoint.Vouched(fresh, c.agreed)}}})
		h.replica.drifted = true
		if h.Tick(now); (h.replica.fresh != nil) != c.takes {
			t.Errorf("in the case %+v it is about to load %v", c, h.replica.fresh)
		}
	}
}

func TestAPartyToATieRemembersWhichResultItLacks(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 11}, Tied: true}})
	h.Loaded(nil)
	h.NoteTrainer(&pb.Position{Step: 3})
	_ = h.Miss(4)
	h.Standing(now)
	if h.NoteTrainer(&pb.Position{Step: 6}); h.Standing(now).LacksStep != 4 {
		t.Errorf("it reports %v", h.Standing(now))
	}
	if h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 12}}}); h.Standing(now).LacksStep != 0 {
		t.Errorf("after the tie, it reports %v", h.Standing(now))
	}
}

func TestRoundingAddsUpUntilASecondReplicaIsClose(t *testing.T) {
	for loneVoter, steps := range map[uint64]uint64{1: 49, 0: 0} {
		now := time.Unix(1e9, 0)
		h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
		h.Loaded(save(h, 2, nil))
		h.NoteTrainer(&pb.Position{Step: 50})
		h.replica.sketch, h.replica.sketchedAt = sketchOf(1), h.trainer
		h.Learn(&pb.Receipt{Step: 51, Sketch: sketchOf(1), LoneVoter: loneVoter})
		if h.NoteTrainer(&pb.Position{Step: 51}); h.Standing(now).ReplayedSteps != steps {
			t.Errorf("with the lone voter %d, it reports %v", loneVoter, h.Standing(now))
		}
	}
}

func TestAFollowerFarBehindDissentsOnlyOnceItIsGivenALaterResult(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 60}}})
	h.Loaded(save(h, 1, nil))
	save(h, 16, sketchOf(1))
	h.NoteTrainer(&pb.Position{Step: 16})
	if h.Learn(&pb.Receipt{Step: 17, LoneSketch: sketchOf(2)}); h.Standing(now).Dissents {
		t.Error("it dissents, though the results that it needs may be gone")
	}
	layout, whole := vector.Layout{Values: 1, ChunkValues: 1}, vector.Set{}
	whole.Add(0)
	fingerprint := vector.NewFingerprint(layout)
	h.replay.results = append(h.replay.results, h.member.AddCopy(17, fingerprint.Digest(), noFile{}, layout, fingerprint, whole))
	if !h.Standing(now).Dissents {
		t.Error("it does not dissent")
	}
}

func TestAStateThatANewTrainerBringsToARunningPeerHasNoVoteInATie(t *testing.T) {
	for name, c := range map[string]struct {
		named []*pb.Position
		votes bool
	}{
		"goes on step by step": {[]*pb.Position{{Step: 7}, {Step: 8}, {Step: 8}, {Step: 9}}, true},
		"jumps ahead":          {[]*pb.Position{{Step: 7}, {Step: 14}, {Step: 15}}, false},
		"jumps back":           {[]*pb.Position{{Step: 7}, {Step: 8}, {Step: 7}}, false},
		"has not loaded it":    {[]*pb.Position{{Step: 14}}, false},
		"has had none":         {[]*pb.Position{{Step: 7}, nil, {Step: 1}}, false},
	} {
		h := New(time.Unix(1e9, 0), member.New(1, 1, unanswered{}), 1, unanswered{})
		h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 15}, Tied: true}})
		h.Loaded(save(h, 7, nil))
		for _, at := range c.named {
			h.NoteOutcome(at.GetStep())
			h.CheckOrigin(at)
			h.NoteTrainer(at)
		}
		if h.mayVote() != c.votes {
			t.Errorf("the trainer %s, and that it votes is %v", name, !c.votes)
		}
	}
}

func TestAStateOfAStepWhoseOutcomeThisPeerHasNotGivenHasNoVoteInATie(t *testing.T) {
	h := New(time.Unix(1e9, 0), member.New(1, 1, unanswered{}), 1, unanswered{})
	h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 15}, Tied: true}})
	h.Loaded(save(h, 7, nil))
	if h.CheckOrigin(&pb.Position{Step: 8}); h.mayVote() {
		t.Error("it votes")
	}
}

func TestASaveOfAStepWhoseOutcomeThisPeerHasNotGivenIsNotTraced(t *testing.T) {
	for told, traced := range map[uint64]bool{7: false, 8: true} {
		h := New(time.Unix(1e9, 0), member.New(1, 1, unanswered{}), 1, unanswered{})
		h.Loaded(save(h, 7, nil))
		if h.NoteOutcome(told); save(h, 8, sketchOf(1)).shown.Traced != traced {
			t.Errorf("after the outcome of step %d, that the save of step 8 is traced is %v", told, !traced)
		}
	}
}

func TestAFollowerWhosePeerHasRestartedRecomputesSoThatItsDissentIsHeard(t *testing.T) {
	for name, c := range map[string]struct {
		lone       float32
		safeStep   uint64
		recomputes bool
	}{
		"the lone replica agrees":  {1, 14, false},
		"the lone replica differs": {2, 14, true},
		"the results are gone":     {2, 18, false},
	} {
		now := time.Unix(1e9, 0)
		h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
		agreed := save(h, 14, nil)
		agreed.shown.Agreed = true
		h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 21}, SafeStep: c.safeStep, Sketched: true}})
		h.NoteTrainer(&pb.Position{Step: 20})
		save(h, 20, sketchOf(1))
		h.Learn(&pb.Receipt{Step: 21, LoneSketch: sketchOf(c.lone), LoneVoter: 2})
		if standing := h.Standing(now); (standing.Trainer == nil) != c.recomputes {
			t.Errorf("%s, and its standing is %v", name, standing)
		}
		h.Loaded(agreed)
		h.NoteTrainer(&pb.Position{Step: 21})
		save(h, 21, sketchOf(1))
		h.Learn(&pb.Receipt{Step: 22, LoneSketch: sketchOf(c.lone), LoneVoter: 2})
		if standing := h.Standing(now); standing.Trainer == nil || standing.Dissents != (c.lone != 1) {
			t.Errorf("%s, and once it has recomputed its standing is %v", name, standing)
		}
	}
}

func TestADriftedReplicaLoadsOneReplicasWordOnlyOnceItsOwnStateHasBorneThatOut(t *testing.T) {
	for name, c := range map[string]struct {
		shows         *pb.Sketch
		agreed, loads bool
	}{
		"has shown nothing":    {},
		"has shown another":    {shows: sketchOf(2)},
		"has shown a near one": {shows: sketchOf(1.0005), loads: true},
		"is offered two words": {agreed: true, loads: true},
	} {
		now, at := time.Unix(1e9, 0), &pb.Position{Step: 37}
		h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
		h.Loaded(save(h, 10, nil))
		fresh := save(h, 36, nil)
		fresh.shown.Agreed, fresh.shown.Copied = c.agreed, true
		h.NoteTrainer(at)
		h.Heed(&pb.Order{Advice: &pb.Advice{Goal: at, Sketched: true}})
		h.replica.drifted, h.replica.fresh = true, fresh.Snapshot
		if c.shows != nil {
			save(h, 37, c.shows)
			h.Learn(&pb.Receipt{Step: 38, Sketch: sketchOf(1), LoneVoter: 2})
		}
		if leg, _ := h.Next(now, at); (leg.Move == Load) != c.loads {
			t.Errorf("it %s, and its leg is %+v", name, leg)
		}
	}
}

func TestAStateThatATieHasTakenBackEndsNoDrift(t *testing.T) {
	now, at := time.Unix(1e9, 0), &pb.Position{Step: 37}
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	h.Loaded(save(h, 10, nil))
	fresh := save(h, 36, nil).Snapshot
	h.NoteTrainer(at)
	h.Heed(&pb.Order{Advice: &pb.Advice{Goal: at, Dispute: &pb.Dispute{AfterStep: 10, BeforeStep: 38}, Fresh: &pb.Source{Snapshot: fresh}}})
	h.replica.drifted, h.replica.fresh, h.replica.checkedAt = true, fresh, 37
	leg, _ := h.Next(now, at)
	if h.Tick(now); leg.Move == Load || h.replica.fresh != nil {
		t.Errorf("its leg is %+v, and it waits to load %v", leg, h.replica.fresh)
	}
}

func TestARestartedFollowerThatCannotRecomputeDissentsAsItIs(t *testing.T) {
	for lone, dissents := range map[float32]bool{1: false, 1.004: false, 2: true} {
		now := time.Unix(1e9, 0)
		h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
		save(h, 14, nil).shown.Agreed = true
		h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 201}, SafeStep: 14, Sketched: true}})
		h.NoteTrainer(&pb.Position{Step: 192})
		save(h, 192, sketchOf(1))
		h.Learn(&pb.Receipt{Step: 193, LoneSketch: sketchOf(lone), LoneVoter: 2})
		if standing := h.Standing(now); standing.Trainer == nil || standing.Dissents != dissents {
			t.Errorf("beside the weight %v, its standing is %v", lone, standing)
		}
	}
}

func TestAFollowerThatTwoReplicasHaveBorneOutDissentsNoMore(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	h.member.Follow(now, &pb.Schedule{Serial: 1, Step: 3, Values: 1000, Seats: []*pb.Seat{{Id: 1}}})
	h.Loaded(nil)
	h.NoteTrainer(&pb.Position{Step: 1})
	save(h, 1, sketchOf(1))
	h.Learn(&pb.Receipt{Step: 2, LoneSketch: sketchOf(2), LoneVoter: 2})
	h.Bind(&pb.Position{Step: 2}, sketchOf(3))
	h.Learn(&pb.Receipt{Step: 3, Sketch: sketchOf(3)})
	h.NoteTrainer(&pb.Position{Step: 3})
	save(h, 3, sketchOf(4))
	if standing := h.Standing(now); standing.Dissents {
		t.Errorf("its standing is %v", standing)
	}
}

func TestAReplicaThatCopiesHaveOutvotedDoubtsTheWordThatItCameFrom(t *testing.T) {
	for name, c := range map[string]struct {
		elected          *pb.Sketch
		isAgreed, doubts bool
	}{"outvoted": {sketchOf(2), false, true}, "tied": {nil, false, false}, "from an agreed state": {sketchOf(2), true, false}} {
		now := time.Unix(1e9, 0)
		h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
		h.member.Follow(now, &pb.Schedule{Serial: 1, Step: 3, Values: 1000, Seats: []*pb.Seat{{Id: 1}}})
		source := save(h, 2, nil)
		source.shown = checkpoint.Vouched(source.shown, c.isAgreed)
		h.Loaded(source)
		h.Bind(&pb.Position{Step: 2}, sketchOf(1))
		h.Learn(&pb.Receipt{Step: 3, Sketch: c.elected, LoneVoter: 2, Dropped: []*pb.Drop{{Id: 1, Reason: pb.Drop_REASON_DIVERGED}}})
		if shown := h.Standing(now).Saved[0]; checkpoint.IsVouched(shown) == c.doubts {
			t.Errorf("%s, it shows %v", name, shown)
		}
	}
}
