package conductor

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

const archiveID = 99

// An archivedScript plays the steps after 20 beside an archive that is level, and takes each offer at once.
type archivedScript struct {
	*script
	reports uint64
	// spoil changes each of its reports. One without an ArchiveReport is not sent.
	spoil func(*pb.Report)
}

// newArchivedScript has heard the archive before any hand-in.
func newArchivedScript(t *testing.T, members int) *archivedScript {
	return withArchive(newScript(t, slices.Repeat([]float32{fastLink}, members)...))
}

func withArchive(plain *script) *archivedScript {
	s := &archivedScript{script: plain}
	for _, p := range s.peers { // as all have whose trainers send a state
		p.standing = cmp.Or(p.standing, &pb.Standing{})
	}
	s.config.LastReceipts = nil
	for stage := range s.settings.Stages {
		s.config.LastReceipts = append(s.config.LastReceipts, &pb.Receipt{Stage: stage, Step: 20, Stateful: true})
	}
	s.takeOver()
	s.compute(2 * time.Second)
	return s
}

// compute is a time without hand-ins.
func (s *archivedScript) compute(span time.Duration) {
	for _, p := range s.peers {
		p.idle = true
	}
	s.play(span, waiting)
	for _, p := range s.peers {
		p.idle, p.handedInAt = false, time.Time{}
	}
}

func (s *archivedScript) play(span time.Duration, progress func(int) *pb.Progress) {
	for end := s.now.Add(span); s.now.Before(end) && s.outcome == nil; s.script.play(paceEvery, progress) {
		s.reports++
		report := &pb.Report{Life: 1, Number: s.reports, Archive: &pb.ArchiveReport{Stages: []*pb.Standing{{Spans: []*pb.Span{{ToStep: s.last.Step}}}}}}
		if offer := s.offer(); offer != nil {
			report.Archive.Deposits = []*pb.Snapshot{offer.Snapshot}
		}
		if s.spoil != nil {
			report.Archive.Deposits = nil
			s.spoil(report)
		}
		if report.Archive != nil {
			s.Hear(s.now, Arrival{ID: archiveID, Report: report})
		}
	}
}

func silent(r *pb.Report) { r.Archive = nil }

var archiveTroubles = map[string]func(*pb.Report){
	"does not answer":           silent,
	"cannot write":              func(r *pb.Report) { r.Archive.Trouble = &pb.DiskTrouble{WriteError: "full"} },
	"is still reading its disk": func(r *pb.Report) { r.Archive.Stages = nil },
	"is still catching up":      func(r *pb.Report) { r.Archive.Stages[0].Spans[0].ToStep = 10 },
}

func TestASmallStageBeginsNoRoundUntilItsArchiveIsReady(t *testing.T) {
	for trouble, spoil := range archiveTroubles {
		for members := 1; members <= 2; members++ {
			s := newArchivedScript(t, members)
			s.spoil = spoil
			s.compute(5 * time.Second)
			s.play(2*scriptedHardEnd, s.holding)
			s.takeOver()
			if s.play(2*scriptedHardEnd, s.holding); s.outcome != nil {
				t.Fatalf("the archive %s, and the outcome is %v", trouble, s.outcome)
			}
			if shown := s.Glance(s.now).Stages[0].Awaits; !strings.Contains(shown, trouble) || !strings.Contains(shown, "swarmweave revoke 0000000000000063") {
				t.Errorf("the archive %s, and the organiser is told %q", trouble, shown)
			}
			s.spoil = nil
			if s.play(3*time.Second, s.holding); len(s.outcome.GetMembers()) != members || !s.outcome.Deposited || s.took > 3*time.Second {
				t.Errorf("once the archive is back, the outcome is %v", s.outcome)
			}
		}
	}
}

func TestContributionsThatHaveWaitedForTheArchiveCountOnceItIsBack(t *testing.T) {
	s := withArchive(newSwiftScript(t, 2))
	s.spoil = silent
	s.compute(5 * time.Second)
	if s.play(5*time.Second, s.holding); s.awaits == "" || len(s.listed) != 2 {
		t.Fatalf("the stage waits as %q, with the contributions %v", s.awaits, s.listed)
	}
	s.spoil = func(r *pb.Report) { // it is level in both stages
		r.Archive.Stages = append(r.Archive.Stages, r.Archive.Stages[0])
		for _, stage := range s.stages {
			if offer := stage.offer(); offer != nil {
				r.Archive.Deposits = append(r.Archive.Deposits, offer.Snapshot)
			}
		}
	}
	for end := s.now.Add(scriptedHardEnd); s.receipts == nil && s.now.Before(end); s.outcome = nil {
		s.play(paceEvery, s.holding)
	}
	if s.receipts == nil {
		t.Fatal("the step does not end")
	}
	s.outcome = s.receipts[0]
	s.checkWhole()
}

func TestASmallStageGoesOnWithoutAnArchiveThatHasLeftOrIsRevoked(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		s := newArchivedScript(t, 1)
		if s.spoil = func(r *pb.Report) { r.Leaving = true }; isRevoked {
			s.Revoke(archiveID)
		}
		s.compute(2 * time.Second)
		s.spoil = silent
		s.takeOver()
		if s.play(3*time.Second, s.holding); !s.hasMember(0) {
			t.Errorf("it is revoked: %v, and the outcome is %v", isRevoked, s.outcome)
		}
	}
}

