package conductor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/keepers"
	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/pb"
)

func inProduction(s *script) *script {
	s.config.Settings.Terms = pb.Terms_TERMS_PRODUCTION
	return s
}

func (s *script) expectWait(cure string) {
	s.Helper()
	if shown := s.Glance(s.now).Stages[0].Awaits; s.outcome != nil || !strings.Contains(shown, cure) {
		s.Fatalf("the outcome is %v, and the organiser is told %q", s.outcome, shown)
	}
}

func TestNoStepOfAProductionRunCommitsToOneDisk(t *testing.T) {
	for name, spoil := range map[string]func(*script) func(int) *pb.Progress{
		"the others are dead": func(s *script) func(int) *pb.Progress {
			s.peers[0].sketch = sketchOf(1)
			s.peers[1].dead, s.peers[2].dead = true, true
			return s.holding
		},
		"their disks are full": func(s *script) func(int) *pb.Progress {
			return func(i int) *pb.Progress {
				p := s.holding(i)
				p.OnDisk, p.DiskFailed = i == 0, i > 0
				return p
			}
		},
	} {
		for _, isProduction := range []bool{false, true} {
			s := newScript(t, fastLink, fastLink, fastLink)
			if isProduction {
				inProduction(s)
			}
			if s.play(2*scriptedHardEnd, spoil(s)); s.hasMember(0) == isProduction {
				t.Errorf("%s, it is in production: %v, and the outcome is %v", name, isProduction, s.outcome)
			}
		}
	}
}

func TestARoundThatLosesItsSecondDiskSaysWhyItWaits(t *testing.T) {
	s := inProduction(newScript(t, fastLink, fastLink))
	s.peers[0].sketch = sketchOf(1)
	s.play(time.Second, func(i int) *pb.Progress {
		p := s.holding(i)
		p.OnDisk = false
		return p
	})
	s.peers[1].dead = true
	s.play(10*time.Second, s.holding)
	s.expectWait("add a volunteer")
}

