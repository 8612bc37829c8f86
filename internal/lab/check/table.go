package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

const shownViolations = 20

// Table renders the report for people. Of several stages, each round shows the one with the worst ratio.
func (r *Report) Table() string {
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(columns, "round\tstage\tplan\tattempts\tmembers\tforecast s\tdecided s\twait s\tfloor s\tratio\t\n")
	for _, row := range WorstStages(r.Rounds) {
		fmt.Fprintf(columns, "%d\t%d\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t%s\t%s\n",
			row.Round, row.Stage, row.Plan, row.Attempts, len(row.Members), row.ForecastS, row.DecidedS, row.WaitS, row.FloorS, row.Ratio,
			row.summary()+row.note())
	}
	_ = columns.Flush() // a strings.Builder takes everything
	if slices.ContainsFunc(r.Rounds, func(row Round) bool { return row.Stage > 0 }) {
		fmt.Fprintf(&text, "Each round shows its worst stage; %s has them all.\n", ReportName)
	}
	text.WriteString(stepTable(r.Steps) + timeTable(r.Steps) + r.Pace.table() + linkTable(r.Links) + joinerTable(r.Joiners))

	text.WriteString("\n" + r.Summary.All.line("all rounds:  ") + r.Summary.FromRound3.line("from round 3:"))
	text.WriteString(r.Summary.Contested.line("contested:   "))
	text.WriteString(jobLine(r.Job) + archiveLine(r.ArchiveBehind) + checkpointLine(r.Checkpoints))
	for _, m := range r.Misbehaved {
		fmt.Fprintln(&text, m)
	}
	for _, h := range r.Household {
		fmt.Fprintf(&text, "%s's household (%s, %s, from round %d) kept %s of the link in the %s s in which both used it\n",
			h.Peer, h.Direction, h.Congestion, h.Round, h.Share, h.ContestedS)
	}
	if c := r.Summary.PlanChanges; c.PeersPaused+c.CoordinatorsLost > 0 {
		fmt.Fprintf(&text, "%d changes of plan; %d peers were paused across one, and %d coordinators lost before one came into force\n",
			c.Rounds, c.PeersPaused, c.CoordinatorsLost)
	}
	for _, m := range r.Summary.Machines {
		fmt.Fprintf(&text, "%s: %.0f%% of %d cores busy, %.0f%% at peak; %d of %d packets late\n",
			cmp.Or(m.Name, "machine"), m.MeanCPUPercent, m.Cores, m.PeakCPUPercent, m.LatePackets, m.Packets)
		if m.StolenPercent >= 1 {
			fmt.Fprintf(&text, "  its host withheld %.0f%% of its cores, which delays the peers even where packets are on time\n", m.StolenPercent)
		}
	}
	text.WriteString(costLines(r.Costs))
	if r.Overloaded {
		text.WriteString("OVERLOADED: the emulator fell behind, so these times mean nothing. Try a larger --mtu, or an idle machine.\n")
	}
	for _, v := range r.Violations[:min(len(r.Violations), shownViolations)] {
		fmt.Fprintf(&text, "VIOLATION %s\n", v)
	}
	if r.Err() == nil {
		text.WriteString("Every round committed, every average is right to the bit, and no promise was broken.\n")
	}
	return text.String()
}

// tabulate aligns the cells of a head and some rows, each of which ends with a tab. With no rows it is empty.
func tabulate[T any](head string, rows []T, cells func(T) string) string {
	if len(rows) == 0 {
		return ""
	}
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(columns, "\n%s\n", head)
	for _, row := range rows {
		fmt.Fprintln(columns, cells(row))
	}
	_ = columns.Flush() // a strings.Builder takes everything
	return text.String()
}

func stepTable(steps []Step) string {
	return tabulate("step\tplan\tmicrobatches\tlost\tpipeline s\tstep s\tpredicted s\tfloors s\tratio\ta second\t", steps, func(s Step) string {
		return fmt.Sprintf("%d\t%d\t%d\t%d\t%s\t%s\t%s\t%s + %s\t%s\t%s\t  %s",
			s.Round, s.Plan, s.Microbatches, s.Lost, s.PipelineS, s.StepS, s.PredictedS, s.PipelineFloorS, s.AveragingFloorS, s.Ratio, s.MicrobatchesPerS, s.Spoilt)
	})
}

// WorstStages keeps, of each round, the stage with the worst ratio.
func WorstStages(rounds []Round) []Round {
	var worst []Round
	for _, row := range rounds {
		if last := len(worst) - 1; last < 0 || worst[last].Round != row.Round {
			worst = append(worst, row)
		} else if row.Ratio > worst[last].Ratio {
			worst[last] = row
		}
	}
	return worst
}

func (r Round) note() string {
	switch {
	case r.Aborted != "":
		return "  aborted: " + r.Aborted
	case !r.Committed:
		return "  no outcome"
	case len(r.Omitted) > 0:
		return "  OMITTED " + scenario.Some(r.Omitted)
	case len(r.Dropped) > 0:
		return "  dropped " + scenario.Some(slices.Sorted(maps.Keys(r.Dropped)))
	case r.Contested:
		return "  contested"
	}
	return ""
}

func (s Spreads) line(label string) string {
	if s.Rounds == 0 {
		return ""
	}
	return fmt.Sprintf("%s ratio median %s, p99 %s, worst %s; wait median %s s, p99 %s s, worst %s s\n",
		label, s.Ratio.Median, s.Ratio.P99, s.Ratio.Worst, s.WaitS.Median, s.WaitS.P99, s.WaitS.Worst)
}

// costLines shows the worst of each figure.
func costLines(costs []Cost) string {
	if len(costs) == 0 {
		return ""
	}
	var worst Cost
	for _, c := range costs {
		if c.BusyCores > worst.BusyCores {
			worst.BusyCores, worst.BusyMbit = c.BusyCores, c.BusyMbit
		}
		worst.PeakMemoryMB = max(worst.PeakMemoryMB, c.PeakMemoryMB)
		worst.IdleOwnMB = max(worst.IdleOwnMB, c.IdleOwnMB)
		worst.IdleCores, worst.IdleMemoryMB = max(worst.IdleCores, c.IdleCores), max(worst.IdleMemoryMB, c.IdleMemoryMB)
	}
	text := fmt.Sprintf("a busy peer took at most %.0f MB, and %.2f cores", worst.PeakMemoryMB, worst.BusyCores)
	if worst.BusyMbit > 0 { // on loopback nothing counts the bytes
		text += fmt.Sprintf(" to send %.0f Mbit/s", worst.BusyMbit)
	}
	text += "\n"
	if worst.IdleMemoryMB > 0 {
		text += fmt.Sprintf("an idle peer took at most %.1f MB (%.1f without its program), and %.2f%% of a core\n",
			worst.IdleMemoryMB, worst.IdleOwnMB, 100*worst.IdleCores)
	}
	return text
}
