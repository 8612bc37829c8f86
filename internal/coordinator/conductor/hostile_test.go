package conductor

import (
	"math"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
)

// Every holder of its results finds them not finite, for as long as it owns any.
func TestAnOwnerThatSendsNaNsAbortsNoStep(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(time.Second, waiting)
	s.play(scriptedHardEnd, func(seat int) *pb.Progress {
		p := s.holding(seat)
		for _, slice := range s.slices {
			if slice.Owner == 0 && seat != 0 {
				p.Norms = &pb.Norms{ResultSquares: math.NaN(), LargestChunk: uint32(slice.From)}
			}
		}
		return p
	})
	if len(s.outcome.GetMembers()) != 4 || s.owns(s.seats[0]) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestOneOfTwoMembersCannotAbortEveryStep(t *testing.T) {
	testkit.KnownBug(t, "a-liar-can-bias-or-stop-a-stage", "the results disagreed 16 times")
	s := newScript(t, fastLink, fastLink)
	s.play(time.Second, waiting)
	if s.play(scriptedHardEnd, s.disputing(1, contradictions["digest"])); !s.hasMember(0) {
		t.Errorf("the step ends with %q", s.outcome.GetAborted())
	}
}

// Its peers then take zeros for it. The others are late, and so hold no copy by which to object.
func TestHalfOfTheVotersCannotCommitAResultThatIsNotFinite(t *testing.T) {
	testkit.KnownBug(t, "a-liar-can-bias-or-stop-a-stage", "a result commits that only its maker has measured")
	s := newScript(t, fastLink, fastLink)
	s.peers[1].idle = true
	s.play(scriptedHardEnd, func(seat int) *pb.Progress {
		if seat == 1 {
			return nil
		}
		return s.holding(seat)
	})
	if s.outcome.GetDigest() != nil {
		t.Error("a result commits that only its maker has measured")
	}
}

func TestAnOnlyHoldersDigestMustBeThatOfItsSecondComputation(t *testing.T) {
	s := newScript(t, fastLink)
	s.play(time.Second, waiting)
	s.play(scriptedHardEnd, func(seat int) *pb.Progress {
		p := s.holding(seat)
		p.Digest[31] = 1
		if p.DigestAgain = vector.Checksum(p.Digest); s.round.Attempt() == 1 {
			p.Digest[31] = 2
		}
		return p
	})
	if digest := s.outcome.GetDigest(); digest == nil || digest[31] != 1 {
		t.Errorf("the outcome is %v", s.outcome)
	}
}
