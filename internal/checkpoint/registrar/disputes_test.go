package registrar_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// besideAFaultyArchive has an archive whose script has gone wrong since step 16, alike in each computation.
func besideAFaultyArchive(t *testing.T, members int) (*swarm, *peer) {
	s := newSwarm(t, members)
	archive := s.archive(true)
	s.train(20)
	archive.lie = func(save *pb.Save) { save.Snapshot.Digest, save.Sketch = []byte("wrong"), sketchOf(2) }
	s.train(10)
	return s, archive
}

func TestNothingIsWrittenAmidATieWithAnArchiveUntilItsScriptIsTakenAway(t *testing.T) {
	s, archive := besideAFaultyArchive(t, 3)
	s.decide(func(r *pb.Receipt) {
		r.Aborted, r.Members, r.Sketch, r.Tie = "tied", nil, nil, []*pb.Volunteer{{Id: 1}, {Id: 2}, {Id: 3}, {Id: archive.Holder.Id}}
	})
	s.pass(time.Minute)
	s.expect("16 ARCHIVE")
	archive.Computes, archive.Saves = false, nil
	s.pass(time.Minute)
	s.expect("16 ARCHIVE", "30 TWO_KEYS")
}

func TestAnArchiveDoesNotAuthorWhatNoMemberIsLike(t *testing.T) {
	s, _ := besideAFaultyArchive(t, 3)
	s.pass(time.Minute)
	s.expect("16 ARCHIVE", "30 TWO_KEYS")

	s, _ = besideAFaultyArchive(t, 1)
	s.train(10)
	s.expect("16 ARCHIVE", "32 SINGLE?")
}

func TestAnArchiveThatObjectsAuthorsNothingAndOthersAreToldUntilTheOrganiserAnswers(t *testing.T) {
	s := newSwarm(t, 2)
	objector, other := s.archive(true), s.archive(false)
	s.train(20)
	objector.Objection = &pb.Verdict{Compared: &pb.Snapshot{Step: 18}}
	s.train(20)
	s.expect("16 ARCHIVE", "32 TWO_KEYS")
	objector.dead = true
	for _, change := range []controls.Change{{Objection: objector.Objection}, {State: pb.Controls_STATE_RUNNING.Enum()}} {
		s.controls = change.After(s.controls)
		s.pass(beat)
		if told := s.AdviseArchive(other.Holder.Id, other.Standing, 0).Objection; (told == nil) != (change.Objection == nil) {
			t.Errorf("under the controls %v, the other archive is told %v", s.controls, told)
		}
	}
}

func TestAMemberWhoseSaveIsUnlikeItsStepReplaysIfAnotherWaitsForIt(t *testing.T) {
	s := newSwarm(t, 2)
	s.train(15)
	s.peers[0].lie = func(save *pb.Save) { save.Sketch = sketchOf(2) }
	s.train(1)
	s.peers[0].lie = nil
	s.train(1)
	s.pass(time.Minute)
	s.expect("16 TWO_KEYS", "17 TWO_KEYS")
}

func TestTwoThatEndUnannouncedAndDifferLeaveTheirLastStep(t *testing.T) {
	testkit.KnownBug(t, "unsaid-ends-leave-no-last-checkpoint", "the last step has no checkpoint")
	s := newSwarm(t, 2)
	s.peers[0].lie = func(save *pb.Save) { save.Sketch = sketchOf(1.002) }
	s.train(5)
	for _, p := range s.peers {
		p.Parting, p.Computes = true, false
	}
	if s.pass(time.Minute); len(s.written) == 0 {
		t.Error("the last step has no checkpoint")
	}
}

func TestTwoKeysInLeagueWriteNoCheckpointAgainstFourSoundOnes(t *testing.T) {
	testkit.KnownBug(t, "few-keys-choose-the-weights", "a wrong state is settled")
	for seed := range uint64(100) { // one draw in 15 is of those two
		s := newSwarm(t, 6)
		s.config.Seed, s.peers[0].wrong, s.peers[1].wrong = seed, true, true
		s.takeOver()
		s.train(20)
	}
}

