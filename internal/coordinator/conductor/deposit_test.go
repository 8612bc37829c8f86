package conductor

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// playBeside plays step 21 beside an archive whose copy is of some step. It returns how long the round took, and whether
// the archive had the result by then.
func playBeside(t *testing.T, members int, copied uint64, answer func(since time.Duration, report *pb.ArchiveReport, offer *pb.Snapshot) bool) (time.Duration, bool) {
	s := newScript(t, slices.Repeat([]float32{fastLink}, members)...)
	s.config.LastReceipts = []*pb.Receipt{{Step: 20, Deposited: true}}
	s.takeOver()
	began := s.now
	for number := uint64(1); s.outcome == nil && s.now.Sub(began) < 3*scriptedDeadline; number++ {
		report := &pb.ArchiveReport{Stages: []*pb.Standing{{Spans: []*pb.Span{{ToStep: copied}}}}}
		if answer(s.now.Sub(began), report, s.offer().GetSnapshot()) {
			s.Hear(s.now, Arrival{ID: 99, Report: &pb.Report{Life: 1, Number: number, Archive: report}})
		}
		s.play(paceEvery, s.holding)
	}
	if len(s.outcome.GetMembers()) != members {
		t.Fatalf("the outcome is %v", s.outcome)
	}
	return s.now.Sub(began), s.outcome.Deposited
}

func TestASmallStagesCommitWaitsUntilTheArchiveHasItsResult(t *testing.T) {
	takes := func(long time.Duration) func(time.Duration, *pb.ArchiveReport, *pb.Snapshot) bool {
		return func(since time.Duration, report *pb.ArchiveReport, offer *pb.Snapshot) bool {
			if offer != nil && since >= long {
				report.Deposits = []*pb.Snapshot{offer}
			}
			return true
		}
	}
	for members := 1; members <= 2; members++ {
		if _, has := playBeside(t, members, 20, takes(scriptedDeadline*3/4)); !has {
			t.Errorf("a step of %d commits before the archive has it", members)
		}
	}
	if _, has := playBeside(t, 1, 10, takes(scriptedDeadline*5/4)); !has {
		t.Error("a step commits to one disk, though an archive that was behind would have had it in time")
	}
	startsLate := func(since time.Duration, report *pb.ArchiveReport, offer *pb.Snapshot) bool {
		if since < scriptedDeadline {
			report.Stages[0] = &pb.Standing{Fetching: &pb.Snapshot{Step: 20}}
		}
		return takes(scriptedDeadline)(since, report, offer)
	}
	if _, has := playBeside(t, 1, 20, startsLate); !has {
		t.Error("a step commits to one disk while an archive fetches its first state")
	}
	isHeardLate := func(since time.Duration, report *pb.ArchiveReport, offer *pb.Snapshot) bool {
		return since >= 2*time.Second && takes(0)(since, report, offer)
	}
	if _, has := playBeside(t, 1, 20, isHeardLate); !has {
		t.Error("a new leader commits to one disk before the archive has found it")
	}
	never := takes(time.Hour)
	if took, _ := playBeside(t, 1, 20, never); took > scriptedDeadline*3/2+5*time.Second {
		t.Errorf("a lone member waits %v", took)
	}
	if took, _ := playBeside(t, 2, 20, never); took > scriptedDeadline+2*time.Second {
		t.Errorf("two members wait %v", took)
	}
	for _, c := range [][2]int{{4, 20}, {3, 20}, {2, 10}} {
		if took, _ := playBeside(t, c[0], uint64(c[1]), never); took > scriptedDeadline/2 {
			t.Errorf("%d members wait %v for an archive at step %d", c[0], took, c[1])
		}
	}
}

