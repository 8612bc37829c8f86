package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestNoTimerGivesUpTheStepsOfSilentHolders(t *testing.T) {
	for name, archived := range map[string]*pb.Standing{
		"is a step behind":        {Trainer: &pb.Position{Step: 9}, Stuck: true},
		"has just been restarted": {Trainer: &pb.Position{Step: 4}},
		"has an empty folder":     {},
	} {
		s := newScript(t, fastLink, fastLink)
		s.config.LastReceipts = []*pb.Receipt{{Step: 10, Plan: 1, Members: []*pb.Receipt_Member{{Id: 1}}}}
		s.takeOver()
		s.peers[0].dead, s.peers[1].idle, s.peers[1].standing = true, true, &pb.Standing{Trainer: &pb.Position{Step: 9}, Stuck: true}
		for number := uint64(1); number < 300 && s.outcome == nil; number++ {
			s.Hear(s.now, Arrival{ID: 9, Report: &pb.Report{Life: 1, Number: number, Archive: &pb.ArchiveReport{Stages: []*pb.Standing{archived}}}})
			s.Drain()
			s.play(time.Second, waiting)
		}
		if s.outcome.Rollback() != nil {
			t.Errorf("the archive %s, and the outcome is %v", name, s.outcome)
		}
	}
}

// The organiser is shown no such key, and so could not revoke it.
func TestTheStatesOfAKeyThatHasNotIntroducedItselfAreOfferedToNobody(t *testing.T) {
	s := newScript(t, fastLink)
	s.config.LastReceipts = []*pb.Receipt{{Step: 10, Plan: 1}}
	s.config.Checkpoints = []*pb.Checkpoint{{Step: 10, Settled: true, Files: []*pb.Checkpoint_File{{SizeBytes: 1}}}}
	s.takeOver()
	s.peers[0].idle = true
	s.play(5*time.Second, waiting)
	forged := &pb.Standing{Saved: []*pb.Snapshot{{Step: 10, SizeBytes: 1}}}
	s.Hear(s.now, Arrival{ID: 7, Report: &pb.Report{Life: 1, Number: 1, Address: "open:7400", Standing: forged}})
	s.Tick(s.now.Add(paceEvery))
	if sources := s.registrar.Advise(1, &pb.Standing{}, 0).Checkpoints[0].Source.Holders; len(sources) > 0 {
		t.Errorf("it offers %v", sources)
	}
}