func TestARoundWhoseArchiveFailsItAbortsAtTheDeadline(t *testing.T) {
	for trouble, spoil := range map[string]func(*pb.Report){
		"does not answer":        silent,
		"did not get it in time": func(*pb.Report) {},
		"cannot fetch it":        func(r *pb.Report) { r.Archive.FailingDeposits = []uint32{0} },
	} {
		for members := 1; members <= 3; members++ {
			s := newArchivedScript(t, members)
			s.play(time.Second, waiting)
			s.spoil = spoil
			s.play(scriptedDeadline, s.holding)
			if s.outcome == nil || strings.Contains(s.outcome.Aborted, trouble) != (members < 3) || s.hasMember(0) != (members == 3) {
				t.Errorf("the archive %s, and the outcome of %d members is %v", trouble, members, s.outcome)
			}
		}
	}
}

func TestASafeMemberOfThreeThatDiesStaysAndTheArchiveIsTheThirdDisk(t *testing.T) {
	s := newArchivedScript(t, 3)
	s.play(2*time.Second, s.keptBy())
	s.peers[2].dead = true
	if s.play(scriptedDeadline, s.holding); len(s.outcome.GetMembers()) != 3 || !s.outcome.Members[2].Unconfirmed || !s.outcome.Deposited {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAVerdictThatWaitsIsWithdrawnWhenTheArchiveOfItsDepositIsGone(t *testing.T) {
	s := withArchive(newPipelineScript(t, 1))
	if s.play(scriptedDeadline, s.holding); !s.outcome.GetDeposited() {
		t.Fatalf("the verdict is %v", s.outcome)
	}
	s.outcome = nil
	if s.play(2*scriptedHardEnd, s.holding); s.outcome != nil {
		t.Fatalf("beside a sound archive, there is a second verdict: %v", s.outcome)
	}
	s.spoil = silent
	if s.play(2*scriptedHardEnd, s.holding); !strings.Contains(s.outcome.GetAborted(), "the archive does not answer") {
		t.Errorf("once the archive is gone, the new verdict is %v", s.outcome)
	}
}

func TestTheFirstStepWaitsForAnArchiveThatIsConnectedAndHasYetToReport(t *testing.T) {
	s := newScript(t, fastLink)
	s.peers[0].standing = &pb.Standing{Trainer: &pb.Position{}, MakesFirst: true}
	s.ExpectArchive(archiveID)
	if s.play(2*scriptedHardEnd, s.holding); s.outcome != nil {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAnArchiveThatCanGetNoOlderResultStopsNoStage(t *testing.T) {
	s := newArchivedScript(t, 1)
	s.spoil = func(r *pb.Report) {
		r.Archive.Stages[0].Spans[0].ToStep, r.Archive.Stages[0].Lacking = 10, true
		r.Archive.Deposits = []*pb.Snapshot{s.offer().GetSnapshot()}
	}
	s.compute(time.Second)
	if s.play(3*time.Second, s.holding); !s.hasMember(0) || !s.outcome.Deposited {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

var firstWeights = &pb.Snapshot{Digest: []byte{1}, SizeBytes: 4}

// waitsForEmptyArchive plays the step after a receipt beside an archive without a copy. It returns whether that is still
// undecided near the deadline, and what the archive is given to begin with.
func waitsForEmptyArchive(t *testing.T, members int, last *pb.Receipt, standing *pb.Standing) (bool, *pb.Source) {
	s := newScript(t, slices.Repeat([]float32{fastLink}, members)...)
	for _, p := range s.peers {
		p.standing = standing
	}
	s.config.LastReceipts = []*pb.Receipt{last}
	s.takeOver()
	s.FirstWeights([]*pb.FirstWeights{{Snapshot: firstWeights}})
	for number, began := uint64(1), s.now; s.outcome == nil && s.now.Sub(began) < scriptedDeadline*3/4; number++ {
		s.Hear(s.now, Arrival{ID: 99, Report: &pb.Report{Life: 1, Number: number, Archive: &pb.ArchiveReport{Stages: []*pb.Standing{{}}}}})
		s.play(paceEvery, s.holding)
	}
	return s.outcome == nil, s.registrar.Advise(99, &pb.Standing{}, 0).Checkpoints[0].Source
}

func TestTheFirstStepOfASmallStageWaitsForAnArchiveThatIsGivenItsFirstWeights(t *testing.T) {
	other := &pb.Snapshot{Digest: []byte{2}, SizeBytes: 4}
	for members := 1; members <= 3; members++ {
		waits, given := waitsForEmptyArchive(t, members, nil, &pb.Standing{Trainer: &pb.Position{}, Saved: []*pb.Snapshot{other, firstWeights}})
		if waits != (members < 3) || given.Snapshot != firstWeights || len(given.Holders) != members {
			t.Errorf("that %d members wait is %v, and the archive is given %v", members, waits, given)
		}
	}
	if waits, _ := waitsForEmptyArchive(t, 1, nil, &pb.Standing{Trainer: &pb.Position{}, Saved: []*pb.Snapshot{other}}); waits {
		t.Error("it waits, though its member lacks the first weights")
	}
}

func TestNoStepWaitsLongForAnArchiveToTakeAStateThatItIsNotOffered(t *testing.T) {
	last := &pb.Receipt{Step: 3, Aborted: "so", AbortsBefore: 2, Sketched: true}
	if waits, _ := waitsForEmptyArchive(t, 1, last, &pb.Standing{Trainer: &pb.Position{Step: 3}, Saves: []*pb.Save{{Snapshot: &pb.Snapshot{Step: 2}}}}); waits {
		t.Error("it waits")
	}
}
