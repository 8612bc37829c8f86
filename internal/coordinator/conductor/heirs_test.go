package conductor

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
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

// newHandOver is paused after a step of peers 1 and 2. The first has given its state to peer 3, and both have gone. Peer 4 has none.
func newHandOver(t *testing.T, last uint64, members, heirs []*pb.Snapshot) *script {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.config.LastReceipts = []*pb.Receipt{{Step: last, Plan: 1, Sketched: true, AgreedStep: last - 1, Members: []*pb.Receipt_Member{{Id: 1, Weight: 1}, {Id: 2, Weight: 1}}}}
	s.plan.Controls = &pb.Controls{Version: 1, State: pb.Controls_STATE_PAUSED}
	s.takeOver()
	for _, p := range s.peers {
		p.idle, p.standing = true, &pb.Standing{}
	}
	s.peers[0].standing.Saved, s.peers[1].dead = members, true
	s.peers[2].standing = &pb.Standing{Trainer: &pb.Position{Step: last}, Saved: heirs}
	s.play(2*time.Second, waiting)
	s.peers[0].dead = true
	s.play(time.Minute, waiting)
	return s
}

func agreedState(step uint64, digest string) []*pb.Snapshot {
	return []*pb.Snapshot{{Step: step, Digest: []byte(digest), SizeBytes: 100, Agreed: true}}
}

func TestTheOrganiserIsShownThatAnHeirsStateIsHeldBack(t *testing.T) {
	s := newHandOver(t, 23, agreedState(23, "member's"), agreedState(23, "member's"))
	for revoked, isShown := range []bool{false, true, false} {
		if revoked > 0 {
			s.Revoke(uint64(revoked))
		}
		s.play(time.Second, waiting)
		if shown := s.archives.Glance(s.now, s.census, &s.losses).HeldBack; (len(shown) > 0) != isShown {
			t.Errorf("%d of 2 members are revoked, and the stages %v are shown", revoked, shown)
		}
	}
}

func TestAnHeirsStateIsOfferedThoughItsGiverWasRevokedForLeaving(t *testing.T) {
	testkit.KnownBug(t, "an-heirs-state-is-held-back", "the next is offered nothing")
	s := newHandOver(t, 23, agreedState(23, "member's"), agreedState(23, "member's"))
	s.Revoke(1)
	if s.play(time.Minute, waiting); len(s.advise(s.volunteers[4]).Sources) == 0 {
		t.Error("the next is offered nothing")
	}
}

func TestAnHeirThatHasFollowedForLongCanPassItsStateOn(t *testing.T) {
	testkit.KnownBug(t, "an-heirs-state-is-held-back", "the next is offered nothing")
	s := newHandOver(t, 255, agreedState(255, "member's"), slices.Concat(agreedState(224, "own"), agreedState(240, "own")))
	if len(s.advise(s.volunteers[4]).Sources) == 0 {
		t.Error("the next is offered nothing")
	}
}

func TestAMemberThatWasNoKeeperCanPassItsStateOnAfterAbortsAndATakeover(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.config.LastReceipts = []*pb.Receipt{{Step: 23, Plan: 1, Members: []*pb.Receipt_Member{{Id: 1, Weight: 1, OnDisk: true}, {Id: 2, Weight: 1}}}}
	s.plan.Controls = &pb.Controls{Version: 1, State: pb.Controls_STATE_PAUSED}
	s.peers[0].dead, s.peers[1].idle, s.peers[2].idle = true, true, true
	s.peers[1].standing, s.peers[2].standing = &pb.Standing{Saved: agreedState(23, "member's")}, &pb.Standing{}
	s.takeOver()
	s.play(time.Minute, waiting)
	for step := uint64(24); step <= 25; step++ {
		aborted := &pb.Receipt{Step: step, Plan: 1, Aborted: "every weight was 0"}
		s.noteTrust(aborted)
		s.config.LastReceipts = []*pb.Receipt{aborted}
		s.takeOver()
		if s.play(time.Minute, waiting); len(s.advise(s.volunteers[3]).Sources) == 0 {
			t.Errorf("after step %d, the next is offered nothing", step)
		}
	}
}

func TestALateArchiveIsOfferedTheStateThatAnHeirHasRecomputed(t *testing.T) {
	testkit.KnownBug(t, "an-heirs-state-is-held-back", "an export would be of an earlier step")
	base := agreedState(16, "base")
	s := newHandOver(t, 23, slices.Concat(base, agreedState(23, "member's")), slices.Concat(base, agreedState(23, "own")))
	advice := s.archives.Hear(s.now, 9, &pb.Report{Archive: &pb.ArchiveReport{}}, s.census, 1)[0]
	if !slices.ContainsFunc(advice.Last, func(o *pb.Source) bool { return o.Snapshot.Step == 23 && checkpoint.IsVouched(o.Snapshot) }) {
		t.Errorf("an export would be of an earlier step: %v", advice.Last)
	}
}

// A trainer that seems dead may only be paused, and would show that the leaver has erred.
func TestALeaversWordIsNotTakenWhileAPeerWithAStillTrainerAnswers(t *testing.T) {
	s := newScript(t, fastLink, fastLink)
	s.config.LastReceipts = []*pb.Receipt{{Step: 26, Plan: 1, Sketched: true, AgreedStep: 19, Members: []*pb.Receipt_Member{{Id: 1, Weight: 1}}}}
	s.plan.Controls = &pb.Controls{Version: 1, State: pb.Controls_STATE_PAUSED}
	s.takeOver()
	leaver, other := s.peers[0], s.peers[1]
	leaver.idle, leaver.standing = true, &pb.Standing{Parting: true, Saved: []*pb.Snapshot{{Step: 26, Digest: []byte("last"), SizeBytes: 100, Sketch: sketchOf(1)}}}
	other.idle, other.standing = true, &pb.Standing{Trainer: &pb.Position{Step: 20}}
	s.play(time.Minute, waiting)
	if last := s.archives.Hear(s.now, 9, &pb.Report{Archive: &pb.ArchiveReport{}}, s.census, 1)[0].Last; len(last) != 1 || checkpoint.IsVouched(last[0].Snapshot) {
		t.Errorf("the archive is offered %v", last)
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
