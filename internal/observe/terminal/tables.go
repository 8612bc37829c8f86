// Package terminal writes what the page shows as text: tables for the organiser, and one line for a volunteer.
package terminal

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger/credit"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/trainer"
)

// A table aligns its cells, and lets none of them steer the terminal.
type table struct{ *tabwriter.Writer }

func newTable(to io.Writer, heads ...any) table {
	t := table{tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)}
	if len(heads) > 0 {
		t.row(heads...)
	}
	return t
}

func (t table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = observe.Printable(fmt.Sprint(cell))
	}
	fmt.Fprintln(t, strings.TrimRight(strings.Join(texts, "\t"), "\t"))
}

// Run writes the verdict on a run, and a line on each stage.
func Run(to io.Writer, o observe.Overview) error {
	fmt.Fprintf(to, "%s is %s, at step %d under plan %d.\n", o.Name, o.Health.Verdict, o.Step, o.Plan)
	for _, concern := range o.Health.Concerns {
		fmt.Fprintln(to, "!", concern)
	}
	if losses := o.Learning.Losses; len(losses) > 0 {
		fmt.Fprintf(to, "The loss was %.4g in step %d.\n", losses[len(losses)-1].Loss, losses[len(losses)-1].Step)
	}
	if l := o.Learning; l.SamplesPerS > 0 {
		fmt.Fprintf(to, "It trains on %s %s a second.\n", observe.Figure(l.SamplesPerS), l.Unit)
	}
	if l := o.Learning; l.Samples > 0 {
		fmt.Fprintf(to, "It has had %.0f %s.\n", l.Samples, l.Unit)
	}
	if count := o.Learning.PassedOver; count > 0 {
		fmt.Fprintf(to, "It has passed over %d microbatches, which were left out, or whose steps aborted or were given up.\n", count)
	}
	if atMs := o.Learning.FinishAtMs; atMs > 0 {
		fmt.Fprintf(to, "At its recent speed, it will finish on %s.\n", time.UnixMilli(atMs).Format("2 January 2006 at 15:04 MST"))
	}
	if p := o.Pacing; p != nil {
		fmt.Fprintf(to, "Step %d waited for stage %d: %s.\n%s\n", p.Step, p.Stage, p.Pace.Text, p.Pace.Advice)
	}
	for index, stage := range o.Stages {
		if stage.Precision != nil {
			fmt.Fprintf(to, "Stage %d: %s\n", index, stage.Precision.Text)
		}
	}
	fmt.Fprintf(to, "\nPeers: %d at work, %d resting, %d out, %d silent, %d waiting for a seat.\n",
		o.Peers[observe.Member], o.Peers[observe.Resting], o.Peers[observe.Out], o.Peers[observe.Silent], o.Peers[observe.Waiting])
	fleet(to, o.Fleet, o.AtMs)
	for _, c := range o.Coordinators {
		fmt.Fprintf(to, "Coordinator %s is %s.\n", c.Address, c.State)
	}
	if o.Terms.Text != "" {
		fmt.Fprintln(to, o.Terms.Text)
	}
	if o.Archive != nil {
		fmt.Fprintln(to, o.Archive.Text)
	}
	if len(o.Checkpoints) > 0 {
		oldest := slices.MinFunc(o.Checkpoints, func(a, b observe.Checkpointing) int {
			return cmp.Or(cmp.Compare(a.SettledStep, b.SettledStep), a.Copies-b.Copies)
		})
		fmt.Fprintf(to, "Last checkpoint: %s.\n", oldest.Text)
	}
	fmt.Fprintln(to)
	return stages(to, o.Stages)
}

