package conductor

import (
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Recall gives the intakes of the steps to which the organiser may have the run go back. Call it before the controls that say so.
func (c *Conductor) Recall(intakes map[uint64]*pb.Intake) { c.recalled = intakes }

// pipelineAt is that of the stage's step, or of the next.
func (s *stage) pipelineAt(number uint64) *pb.Pipeline {
	return controls.PipelineAt(s.settings, func(step uint64) *pb.Plan { return s.plans.For(s.index, step) }, s.last, number)
}

func (c *commons) pipelineOf(p *passage) *pb.Pipeline { return c.stages[0].pipelineAt(p.key.Step) }

// intake is that before the stage's step, or nil.
func (s *stage) intake() *pb.Intake { return controls.IntakeOf(s.settings, s.plan, s.last) }

// progress is as much of that as a trainer's schedules go by.
func (s *stage) progress() *pb.Intake {
	if t := s.intake(); t != nil {
		return &pb.Intake{Steps: t.Steps, Weight: t.Weight}
	}
	return nil
}

func (s *stage) noteIntake(receipt *pb.Receipt) {
	receipt.Intake = controls.IntakeAfter(s.settings, s.intake(), receipt, s.recalled[receipt.Rollback().GetToStep()])
}

// withIntakes takes a pipeline's receipts once they are joined, as only then they have their cause and their rollback.
func (c *Conductor) withIntakes(receipts []*pb.Receipt) []*pb.Receipt {
	for stage, receipt := range receipts {
		c.stages[stage].noteIntake(receipt)
	}
	return receipts
}
