package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestOnlyARingHasWitnessesBeyondItsEnds(t *testing.T) {
	for ring, want := range map[bool]int{false: 1, true: 2} {
		s := newPipelineScript(t, 2)
		s.settings.Pipeline.Ring = ring
		s.partner.hand.Sightings = []*pb.Sighting{{Id: 1}, {Id: 1}, {Id: 1, Backward: true}}
		s.peers[0].hand.Sightings, s.peers[1].hand.IsIdle = []*pb.Sighting{{Id: 1}}, true
		s.play(2*time.Second, waiting)
		if peers := s.guarded(); len(peers[0].Sightings) != want || peers[0].IsIdle || !peers[1].IsIdle || peers[0].Microbatches != 60 {
			t.Errorf("with ring %v the guard is shown %v", ring, peers)
		}
	}
}

func TestAComplaintGivesWorkersOtherNeighbours(t *testing.T) {
	for _, complaints := range [][]*pb.Guard_Complaint{nil, {{Sender: 1, Witness: partnerID}}} {
		s, firsts := newSwiftScript(t, 4), map[uint32]bool{}
		for range 6 {
			s.finishStep()
			s.last.Guard = &pb.Guard{Forward: &pb.Guard_Usual{Complaints: complaints}}
			firsts[s.outcome.Members[0].Contributions[0].Cells[0]] = true
		}
		if (len(firsts) > 1) != (complaints != nil) {
			t.Errorf("with the complaints %v, a worker's microbatches begin at %v", complaints, firsts)
		}
	}
}
