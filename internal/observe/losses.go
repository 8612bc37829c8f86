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
		if shown.Unvouched {
			loss.Text += " A later state is saved, but no receipt and no second replica shows that it is the right one, so it is not used."
			if shown.AwaitedCount > 0 {
				loss.Text += " Before you give up a step, revoke those that are gone for good: that may let it be used."
			}
		}
		if shown.Tied {
			loss.Text += " The stage is tied: revoking the side that is faulty or gone may end this at no cost."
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
	return fmt.Sprintf("In a rollback, %s gives up %s, and goes on from %s.", who, stepsAfter(w.ToStep, w.LastStep), to)
}

// stepsAfter names the steps after one, up to another.
func stepsAfter(step, last uint64) string {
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

// heldBack names the stages that could go on, though nobody can join them.
func (r *Record) heldBack() (strains []string) {
	for _, stage := range r.glance.GetArchive().GetHeldBack() {
		strains = append(strains, fmt.Sprintf("Stage %d's newcomers are given no state, as only peers that have not trained have one. "+
			"Let those train a step, or bring back one of its last members. If all of them are gone for good, revoke them all.", stage))
	}
	return strains
}
