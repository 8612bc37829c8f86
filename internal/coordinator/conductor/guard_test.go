package conductor

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestOnlyARingHasWitnessesBeyondItsEnds(t *testing.T) {
	for ring, want := range map[bool][]uint64{false: {3}, true: {3, 4}} {
		s := newSplitScript(t)
		s.settings.Pipeline.Ring = ring
		s.peers[2].shift.Sightings, s.peers[3].shift.Sightings = []*pb.Sighting{{Id: 1}, {Id: 1}}, []*pb.Sighting{{Id: 1, Backward: true}}
		s.peers[0].shift.Sightings, s.peers[1].shift.Load.Taken = []*pb.Sighting{{Id: 1}}, 0
		s.play(time.Second, waiting)
		peers := s.guarded()
		var witnesses []uint64
		for _, sighting := range peers[0].Sightings {
			witnesses = append(witnesses, sighting.Witness)
		}
		if !slices.Equal(witnesses, want) || peers[0].IsIdle || !peers[1].IsIdle {
			t.Errorf("with ring %v the witnesses are %v, in %v", ring, witnesses, peers)
		}
	}
}

func TestAComplaintSendsMicrobatchesAnotherWay(t *testing.T) {
	s := newSplitScript(t)
	complaint := func(sender, witness uint64) *pb.Guard_Usual {
		return &pb.Guard_Usual{Complaints: []*pb.Guard_Complaint{{Sender: sender, Witness: witness}}}
	}
	s.stages[0].last, s.stages[1].last = &pb.Receipt{Guard: &pb.Guard{Forward: complaint(1, 3)}}, &pb.Receipt{Guard: &pb.Guard{Backward: complaint(5, 2)}}
	for id, want := range map[uint64]uint64{1: 3, 2: 5} {
		if course, _ := s.coursesOf(s.volunteers[id]); !slices.Equal(course.Shunned, []uint64{want}) {
			t.Errorf("%d shuns %v, where the guard says %v", id, course.Shunned, guard.Shunned(id, s.last.Guard))
		}
	}
}
