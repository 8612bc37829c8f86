package survey

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/placement"
)

func TestInALargeRunDeathsGetNoPlanAndNewcomersComeInBatches(t *testing.T) {
	now := time.Unix(1e6, 0)
	plan := &pb.Plan{Stages: []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{{}}}}}
	for id := range uint64(160) {
		plan.Stages[0].Groups[0].Peers = append(plan.Stages[0].Groups[0].Peers, id)
	}
	s, run := &Surveyor{plannedAt: now}, Run{Plans: plans.Open([]*pb.Plan{plan}), Begun: true, Stages: []Stage{{Period: 30 * time.Second}}}
	for _, test := range []struct {
		turnover
		after time.Duration
		want  bool
	}{
		{turnover{0, 7, false}, 5 * time.Minute, false},
		{turnover{0, 8, false}, 0, true},
		{turnover{0, 1, false}, tidyEvery, true},
		{turnover{3, 3, false}, 19 * time.Second, false},
		{turnover{1, 0, false}, 20 * time.Second, true},
		{turnover{1, 0, true}, returnsEvery, true},
	} {
		if got := s.callsForPlan(now.Add(test.after), run, test.turnover); got != test.want {
			t.Errorf("%+v: got %v", test, got)
		}
	}
}

func TestANewcomerIsSeatedSoonAfterAStepThatItHasMissed(t *testing.T) {
	now := time.Unix(1e6, 0)
	for age, want := range map[time.Duration]bool{time.Second: true, 20 * time.Second: false} {
		run := Run{Stages: []Stage{{OpenedAt: now.Add(-age), UploadsTake: time.Minute}}}
		if got := run.isLastCall(now); got != want {
			t.Errorf("%v into the next step: got %v", age, got)
		}
	}
}

func TestWhoKeepsItsPlace(t *testing.T) {
	book := plans.Open([]*pb.Plan{{Stages: []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{{Peers: []uint64{1, 2, 3, 4}}}}}}})
	r := NewSurveyor().callRoll(time.Unix(1e6, 0), book, []Answer{
		{ID: 1, Unheard: SeatKeptFor - 1}, {ID: 2, Unheard: SeatKeptFor}, {ID: 3, Leaving: true}, {ID: 4, Leaving: true, Missed: true}, {ID: 5, Present: true}, {ID: 6},
	})
	if !slices.Equal(r.present, []uint64{1, 5}) || r.turnover != (turnover{1, 2, false}) || r.hasBarred {
		t.Errorf("the roll is %+v", r)
	}
}

func TestAWorkerKeepsItsSeatForLongerIfItsStageCanSpareIt(t *testing.T) {
	book := plans.Open([]*pb.Plan{{Stages: []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{{Peers: []uint64{1, 2}}}}}}})
	r := NewSurveyor().callRoll(time.Unix(1e6, 0), book, []Answer{
		{ID: 1, Unheard: 2 * SeatKeptFor, IsSpared: true, IsAwaited: true}, {ID: 2, Unheard: workersSeatKeptFor, IsSpared: true},
	})
	if !slices.Equal(r.present, []uint64{1}) || !slices.Equal(r.missing, []uint64{1}) {
		t.Errorf("the roll is %+v", r)
	}
}

func TestAPipelineIsPlannedWithoutASilentWorkerWithinSeconds(t *testing.T) {
	now := time.Unix(1e6, 0)
	plan := &pb.Plan{Stages: []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{{Peers: []uint64{1, 2, 3}}}}}}
	s, run := NewSurveyor(), Run{Plans: plans.Open([]*pb.Plan{plan}), Begun: true, Pipelined: true, Stages: []Stage{{}}}
	s.surveyedAt = now
	survey := func(unheard time.Duration) *Survey {
		return s.Begin(now.Add(unheard), run, []Answer{{ID: 1, IsAwaited: true}, {ID: 2, IsAwaited: true, Unheard: unheard}, {ID: 3, Unheard: unheard}})
	}
	early, due, again := survey(5*time.Second), survey(9*time.Second), survey(10*time.Second)
	if early != nil || due == nil || again != nil {
		t.Fatalf("the surveys after 5, 9 and 10 s are %v, %v and %v", early, due, again)
	}
	due.swarm.Peers = make([]placement.Peer, 3)
	due.findWorkers([]Peer{{ID: 1}, {ID: 2}, {ID: 3}})
	if peers := due.swarm.Peers; len(due.Present) != 3 || !peers[0].Contributes || peers[1].Contributes {
		t.Errorf("%v keep their seats, and the planner is shown %+v", due.Present, peers)
	}
}