func TestAPeerWhoseInputIsAbsurdIsStillTheSecondDisk(t *testing.T) {
	s := inProduction(newScript(t, fastLink, fastLink))
	s.peers[0].norm, s.peers[1].norm = 1, 1
	s.play(scriptedDeadline, s.holding)
	s.nextStep()
	s.peers[0].handedInAt, s.peers[1].handedInAt, s.peers[1].norm = s.now, s.now, 1e8
	if s.play(scriptedDeadline/2, s.holding); len(s.outcome.GetMembers()) != 1 || !s.outcome.DropOf(2).GetOnDisk() {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestTwoMembersNeedNoArchive(t *testing.T) {
	s := inProduction(newScript(t, fastLink, fastLink))
	if s.play(scriptedDeadline, s.holding); len(s.outcome.GetMembers()) != 2 {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAnArchivesGoodbyeLetsNoLoneMemberGoOn(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		s := withArchive(inProduction(newScript(t, fastLink)))
		if s.spoil = func(r *pb.Report) { r.Leaving = true }; isRevoked {
			s.Revoke(archiveID)
		}
		s.compute(2 * time.Second)
		s.spoil = silent
		if s.takeOver(); isRevoked {
			s.Revoke(archiveID)
		}
		s.play(2*scriptedHardEnd, s.holding)
		s.expectWait("add a volunteer, or start an archive")
		s.spoil = nil
		if s.play(3*time.Second, s.holding); s.outcome.GetDeposited() == isRevoked {
			t.Errorf("it is revoked: %v, and once it is back the outcome is %v", isRevoked, s.outcome)
		}
	}
}

func TestAnArchiveThatLeavesAmidALoneMembersRoundAbortsIt(t *testing.T) {
	s := withArchive(inProduction(newScript(t, fastLink)))
	s.play(time.Second, waiting)
	s.spoil = func(r *pb.Report) { r.Leaving = true }
	if s.play(scriptedHardEnd, s.holding); !strings.Contains(s.outcome.GetAborted(), "a production run needs two") {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestALoneMembersWrongDigestIsNotCommitted(t *testing.T) {
	s := withArchive(inProduction(newScript(t, fastLink)))
	s.spoil = func(r *pb.Report) { // an archive has only what it has hashed
		r.Archive.Deposits = []*pb.Snapshot{{Step: s.step, Digest: slices.Clone(s.holding(0).Digest)}}
	}
	if s.play(scriptedHardEnd, s.disputing(0, func(p *pb.Progress) { p.Digest[0]++ })); s.outcome.GetAborted() == "" {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

// seatNewcomers has a plan stored that adds so many peers from the step after the open one.
func (s *script) seatNewcomers(count int) {
	placed := plans.Placement(s.plan)
	placed.Stages[0][0] = slices.Clone(placed.Stages[0][0])
	for range count {
		s.peers = append(s.peers, &scriptedPeer{address: "open:7400", hello: &pb.Hello{Estimate: s.peers[0].hello.Estimate}})
		placed.Stages[0][0] = append(placed.Stages[0][0], uint64(len(s.peers)))
	}
	s.play(time.Second, waiting)
	s.plans.Propose(placed, s.settings, nil, []plans.Front{{Step: s.step, Unbegun: s.step + 1}}, nil)
	s.PlanStored(s.now)
}

func TestAWaitingStepIsGivenUpOnceALaterPlanWouldEndTheWait(t *testing.T) {
	for name, c := range map[string]struct {
		members, newcomers     int
		hasSilentArchive, ends bool
	}{
		"a second disk":                     {members: 1, newcomers: 1, ends: true},
		"a third, while the archive is off": {members: 2, newcomers: 1, hasSilentArchive: true, ends: true},
		"too few to do without the archive": {members: 1, newcomers: 1, hasSilentArchive: true},
	} {
		s := withArchive(inProduction(newScript(t, slices.Repeat([]float32{fastLink}, c.members)...)))
		if s.spoil = silent; !c.hasSilentArchive {
			s.Revoke(archiveID)
		}
		s.compute(10 * time.Second)
		s.seatNewcomers(c.newcomers)
		if s.play(scriptedHardEnd, s.holding); strings.Contains(s.outcome.GetAborted(), "skips to step 22") != c.ends || s.hasMember(0) {
			t.Errorf("%s: the outcome is %v", name, s.outcome)
		}
	}
}

func TestAShortWaitCostsNoStep(t *testing.T) {
	s := withArchive(inProduction(newScript(t, fastLink)))
	s.spoil = archiveTroubles["cannot write"]
	s.compute(time.Second)
	s.seatNewcomers(2)
	s.play(time.Second, s.holding)
	s.expectWait("cannot write")
	s.spoil = nil
	if s.play(scriptedDeadline, s.holding); !s.hasMember(0) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestMembersThatSendNoStateCannotOutrunTheirStagesState(t *testing.T) {
	for withState := range 3 {
		s := inProduction(newScript(t, fastLink, fastLink, fastLink))
		s.config.LastReceipts = []*pb.Receipt{{Step: 20, Stateful: true}}
		for _, p := range s.peers[:withState] {
			p.standing = &pb.Standing{Computes: true, Trainer: &pb.Position{Step: 20}}
		}
		s.takeOver()
		(&archivedScript{script: s, spoil: silent}).compute(2 * time.Second)
		if s.play(2*scriptedHardEnd, s.holding); withState < 2 {
			s.expectWait("sends none")
		} else if len(s.outcome.GetMembers()) != 3 {
			t.Errorf("two of three send a state, and the outcome is %v", s.outcome)
		}
	}
}

func TestARoundThatHasLostItsArchiveIsGivenUpOnceALaterPlanCanDoWithout(t *testing.T) {
	for name, c := range map[string]struct {
		newcomers int
		away      time.Duration
		isAborted bool
	}{
		"a third is coming": {1, scriptedDeadline * 3 / 4, true},
		"nobody is coming":  {0, scriptedDeadline * 3 / 4, false},
		"it is soon back":   {1, keepers.SilentAfter, false},
	} {
		s := withArchive(inProduction(newScript(t, fastLink, fastLink)))
		s.play(time.Second, waiting)
		s.seatNewcomers(c.newcomers)
		s.spoil = silent
		s.play(c.away, s.holding)
		s.spoil = nil
		if s.play(scriptedDeadline, s.holding); s.outcome == nil || s.hasMember(0) == c.isAborted {
			t.Errorf("%s: the outcome is %v", name, s.outcome)
		}
	}
}
