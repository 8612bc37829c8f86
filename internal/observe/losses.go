package observe

import (
	"fmt"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A Stall is a stage that stalls, because nobody who answers has its last steps.
type Stall struct {
	// Text says for whom it waits, and Cost what a rollback would give up, or why there can be none.
	Text string `json:"text"`
	Cost string `json:"cost"`
	// Counting says that the cost will soon be known. Waiver is nil if there can be no rollback now.
	Counting bool             `json:"counting,omitempty"`
	Waiver   *controls.Waiver `json:"waiver,omitempty"`
	// Acceptance is the other way on, if there is one.
	Acceptance *controls.Waiver `json:"acceptance,omitempty"`
}

// A LastHolder is a peer that alone has a stage's last steps.
type LastHolder struct {
	Stage int    `json:"stage"`
	ID    string `json:"id"`
	Name  string `json:"name"`
}

func (r *Record) lastHolders() (all []LastHolder) {
	for _, last := range r.glance.GetArchive().GetLastHolders() {
		all = append(all, LastHolder{int(last.Stage), identity.FormatID(last.Id), last.Name})
	}
	return all
}

func (r *Record) describeLosses() (losses []Stall) {
	glance := r.glance.GetArchive()
	hasArchive := slices.ContainsFunc(glance.GetArchives(), func(a *pb.ArchiveGlance_Archive) bool { return !a.Silent })
	for _, shown := range glance.GetLosses() {
		loss := Stall{Counting: shown.Counting, Cost: costOf(shown)}
		loss.Text = fmt.Sprintf("Nobody who answers can take stage %d beyond step %d: bring back %s with their disks and trainers.",
			shown.At.GetStage(), shown.At.GetStep(), awaitedBy(shown))
		if !hasArchive {
			loss.Text += " If the run has an archive, start it."
		}
		if len(shown.Unread) > 0 {
			loss.Text += fmt.Sprintf(" The later steps may still be in files that %s cannot read just now, and a rollback would give them up: "+
				"first have those disks checked, or wait until they have been read.", strings.Join(shown.Unread, ", "))
		}
		if step := shown.AcceptableStep; step > 0 && !shown.Counting { // or the command would be refused
			loss.Text += fmt.Sprintf(" One machine has computed a checkpoint of step %d since, which nothing can check. To have the others load it, run `swarmweave rollback --accept`.", step)
			loss.Acceptance = &controls.Waiver{Stage: shown.At.GetStage(), ToStep: step, Accepts: true}
		}
		if w := shown.Waiver; w != nil {
			loss.Waiver = &controls.Waiver{Stage: w.Stage, ToStep: w.ToStep, LastStep: w.LastStep, StalledAtMs: w.StalledAtMs}
		}
		losses = append(losses, loss)
	}
	return losses
}

func awaitedBy(loss *pb.ArchiveGlance_Loss) string {
	names := strings.Join(loss.Awaited, ", ")
	switch others := int(loss.AwaitedCount) - len(loss.Awaited); {
	case len(loss.Awaited) == 0:
		return "its peers"
	case others > 0:
		return fmt.Sprintf("some of its peers (%s and %s)", names, counted(others, "other"))
	}
	return fmt.Sprintf("its peers (%s)", names)
}

func costOf(loss *pb.ArchiveGlance_Loss) string {
	w := loss.Waiver
	switch {
	case loss.Counting:
		return "What a rollback would cost is still being counted."
	case w == nil && loss.AllStages:
		return "There is no step of which every stage can make its state, so the pipeline cannot roll back."
	case w == nil:
		return "Nobody who answers has any state of it, so it cannot roll back."
	}
	who, to := fmt.Sprint("stage ", w.Stage), fmt.Sprint("step ", w.ToStep)
	if loss.AllStages {
		who = "every stage"
	}
	if w.ToStep == 0 {
		to = "its first weights"
	}
	return fmt.Sprintf("In a rollback, %s gives up %s, and goes on from %s.", who, StepsAfter(w.ToStep, w.LastStep), to)
}

// StepsAfter names the steps after one, up to another.
func StepsAfter(step, last uint64) string {
	if last == step+1 {
		return fmt.Sprint("step ", last)
	}
	return fmt.Sprintf("steps %d to %d", step+1, last)
}

// losses names the stages whose trainers cannot catch up, and says what the organiser can do.
func (r *Record) losses() (stalls []string) {
	for _, loss := range r.describeLosses() {
		text := loss.Text + " " + loss.Cost
		if loss.Waiver != nil {
			text += " If those peers are gone for good, run `swarmweave rollback`."
		}
		stalls = append(stalls, text)
	}
	return stalls
}
