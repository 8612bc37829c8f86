package history

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// recentMarks is enough for a trainer that saves some steps late.
const recentMarks = 64

// A Witness remembers marks that the ledger has vouched for. The zero value has seen nothing.
type Witness struct {
	latest []*pb.Mark // one for each stage
	recent []*pb.Mark
	plan   *pb.Testimony
}

// NotePlan takes an order's testimony, which may be nil.
func (w *Witness) NotePlan(t *pb.Testimony) {
	if t.GetPlan() > 0 && t.Plan >= w.plan.GetPlan() {
		w.plan = t
	}
}

// Plan is the testimony of the newest, or nil.
func (w *Witness) Plan() *pb.Testimony { return w.plan }

// Note takes a mark.
func (w *Witness) Note(mark *pb.Mark) {
	if w.Recall(mark.Stage, mark.Step) != nil {
		return
	}
	w.recent = append(w.recent[max(0, len(w.recent)+1-recentMarks):], mark)
	if i := slices.IndexFunc(w.latest, func(m *pb.Mark) bool { return m.Stage == mark.Stage }); i < 0 {
		w.latest = append(w.latest, mark)
	} else if mark.Step > w.latest[i].Step {
		w.latest[i] = mark
	}
}

// Recall returns the mark of a step, or nil.
func (w *Witness) Recall(stage uint32, step uint64) *pb.Mark {
	if step == 0 {
		return &pb.Mark{Stage: stage}
	}
	for _, marks := range [][]*pb.Mark{w.latest, w.recent} {
		if i := slices.IndexFunc(marks, func(m *pb.Mark) bool { return m.Stage == stage && m.Step == step }); i >= 0 {
			return marks[i]
		}
	}
	return nil
}

// Latest returns the last mark of each stage. If those still stand, so does all else that it has seen.
func (w *Witness) Latest() []*pb.Mark { return slices.Clone(w.latest) }
