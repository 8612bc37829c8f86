package conductor

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAmongManyMembersAJoinerListensToItsFirstStep(t *testing.T) {
	for _, c := range []struct {
		members int
		late    time.Duration
		listens bool
	}{{4, 3 * time.Second, false}, {40, time.Second, false}, {40, 3 * time.Second, true}} {
		members, listens := c.members, c.listens
		s := newScript(t, slices.Repeat([]float32{fastLink}, members+1)...)
		last := &pb.Receipt{Step: 5, Plan: 1, Digest: make([]byte, 32), Values: s.config.Settings.Values, ElapsedMs: 10_000}
		for i, p := range s.peers[:members] {
			last.Members = append(last.Members, &pb.Receipt_Member{Id: uint64(i + 1), Weight: 1, OnDisk: true})
			p.standing = &pb.Standing{Trainer: &pb.Position{Step: 5}}
		}
		joiner := s.peers[members]
		s.config.LastReceipts, joiner.standing = []*pb.Receipt{last}, &pb.Standing{Trainer: &pb.Position{Step: 4}}
		s.takeOver()
		for _, idle := range []bool{true, false} {
			for _, p := range s.peers {
				p.idle, p.handedInAt = idle || p == joiner, time.Time{}
			}
			s.play(c.late, waiting)
		}
		joiner.idle, joiner.handedInAt, joiner.standing = false, time.Time{}, s.peers[0].standing
		s.play(time.Second, waiting)
		s.takeOver()
		s.play(time.Second, waiting)
		attends := s.schedule.Seats[members].Attends
		if s.play(3*time.Second, s.holding); !s.hasMember(0) || s.hasMember(members) == listens || attends != listens {
			t.Errorf("among %d it attends: %v, and the outcome is %v", members, attends, s.outcome)
		}
	}
}
