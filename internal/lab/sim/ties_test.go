package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
)

// tieAndRevoke has two replicas. The sound one is cut off for some steps, and catches up. The other then gets every update
// wrong, and the organiser revokes it as docs/operating.md says. A new volunteer joins too. It reports whether a step commits after that.
func tieAndRevoke(t *testing.T, missedSteps uint64) bool {
	w := &world{dice: dice{rand.New(rand.NewPCG(1, 0))}, story: Training, climate: stormy, calmAt: time.Hour, chunkValues: 128, byID: map[uint64]*machine{}}
	w.layout = vector.Layout{Values: 10 * w.chunkValues, ChunkValues: w.chunkValues}
	w.stateBytes = 3 * int(w.layout.Bytes()) // as with AdamW
	w.settings = &pb.Settings{Values: uint64(w.layout.Values), Stages: 1, GroupMin: 16, GroupMax: 64, DeadlineMs: 6000}
	w.ledger, w.judge = ledger{world: w, recordDice: w.dice, receipts: make([][]*pb.Receipt, 1)}, newJudge(w)
	w.judge.disturbances = []span{{0, w.calmAt}}
	start := func() *machine {
		m := w.newMachine()
		m.open, m.declared, m.habits, m.weight = true, nil, habits{}, 1
		m.boot()
		return m
	}
	next := func() *pb.Receipt { // nil if ten minutes bring none
		step, until := w.ledger.openStep(0), w.now+10*time.Minute
		for w.ledger.openStep(0) == step && w.now < until {
			w.advance()
		}
		return w.ledger.receipt(0, step)
	}
	rest := func(span time.Duration) {
		for until := w.now + span; w.now < until; {
			w.advance()
		}
	}
	w.elect()
	faulty, sound := start(), start()
	w.after(3*time.Second, w.openRound)
	for range 3 {
		next()
	}
	if rest(400 * time.Millisecond); missedSteps > 0 {
		w.cutUntil[sound.index][faulty.index], w.cutUntil[faulty.index][sound.index] = never, never
		w.cutUntil[sound.index][coordinators], w.cutUntil[coordinators][sound.index] = never, never
		for range missedSteps {
			next()
		}
		w.cutUntil = network{}.cutUntil
	}
	for len(next().Members) < 2 {
	}
	faulty.habits.faultyUntil = w.calmAt
	for tied := 0; tied < 3; {
		if len(next().Tie) > 0 {
			tied++
		}
	}
	w.revoke(faulty.id)
	start()
	for range 50 {
		switch r := next(); {
		case r == nil:
			t.Log("ten minutes after the revocation, no step has ended")
			return false
		case r.Aborted == "":
			return true
		}
	}
	return false
}

func TestRevokingTheFaultySideEndsATie(t *testing.T) {
	for name, missedSteps := range map[string]uint64{"control: nobody was away": 0, "the sound one was cut off for six steps": 6} {
		t.Run(name, func(t *testing.T) {
			if !tieAndRevoke(t, missedSteps) {
				t.Error("the run never goes on, though the sound replica has computed the true state, and has saved it")
			}
		})
	}
}
func TestATieEndsWhileAReplicaHasTheTrueState(t *testing.T) {
	for story, seed := range map[Story]uint64{Archiving: 930062, Ties: 41175073} {
		if r := Run(seed, nil, story); r.Violation != nil || r.Ruined > 0 {
			t.Errorf("%s %d stalls: %v", story, seed, r.Violation)
		}
	}
}

func TestAPartyToATieMustRecomputeThoughOnlyAnEarlierLeaderHeardIt(t *testing.T) {
	if v := Run(71, nil, Ties).Violation; v != nil {
		t.Error(v)
	}
}

func TestATieEndsByStatesThatWereRecomputedBeforeARestart(t *testing.T) {
	if v := Run(3300437, nil, Ties).Violation; v != nil {
		t.Error(v)
	}
}

func TestAFollowerCannotDisputeAWordThatHasSinceBeenBorneOut(t *testing.T) {
	if v := Run(5100986, nil, Ties).Violation; v != nil {
		t.Error(v)
	}
}

func TestAReplicaThatHasRecomputedManyStepsIsGivenTheTimeToReload(t *testing.T) {
	if v := Run(90940050, nil, Beginning).Violation; v != nil {
		t.Error(v)
	}
}

func TestRoundingTiesNoJoinerThatRecomputesFromTheFirstWeights(t *testing.T) {
	if v := Run(91140186, nil, Training).Violation; v != nil {
		t.Error(v)
	}
}

