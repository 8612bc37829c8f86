package registrar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func listedSteps(advice *pb.Advice) (steps []uint64) {
	for _, named := range advice.Checkpoints {
		steps = append(steps, named.Source.Snapshot.Step)
	}
	return steps
}

func TestAnOlderCheckpointIsListedIfNobodyHasTheLastTwo(t *testing.T) {
	s := newSwarm(t, 2)
	s.train(52)
	first := s.written[0]
	for _, p := range s.peers {
		p.dead = true
	}
	archive := s.archive(false)
	archive.hold(&pb.Snapshot{Step: first.Step, History: first.Step, Digest: first.Files[0].Digest, SizeBytes: s.stateBytes})
	archive.Full, archive.Spans = true, []*pb.Span{{FromStep: first.Step, ToStep: s.step()}}
	s.pass(beat)
	if advice := s.advice(archive); !slices.Equal(listedSteps(advice), []uint64{16, 32, 48}) || advice.Floors[0] != 16 {
		t.Errorf("the advice is %v", advice)
	}
}

func TestOneKeyThatIsStuckAtTheLastStepHidesNoLoss(t *testing.T) {
	s := newSwarm(t, 3)
	s.train(20)
	for i, p := range s.peers {
		p.Stuck, p.lazy, p.Saves, p.Spans = true, true, nil, []*pb.Span{{FromStep: 16, ToStep: 18}}
		if i > 0 {
			p.Trainer.Step = 18
		}
	}
	if s.pass(time.Minute); len(s.Losses()) != 1 || s.Losses()[0].Waiver.GetToStep() != 18 {
		t.Errorf("the organiser is shown %v", s.Losses())
	}
}

func TestAJoinerIsNoCustodianUntilItHasTrained(t *testing.T) {
	s := newSwarm(t, 2)
	s.train(2)
	joiner := s.join(0)
	joiner.idle = true
	if s.train(2); s.advice(joiner).Custodian {
		t.Error("it must fetch checkpoints while it catches up")
	}
	joiner.idle = false
	if s.train(2); !s.advice(joiner).Custodian {
		t.Error("the stage has two custodians, and three members")
	}
}

func TestTheOfferOfARollbackNamesTheDisksThatCannotBeRead(t *testing.T) {
	for name, choose := range map[string]func(*swarm) *peer{
		"a member":                   func(s *swarm) *peer { return s.peers[0] },
		"a member of the next stage": func(s *swarm) *peer { return s.peers[3] },
		"an archive":                 func(s *swarm) *peer { return s.archive(false) },
		"a member that has no seat now": func(s *swarm) *peer {
			p := s.peers[0]
			p.Stage, p.Saved = -1, nil
			return p
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 3, 3)
			s.train(20)
			for _, p := range s.peers {
				p.Stuck, p.lazy, p.Saves, p.Trainer.Step, p.Spans = true, true, nil, 18, []*pb.Span{{Stage: uint32(p.Stage), FromStep: 16, ToStep: 18}}
			}
			p, stranger := choose(s), s.join(0)
			stranger.Stage, stranger.Unread = -1, true
			s.pass(time.Minute)
			if loss := s.Losses()[0]; loss.Waiver.GetToStep() != 18 || len(loss.Unread) > 0 {
				t.Fatalf("while their disks can be read, the organiser is shown %v", loss)
			}
			p.Unread = true
			s.pass(beat)
			if loss := s.Losses()[0]; loss.Waiver.GetToStep() != 18 || !slices.Equal(loss.Unread, []string{p.Name}) {
				t.Errorf("the organiser is shown %v", loss)
			}
		})
	}
}

func TestARollbackGoesToNoStepThatOnlyALiveTrainerHas(t *testing.T) {
	s := newSwarm(t, 2)
	s.train(22)
	for i, p := range s.peers {
		p.Stuck, p.lazy, p.Saves, p.Trainer.Step, p.Spans = true, true, nil, uint64(18+i), []*pb.Span{{FromStep: 16, ToStep: 18}}
	}
	archive := s.archive(false)
	archive.Trainer, archive.Spans = nil, []*pb.Span{{FromStep: 19, ToStep: 19}} // from no checkpoint that anybody may load
	for _, wait := range []time.Duration{15 * time.Second, time.Minute} {
		if s.pass(wait); len(s.Losses()) != 1 || s.Losses()[0].Waiver.GetToStep() != 18 {
			t.Errorf("after %v the organiser is shown %v", wait, s.Losses())
		}
	}
}

func TestSlowStepsDoNotPutOffTheOfferOnceALoneMemberHasWrittenAllThatItCan(t *testing.T) {
	s := newSwarm(t, 1)
	s.peers[0].CannotReplay = true
	for range 4 {
		s.pass(time.Minute)
		s.train(1)
	}
	s.pass(5 * time.Minute)
	s.join(0).Standing = &pb.Standing{Stuck: true, Spans: []*pb.Span{{ToStep: 1}}}
	if s.pass(5 * time.Second); len(s.Losses()) != 1 || s.Losses()[0].Counting || s.Losses()[0].AcceptableStep != 4 {
		t.Errorf("it shows %v", s.Losses())
	}
}