func stages(to io.Writer, all []observe.Stage) error {
	t := newTable(to, "STAGE", "STEP", "NOW", "PEERS", "LAST WAIT", "FLOOR", "SLOWEST LINK")
	for index, stage := range all {
		now, wait, floor, slowest := stage.Phase, "-", "-", "-"
		if stage.ElapsedS > 0 {
			now = fmt.Sprintf("%s %.0f%%", now, 100*stage.Progress)
		}
		if last := stage.Last; last != nil && last.Aborted != "" {
			wait = strings.TrimSuffix("aborted: "+last.Cause, ": ")
		} else if last != nil && last.LostMicrobatches > 0 {
			wait = fmt.Sprintf("%s, lost %d of its microbatches", observe.Duration(last.WaitS), last.LostMicrobatches)
		} else if last != nil {
			wait = observe.Duration(last.WaitS)
		}
		if stage.Last != nil && stage.Last.FloorS > 0 {
			floor = observe.Duration(stage.Last.FloorS)
		}
		if stage.Slowest != nil {
			slowest = stage.Slowest.Text
		}
		t.row(index, stage.Step, now, fmt.Sprintf("%d/%d", stage.Members, stage.Seats), wait, floor, slowest)
	}
	return t.Flush()
}

// Peers writes a line on each.
func Peers(to io.Writer, peers []observe.Standing) error {
	hasTarget := slices.ContainsFunc(peers, func(p observe.Standing) bool { return p.Bits > 0 })
	isMeasured := slices.ContainsFunc(peers, func(p observe.Standing) bool { return p.Size > 0 || p.Agreement != nil })
	line := func(link, precision, measures, history []any) []any {
		if !hasTarget {
			precision = nil
		}
		if !isMeasured {
			measures = nil
		}
		return slices.Concat(link, precision, measures, history)
	}
	t := newTable(to, line([]any{"NAME", "ID", "STATE", "STAGE", "UP MBIT/S", "DOWN MBIT/S"}, []any{"BITS", "NOISE"},
		[]any{"SIZE", "AGREEMENT"}, []any{"SHARE", "ROUNDS", "MISSED", "VERSION", "PERSON", "REMARK"})...)
	for _, p := range peers {
		var stage, size, agreement any = p.Stage, "-", "-"
		if p.Size > 0 {
			size = fmt.Sprintf("%.2f", p.Size)
		}
		if p.Agreement != nil {
			agreement = fmt.Sprintf("%+.2f", *p.Agreement)
		}
		if p.Stage < 0 {
			stage = "-"
		}
		t.row(line([]any{p.Name, p.ID, p.State, stage, observe.Figure(p.UpMbit), observe.Figure(p.DownMbit)},
			[]any{observe.Figure(p.Bits), fmt.Sprintf("%.3f%%", 100*p.Noise)}, []any{size, agreement},
			[]any{percent(float64(p.Share)), p.Rounds, p.Missed, cmp.Or(p.Version, "-"), cmp.Or(p.Person, "-"), p.Remark})...)
	}
	return t.Flush()
}

// Contributions writes a line on each volunteer.
func Contributions(to io.Writer, contributions []observe.Contribution) error {
	unit := "weight"
	if len(contributions) > 0 {
		unit = contributions[0].Unit
	}
	t := newTable(to, "NAME", "ID", "STEPS", strings.ToUpper(unit), "OF ALL", "VECTORS AGGREGATED")
	for _, c := range contributions {
		if c.Machines > 0 {
			c.ID = fmt.Sprintf("(machines: %d)", c.Machines)
		}
		t.row(c.Name, c.ID, c.Steps, observe.Figure(c.Samples), percent(c.Share), observe.Figure(c.Aggregated))
	}
	return t.Flush()
}

