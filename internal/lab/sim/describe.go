package sim

import (
	"fmt"
	"strings"

	"github.com/commonweal/swarmweave/internal/pb"
)

// The transcript's words for the protocol's records. They cost nothing when nobody reads it.

func (w *world) describePlan(plan *pb.Plan) string {
	if w.transcript == nil {
		return ""
	}
	var stages []string
	for _, stage := range plan.Stages {
		var groups [][]string
		for _, group := range stage.Groups {
			var names []string
			for _, id := range group.Peers {
				names = append(names, w.nameOf(id))
			}
			groups = append(groups, names)
		}
		stages = append(stages, fmt.Sprint(groups))
	}
	for _, id := range plan.Idled {
		stages = append(stages, "idles "+w.nameOf(id))
	}
	if len(plan.StageFirstSteps) > 0 {
		stages = append(stages, fmt.Sprint("by stage from ", plan.StageFirstSteps))
	}
	return fmt.Sprintf("plan %d from step %d: %s", plan.Version, plan.FirstStep, strings.Join(stages, " "))
}

func (w *world) describeSchedule(s *pb.Schedule) string {
	if w.transcript == nil {
		return ""
	}
	var words []string
	for _, slice := range s.Slices {
		words = append(words, fmt.Sprintf("g%d[%d,%d):%s", slice.Group, slice.From, slice.To, w.nameOf(slice.Owner)))
	}
	for _, seat := range s.Seats {
		if seat.Drop != nil {
			words = append(words, w.describeDrop(seat.Drop))
		}
		if seat.Attends {
			words = append(words, "(attends)")
		}
	}
	return fmt.Sprintf("schedule %d for stage %d, step %d, plan %d, attempt %d: %s", s.Serial, s.Stage, s.Step, s.Plan, s.Attempt, strings.Join(words, " "))
}

func (w *world) describeReceipt(r *pb.Receipt) string {
	if w.transcript == nil {
		return ""
	}
	words := []string{"committed"}
	if r.Aborted != "" {
		words = []string{"aborted: " + r.Aborted}
	}
	if rollback := r.Rollback(); rollback != nil {
		words = append(words, fmt.Sprintf("(back to step %d)", rollback.ToStep))
	}
	for _, m := range r.Members {
		switch name := w.nameOf(m.Id); {
		case m.OnDisk:
			words = append(words, name+"(on disk)")
		case m.Unconfirmed:
			words = append(words, name+"(unconfirmed)")
		default:
			words = append(words, name)
		}
	}
	for _, drop := range r.Dropped {
		words = append(words, w.describeDrop(drop))
	}
	return fmt.Sprintf("step %d of stage %d, attempt %d, %s", r.Step, r.Stage, r.Attempt, strings.Join(words, " "))
}

func (w *world) describeCheckpoint(c *pb.Checkpoint) string {
	if w.transcript == nil {
		return ""
	}
	var words []string
	for _, f := range c.Files {
		words = append(words, fmt.Sprintf("stage %d is %.4x, %s,", f.Stage, f.Digest, strings.ToLower(strings.TrimPrefix(f.Basis.String(), "BASIS_"))))
		for _, by := range f.ComputedBy {
			words = append(words, w.nameOf(by.Id))
		}
	}
	return fmt.Sprintf("the checkpoint of step %d (settled: %v): %s", c.Step, c.Settled, strings.Join(words, " "))
}

// describeAdvice leaves out what changes with every step.
func (w *world) describeAdvice(a *pb.Advice) string {
	var steps []uint64
	for _, n := range a.Checkpoints {
		steps = append(steps, n.Source.Snapshot.Step)
	}
	words := fmt.Sprintf("stage %d has the checkpoints %v; save step %d", a.Goal.GetStage(), steps, a.Appointment.GetStep())
	return strings.Join(append([]string{words}, marked([]mark{
		{a.Appointment.GetNeeded(), "needed"}, {a.Appointment.GetTwice(), "twice"}, {a.Appointment.GetCheck() != nil, "check"}, {a.Take != nil, "take"},
		{a.Custodian, "custodian"}, {a.SavesEachStep, "each step"}, {a.Released, "released"},
		{a.DisagreedIn != 0, fmt.Sprintf("disagreed in %04x", uint16(a.DisagreedIn))},
	})...), ", ")
}

// describeStanding leaves out what other lines tell.
func describeStanding(s *pb.Standing) string {
	return strings.Join(marked([]mark{
		{s.GetStuck(), fmt.Sprintf("stuck after step %d with %v", s.GetTrainer().GetStep(), s.GetSpans())}, {s.GetLacking(), fmt.Sprintf("lacking, with %v", s.GetSpans())}, {s.GetCannotReplay(), "unable to replay"},
		{s.GetFull(), "full"}, {s.GetFinishing(), "finishing"}, {s.GetParting(), "parting"},
	}), ", ")
}

type mark struct {
	isSet bool
	name  string
}

func marked(marks []mark) (names []string) {
	for _, f := range marks {
		if f.isSet {
			names = append(names, f.name)
		}
	}
	return names
}

func (w *world) describeDrop(drop *pb.Drop) string {
	return fmt.Sprintf("-%s(%s)", w.nameOf(drop.Id), strings.ToLower(strings.TrimPrefix(drop.Reason.String(), "REASON_")))
}

// nameOf marks an ID that its machine has lost.
func (w *world) nameOf(id uint64) string {
	if m := w.byID[id]; m.id != id {
		return "ex-" + m.name
	}
	return w.byID[id].name
}