func TestNoCommitWaitsForAnArchiveThatCannotTakeItsResult(t *testing.T) {
	for name, spoil := range map[string]func(*pb.ArchiveReport){
		"has no copy":     func(r *pb.ArchiveReport) { r.Stages[0].Spans = nil },
		"lacks a result":  func(r *pb.ArchiveReport) { r.Stages[0].Lacking, r.Stages[0].Spans[0].ToStep = true, 19 },
		"cannot write":    func(r *pb.ArchiveReport) { r.Trouble = &pb.DiskTrouble{WriteError: "full"} },
		"gets no chunk":   func(r *pb.ArchiveReport) { r.FailingDeposits = []uint32{0} },
		"has gone silent": nil,
	} {
		took, _ := playBeside(t, 1, 20, func(since time.Duration, report *pb.ArchiveReport, _ *pb.Snapshot) bool {
			if spoil != nil {
				spoil(report)
			}
			return spoil != nil || since == 0
		})
		if took > 4*time.Second {
			t.Errorf("it waits %v for one that %s", took, name)
		}
	}
}

func TestALoneMemberWaitsForAnArchiveThatIsReadingItsDisk(t *testing.T) {
	_, has := playBeside(t, 1, 20, func(since time.Duration, report *pb.ArchiveReport, offer *pb.Snapshot) bool {
		if since < scriptedDeadline {
			report.Stages = nil
		} else if offer != nil {
			report.Deposits = []*pb.Snapshot{offer}
		}
		return true
	})
	if !has {
		t.Error("a step commits to one disk, though the archive would have had it in time")
	}
}

// Its disk hangs in a sync, so it goes on reporting, and knows of no trouble.
func TestAnArchiveThatHangsHoldsUpOneStepOnly(t *testing.T) {
	s := newScript(t, fastLink)
	s.config.LastReceipts = []*pb.Receipt{{Step: 20}}
	s.takeOver()
	var number, workDone uint64
	waits := func() bool {
		began := s.now
		for s.outcome = nil; s.outcome == nil && s.now.Sub(began) < 3*scriptedDeadline; s.play(paceEvery, s.holding) {
			number++
			report := &pb.ArchiveReport{Stages: []*pb.Standing{{Spans: []*pb.Span{{ToStep: 20}}}}, WorkDone: workDone}
			s.Hear(s.now, Arrival{ID: 99, Report: &pb.Report{Life: 1, Number: number, Archive: report}})
		}
		if len(s.outcome.GetMembers()) != 1 {
			t.Fatalf("the outcome is %v", s.outcome)
		}
		s.Stored(s.now, s.outcome)
		s.Resume(s.now)
		s.peers[0].handedInAt = time.Time{}
		return s.now.Sub(began) > scriptedDeadline/2
	}
	if !waits() || waits() || waits() {
		t.Error("not only the first step waits")
	}
	if workDone++; !waits() {
		t.Error("no step waits for it once it gets on again")
	}
}

