package registrar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/registrar"
	"github.com/commonweal/swarmweave/internal/pb"
)

// realStage has 80 replicas, no two of which round alike, and the real job's sizes and links.
func realStage(t testing.TB) *swarm {
	s := newSwarm(t, 80)
	s.stateBytes, s.resultBytes, s.beat = 1950e6, 81e6, 4*time.Second
	for i, p := range s.peers {
		mbit := []float64{1000, 400, 400, 400, 100, 100, 100, 50, 50, 50, 50, 20, 20, 20, 20, 20, 20, 10, 10, 10}[i%20]
		if p.Up, p.Down = mbit*1e6/8, max(mbit, 100)*1e6/8; mbit <= 20 {
			p.Holder.Address = ""
		}
	}
	s.decide(func(r *pb.Receipt) { r.ElapsedMs = 12e3 })
	s.takeOver() // which then knows how long a step takes
	s.FirstWeights([]*pb.FirstWeights{{Snapshot: &pb.Snapshot{SizeBytes: s.stateBytes}}})
	return s
}

func (s *swarm) realStep() {
	s.pass(12 * time.Second)
	s.decide(func(*pb.Receipt) {})
}

// wearOut returns the bytes that the disks take in so many steps. The conductor's fourth keeper counts only in the mean.
func wearOut(s *swarm, steps uint64) (mean, most float64) {
	var inOffice []uint64
	for range steps {
		s.realStep()
		for _, id := range s.Custodians(0) {
			p := s.peers[id-1]
			if p.writtenBytes += s.resultBytes; !slices.Contains(inOffice, id) {
				p.writtenBytes += 2*s.stateBytes + (s.step()-s.Glance(0).FloorStep)*s.resultBytes
			}
		}
		inOffice = s.Custodians(0)
	}
	sum := float64(steps * s.resultBytes)
	for _, p := range s.peers[:80] {
		sum, most = sum+float64(p.writtenBytes), max(most, float64(p.writtenBytes))
	}
	return sum / 80, most
}

func TestTheDutiesThatWriteGoRound(t *testing.T) {
	s := realStage(t)
	mean, most := wearOut(s, 450)
	if len(s.written) != 450/16 || mean > 100e9/16 || most > 75e9 {
		t.Errorf("%d checkpoints have cost %.0f GB at the mean, and one disk %.0f", len(s.written), mean/1e9, most/1e9)
	}
}

func BenchmarkADayOfTheRealJobsDisks(b *testing.B) {
	for name, archives := range map[string]int{"no archive": 0, "a computing archive": 1} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				s := realStage(b)
				for range archives {
					s.archive(true).Up = 1e9
				}
				mean, most := wearOut(s, 7200)
				b.ReportMetric(mean/1e9, "mean-GB")
				b.ReportMetric(most/1e9, "most-GB")
			}
		})
	}
}

func TestNobodyReplaysALargeStateForOneWhoWasToSaveItAndHasDied(t *testing.T) {
	s := realStage(t)
	for s.step() < 16 {
		s.realStep()
	}
	savers := slices.DeleteFunc(slices.Clone(s.peers), func(p *peer) bool { return p.saveOf(16) == nil })
	if len(savers) != 2 {
		t.Fatalf("%d replicas have saved the step", len(savers))
	}
	for savers[0].dead = true; s.step() < 36; s.realStep() {
		if i := slices.IndexFunc(s.peers, func(p *peer) bool { return s.advice(p).Appointment.Needed }); i >= 0 {
			t.Fatalf("%s is to replay in step %d", s.peers[i].Name, s.step())
		}
	}
	s.expect("32 TWO_KEYS")
}

func TestASlowSecondStepHasNobodySaveAStateOfUnknownSize(t *testing.T) {
	s := newSwarm(t, 8)
	s.decide(func(*pb.Receipt) {}) // before anybody has been drawn to save it
	s.pass(12 * time.Second)
	s.expect()
	s.pass(30 * time.Second)
	s.expect("1 TWO_KEYS")
}

func TestSlowLinesSaveNoStateOfUnknownSize(t *testing.T) {
	s := newSwarm(t, 20)
	s.resultBytes = 8e6
	for _, p := range s.peers[4:] {
		p.Up = 2.5e5
	}
	s.pass(time.Second)
	for i, p := range s.peers {
		if advice := s.Advise(p.Holder.Id, p.Standing, 0); i >= 4 && (advice.SavesEachStep || advice.Custodian) {
			t.Errorf("%s is advised %v", p.Name, advice)
		}
	}
	if len(s.Custodians(0)) != 3 {
		t.Errorf("the custodians are %v", s.Custodians(0))
	}
}

func TestANewLeaderKeepsTheCustodiansOfTheFirstCheckpoint(t *testing.T) {
	s := realStage(t)
	for s.step() < 24 {
		s.realStep()
	}
	s.takeOver()
	view := registrar.View{ResultBytes: []uint64{s.resultBytes}, Incomplete: true}
	for _, p := range slices.Backward(s.peers) {
		view.Peers = append(view.Peers, &p.Peer)
		s.Tick(s.now, view)
	}
	for _, id := range s.Custodians(0) {
		p := s.peers[id-1]
		if p.saveOf(16) == nil && !slices.ContainsFunc(p.Saved, func(file *pb.Snapshot) bool { return file.Step == 16 }) {
			t.Errorf("peer %d must fetch the state to be a custodian", id)
		}
	}
}
