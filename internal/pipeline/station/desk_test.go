package station_test

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
)

// A trainer can ask for a step just after the coordinator has decided on a new plan for it.
func TestAMoveBeforeTheFirstTaskVoidsOnlyATrainerWithAState(t *testing.T) {
	for _, hasState := range []bool{false, true} {
		now, s, pipeline := time.Unix(1e9, 0), station.New(1, 1), &pb.Pipeline{Microbatches: 1, ActivationBytes: 100}
		s.Follow(now, &pb.Course{Plan: 3, Step: 1, Stage: 1, Stages: 2, Pipeline: pipeline})
		s.At(1).Sit(now, station.Sitter{HasState: hasState})
		s.Follow(now, &pb.Course{Plan: 4, Step: 1, Stage: 0, Stages: 1, Pipeline: pipeline, Life: 1, Deals: []*pb.Course_Deal{{To: 1}}})
		if task := s.At(1).Task(now); s.At(1).IsVoid() != hasState || (task == nil) != hasState {
			t.Errorf("with a state: %v, void: %v, task: %+v", hasState, s.At(1).IsVoid(), task)
		}
		if s.Follow(now, &pb.Course{Plan: 5, Step: 1, Stage: 0, Stages: 1, Pipeline: pipeline}); !s.At(1).IsVoid() {
			t.Error("work that was done under another plan would count")
		}
	}
}

func TestATrainerThatHearsOfAnAbortBeforeItsStationStillWorksOnTheNextStep(t *testing.T) {
	now, s, pipeline := time.Unix(1e9, 0), station.New(1, 1), &pb.Pipeline{Microbatches: 1, Overlap: true}
	s.Follow(now, &pb.Course{Plan: 1, Step: 3, Stages: 1, Pipeline: pipeline, Ahead: true, Provisional: true})
	if got := s.At(3).Admit(now, &pb.Position{Step: 2}); got != station.NotYet {
		t.Errorf("before the abort is known: %v", got)
	}
	s.Follow(now, &pb.Course{Plan: 1, Step: 3, Stages: 1, Pipeline: pipeline})
	for state, want := range map[uint64]station.Admission{1: station.Behind, 2: station.Admitted} {
		if got := s.At(3).Admit(now, &pb.Position{Step: state}); got != want {
			t.Errorf("on the state after step %d: %v, want %v", state, got, want)
		}
	}
}

func TestASumHasOnlyWhatTheTrainerHasCounted(t *testing.T) {
	for _, isHeldOut := range []bool{false, true} {
		now, s, pipeline := time.Unix(1e9, 0), station.New(1, 1), &pb.Pipeline{Microbatches: 3}
		s.Follow(now, &pb.Course{Plan: 1, Step: 1, Stages: 1, Pipeline: pipeline, Life: 1, Deals: []*pb.Course_Deal{{To: 3}}})
		shift := s.At(1)
		shift.Sit(now, station.Sitter{})
		for task := shift.Task(now); task != nil; task = shift.Task(now) {
			shift.Added(task.Microbatch == 1, isHeldOut)
			shift.Done(now, nil)
		}
		s.Follow(now, &pb.Course{Plan: 1, Step: 1, Stages: 1, Pipeline: pipeline, Closed: true})
		tally := shift.Rise()
		if report, _ := s.Report(now); !slices.Equal(report.Sum.Backward, []uint32{0, 1}) || report.Sum.HasWeight == isHeldOut || tally.Finished != 2 {
			t.Errorf("the sum is %v, and the tally %+v", report.Sum, tally)
		}
	}
}