// It always seems to get on, and never has the result.
func TestNoArchiveCanMakeAStepAbort(t *testing.T) {
	for members, longest := range map[int]time.Duration{1: scriptedDeadline*3/2 + 4*time.Second, 2: scriptedDeadline + 2*time.Second, 3: time.Second} {
		s := newScript(t, slices.Repeat([]float32{fastLink}, members)...)
		s.config.LastReceipts = []*pb.Receipt{{Step: 20}}
		s.takeOver()
		var number uint64
		for range 4 {
			began := s.now
			for s.outcome = nil; s.outcome == nil && s.now.Sub(began) < 3*scriptedDeadline; s.play(paceEvery, s.holding) {
				number++
				report := &pb.ArchiveReport{Stages: []*pb.Standing{{Spans: []*pb.Span{{ToStep: s.last.Step}}}}, WorkDone: number}
				s.Hear(s.now, Arrival{ID: 99, Report: &pb.Report{Life: 1, Number: number, Archive: report}})
			}
			if len(s.outcome.GetMembers()) != members || s.now.Sub(began) > longest {
				t.Fatalf("with %d members, the outcome after %v is %v", members, s.now.Sub(began), s.outcome)
			}
			s.Stored(s.now, s.outcome)
			s.Resume(s.now)
			for i := range s.peers {
				s.peers[i].handedInAt = time.Time{}
			}
		}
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

// It always seems to get on, and never has the result.
func TestNoArchiveHoldsALoneMemberPastTheDeadline(t *testing.T) {
	testkit.KnownBug(t, "lone-member-waits-past-the-deadline", "it waits for the archive past the deadline")
	took, _ := playBeside(t, 1, 20, func(since time.Duration, report *pb.ArchiveReport, _ *pb.Snapshot) bool {
		report.WorkDone = uint64(since)
		return true
	})
	if took > scriptedDeadline+2*time.Second {
		t.Error("it waits for the archive past the deadline:", took)
	}
}

// An archive names no stages until a conductor has answered it, which none does before there is a recipe.
func TestTwoMembersWaitForAnArchiveThatANewConductorHasYetToAdvise(t *testing.T) {
	advisedAfter := func(long time.Duration) func(time.Duration, *pb.ArchiveReport, *pb.Snapshot) bool {
		return func(since time.Duration, report *pb.ArchiveReport, offer *pb.Snapshot) bool {
			if since < long {
				report.Stages = nil
			} else if offer != nil {
				report.Deposits = []*pb.Snapshot{offer}
			}
			return true
		}
	}
	if _, has := playBeside(t, 2, 20, advisedAfter(2*time.Second)); !has {
		t.Error("a step commits to two disks, though the archive would have had it in a moment")
	}
	if took, _ := playBeside(t, 2, 20, advisedAfter(time.Hour)); took > 4*time.Second {
		t.Errorf("they wait %v for one that goes on reading its disk", took)
	}
}

func TestALoneMemberWaitsAMomentForAnArchiveThatNoReceiptShows(t *testing.T) {
	for _, hasArchive := range []bool{true, false} {
		s := newScript(t, fastLink)
		s.config.LastReceipts, s.peers[0].standing = []*pb.Receipt{{Step: 20}}, &pb.Standing{Trainer: &pb.Position{Step: 20}, KnowsArchive: true}
		s.takeOver()
		began := s.now
		for number := uint64(1); s.outcome == nil && s.now.Sub(began) < 4*time.Second; number++ {
			if offer := s.offer().GetSnapshot(); hasArchive && offer != nil && s.now.Sub(began) >= 2*time.Second {
				report := &pb.ArchiveReport{Stages: []*pb.Standing{{Spans: []*pb.Span{{ToStep: 20}}}}, Deposits: []*pb.Snapshot{offer}}
				s.Hear(s.now, Arrival{ID: 99, Report: &pb.Report{Life: 1, Number: number, Archive: report}})
			}
			s.play(paceEvery, s.holding)
		}
		if len(s.outcome.GetMembers()) != 1 || s.outcome.Deposited != hasArchive {
			t.Errorf("that there is an archive is %v, and the outcome is %v", hasArchive, s.outcome)
		}
	}
}

// Its link is full of its other fetches, so it takes one that has had no chunk for some seconds for stuck.
func TestALoneMemberWaitsForAnArchiveWhoseFetchIsQueuedBehindItsOthers(t *testing.T) {
	for name, stall := range map[string]func(*pb.ArchiveReport){
		"the deposit":       func(r *pb.ArchiveReport) { r.FailingDeposits = []uint32{0} },
		"the result before": func(r *pb.ArchiveReport) { r.Stages[0].Lacking, r.Stages[0].Spans[0].ToStep = true, 19 },
	} {
		play := func(busyFor, hasAfter time.Duration) (time.Duration, bool) {
			return playBeside(t, 1, 20, func(since time.Duration, report *pb.ArchiveReport, offer *pb.Snapshot) bool {
				if report.WorkDone = 1 + uint64(min(since, busyFor)/time.Second); since < hasAfter {
					stall(report)
				} else if offer != nil {
					report.Deposits = []*pb.Snapshot{offer}
				}
				return true
			})
		}
		if took, has := play(scriptedDeadline, scriptedDeadline); !has {
			t.Errorf("a step commits to one disk after %v, while %s waits its turn", took, name)
		}
		if took, _ := play(0, time.Hour); took > 4*time.Second {
			t.Errorf("it waits %v for %s, though nothing arrives", took, name)
		}
	}
}
