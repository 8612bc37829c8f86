package registrar_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint/registrar"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestTwoKeysMakeACheckpointOfEachIntervalAndOfTheLastStep(t *testing.T) {
	for _, exact := range []bool{false, true} {
		s := newSwarm(t, 5)
		for _, p := range s.peers {
			p.exact = exact
		}
		s.train(37)
		s.expect("16 TWO_KEYS", "32 TWO_KEYS")
		if by := s.newest().Files[0].ComputedBy; s.holders(s.newest()) < registrar.Copies || len(by) != 2 || by[0].Id == by[1].Id {
			t.Errorf("%v is on %d disks", s.newest(), s.holders(s.newest()))
		}
		s.pass(time.Minute)
		s.expect("16 TWO_KEYS", "32 TWO_KEYS", "37 TWO_KEYS")
	}
}

func TestEveryKeyIsDrawnInTimeAndAnAuthorHasHadWeight(t *testing.T) {
	s, drawn := newSwarm(t, 6), map[uint64]bool{}
	s.peers[0].idle = true
	s.train(30 * registrar.Interval)
	for _, record := range s.written {
		by := record.Files[0].ComputedBy
		if drawn[by[0].Id], drawn[by[1].Id] = true, true; by[0].Id == 1 {
			t.Errorf("the file of step %d is that of a peer which did not compute", record.Step)
		}
	}
	if len(drawn) != len(s.peers) {
		t.Errorf("only %v are drawn", drawn)
	}
}

func TestNoPeerHearsOfACheckpointBeforeTheLedgerHasIt(t *testing.T) {
	s := newSwarm(t, 3)
	s.ledgerIsDown = true
	s.train(40)
	if advice := s.advice(s.peers[0]); len(advice.Checkpoints) > 0 || advice.Take.GetSnapshot().GetStep() != 16 || advice.Appointment.Step != 16 {
		t.Errorf("the advice is %v", advice)
	}
}

func TestOneLiarOfThreeNeitherStopsCheckpointsNorGetsIntoOne(t *testing.T) {
	for name, lie := range map[string]func(*peer){
		"has other weights": func(p *peer) { p.wrong = true },
		"gives no verdict":  func(p *peer) { p.wrong, p.mute = true, true },
		"never saves":       func(p *peer) { p.lazy = true },
		"echoes the digest with another size": func(p *peer) {
			p.wrong, p.lie = true, func(save *pb.Save) { save.Snapshot.Digest, save.Snapshot.SizeBytes = []byte("sound"), 1 }
			p.mute = true
		},
		"claims a huge file":  func(p *peer) { p.lie = func(save *pb.Save) { save.Snapshot.SizeBytes = 1 << 40 } },
		"has another sketch":  func(p *peer) { p.lie = func(save *pb.Save) { save.Sketch = sketchOf(2) } },
		"has another history": func(p *peer) { p.lie = func(save *pb.Save) { save.Snapshot.History++ } },
	} {
		for seed := range uint64(8) {
			s := newSwarm(t, 3)
			s.config.Seed = seed
			s.takeOver()
			lie(s.peers[0])
			s.peers[1].exact, s.peers[2].exact = true, true
			s.train(200)
			s.pass(3 * time.Minute)
			if len(s.written) < 4 || s.newest().Step != 200 || len(s.peers[1].replays) > 2 {
				t.Fatalf("beside one that %s, a sound one replays %d times, and the ledger has %v", name, len(s.peers[1].replays), s.written)
			}
			for _, record := range s.written {
				if file := record.Files[0]; string(file.Digest) != "sound" || file.SizeBytes != s.stateBytes || file.History != record.Step || file.Sketch.Parts[0].Values[0] != 1 {
					t.Fatalf("beside one that %s, the ledger has %v", name, record)
				}
			}
		}
	}
}

