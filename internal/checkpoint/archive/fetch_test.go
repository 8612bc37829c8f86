package archive

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestACopyGoesPastAnAbortButNotPastTheRollbackThatUndoesIt(t *testing.T) {
	for toStep, want := range map[uint64]uint64{3: 4, 0: 3} {
		s := &stage{
			advice: &pb.ArchiveAdvice{Advice: &pb.Advice{Goal: &pb.Position{Step: 4}}}, items: []*Item{{Snapshot: &pb.Snapshot{Step: 3}}}, reached: 3,
			receipt: &pb.Receipt{Step: 4, Aborted: "lost", Rollbacks: []*pb.Rollback{{ToStep: toStep, AtStep: 4}}},
		}
		if s.advance(); s.reached != want {
			t.Errorf("after a rollback to step %d that its advice lacks, it has reached step %d", toStep, s.reached)
		}
	}
}

func TestARestIsNotTakenForTheLengthOfAStep(t *testing.T) {
	for rests, gaps := range map[bool][]time.Duration{true: {time.Second, time.Hour}, false: {time.Second, time.Minute, time.Minute}} {
		p, now := pulse{}, time.Unix(1e9, 0)
		p.beat(now)
		for _, gap := range gaps {
			now = now.Add(gap)
			p.beat(now)
		}
		if p.rests(now.Add(4*time.Second)) != rests {
			t.Errorf("4 s after steps of %v, resting is not %v", gaps, rests)
		}
	}
}

func TestACopyThatIsBehindSkipsNoStepOfABackupThatItCanStillGet(t *testing.T) {
	backup := &pb.Span{FromStep: 29, ToStep: 30}
	for _, advice := range []*pb.ArchiveAdvice{{BackedUp: backup}, {BackingUp: []*pb.Span{{FromStep: 3, ToStep: 3}, backup}}} {
		s := &stage{advice: advice, items: []*Item{{Snapshot: &pb.Snapshot{Step: 16}}}, reached: 20}
		skips := func(step uint64) bool { return s.skipsBackup(&pb.Snapshot{Step: step}) }
		if skips(29) || !skips(30) || !skips(90) {
			t.Errorf("with %v, it goes past the backup's steps, or takes no state before them", advice)
		}
		if s.stuck = true; skips(90) {
			t.Error("it waits for results that nobody gives")
		}
		if s.stuck, s.reached = false, 30; skips(90) {
			t.Error("it waits though it has the backup's steps")
		}
	}
}
