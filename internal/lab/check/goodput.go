package check

import (
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// slowMbit is the most that a slow uplink has, at its true size.
const slowMbit = 20

// Goodput says what faults cost, from the end of the third step to the end of the run.
type Goodput struct {
	// MeanStepS is that time over the committed steps.
	MeanStepS Figure `json:"mean_step_s"`
	// LongestGapS is the longest part of it without a commit of 80% of the microbatches.
	LongestGapS Figure `json:"longest_gap_s"`
	// Aborted counts the steps that did not commit.
	Aborted int `json:"aborted"`
	// Redone is the share of the trainers' computing that no receipt counts. What a want of graphs forces is in neither part.
	Redone Figure `json:"redone"`
	// SlowShare is the share of the counted microbatches that was done on uplinks of at most SlowMbit, as the scenario writes them.
	SlowShare Figure `json:"slow_share"`
	SlowMbit  Figure `json:"slow_mbit"`
	// MedianWorking is that of the steps' Working.
	MedianWorking Figure `json:"median_working"`
}

func (r *run) goodput(steps []Step) Goodput {
	g := Goodput{SlowMbit: Figure(slowMbit / r.TrueMbit(1))}
	steps = steps[min(settlingSteps, len(steps)):]
	var gains []span // the commits that end a gap
	var working []Figure
	var computed, counted, slow float64
	for _, step := range steps {
		working = append(working, step.Working)
		for _, e := range r.worked[step.Round] {
			computed += e.Passes.Computed
		}
		commitS := r.commitS(step.Round)
		if commitS == never {
			g.Aborted++
			continue
		}
		if r.hasEnough(step) {
			gains = append(gains, span{commitS, commitS})
		}
		for _, round := range r.roundsOf(step.Round) {
			for _, c := range round.counted {
				counted += float64(c.handIn.Microbatches)
				if r.TrueMbit(r.peers[c.Name].UpMbit) <= slowMbit {
					slow += float64(c.handIn.Microbatches)
				}
			}
		}
	}
	// The thirds of a calm run add up to a hair under its microbatches.
	g.Redone, g.SlowShare, g.MedianWorking = Figure(max(0, 1-counted/computed)), Figure(slow/counted), spreadOf(working).Median

	if len(steps) == 0 || r.stepEndS(settlingSteps) == never {
		g.MeanStepS, g.LongestGapS = Figure(never), Figure(never)
		return g
	}
	scored := span{r.stepEndS(settlingSteps), r.jobEndS()}
	g.MeanStepS = Figure(scored.lengthS() / float64(len(steps)-g.Aborted))
	for _, gap := range pieces(scored, gains) {
		g.LongestGapS = max(g.LongestGapS, Figure(gap.lengthS()))
	}
	return g
}

// commitS is when a trainer of each stage had heard that a step committed, or never.
func (r *run) commitS(step uint64) (atS float64) {
	for _, round := range r.roundsOf(step) {
		if !round.committed() {
			return never
		}
		atS = max(atS, min(round.decidedS, r.endS)) // a ledger may be the only one to know
	}
	return atS
}

// jobEndS is the end of the last step, or of the history if the run got stuck before.
func (r *run) jobEndS() float64 { return min(r.stepEndS(uint64(r.Work.Rounds)), r.endS) }

// couldWork says who counts as running: nobody whose trainer is frozen, and a joiner once it could have fetched its state twice.
func (r *run) couldWork(name string, atS float64) bool {
	peer := r.peers[name]
	isFetching := peer.JoinsAtRound > 1 && atS < r.firstStartS[name]+2*r.stateFetchS(peer.DownMbit)
	isFrozen := slices.ContainsFunc(r.faultsOn[name], func(f *fault) bool { return f.Do == scenario.Freeze && f.holds(atS) })
	return r.runsThrough(name, span{atS, atS}) && !isFetching && !isFrozen
}

func (g Goodput) line() string {
	return fmt.Sprintf("              mean step %s s, longest gap %s s, %d aborted; %s of the computing redone; "+
		"%s working in the median; %s done on uplinks of %g Mbit/s or less\n",
		g.MeanStepS, g.LongestGapS, g.Aborted, g.Redone.percent(), g.MedianWorking.percent(), g.SlowShare.percent(), float64(g.SlowMbit))
}