func TestIfTwoDisagreeNobodyWinsAndBothAreNamedUntilAThirdComes(t *testing.T) {
	s := newSwarm(t, 2)
	s.peers[1].wrong = true
	s.train(17)
	s.pass(time.Second)
	if step := s.advice(s.peers[0]).Appointment.Step; step != 8 || len(s.peers[0].replays) != 1 || len(s.peers[1].replays) != 1 {
		t.Fatalf("the next attempt is for step %d, after the replays %v and %v", step, s.peers[0].replays, s.peers[1].replays)
	}
	s.train(300)
	if s.expect(); fmt.Sprint(s.Glance(0).Disagreeing) != "[peer-1 peer-2]" {
		t.Errorf("the organiser is shown %v", s.Glance(0))
	}
	s.join(0)
	if s.train(300); s.newest().Step < 600 || s.Glance(0).Disagreeing != nil {
		t.Errorf("the organiser is shown %v", s.Glance(0))
	}
}

func TestAFollowerThatIsUnlikeTheOnlyMemberKeepsItsCheckpointsFromSettling(t *testing.T) {
	s := newSwarm(t, 2)
	s.peers[1].idle, s.peers[1].lie = true, func(save *pb.Save) { save.Sketch = sketchOf(2) }
	s.train(300)
	if s.expect(); fmt.Sprint(s.Glance(0).Disagreeing) != "[peer-1 peer-2]" {
		t.Errorf("the organiser is shown %v", s.Glance(0))
	}
}

func TestALoneMembersCheckpointsSettleOnceItHasLongBeenAlone(t *testing.T) {
	s := newSwarm(t, 1)
	s.train(100)
	if advice := s.advice(s.peers[0]); advice.SafeStep != 0 || len(advice.Checkpoints) != 2 || !advice.Checkpoints[1].Own {
		t.Errorf("the advice is %v", advice)
	}
	s.train(30)
	s.expect("16 SINGLE?", "32 SINGLE?", "48 SINGLE?", "64 SINGLE?", "80 SINGLE?", "96 SINGLE?", "112 SINGLE", "128 SINGLE")
	if floor := s.advice(s.peers[0]).Floors[0]; floor != 112 {
		t.Errorf("the floor is %d", floor)
	}
}

func TestALoneMemberThatContradictsItselfOrCannotReplaySettlesNothing(t *testing.T) {
	for _, cannotReplay := range []bool{false, true} {
		s := newSwarm(t, 1)
		s.peers[0].wrong, s.peers[0].CannotReplay = true, cannotReplay
		if s.train(200); (len(s.written) > 0) != cannotReplay || s.advice(s.peers[0]).SafeStep != 0 {
			t.Errorf("the ledger has %v", s.written)
		}
	}
}

func TestACheckpointThatRestsOnOneMachineGivesWayToABetterOne(t *testing.T) {
	s := newSwarm(t, 1)
	s.peers[0].mute = true // its trainer does not get to the replay
	s.train(3)
	s.pass(8 * time.Second)
	s.peers[0].mute = false
	s.pass(3 * time.Second)
	s.join(0)
	s.pass(time.Minute)
	s.expect("3 ONCE?", "3 SINGLE?", "3 TWO_KEYS")
}

func TestAMemberComputesAloneOnlyOnceTheOthersOfItsStepAreGone(t *testing.T) {
	s := newSwarm(t, 2)
	s.train(3)
	s.peers[1].dead = true
	s.pass(20 * time.Second)
	s.expect()
	s.pass(15 * time.Second)
	s.expect("3 SINGLE?")
}

func TestAKeyThatHasNotTrainedComputesNothingAlone(t *testing.T) {
	s := newSwarm(t, 2)
	s.peers[1].idle = true
	s.train(3)
	s.peers[0].dead = true
	s.pass(time.Minute)
	s.expect()
}