// Receipts writes a line on each.
func Receipts(to io.Writer, receipts []trainer.Receipt) error {
	const digestDigits, mostNamed = 12, 3
	t := newTable(to, "STEP", "STAGE", "PLAN", "WAIT", "ATTEMPTS", "MEMBERS", "DIGEST", "REMARK")
	for _, r := range receipts {
		var remarks []string
		if r.Cause != "" {
			remarks = append(remarks, fmt.Sprintf("aborted (%s): %s", r.Cause, r.Aborted))
		} else if r.Aborted != "" {
			remarks = append(remarks, "aborted: "+r.Aborted)
		}
		for _, repair := range r.Repairs[:min(len(r.Repairs), mostNamed)] {
			remarks = append(remarks, fmt.Sprintf("repairs %d microbatches of %s (%s)", repair.Microbatches, cmp.Or(repair.Name, repair.ID), repair.Fault))
		}
		for _, s := range r.Suspended {
			remarks = append(remarks, fmt.Sprintf("suspends %s (%s)", cmp.Or(s.Name, s.ID), s.Reason))
		}
		if i := slices.IndexFunc(r.Members, func(m trainer.Member) bool { return m.ClaimedWeight > 0 }); i >= 0 {
			remarks = append(remarks, fmt.Sprintf("%s at %.3g of its weight of %.3g", r.Members[i].Name, r.Members[i].Weight, r.Members[i].ClaimedWeight))
		}
		for _, drop := range r.Dropped[:min(len(r.Dropped), mostNamed)] {
			remarks = append(remarks, fmt.Sprintf("without %s (%s)", cmp.Or(drop.Name, drop.ID), drop.Reason))
		}
		if more := max(0, len(r.Dropped)-mostNamed) + max(0, len(r.Repairs)-mostNamed); more > 0 {
			remarks = append(remarks, fmt.Sprintf("and %d more", more))
		}
		digest := cmp.Or(r.Digest[:min(len(r.Digest), digestDigits)], "-")
		t.row(r.Step, r.Stage, r.Plan, observe.Duration(r.ElapsedS), r.Attempt, len(r.Members), digest, strings.Join(remarks, ", "))
	}
	return t.Flush()
}

// Checkpoints writes a line on each.
func Checkpoints(to io.Writer, all []observe.Checkpoint) error {
	const digestDigits = 12
	t := newTable(to, "STEP", "STAGE", "BASIS", "COMPUTED BY", "MB", "DIGEST", "REMARK")
	for _, c := range all {
		var remarks []string
		if !c.Settled {
			remarks = append(remarks, "not settled")
		}
		if c.UnauditedStep > 0 {
			remarks = append(remarks, fmt.Sprintf("rests on the volunteers' step %d", c.UnauditedStep))
		}
		if !c.Held {
			remarks = append(remarks, "nobody who answers has it")
		}
		t.row(c.Step, c.Stage, c.Basis, strings.Join(c.ComputedBy, ", "), observe.Figure(float64(c.Bytes)/1e6), c.Digest[:min(len(c.Digest), digestDigits)], strings.Join(remarks, ", "))
	}
	return t.Flush()
}

// A Machine is a volunteer's, as its owner sees it.
type Machine struct {
	trainer.Status
	Credit *credit.Standing `json:"credit,omitempty"`
}

// Credit puts a volunteer's into words.
func Credit(c credit.Standing) string {
	text := fmt.Sprintf("%.0f %s in the whole run, rank %d of %d", c.Weight, observe.Printable(c.Unit), c.Rank, c.Of)
	if c.Machines > 0 {
		text += fmt.Sprintf(", for %s (machines: %d)", observe.Printable(c.Name), c.Machines)
	}
	return text
}

// Volunteer writes what a peer knows of itself.
func Volunteer(to io.Writer, s Machine) error {
	t := newTable(to)
	if s.Resting == "" {
		t.row("Peer", fmt.Sprintf("%s (%s)", s.Name, s.ID))
	}
	t.row("Now", activity(s.Status))
	if s.Credit != nil {
		t.row("Credit", Credit(*s.Credit))
	}
	if s.Resting != "" {
		return t.Flush()
	}
	if s.Joined {
		t.row("Stage", fmt.Sprintf("%d, which has %d peers to train it under plan %d", s.Stage, s.StagePeers, s.Plan))
		t.row("Step", s.Step)
		t.row("Given", fmt.Sprintf("%d steps and %.0f tokens or samples since it started", s.CountedSteps, s.CountedWeight))
		t.row("Share", percent(s.Share))
		t.row("Link", fmt.Sprintf("%s Mbit/s up, %s down", observe.Figure(s.UpMbit), observe.Figure(s.DownMbit)))
	}
	if s.Bits > 0 {
		t.row("Precision", fmt.Sprintf("%s bits a value up, and %d down", observe.Figure(s.Bits), s.ResultBits))
	}
	if s.Reachable {
		t.row("Port", "open")
	} else {
		t.row("Port", "nothing has dialled it, so it aggregates nothing: see `swarmweave doctor`")
	}
	return t.Flush()
}

func percent(part float64) string { return fmt.Sprintf("%.1f%%", 100*part) }
