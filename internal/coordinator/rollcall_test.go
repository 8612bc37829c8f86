package coordinator

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

func TestWhenARollCallEnds(t *testing.T) {
	r := newRoll([]identity.ID{1, 2})
	want := func(passed time.Duration, wantOver, wantOverdue bool) {
		t.Helper()
		if over, overdue := r.look(passed); over != wantOver || overdue != wantOverdue {
			t.Errorf("it is over: %v, and overdue: %v", over, overdue)
		}
	}
	want(longestRollCall, false, false)
	want(time.Hour, false, true) // all are cut off, or gone
	r.hear(1)
	r.hear(3)
	want(longestRollCall, false, true)
	want(surveyEvery, true, true)

	r = newRoll([]identity.ID{1})
	r.hear(1)
	want(leastRollCall, false, false) // for those that it does not know
	want(surveyEvery, true, true)

	r = newRoll([]identity.ID{1, 2})
	r.isCopy = true
	r.hear(1)
	want(time.Hour, false, true)
	r.hear(2)
	want(surveyEvery, true, true)

	r = newRoll([]identity.ID{1, 2, 3, 4})
	r.isUnproved = true
	r.addStage([]identity.ID{1, 2, 3, 4}, nil)
	r.hear(1)
	r.hear(2)
	r.hear(5)
	want(time.Hour, false, true)
	r.hear(3)
	want(surveyEvery, true, true)

	r = newRoll([]identity.ID{1, 2, 3, 4, 5})
	r.isUnproved = true
	r.addStage([]identity.ID{1, 2}, nil)
	r.addStage([]identity.ID{3, 4, 5}, &pb.Receipt{Members: []*pb.Receipt_Member{{Id: 4}, {Id: 5, Weight: 1}}})
	for id := range identity.ID(5) {
		r.hear(id)
	}
	want(time.Hour, false, true) // the last may have committed alone
	r.isVouchedFor = true
	want(surveyEvery, true, true)

	r = newRoll(nil)
	want(leastRollCall, false, false)
	want(surveyEvery, true, true)
}

func TestARollCallWaitsForEveryArchiveUnlessMemoryOrTheOrganiserSpeaks(t *testing.T) {
	for name, c := range map[string]struct {
		happen func(*roll)
		isOver bool
	}{
		"nothing":              {func(*roll) {}, false},
		"a copy, with memory":  {func(r *roll) { r.isUnproved, r.isCopy = false, true }, false},
		"another peer calls":   {func(r *roll) { r.hear(2) }, false},
		"the archive calls":    {func(r *roll) { r.hear(9) }, true},
		"it is revoked":        {func(r *roll) { r.excuse([]identity.ID{9}) }, true},
		"memory":               {func(r *roll) { r.isUnproved = false }, true},
		"the organiser's word": {func(r *roll) { r.isVouchedFor = true }, true},
	} {
		r := newRoll([]identity.ID{1})
		r.isUnproved, r.absentArchives = true, []identity.ID{8, 9}
		r.addStage([]identity.ID{1}, nil)
		r.hear(1)
		r.hear(8)
		c.happen(&r)
		if over, _ := r.look(time.Hour); over != c.isOver {
			t.Errorf("%s: it is over: %v", name, over)
		}
	}
}

func TestOnlyARoundThatStaysOpenFarBeyondItsHardEndCostsTheConductorItsTerm(t *testing.T) {
	const deadline, hardEnd = 10 * time.Second, 20 * time.Second
	for name, c := range map[string]struct {
		stage   func(second uint64) *pb.Glance_Stage
		overdue bool
	}{
		"open":            {func(uint64) *pb.Glance_Stage { return &pb.Glance_Stage{ElapsedMs: new(uint32(1))} }, true},
		"no hand-in":      {func(uint64) *pb.Glance_Stage { return &pb.Glance_Stage{} }, false},
		"no clock":        {func(uint64) *pb.Glance_Stage { return &pb.Glance_Stage{ElapsedMs: new(uint32(1)), Early: true} }, false},
		"decided":         {func(uint64) *pb.Glance_Stage { return &pb.Glance_Stage{ElapsedMs: new(uint32(1)), Decided: true} }, false},
		"each to its end": {func(s uint64) *pb.Glance_Stage { return &pb.Glance_Stage{ElapsedMs: new(uint32(1)), Step: s / 21} }, false},
	} {
		d := dawdling{}
		for second := range uint64(100) {
			overdue := d.look(time.Second, deadline, &pb.Glance{Stages: []*pb.Glance_Stage{{Step: second}, c.stage(second)}})
			if want := c.overdue && time.Duration(second)*time.Second >= 2*hardEnd; overdue != want {
				t.Fatalf("%s: overdue is %v after %d s", name, overdue, second)
			}
		}
	}
}

func TestAPipelinesRollCallNeedsOverHalfOfAllItsVoters(t *testing.T) {
	for _, c := range []struct {
		heard              []identity.ID
		isPipeline, isOver bool
	}{
		{[]identity.ID{1, 2, 5, 6, 7}, true, true},
		{[]identity.ID{1, 2, 5, 6, 7}, false, false},
		{[]identity.ID{1, 2, 5, 6}, true, false},
		{[]identity.ID{5, 6, 7, 8}, true, false},
	} {
		r := newRoll([]identity.ID{1, 2, 3, 4, 5, 6, 7, 8})
		r.isUnproved, r.isPipeline = true, c.isPipeline
		r.addStage([]identity.ID{1, 2, 3, 4}, nil)
		r.addStage([]identity.ID{5, 6, 7, 8}, nil)
		for _, id := range c.heard {
			r.hear(id)
		}
		if over, _ := r.look(time.Hour); over != c.isOver {
			t.Errorf("%+v: it is over: %v", c, over)
		}
	}
}