func wantNoCheckpointByTheSurvivor(t *testing.T, meanwhile func(*swarm)) {
	s := newSwarm(t, 2)
	s.peers[0].wrong = true
	s.train(3)
	if s.pass(time.Minute); len(s.written) > 0 {
		t.Fatalf("while both answer, the ledger has %v", s.written)
	}
	s.peers[0].CannotReplay, s.peers[1].dead = true, true
	meanwhile(s)
	if s.pass(5 * time.Minute); len(s.written) > 0 {
		t.Error("its file is written")
	}
}

func TestTheSurvivorOfADisagreementWritesNoCheckpoint(t *testing.T) {
	wantNoCheckpointByTheSurvivor(t, func(*swarm) {})
}

func TestANewLeaderDoesNotBelieveTheSurvivorOfADisagreement(t *testing.T) {
	wantNoCheckpointByTheSurvivor(t, (*swarm).takeOver)
}

func TestANewLeaderNamesTheMemberWithoutWhomItBelievesNoOther(t *testing.T) {
	s := newSwarm(t, 2)
	s.train(3)
	s.peers[1].dead = true
	s.takeOver()
	if s.pass(5 * time.Minute); len(s.written) > 0 || fmt.Sprint(s.Glance(0).Failing) != "[peer-2]" {
		t.Fatalf("the ledger has %v, and it shows %v", s.written, s.Glance(0))
	}
	s.Revoke(2)
	s.pass(time.Minute)
	s.expect("3 SINGLE?")
}

func TestANewLeaderBelievesASurvivorThatHasMadeAStepOfItsOwn(t *testing.T) {
	s := newSwarm(t, 2)
	s.train(3)
	s.peers[1].dead = true
	s.takeOver()
	s.train(1)
	s.takeOver()
	s.pass(time.Minute)
	s.expect("4 SINGLE?")
}

func TestAgreeingOnAnEarlierStepEndsNoDisagreementOnALaterOne(t *testing.T) {
	s := newSwarm(t, 2)
	s.peers[0].lie = func(save *pb.Save) {
		if save.Snapshot.Step == 4 {
			save.Snapshot.Digest, save.Sketch = []byte("wrong"), sketchOf(2)
		}
	}
	s.train(4)
	for len(s.written) == 0 {
		s.pass(beat)
	}
	s.peers[1].dead = true
	s.pass(5 * time.Minute)
	s.expect("2 TWO_KEYS")
	if names := s.Glance(0).Disagreeing; len(names) != 2 {
		t.Errorf("the organiser is told of %q", names)
	}
	s.Revoke(2)
	s.pass(time.Minute)
	s.expect("2 TWO_KEYS", "4 SINGLE?")
}

func TestATieKeepsOutALoneMembersFileThatWasAlreadyAgreed(t *testing.T) {
	s := newSwarm(t, 1)
	archive := s.archive(false)
	archive.mute = true // so the record waits for its copy
	s.train(3)
	for s.advice(archive).Take == nil {
		s.pass(beat)
	}
	s.decide(func(r *pb.Receipt) {
		r.Aborted, r.Members, r.Sketch, r.Tie = "tied", nil, nil, []*pb.Volunteer{{Id: 1}, {Id: archive.Holder.Id}}
	})
	archive.mute = false
	s.pass(time.Minute)
	s.expect()
}

func TestALoneMembersCheckpointIsWithdrawnOnceANewcomerDiffers(t *testing.T) {
	for _, c := range []struct{ hasLeft, hasOtherWay bool }{{false, true}, {true, true}, {false, false}} {
		s := newSwarm(t, 1)
		s.train(3)
		s.pass(time.Minute)
		s.expect("3 SINGLE?")
		newcomer := s.join(0)
		newcomer.lie = func(save *pb.Save) { save.Sketch = sketchOf(2) }
		s.save(newcomer, 3)
		for _, p := range s.peers {
			if c.hasOtherWay {
				p.Spans = []*pb.Span{{ToStep: 3}}
			}
		}
		s.peers[0].dead = c.hasLeft
		s.pass(time.Minute)
		newcomer.dead = true
		s.pass(time.Minute)
		if s.expect("3 SINGLE?"); (len(s.standing()) == 0) != c.hasOtherWay {
			t.Errorf("%+v: the ledger has %v", c, s.standing())
		}
	}
}
