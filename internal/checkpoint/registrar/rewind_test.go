package registrar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func (s *swarm) askToRewind(to, offeredAtMs uint64) *pb.ArchiveGlance_Rewind {
	s.controls = &pb.Controls{Waivers: []*pb.Waiver{{Id: 7, ToStep: to, LastStep: 40, Rewinds: true, StalledAtMs: offeredAtMs}}}
	s.pass(beat)
	return s.Glance(0).Rewind
}

func (s *swarm) proveWayBack() {
	for _, p := range s.peers {
		p.ProvedWay = s.advice(p).WayBack
	}
}

func TestARewindGivesStepsUpOnlyOnAFreshOfferOfAWayThatWasReadBack(t *testing.T) {
	setDead := func(s *swarm, dead bool) {
		for _, p := range s.peers {
			p.dead = dead
		}
	}
	for meanwhile, happen := range map[string]func(*swarm){
		"nothing":         func(*swarm) {},
		"time passes":     func(s *swarm) { s.pass(20 * time.Second) },
		"the leader dies": (*swarm).takeOver,
		"the holders die": func(s *swarm) { setDead(s, true) },
	} {
		s := newSwarm(t, 3)
		s.train(40)
		if answer, way := s.askToRewind(37, 0), s.advice(s.peers[0]).WayBack; answer.OfferedAtMs != 0 || way.From.Step != 32 || way.ToStep != 37 {
			t.Fatalf("before anything is read, the answer is %v, and peers are asked for %v", answer, way)
		}
		s.proveWayBack()
		offer := s.askToRewind(37, 0)
		if back, _ := s.Rollback(0); back != nil || offer.OfferedAtMs == 0 {
			t.Fatalf("the first word gives %v, and the answer %v", back, offer)
		}
		happen(s)
		s.askToRewind(37, offer.OfferedAtMs)
		setDead(s, false)
		s.pass(time.Second)
		if back, _ := s.Rollback(0); (back.GetToStep() == 37) != (meanwhile == "nothing") {
			t.Errorf("if %s, the rollback is %v", meanwhile, back)
		}
	}
}

func TestARewindIsRefusedIfNoStayingHolderHasTheWay(t *testing.T) {
	for why, spoil := range map[string]func(*peer){
		"lack a part": func(p *peer) { p.ProvedWay, p.LackedWay = nil, p.ProvedWay },
		"are leaving": func(p *peer) { p.Parting = true },
	} {
		s := newSwarm(t, 3)
		s.train(40)
		s.askToRewind(16, 0)
		s.proveWayBack()
		for _, p := range s.peers {
			spoil(p)
		}
		if s.pass(3 * time.Second); s.Glance(0).Rewind.Refusal == "" || s.advice(s.peers[0]).WayBack != nil {
			t.Errorf("if all %s, the answer is %v", why, s.Glance(0).Rewind)
		}
	}
}

func TestARewindIntoAnEarlierEditionIsRefusedIfItsCheckpointsFileHasGone(t *testing.T) {
	s := newSwarm(t, 3)
	s.train(40)
	for _, p := range s.peers {
		p.Saved = slices.DeleteFunc(p.Saved, func(file *pb.Snapshot) bool { return file.Step == 32 })
	}
	s.askToRewind(32, 0)
	s.proveWayBack()
	s.controls.Edition = &pb.Edition{Number: 1, FirstStep: 39}
	if s.pass(3 * time.Second); s.Glance(0).Rewind.Refusal == "" {
		t.Errorf("it is to go by %v", s.advice(s.peers[0]).WayBack)
	}
}