func TestAMemberThatNeverSavesFillsNobodysDisk(t *testing.T) {
	s := newSwarm(t, 2)
	s.peers[1].lazy = true
	if s.train(250); s.advice(s.peers[0]).SafeStep < 200 {
		t.Errorf("the results since step %d are kept", s.advice(s.peers[0]).SafeStep)
	}
}

func TestAComputingArchiveIsPreferredAndResultsAreKeptWhileItIsAway(t *testing.T) {
	s := newSwarm(t, 3)
	archive := s.archive(true)
	s.train(35)
	archive.dead = true
	s.train(48)
	s.takeOver()
	s.train(1)
	s.expect("16 ARCHIVE", "32 ARCHIVE", "48 TWO_KEYS", "64 TWO_KEYS", "80 TWO_KEYS")
	if advice := s.advice(s.peers[0]); advice.SafeStep != 32 || advice.Floors[0] != 64 {
		t.Errorf("the advice is %v", advice)
	}
	if s.train(1000); s.advice(s.peers[0]).SafeStep < 1000 {
		t.Error("they are kept for ever")
	}
}

func TestAnArchiveThatIsWrongEachTimeStallsNothing(t *testing.T) {
	s := newSwarm(t, 2)
	s.archive(true).wrong = true
	s.train(40)
	s.expect("16 TWO_KEYS", "32 TWO_KEYS")
}

func TestAPipelineHasAllStagesAtOneStepAndKeepsTheOthersFilesWhenAKeyDies(t *testing.T) {
	s := newSwarm(t, 2, 3)
	for _, p := range s.peers[2:] {
		p.mute = true
	}
	s.train(19)
	agreed := s.advice(s.peers[0]).Take.GetSnapshot()
	for _, p := range s.peers[2:] {
		p.mute, p.dead = false, s.advice(p).Appointment.Check != nil
	}
	s.train(2)
	if s.expect("16 TWO_KEYS"); len(s.newest().Files) != 2 || string(s.newest().Files[0].Digest) != string(agreed.GetDigest()) {
		t.Errorf("the first stage had agreed on %v, and the ledger has %v", agreed, s.newest())
	}
}

func TestAnAppointedStepThatAbortsPassesToTheNext(t *testing.T) {
	s := newSwarm(t, 2)
	s.train(15)
	s.decide(func(r *pb.Receipt) { r.Aborted, r.Members = "so", nil })
	s.train(3)
	s.expect("17 TWO_KEYS")
}

func TestLeadersThatChangeOftenStillMakeCheckpoints(t *testing.T) {
	s := newSwarm(t, 5)
	for range 10 {
		s.train(4)
		s.takeOver()
	}
	s.expect("16 TWO_KEYS", "32 TWO_KEYS")
}

func TestWhatARevokedKeyHasComputedIsNotWritten(t *testing.T) {
	s := newSwarm(t, 2, 2)
	s.peers[2].mute, s.peers[3].mute = true, true
	s.train(19)
	s.Revoke(1)
	s.peers[0].dead, s.peers[2].mute, s.peers[3].mute = true, false, false
	s.train(2)
	s.expect()
}

func TestCustodiansAreThreeWithTheArchiveAndAreReplacedAfterADeath(t *testing.T) {
	s := newSwarm(t, 6)
	s.archive(false)
	s.peers[0].Holder.Address, s.peers[1].Full = "", true
	custodians := func() (ids []uint64) {
		s.pass(beat)
		for _, holder := range s.advice(s.peers[0]).Custodians {
			ids = append(ids, holder.Id)
		}
		return ids
	}
	before := custodians()
	s.peers[2].dead, s.peers[5].Up = true, 1e9
	if after := custodians(); !slices.Equal(before, []uint64{7, 3, 4}) || !slices.Equal(after, []uint64{7, 4, 6}) {
		t.Errorf("they are %v, and then %v", before, after)
	}
}

