package planning

import (
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// String explains the plan to a person.
func (r *Report) String() string {
	var text strings.Builder
	say := func(format string, args ...any) { text.WriteString(fmt.Sprintf(format, args...) + "\n") }
	p := r.Prediction

	if r.Parameters > 0 {
		say("The model has about %.0f million parameters.", r.Parameters/1e6)
	}
	say("Plan %d: a step should take %.2f s.", r.Version, p.StepS)
	if p.BusyS > 0 {
		say("It has %.2f s of microbatches, %.2f s to fill and drain the pipeline, and %.2f s of averaging.",
			p.BusyS, p.FillS, p.AveragingS)
	}
	if p.BusyS+p.FillS+p.AveragingS > p.StepS+0.01 {
		say("Two steps are under way at a time.")
	}
	say("Bottleneck: %s.\n\n%s", p.Bottleneck, r.table())
	if len(r.Idled) > 0 {
		say("Peers that rest, as steps are faster without their uploads: %s.", scenario.Some(r.Idled))
	}
	if len(r.Spares) > 0 {
		say("Spares, which keep their stage's state but compute only if its others cannot: %s.", scenario.Some(r.Spares))
	}
	if len(r.Moved) > 0 {
		say("Peers that change stage: %s.", scenario.Some(r.Moved))
	}
	if s := r.Slowest; s != nil {
		say("The slowest uplinks, at most %g Mbit/s, are those of %s.", s.UpMbit, scenario.Some(s.Peers))
		say("Without those peers a step would take %.2f s (%+.2f s).", s.StepWithoutS, s.StepWithoutS-p.StepS)
	}
	if len(r.Stages) > 1 {
		say("With peers placed at random it would take %.2f s.", r.RandomStepS)
	}
	if r.Outlook != nil {
		text.WriteString(r.Outlook.String())
	}
	if r.Advice != nil {
		text.WriteString(r.Advice.String())
	}
	for _, flaw := range p.Flaws {
		say("Warning: %s.", flaw)
	}
	return text.String()
}

func (r *Report) table() string {
	rows := []string{"stage\tpeers\tgroups\tcan own\tsites\tmicrobatches\tslowest link on\taveraging\t\n"}
	for s, load := range r.Prediction.Stages {
		sizes := each(r.Stages[s], func(group []string) string { return strconv.Itoa(len(group)) })
		groups := strings.Join(sizes, "+")
		if len(sizes) > 4 {
			groups = fmt.Sprintf("%d of about %d", len(sizes), load.Peers/len(sizes))
		}
		rows = append(rows, fmt.Sprintf("%d\t%d\t%s\t%d\t%d\t%s\t%s\t%s\t\n", s, load.Peers, groups, load.Owners, load.Sites,
			seconds(load.BusyS), seconds(load.SlowestLinkS), seconds(load.AveragingS)))
	}
	return aligned(rows)
}

// String says what would meet the target.
func (a *Advice) String() string {
	text := ""
	if a.TargetS > 0 {
		text += fmt.Sprintf("\nFor a step of %s, averaging without loss %s.\n", roughly(a.TargetS), a.Upgrade)
	}
	for stage, precision := range a.Precisions {
		text += fmt.Sprintf("\nWith `init --target`, stage %d averages in %s, and %v", stage, roughly(a.TargetS), precision)
	}
	if a.MissesDeadline {
		text += "Warning: a round would miss the deadline, and the slowest peers would be dropped: give init a longer --deadline.\n"
	}
	return text
}

// String says what the links need. A nil Upgrade is one that is not needed.
func (u *Upgrade) String() string {
	switch {
	case u == nil:
		return "is fast enough on these links"
	case u.Mbit == 0:
		return fmt.Sprintf("takes %s however fast the peers' links are: compute, distance or a shared link sets that", roughly(u.StepS))
	default:
		return fmt.Sprintf("needs %g Mbit/s each way at every peer; too slow now: %s", u.Mbit, scenario.Some(u.Peers))
	}
}

func roughly(s float64) string {
	switch {
	case s < 100:
		return fmt.Sprintf("%.1f s", s)
	case s < 600:
		return fmt.Sprintf("%.0f s", s)
	default:
		return fmt.Sprintf("%.0f min", s/60)
	}
}

func aligned(rows []string) string {
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	// Writing to a strings.Builder cannot fail.
	_, _ = columns.Write([]byte(strings.Join(rows, "")))
	_ = columns.Flush()
	return text.String()
}

func seconds(s float64) string {
	if s == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f s", s)
}
