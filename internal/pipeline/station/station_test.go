package station_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A seated member has acknowledged a plan for a step.
type seated struct{ plan, step uint64 }

func (s seated) Schedule() *allreduce.Schedule {
	return &allreduce.Schedule{Schedule: &pb.Schedule{Plan: s.plan, Step: s.step}}
}

func (s seated) IsPast(step uint64) bool { return step < s.step }

func TestNoFrameLeavesUnderAnOlderPlanThanThePeerHasAcknowledged(t *testing.T) {
	v := newVictim(0)
	v.Letters()
	next := proto.CloneOf(v.Course())
	next.Plan, next.Step, next.Ahead, next.Provisional = 2, 2, true, true
	v.Steer(v.now.Add(time.Second), &pb.Order{NextCourse: next}, seated{plan: 2, step: 1})
	letters := v.Letters()
	if len(letters) == 0 {
		t.Error("the new course's neighbour is not greeted")
	}
	for _, letter := range letters {
		if f := letter.Frame; f.Plan != 2 {
			t.Errorf("a frame of step %d leaves under plan %d", f.Step, f.Plan)
		}
	}
}