func TestADissentTiesNobodyWhoHasNotCopiedThatWord(t *testing.T) {
	if v := Run(5300090, nil, Ties).Violation; v != nil {
		t.Error(v)
	}
}

func TestNoSoundReplicaIsRefusedAfterALongTimeWithoutAnAgreedState(t *testing.T) {
	t.Parallel()
	for _, told := range []struct {
		story Story
		seed  uint64
	}{{Ties, 91560580}, {Ties, 91560236}, {Disks.AsHeavy(), 91500096}, {Lies.WithTarget().AsHeavy(), 91520075}} {
		if v := Run(told.seed, nil, told.story).Violation; v != nil {
			t.Fatalf("%s %d fails %v", told.story, told.seed, v)
		}
	}
}

func TestAPipelineWithATieIsOfferedTheLastStepThatAllStagesCanReach(t *testing.T) {
	t.Parallel()
	if v := Run(91500102, nil, Disks.AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

func TestOneFaultyReplicaStallsNoStageOfFourSoundOnes(t *testing.T) {
	t.Parallel()
	if v := Run(91660007, nil, Ties.WithTarget().AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

func TestATieWithAReturnerOnASlowLineEndsInTime(t *testing.T) {
	testkit.KnownBug(t, "a-tie-waits-for-a-slow-line", "no 2 rounds in a row have answered every peer")
	if v := Run(97101858, nil, Ties.WithTarget().AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

func TestANewcomerMissesNoStepForALoneReplicaThatIsGone(t *testing.T) {
	t.Run("archive", func(t *testing.T) {
		testkit.KnownBug(t, "a-newcomer-waits-for-a-dead-lone-replica", "p0 is dropped from step 9")
		if v := Run(9262, nil, Archiving).Violation; v != nil {
			t.Error(v)
		}
	})
	t.Run("disks", func(t *testing.T) {
		testkit.KnownBug(t, "a-newcomer-waits-for-a-dead-lone-replica", "p1 is dropped from step 8")
		if v := Run(5071, nil, Disks).Violation; v != nil {
			t.Error(v)
		}
	})
	t.Run("behind_another_newcomer", func(t *testing.T) {
		testkit.KnownBug(t, "a-newcomer-waits-for-a-dead-lone-replica", "p1 is dropped from step 6")
		if v := Run(8160038017, nil, Archiving).Violation; v != nil {
			t.Error(v)
		}
	})
	t.Run("behind_another_and_a_rollback", func(t *testing.T) {
		testkit.KnownBug(t, "a-newcomer-waits-for-a-dead-lone-replica", "p0 is dropped from step 6")
		if v := Run(8160039313, nil, Archiving).Violation; v != nil {
			t.Error(v)
		}
	})
	t.Run("after_a_rollback", func(t *testing.T) {
		testkit.KnownBug(t, "a-newcomer-waits-for-a-dead-lone-replica", "p2 is dropped from step 8")
		if v := Run(6600031, nil, Disks).Violation; v != nil {
			t.Error(v)
		}
	})
}

func TestARollbackGivesUpNoStepThatAMovedPeerHasReplayed(t *testing.T) {
	if v := Run(8155004296, nil, Ring).Violation; v != nil {
		t.Error(v)
	}
}

func TestATieAfterAStateWasFetchedInVainEndsOnTheTrueWeights(t *testing.T) {
	if v := Run(1799217999606, nil, Ties.AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

func TestALoneReplicaThatHasComputedAStepTwiceOutvotesNoCopyOfTheFirst(t *testing.T) {
	if v := Run(1799218000402, nil, Beginning.AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

func TestNoResultIsDroppedOnAdviceFromBeforeARollback(t *testing.T) {
	if v := Run(1799218000689, nil, Disks.AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

func TestNoStepWaitsForAnArchiveThatWillNotBeginWithoutAState(t *testing.T) {
	if v := Run(1799218002010, nil, Archiving.WithTarget()).Violation; v != nil {
		t.Error(v)
	}
}

func TestAPeerThatWasStuckInItsLastStageLetsNoStrangersStateIn(t *testing.T) {
	if v := Run(1799218719517, nil, Lies).Violation; v != nil {
		t.Error(v)
	}
}

func TestADissentFromAWordThatItsGiverHasSinceRecomputedTiesNobody(t *testing.T) {
	testkit.KnownBug(t, "a-late-dissent-ties-sound-replicas", "whose weights are the stage's")
	if v := Run(1799218720569, nil, Beginning.WithTarget()).Violation; v != nil {
		t.Error(v)
	}
}

func TestNoStrangersStateIsLoadedWhileAMemberOnlySleeps(t *testing.T) {
	if v := Run(1799218720729, nil, Lies.WithTarget()).Violation; v != nil {
		t.Error(v)
	}
}

func TestADissentFromAWordThatTwoReplicasHaveSinceOutvotedTiesNobody(t *testing.T) {
	if v := Run(77100011, nil, Ties).Violation; v != nil {
		t.Error(v)
	}
}

func TestARunEndsWithItsLastStateThoughALongReplayHasLeftItsReplicasApart(t *testing.T) {
	t.Parallel()
	if v := Run(910098, nil, Disks).Violation; v != nil {
		t.Error(v)
	}
}

func TestTheLastHolderOfAStalledStageIsGivenTimeWhenItWakes(t *testing.T) {
	t.Parallel()
	if v := Run(930013, nil, Disks.AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

// The state is large, and the lone replica restarts.
func TestAReturnerWithOtherFirstWeightsIsNotGivenALoneReplicasMishap(t *testing.T) {
	if v := Run(8157200401, nil, Beginning.AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

func TestAForgersStatesDisplaceNoTrueOneThatItHadGivenTheArchive(t *testing.T) {
	testkit.KnownBug(t, "lying-member-feeds-joiners", "the archive deletes its newest state")
	if v := Run(8157100964, nil, Lies.WithTarget().AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

func TestADriftedReplicaIsNotGivenOneKeysStateJustBeforeTwoKeysIsKnownToBeClose(t *testing.T) {
	testkit.KnownBug(t, "lying-member-feeds-joiners", "though two keys offer the true one")
	if v := Run(8160004212, nil, Lies).Violation; v != nil {
		t.Error(v)
	}
}

func TestAForgerThatComesBackWithANewKeyIsNotItsOwnSecondWitness(t *testing.T) {
	testkit.KnownBug(t, "lying-member-feeds-joiners", "for one that two keys have held")
	if v := Run(8160019432, nil, Lies.WithTarget().AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

func TestAStageWhosePeersHaveAllDiedIsGivenOthersBeforeTheRunEnds(t *testing.T) {
	testkit.KnownBug(t, "a-dead-stage-waits-for-its-seats", "the archive lacks that state of stage 0")
	if v := Run(5500061, nil, Disks).Violation; v != nil {
		t.Error(v)
	}
}

func TestTheArchiveVouchesForTheLastStateThatOneHeirHasRecomputed(t *testing.T) {
	testkit.KnownBug(t, "an-heirs-state-is-held-back", "the archive lacks that state of stage 1")
	if v := Run(8160013764, nil, Disks.WithTarget()).Violation; v != nil {
		t.Error(v)
	}
}

func TestAReturnerWhoseFirstWeightsGaveWayRecomputesFromTheNamedOnes(t *testing.T) {
	t.Run("two_stages", func(t *testing.T) {
		if v := Run(8160034962, nil, Beginning).Violation; v != nil {
			t.Error(v)
		}
	})
	t.Run("after_a_takeover", func(t *testing.T) {
		if v := Run(8160072022, nil, Beginning).Violation; v != nil {
			t.Error(v)
		}
	})
	t.Run("one_stage", func(t *testing.T) {
		if v := Run(8160036607, nil, Beginning).Violation; v != nil {
			t.Error(v)
		}
	})
}

func TestAPeerThatLacksALostResultGetsBackInWhileALoneReplicaTrainsOn(t *testing.T) {
	if v := Run(8160026852, nil, Ties).Violation; v != nil {
		t.Error(v)
	}
}

func TestARefusedOwnerThatHandsInAgainIsScheduledAsOneThatMayOwn(t *testing.T) {
	if v := Run(8160028377, nil, Ties).Violation; v != nil {
		t.Error(v)
	}
}

func TestAPipelineRollsBackNoFurtherForAResultThatOnlyAMovedPeerHasReplayed(t *testing.T) {
	t.Parallel()
	if v := Run(9900379, nil, Disks).Violation; v != nil {
		t.Error(v)
	}
}

func TestATrueStateThatATieHasTakenBackSparesItsStepsARollback(t *testing.T) {
	testkit.KnownBug(t, "a-tie-voids-the-only-way-on", "though every stage can reach step 5")
	if v := Run(9900645, nil, Disks).Violation; v != nil {
		t.Error(v)
	}
}

func TestCopiesOfALostReplicasWordDoNotOutvoteOneThatHasRecomputedAndTrainedSince(t *testing.T) {
	t.Parallel()
	if v := Run(9920410, nil, Archiving.AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}
