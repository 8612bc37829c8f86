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