func TestTheLastMembersStayForACheckpointOfTheLastStepAndUntilTheArchiveHasIt(t *testing.T) {
	s := newSwarm(t, 2)
	archive := s.archive(false)
	archive.mute = true
	s.train(5)
	for _, p := range s.peers[:2] {
		p.Parting, p.Computes = true, false
	}
	if s.pass(5 * time.Second); !s.Needs(1) || !s.Needs(2) {
		t.Fatal("they may go before the archive has anything")
	}
	archive.mute, archive.Spans = false, []*pb.Span{{FromStep: 5, ToStep: 5}}
	s.pass(time.Second)
	if s.expect("5 TWO_KEYS"); s.Needs(1) || s.Needs(2) {
		t.Error("they are kept for nothing")
	}
}

func TestWithNoArchiveTheLastHolderStaysForANewcomer(t *testing.T) {
	s := newSwarm(t, 1)
	s.train(5)
	s.pass(10 * time.Second)
	newcomer := s.join(0)
	newcomer.Standing, newcomer.mute, s.peers[0].Parting = &pb.Standing{}, true, true
	if s.pass(time.Second); !s.Needs(1) || len(s.LastHolders()) != 1 {
		t.Errorf("it may go, or the last holders are %v", s.LastHolders())
	}
	newcomer.Saved, newcomer.Spans = s.peers[0].Saved, []*pb.Span{{ToStep: 5}}
	newcomer.hold(s.peers[0].saveOf(5))
	if s.pass(time.Second); s.Needs(1) || len(s.LastHolders()) != 0 {
		t.Errorf("it must stay, or the last holders are %v", s.LastHolders())
	}
}

func TestATrainerThatFinishesIsReleasedAtOnceOnlyIfOthersGoOn(t *testing.T) {
	for members, atOnce := range map[int]bool{1: false, 2: false, 3: false, 4: true} {
		s := newSwarm(t, members)
		s.train(5)
		s.peers[0].Finishing = true
		if s.pass(beat); s.advice(s.peers[0]).Released != atOnce {
			t.Errorf("as one of %d, that it is released is %v", members, !atOnce)
		}
		if s.pass(time.Second); !s.advice(s.peers[0]).Released || (len(s.written) == 0) != atOnce {
			t.Errorf("as one of %d, it is kept, or the ledger has %v", members, s.written)
		}
	}
}

func TestALargeStateHasCheckpointsAsOftenAsItsResultsWeighAsMuch(t *testing.T) {
	for resultsPerState, want := range map[uint64]uint64{1: 4, 12: 8, 100: 64, 5000: 256} {
		s := newSwarm(t, 2)
		s.config.LargeBytes = resultBytes
		s.takeOver()
		s.FirstWeights([]*pb.FirstWeights{{Snapshot: &pb.Snapshot{SizeBytes: resultsPerState * resultBytes}}})
		if s.pass(beat); s.Glance(0).Interval != want || s.LargestBytes() != resultsPerState*resultBytes {
			t.Errorf("with %d results to a state, the interval is %d", resultsPerState, s.Glance(0).Interval)
		}
	}
}

func TestARunOfAnOlderReleaseGoesOnFromWhatItsArchiveOrItsOnlyMemberHas(t *testing.T) {
	older := func() *swarm {
		s := newSwarm(t, 1)
		s.peers[0].dead = true
		for range 50 {
			s.decide(func(r *pb.Receipt) { r.InheritedStep, r.Members = nil, []*pb.Receipt_Member{{Id: 1}} })
		}
		s.takeOver()
		return s
	}
	s := older()
	archive := s.archive(false)
	for step, history := range map[uint64]uint64{32: 32, 48: 48, 49: 7, 60: 60} {
		archive.Saves = append(archive.Saves, &pb.Save{Snapshot: &pb.Snapshot{Step: step, History: history}, Inherited: true})
	}
	s.pass(10 * time.Second)
	if s.expect("48 MIGRATED"); s.advice(archive).Floors[0] != 48 {
		t.Errorf("the advice is %v", s.advice(archive))
	}

	s = older()
	s.peers[0].dead, s.peers[0].CannotReplay, s.peers[0].Trainer.Step = false, true, 50
	s.save(s.peers[0], 50)
	s.pass(10 * time.Second)
	s.expect("50 MIGRATED")
}

