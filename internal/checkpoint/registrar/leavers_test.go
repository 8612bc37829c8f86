package registrar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/registrar"
	"github.com/commonweal/swarmweave/internal/pb"
)

// loneLeaver has the only member of the first stage part after step 5, with nobody beside it.
func loneLeaver(t *testing.T, members ...int) (s *swarm, leaver *peer) {
	s = newSwarm(t, members...)
	s.train(5)
	s.pass(10 * time.Second)
	leaver = s.peers[0]
	leaver.Parting, leaver.Computes, leaver.Spans = true, false, []*pb.Span{{ToStep: 5}}
	s.wantNeeded(false, "nobody could take its files")
	return s, leaver
}

func (s *swarm) wantNeeded(isNeeded bool, when string) {
	s.Helper()
	if s.pass(beat); s.Needs(1) != isNeeded {
		s.Errorf("%s, and that it must stay is %v", when, !isNeeded)
	}
}

func TestALeaverStaysUntilAJoinerHasSyncedItsSteps(t *testing.T) {
	s, leaver := loneLeaver(t, 1)
	joiner := s.join(0)
	joiner.lazy, joiner.CannotReplay, joiner.Trainer.Step = true, true, 2
	joiner.Saved, joiner.Spans = leaver.Saved, []*pb.Span{{ToStep: 2}}
	s.wantNeeded(true, "a joiner is three steps behind")
	joiner.Stuck = true
	s.wantNeeded(true, "that joiner's fetch is stuck")
	joiner.Stuck, joiner.Spans = false, []*pb.Span{{ToStep: 5, UnsyncedStep: 5}}
	s.wantNeeded(true, "it has yet to sync the last")
	joiner.Spans[0].UnsyncedStep = 0
	s.wantNeeded(false, "it has all")
}

func TestALeaverWithOnlyResultsStaysUntilAnHeirThatIsHeldUpHasThem(t *testing.T) {
	s, leaver := loneLeaver(t, 1)
	leaver.Saved, leaver.Saves, leaver.Spans, leaver.Results = nil, nil, nil, []*pb.Standing_Result{{Step: 3, ShortDigest: 7}}
	heir := s.join(0)
	heir.lazy, heir.CannotReplay, heir.Trainer.Step, heir.Lacking = true, true, 0, true
	s.wantNeeded(true, "the heir is only now told to ask other stages' peers")
	s.pass(time.Minute)
	s.wantNeeded(true, "it has been held up for long")
	heir.Results = []*pb.Standing_Result{{Step: 3, ShortDigest: 8}}
	s.wantNeeded(true, "it has another stage's result of that step")
	heir.Results = leaver.Results
	s.wantNeeded(false, "it lacks only what the leaver lacks too")
}

func TestALeaverStaysForAnHeirThatCannotSpeakForItself(t *testing.T) {
	s, leaver := loneLeaver(t, 1)
	s.view.Incomplete = true
	s.wantNeeded(true, "an archive is reading its folder")
	silent := &registrar.Peer{Standing: &pb.Standing{Saved: leaver.Saved, Spans: []*pb.Span{{ToStep: 3}}}, Archive: true}
	s.view = registrar.View{Absent: []*registrar.Peer{silent}}
	s.wantNeeded(true, "an archive that is behind is silent")
	silent.Spans = leaver.Spans
	s.wantNeeded(false, "it had all before it fell silent")
}

func TestAStagesLastHolderStaysForWhoeverAPlanWillMoveThere(t *testing.T) {
	s, _ := loneLeaver(t, 1, 2)
	s.view.Staying = []int{1, 1}
	s.wantNeeded(true, "the other stage has two")
	s.view.Staying = []int{0}
	s.wantNeeded(true, "a newcomer whose trainer is starting has been put there")
	s.view.Staying = []int{1}
	s.wantNeeded(false, "it can spare nobody")
}

