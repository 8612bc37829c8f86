package registrar_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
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