func TestARollbackEndsTheAttemptAndTheCheckpointsOfItsSteps(t *testing.T) {
	s := newSwarm(t, 3)
	s.train(50)
	s.decide(func(r *pb.Receipt) { r.Aborted, r.Rollbacks = "so", []*pb.Rollback{{ToStep: 32, AtStep: 51}} })
	joiner := &pb.Standing{}
	advice, lag := s.Advise(9, joiner, 0), s.Lag(9, joiner, 0)
	if len(advice.Checkpoints) != 2 || advice.Checkpoints[1].Source.Snapshot.Step != 32 || advice.Floors[0] != 16 || lag.Bytes != s.stateBytes {
		t.Errorf("the advice is %v, and the lag %+v", advice, lag)
	}
	if lag.Up, lag.Down, lag.HeadStart = math.Inf(1), math.Inf(1), -5*time.Second; !lag.Expected(10 * time.Second) {
		t.Error("the next step does not wait for those who reload")
	}
	s.pass(time.Minute)
	s.expect("16 TWO_KEYS", "32 TWO_KEYS", "48 TWO_KEYS")
}

func TestAJoinerIsPricedByTheCheapestWayThatIsOpenToIt(t *testing.T) {
	s := newSwarm(t, 3)
	s.train(36)
	at := func(step uint64) *pb.Position { return &pb.Position{Step: step} }
	named := s.advice(s.peers[0]).Checkpoints[1].Source.Snapshot
	for name, c := range map[string]struct {
		standing *pb.Standing
		bytes    uint64
	}{
		"has nothing":         {&pb.Standing{}, 700},
		"is a step behind":    {&pb.Standing{Trainer: at(35)}, 100},
		"is far behind":       {&pb.Standing{Trainer: at(3)}, 700},
		"has restarted":       {&pb.Standing{Saves: []*pb.Save{{Snapshot: &pb.Snapshot{Step: 34}}}}, 200},
		"has most of a file":  {&pb.Standing{Fetching: named, FetchedBytes: 250}, 450},
		"lacks an old result": {&pb.Standing{Trainer: at(31), Stuck: true}, 700},
	} {
		if lag := s.Lag(9, c.standing, 0); lag.Bytes != c.bytes || lag.Sourceless {
			t.Errorf("one that %s has the lag %+v", name, lag)
		}
	}
	if !s.Lag(9, &pb.Standing{Trainer: at(33), Stuck: true}, 0).Sourceless {
		t.Error("one that lacks a result which no checkpoint contains has a way")
	}
}

func TestJoinersAreToldOfThoseWhoHaveFetchedMore(t *testing.T) {
	s := newSwarm(t, 3)
	s.train(18)
	file, ahead, behind := s.advice(s.peers[0]).Checkpoints[0].Source.Snapshot, s.join(0), s.join(0)
	ahead.Standing, behind.Standing = &pb.Standing{Fetching: file, FetchedBytes: 200}, &pb.Standing{Fetching: file, FetchedBytes: 100}
	s.pass(beat)
	isTold := func(p, of *peer) bool { return slices.Contains(s.advice(p).Checkpoints[0].Source.Holders, of.Holder) }
	if !isTold(behind, ahead) || isTold(ahead, behind) {
		t.Errorf("they are told %v and %v", s.advice(ahead), s.advice(behind))
	}
}

