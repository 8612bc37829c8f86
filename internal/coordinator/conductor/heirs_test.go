package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAMembersStateIsOfferedThoughOnlyItsHeirHasIt(t *testing.T) {
	for name, c := range map[string]struct {
		digest               string
		takeovers            int
		isRevoked, isOffered bool
	}{
		"under one leader":        {"member's", 0, false, true},
		"under later ones":        {"member's", 2, false, true},
		"bytes that are no copy":  {"forged", 1, false, false},
		"whose giver was revoked": {"member's", 1, true, false},
	} {
		s := newScript(t, fastLink, fastLink, fastLink, fastLink)
		s.config.LastReceipts = []*pb.Receipt{{Step: 23, Plan: 1, Members: []*pb.Receipt_Member{{Id: 1, Weight: 1}, {Id: 2, Weight: 1}}}}
		s.plan.Controls = &pb.Controls{Version: 1, State: pb.Controls_STATE_PAUSED}
		s.takeOver()
		member, heir, joiner := s.peers[0], s.peers[2], s.peers[3]
		s.peers[1].dead, heir.idle, joiner.idle, member.idle = true, true, true, true
		member.standing = &pb.Standing{Saved: []*pb.Snapshot{{Step: 23, Digest: []byte("member's"), SizeBytes: 100}}}
		heir.standing = &pb.Standing{Saved: []*pb.Snapshot{{Step: 23, Digest: []byte(c.digest), SizeBytes: 100, Copied: true}}}
		joiner.standing = &pb.Standing{}
		s.play(2*time.Second, waiting)
		member.dead = true
		for range c.takeovers {
			s.takeOver()
			s.play(2*time.Second, waiting)
		}
		s.revoked[1] = c.isRevoked
		s.play(time.Minute, waiting)
		if sources := s.census.Advise(joiner.standing, s.position(), 1).Sources; (len(sources) > 0) != c.isOffered {
			t.Errorf("%s: %v is offered", name, sources)
		}
	}
}

func TestAJoinerThatLacksOnlyASmallStateIsExpectedAgain(t *testing.T) {
	const joiner = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.config.LastReceipts = []*pb.Receipt{{Step: 5, Plan: 1, Members: []*pb.Receipt_Member{{Id: 1, Weight: 1}}}}
	s.takeOver()
	s.peers[0].standing = &pb.Standing{Trainer: &pb.Position{Step: 5}, Saved: []*pb.Snapshot{{Step: 5, Digest: []byte("small"), SizeBytes: 100}}}
	s.peers[joiner].idle, s.peers[joiner].standing = true, &pb.Standing{}
	s.play(scriptedDeadline+time.Second, waiting)
	seat := s.seats[joiner]
	if seat.droppedAt = (time.Time{}); !seat.absent {
		t.Fatal("it has missed no deadline")
	}
	for range 300 {
		s.openedAt = s.openedAt.Add(time.Second)
		seat.last.Standing.FetchedBytes = 1 - seat.last.Standing.FetchedBytes // it begins each step's state anew
		if s.noteGain(seat); !seat.absent {
			return
		}
	}
	t.Error("no step waits for it again")
}
