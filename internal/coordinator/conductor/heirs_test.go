package conductor

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAMembersStateIsOfferedThoughOnlyItsHeirHasIt(t *testing.T) {
	const paused = pb.Controls_STATE_PAUSED
	for name, c := range map[string]struct {
		digest               string
		takeovers            int
		isRevoked, isOffered bool
		state                pb.Controls_State
	}{
		"under one leader":           {"member's", 0, false, true, paused},
		"under later ones":           {"member's", 2, false, true, paused},
		"bytes that are no copy":     {"forged", 1, false, false, paused},
		"whose giver was revoked":    {"member's", 1, true, false, paused},
		"in a stage that only rests": {"member's", 1, false, true, pb.Controls_STATE_RUNNING},
	} {
		s := newScript(t, fastLink, fastLink, fastLink, fastLink)
		s.config.LastReceipts = []*pb.Receipt{{Step: 23, Plan: 1, Members: []*pb.Receipt_Member{{Id: 1, Weight: 1}, {Id: 2, Weight: 1}}}}
		s.plan.Controls = &pb.Controls{Version: 1, State: c.state}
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

func TestAnHeirThatHasRecomputedALoneMembersStateCanPassItOn(t *testing.T) {
	state := func(step uint64, digest string) *pb.Snapshot {
		return &pb.Snapshot{Step: step, Digest: []byte(digest), SizeBytes: 100, Agreed: true}
	}
	for _, from := range []uint64{0, 200} {
		s, last := newScript(t, fastLink, fastLink, fastLink), from+55
		s.config.LastReceipts = []*pb.Receipt{{Step: last, Plan: 1, Sketched: true, AgreedStep: from, Members: []*pb.Receipt_Member{{Id: 1, Weight: 1}}}}
		s.plan.Controls = &pb.Controls{Version: 1, State: pb.Controls_STATE_PAUSED}
		s.takeOver()
		base, member, heir := state(from, "base"), s.peers[0], s.peers[1]
		member.standing = &pb.Standing{Saved: []*pb.Snapshot{base, state(last, "member's")}}
		for i, p := range s.peers {
			if p.idle = true; p != member { // two heirs that round differently
				own := string(rune('a' + i))
				p.standing = &pb.Standing{Trainer: &pb.Position{Step: last}, Saved: []*pb.Snapshot{state(from, "base"), state(from+32, own), state(from+48, own)}}
				p.standing.Saved[0].Copied = true
			}
		}
		for _, isGone := range []bool{false, true} {
			member.dead = isGone
			s.play(10*time.Second, waiting)
			if advice := s.advise(s.volunteers[2]); advice.SafeStep > from || len(advice.Spare) > 0 {
				t.Errorf("the heir has come from step %d, and may delete %v and the results up to %d", from, advice.Spare, advice.SafeStep)
			}
			s.play(time.Minute, waiting)
		}
		s.takeOver()
		s.play(time.Minute, waiting)
		sources := s.census.Advise(&pb.Standing{}, s.position(), 1).Sources
		if len(sources) == 0 || slices.ContainsFunc(sources, func(o *pb.Source) bool { return !checkpoint.Same(o.Snapshot, heir.standing.Saved[0]) }) {
			t.Errorf("the heir has come from step %d, and the next is offered %v", from, sources)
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