func TestALeaverThatWasJustMovedStaysForItsOldStage(t *testing.T) {
	s, leaver := loneLeaver(t, 1, 2)
	for _, p := range s.peers[1:] {
		p.Spans = []*pb.Span{{Stage: 1, ToStep: 5}}
	}
	leaver.Stage, leaver.Trainer, leaver.Spans, leaver.Saves = 1, nil, nil, nil
	s.wantNeeded(false, "its old stage has nobody")
	s.join(0).Standing = &pb.Standing{}
	s.wantNeeded(true, "its successor there has nothing yet")
}

func TestALeaverStaysUntilOthersHaveTheResultsThatAreHeldBackForAnArchive(t *testing.T) {
	s, _ := awayArchive(t)
	s.pass(10 * time.Second)
	s.peers[0].Parting = true
	s.wantNeeded(false, "it has none")
	s.peers[0].HeldBack = &pb.Span{FromStep: 16, ToStep: 64}
	s.wantNeeded(true, "it alone has them")
	for _, p := range s.peers[1:3] {
		p.HeldBack = s.advice(p).HeldBack
	}
	s.wantNeeded(false, "the custodians have done as they were advised")
}

func TestALeaverThatHasJustRestartedStaysForResultsThatNoSpanShowsYet(t *testing.T) {
	s, leaver := loneLeaver(t, 1)
	s.join(0).Standing, leaver.Standing = &pb.Standing{}, &pb.Standing{Parting: true}
	s.wantNeeded(false, "its disk is empty")
	leaver.Results = []*pb.Standing_Result{{Step: 5}}
	s.wantNeeded(true, "it has results")
}

func TestALeaverStaysUntilOthersHaveTheCheckpointOnWhichAnEditionBegan(t *testing.T) {
	s := newSwarm(t, 4)
	s.train(20)
	boundary := slices.Clone(s.peers[0].Saved)
	s.controls = &pb.Controls{Boundaries: []uint64{16}}
	s.train(60)
	s.pass(time.Minute)
	for _, p := range s.peers {
		p.Saved = slices.DeleteFunc(p.Saved, func(file *pb.Snapshot) bool { return file.Step == 16 })
	}
	s.peers[0].Parting, s.peers[0].Computes = true, false
	s.wantNeeded(false, "it lacks that file too")
	s.peers[0].Saved = append(s.peers[0].Saved, boundary...)
	s.wantNeeded(true, "it alone has it")
	for _, p := range s.peers[1:3] {
		p.Saved = append(p.Saved, boundary...)
	}
	s.wantNeeded(false, "two others have taken it")
}

func TestALeaverThatWasMovedWithOnlyResultsStaysForItsOldStagesArchive(t *testing.T) {
	s, leaver := loneLeaver(t, 1, 2)
	for _, p := range s.peers[1:] {
		p.Spans = []*pb.Span{{Stage: 1, ToStep: 5}}
	}
	leaver.Stage, leaver.Standing = 1, &pb.Standing{Parting: true, Results: []*pb.Standing_Result{{Step: 5, ShortDigest: 7}}}
	archive := s.archive(false)
	archive.Standing = &pb.Standing{Lacking: true, Spans: []*pb.Span{{ToStep: 4}}}
	s.wantNeeded(true, "the archive lacks its result")
	archive.Standing = &pb.Standing{Spans: []*pb.Span{{ToStep: 5}}}
	s.wantNeeded(false, "it has taken that")
}

func TestALeaverDoesNotWaitForAnArchivesReplay(t *testing.T) {
	s := newSwarm(t, 5)
	s.archive(true).mute = true
	s.train(16)
	leaver := s.peers[0]
	leaver.Parting, leaver.Computes = true, false
	for _, p := range s.peers[1:] {
		p.Spans = []*pb.Span{{ToStep: 16}}
	}
	s.train(2)
	s.wantNeeded(false, "four stay, and the archive computes the step again")
}

func TestASilentArchivesLastWordDoesNotStandInForANewcomer(t *testing.T) {
	s, leaver := loneLeaver(t, 1, 2)
	s.view.Absent = []*registrar.Peer{{Standing: &pb.Standing{Saved: leaver.Saved, Spans: leaver.Spans}, Archive: true}}
	s.wantNeeded(false, "nobody else could take its files")
	s.view.Staying = []int{1, 1}
	s.wantNeeded(true, "a plan will move one of the other stage there")
}
