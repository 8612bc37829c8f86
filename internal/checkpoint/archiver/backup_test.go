package archiver_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestTheWayToABackupOfALoneMembersStepBeginsWithASettledCheckpoint(t *testing.T) {
	r := newRig(t, 1)
	r.advice[0].BackedUp = &pb.Span{FromStep: 4, ToStep: 5}
	r.name(2, true)
	r.name(4, false)
	r.nameEach(6, 10, 2)
	r.wantResults(3, 4, 5, 9, 10)
}

func TestAnArchiveSaysIfDamageHasCostItABackupsState(t *testing.T) {
	for step, lacks := range map[uint64]bool{2: true, 4: false} {
		r := newRig(t, 1)
		r.advice[0].BackedUp = &pb.Span{FromStep: 2, ToStep: 3}
		r.nameEach(2, 4, 2)
		lost, trouble := r.Stage(0).Shelf.States()[step/2-1], &pb.DiskTrouble{}
		r.Stage(0).Shelf.Drop(lost)
		if r.Assess(trouble, []*pb.Snapshot{lost.Snapshot}, nil); trouble.LacksBackup != lacks {
			t.Errorf("without the state of step %d it reports %v", step, trouble)
		}
	}
}

func TestAnArchiveClaimsNoStepWhoseResultIsNotSynced(t *testing.T) {
	r := newRig(t, 1)
	r.name(1, true)
	r.commit(3)
	r.Stage(0).Shelf.Results()[2].Result().OnDisk = false
	if spans := r.Report(r.now).Stages[0].Spans; len(spans) != 1 || spans[0].ToStep != 2 {
		t.Errorf("it reports %v", spans)
	}
}

func TestTheWaysToTheLastTwoBackupsStayAndAreReported(t *testing.T) {
	r := newRig(t, 1)
	r.budget = 0
	r.advice[0].BackedUpBefore, r.advice[0].BackedUp = &pb.Span{FromStep: 2, ToStep: 3}, &pb.Span{FromStep: 6, ToStep: 7}
	r.nameEach(2, 16, 2)
	r.wantStates(2, 6, 14, 16)
	if spans := r.Report(r.now).Stages[0].Spans; spans[0].ToStep != 3 || spans[1].ToStep != 7 {
		t.Errorf("a backup that is slow is shown %v", spans)
	}
}

func TestAnOlderReleasesBackupKeepsThatReleasesFilesBesideACheckpointOfItsStep(t *testing.T) {
	r := newRig(t, 1)
	r.budget = 0
	r.Inherit(filled(0, 2, 2))
	r.advice[0].BackedUp, r.advice[0].InheritedStep = &pb.Span{FromStep: 4, ToStep: 4}, 4
	r.nameEach(4, 10, 2)
	r.wantStates(2, 4, 8, 10)
	r.wantResults(3, 4, 9, 10)
}

func TestAnOlderReleasesFilesStayForABackupThatItNeverPinned(t *testing.T) {
	r := newRig(t, 1)
	r.budget, r.advice[0].InheritedStep = 0, 5
	r.Inherit(filled(0, 1, 1))
	r.Inherit(filled(0, 3, 3))
	r.nameEach(6, 12, 2)
	r.wantStates(1, 3, 10, 12)
	r.wantResults(2, 3, 4, 5, 11, 12)
	r.advice[0].BackedUp = &pb.Span{FromStep: 12, ToStep: 12}
	r.tick()
	r.wantStates(1, 3, 10, 12)
	r.advice[0].BackedUpBefore, r.advice[0].BackedUp = r.advice[0].BackedUp, &pb.Span{FromStep: 14, ToStep: 14}
	r.name(14, true)
	r.wantStates(12, 14)
	r.wantResults(13, 14)
}