func TestTheLedgersRecordsAreBoundedAndThoseOfHeldFilesStay(t *testing.T) {
	const most, kept = 256, 160
	s := newSwarm(t, 2)
	for i := range uint64(most) {
		s.written = append(s.written, &pb.Checkpoint{Step: 16 * (i + 1), Settled: true, Files: []*pb.Checkpoint_File{{SizeBytes: 1}}})
	}
	s.config.Last[0] = &pb.Receipt{Step: 16 * most, InheritedStep: new(uint64(0))}
	archive := s.archive(false)
	archive.mute, archive.Full, archive.Saved = true, true, []*pb.Snapshot{{Step: kept, SizeBytes: 1}}
	s.takeOver()
	s.train(20*16 + 2)
	if s.forgotten != 20 || !slices.Contains(s.Glance(0).HeldSteps, kept) {
		t.Errorf("%d of 20 have gone, and %v are held", s.forgotten, s.Glance(0).HeldSteps)
	}
}

func TestResultsAreKeptForAStageThatAPeerHasLeft(t *testing.T) {
	s := newSwarm(t, 1)
	s.config = registrar.Config{Last: []*pb.Receipt{{Step: 50, InheritedStep: new(uint64(0))}, {Stage: 1, Step: 9}}}
	for _, step := range []uint64{32, 48} {
		s.written = append(s.written, &pb.Checkpoint{Step: step, Settled: true, Files: []*pb.Checkpoint_File{{}}})
	}
	s.takeOver()
	s.peers[0].hold(&pb.Snapshot{Step: 48})
	s.Tick(s.now, registrar.View{Peers: []*registrar.Peer{&s.peers[0].Peer}, ResultBytes: []uint64{1, 1}})
	moved := &pb.Standing{Saved: s.peers[0].Saved, Saves: []*pb.Save{{Snapshot: &pb.Snapshot{Stage: 1, Step: 9}}}}
	if own, other := s.advice(s.peers[0]).SafeStep, s.Advise(1, moved, 0).SafeStep; own != 32 || other != 0 {
		t.Errorf("the safe step is %d, and for a peer with a state of the lagging stage %d", own, other)
	}
}

func TestThePlannerHearsOfTheLedgersSizeAndOfRecentStatesOnly(t *testing.T) {
	s := newSwarm(t, 2)
	s.train(50)
	s.join(0).Standing = &pb.Standing{Saved: []*pb.Snapshot{{Step: 16, SizeBytes: 1 << 40}}}
	if s.pass(beat); fmt.Sprint(s.Holders()) != "map[1:0 2:0]" || s.LargestBytes() != s.stateBytes {
		t.Errorf("it hears of the holders %v, and of %d bytes", s.Holders(), s.LargestBytes())
	}
}

// BenchmarkTick is one view of a stage, and advice for each of its peers. A conductor takes ten views a second.
func BenchmarkTick(b *testing.B) {
	for _, members := range []int{80, 640, 5000} {
		b.Run(fmt.Sprint(members), func(b *testing.B) {
			s := newSwarm(b, members)
			s.train(34)
			view := registrar.View{ResultBytes: []uint64{resultBytes}}
			for _, p := range s.peers {
				view.Peers = append(view.Peers, &p.Peer)
			}
			for b.Loop() {
				s.Tick(s.now, view)
				for _, p := range s.peers {
					s.advice(p)
				}
			}
			b.ReportMetric(float64(proto.Size(s.Advise(0, &pb.Standing{}, 0))), "advice-bytes")
		})
	}
}

func TestASmallStateWithHeavyResultsHasCheckpointsSooner(t *testing.T) {
	for resultsPerState, want := range map[uint64]uint64{3: 4, 9: 8, 100: 16} {
		r := registrar.New(time.Time{}, newSwarm(t, 2).config)
		r.FirstWeights([]*pb.FirstWeights{{Snapshot: &pb.Snapshot{SizeBytes: resultsPerState << 20}}})
		if r.Tick(time.Time{}, registrar.View{ResultBytes: []uint64{1 << 20}}); r.Glance(0).Interval != want {
			t.Errorf("with %d results to a state, the interval is %d", resultsPerState, r.Glance(0).Interval)
		}
	}
}
