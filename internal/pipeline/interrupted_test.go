package pipeline_test

import (
	"testing"
	"time"
)

// The conductor compares those, so a loss that they show aborts the step.
func TestTheSumsShowWhatAnInterruptedTrainerHasLost(t *testing.T) {
	s := uneven(t)
	s.after(5*time.Second, func() { s.seatTrainer(s.stages[1][0]) })
	s.run()
	for stage, finished := range s.finished() {
		named := 0
		for _, p := range s.stages[stage] {
			named += len(s.describe(p).Shift.Sum.GetBackward())
		}
		if named != finished {
			t.Errorf("stage %d names %d microbatches, and its trainers have %d", stage, named, finished)
		}
	}
}
