package pipeline_test

import (
	"slices"
	"testing"
	"time"
)

func TestSparesWorkOnlyIfNobodyElseCan(t *testing.T) {
	for name, fault := range map[string]func(*swarm, *peer){
		"none":       nil,
		"death":      func(s *swarm, p *peer) { s.after(5*time.Second, func() { p.dead = true }) },
		"no trainer": func(s *swarm, p *peer) { p.trainerAt = s.now.Add(time.Hour) },
	} {
		for stage := range 3 {
			s := uneven(t)
			s.repeats = true
			for i, p := range s.stages[stage] {
				p.spare, p.seen.Spare = i != 1, i != 1
			}
			worker := s.stages[stage][1]
			if fault != nil {
				fault(s, worker)
			}
			if s.run(); slices.Min(s.finished()) != microbatches || (fault == nil && worker.finished != microbatches) {
				t.Errorf("fault %s in stage %d: the stages finished %v, and the worker %d", name, stage, s.finished(), worker.finished)
			}
		}
	}
}
