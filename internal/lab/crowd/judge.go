package crowd

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
)

// Judge prints what the records of one crowd's processes show together. It fails if a step did not commit, if one
// outlasted the script with no death to excuse it, if a living volunteer was dropped, or if most had no seat. Speed is only reported.
func Judge(w io.Writer, records []Record) error {
	whole := merge(records)
	if len(whole.Outcomes) == 0 {
		return errors.New("no volunteer saw a step decided: see the coordinators' logs")
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	err := whole.printCounts(table)
	whole.printLatencies(table)
	whole.printUsage(table)
	fmt.Fprintf(table, "\nNo machine was more than %.0f%% busy, or had more than %.0f%% of its time stolen.\n", whole.Machine.BusyPercent, whole.Machine.StolenPercent)
	return errors.Join(err, table.Flush())
}

func (r Record) printCounts(w io.Writer) error {
	var stages, committed, told, dropped, overdue, unexcused int
	for _, o := range r.Outcomes {
		stages, told, dropped = max(stages, int(o.Stage)+1), told+o.Told, dropped+o.DroppedAlive
		if !o.Aborted {
			committed++
		}
		if o.ToldAt.After(r.Script.end()) {
			drewItOut := func(other Outcome) bool { return other.Retried && other.Stage == o.Stage && other.Step+1 >= o.Step }
			if overdue++; !slices.ContainsFunc(r.Outcomes, drewItOut) {
				unexcused++
			}
		}
	}
	due := stages * int(r.Script.Rounds)
	fmt.Fprintf(w, "%d volunteers in %d stages: %d of %d steps committed, %.0f members told a round, %d living ones dropped\n",
		r.Script.Volunteers, stages, committed, due, float64(told)/float64(r.Script.Rounds), dropped)
	if overdue > 0 {
		fmt.Fprintf(w, "%d of the last steps took until after the script's end\n", overdue)
	}
	if 2*told < r.Script.Volunteers*int(r.Script.Rounds) {
		return errors.New("most volunteers were in no step: see the coordinators' logs for their plans")
	}
	if committed < due || dropped > 0 || unexcused > 0 {
		return errors.New("the coordinators did not keep up: see their logs, and whether the machines were overloaded")
	}
	return nil
}

func (r Record) printLatencies(w io.Writer) {
	var led, repaired, orphaned, whole []float64
	for _, o := range r.Outcomes {
		latency := o.ToldAt.Sub(o.FinishedAt).Seconds()
		if o.Told == 0 {
			continue
		}
		switch whole = append(whole, o.ToldAt.Sub(r.Script.opening(o.Step)).Seconds()); {
		case r.Script.opening(o.Step).Before(r.KilledAt) && o.ToldAt.After(r.KilledAt):
			orphaned = append(orphaned, o.ToldAt.Sub(r.KilledAt).Seconds())
		case o.Retried:
			led, repaired = append(led, latency), append(repaired, latency)
		default:
			led = append(led, latency)
		}
	}
	row := func(what string, seconds []float64) {
		slices.Sort(seconds)
		if len(seconds) > 0 {
			at := func(part float64) float64 { return seconds[int(math.Ceil(part*float64(len(seconds))))-1] }
			fmt.Fprintf(w, "%s\t%d\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\n", what, len(seconds), seconds[0], at(0.5), at(0.9), at(0.99), at(1))
		}
	}
	fmt.Fprint(w, "\nseconds until the last member has the receipt\tsteps\tleast\tmedian\tp90\tp99\tmost\n")
	row("from the last digest", led)
	row("  of those, after a repair", repaired)
	row("from the leader's death", orphaned)
	row("from the round's opening", whole)
}

func (r Record) printUsage(w io.Writer) {
	fmt.Fprint(w, "\ncoordinator\tcores\tbusiest second\tmost MB\tMbit/s in\tMbit/s out\n")
	for i, role := range []string{"leader", "follower"} {
		var sum Usage
		rounds := 0.0
		for _, u := range r.Usage {
			if u.Leading == (i == 0) {
				rounds, sum.Cores, sum.InMbit, sum.OutMbit = rounds+1, sum.Cores+u.Cores, sum.InMbit+u.InMbit, sum.OutMbit+u.OutMbit
				sum.BusiestCores, sum.ResidentMB = max(sum.BusiestCores, u.BusiestCores), max(sum.ResidentMB, u.ResidentMB)
			}
		}
		if rounds > 0 {
			fmt.Fprintf(w, "%s\t%.2f\t%.2f\t%.0f\t%.1f\t%.1f\n", role, sum.Cores/rounds, sum.BusiestCores, sum.ResidentMB, sum.InMbit/rounds, sum.OutMbit/rounds)
		}
	}
}
