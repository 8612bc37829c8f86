package check

import (
	"cmp"
	"errors"
	"math"
	"runtime"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/floor"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

func (r *run) report(only uint64) (*Report, error) {
	report := &Report{
		Scenario: r.Name, Seed: r.Seed, Violations: append([]Violation{}, r.violations...),
		Rounds: make([]Round, len(r.rounds)),
	}
	errs := make([]error, r.Work.Rounds)
	inParallel(r.Work.Rounds, runtime.GOMAXPROCS(0), func(i int) {
		errs[i] = scoreStep(r.roundsOf(uint64(i+1)), report.Rounds[i*r.Work.Stages:])
	})
	for _, round := range r.rounds {
		report.Violations = append(report.Violations, round.violations...)
	}
	report.Steps = r.steps(report.Rounds)
	report.Job = r.job(report.Steps)
	report.Links, report.Joiners, report.ArchiveBehind, report.Checkpoints = r.links(), r.joiners(), r.archiveBehind(), r.checkpoints()
	report.Ejected, report.Misbehaved, report.MissedFaults = r.ejected, r.misbehaved(), r.missedFaults()
	report.Rounds = slices.DeleteFunc(report.Rounds, func(row Round) bool { return only > 0 && row.Round != only })
	report.Costs = r.costs()
	report.Pace = r.pace()
	report.Household = r.households()
	report.Summary = Summary{
		All: spreadsOf(report.Rounds, 1), FromRound3: spreadsOf(report.Rounds, 3),
		Machines: r.machines(), PlanChanges: r.planChanges(),
	}
	if contested := slices.DeleteFunc(slices.Clone(report.Rounds), func(row Round) bool { return !row.Contested }); len(contested) > 0 {
		report.Summary.Contested = spreadsOf(contested, 3)
	}
	for _, m := range report.Summary.Machines {
		report.Overloaded = report.Overloaded || m.LatePackets*100 > m.Packets
	}
	return report, errors.Join(errs...)
}

// scoreStep fills in a row for each stage's round.
func scoreStep(rounds []*round, rows []Round) error {
	evenS, err := evenFloorS(rounds)
	if err != nil {
		return err
	}
	for i, r := range rounds {
		ownS, err := evenFloorS(rounds[i : i+1])
		if err != nil {
			return err
		}
		rows[i] = r.row(r.floorS(min(ownS, evenS)))
	}
	return nil
}

// evenFloorS is the floor of some rounds' eligible peers, spread evenly over as many stages.
func evenFloorS(rounds []*round) (float64, error) {
	swarm := func(neededS float64) floor.Swarm {
		var everyone []scenario.Peer
		for _, r := range rounds {
			for _, p := range r.eligible {
				peer := r.steadyLink(p.Peer, r.window(p), span{r.startS, r.startS + neededS})
				everyone = append(everyone, peer)
			}
		}
		return rounds[0].swarm(everyone, len(rounds))
	}
	neededS := 0.0
	if slices.ContainsFunc(rounds, (*round).isContested) {
		neededS = leastEnoughS(func(neededS float64) float64 {
			transferS, _ := swarm(neededS).TransferS() // the floor below reports any error
			return transferS
		})
	}
	return rounds[0].butterflyS(swarm(neededS).Peers, len(rounds))
}

// leastEnoughS finds the least time that is enough for a transfer, where needsS is what the transfer would take at
// the mean rates of that much time. So a flow that starts or ends meanwhile counts for as long as it runs, and how
// long the system took has no say.
func leastEnoughS(needsS func(float64) float64) float64 {
	tooShortS, enoughS := 0.0, needsS(0)
	for needsS(enoughS) > enoughS {
		tooShortS, enoughS = enoughS, 2*enoughS
	}
	for enoughS-tooShortS > 1e-4*enoughS {
		if middleS := (tooShortS + enoughS) / 2; needsS(middleS) > middleS {
			tooShortS = middleS
		} else {
			enoughS = middleS
		}
	}
	return enoughS
}

func (r *run) swarm(peers []scenario.Peer, stages int) floor.Swarm {
	return floor.Swarm{Network: &r.Network, Peers: peers, VectorMB: r.Work.VectorMB, Stages: stages}
}

// butterflyS is the floor of some peers, or never if they cannot form a butterfly.
func (r *run) butterflyS(peers []scenario.Peer, stages int) (float64, error) {
	floorS, err := r.swarm(peers, stages).FloorS()
	if errors.Is(err, floor.ErrNoOwner) {
		return never, nil
	}
	return floorS, err
}

// floorS raises the butterfly's floor for late peers. With no butterfly, own transfers are all that is left.
func (r *round) floorS(butterflyS float64) float64 {
	floorS := 0.0
	if butterflyS != never {
		floorS = butterflyS
	}
	for _, p := range r.eligible {
		if lateS := r.latenessS(p); lateS > 0 || butterflyS == never {
			floorS = max(floorS, r.ownFloorS(p, lateS))
		}
	}
	return floorS
}

// ownFloorS is a peer's lateness plus its own transfer.
func (r *round) ownFloorS(p *part, lateS float64) float64 {
	fromS := r.startS + lateS
	needsS := func(neededS float64) float64 {
		return floor.OwnTransferS(r.steadyLink(p.Peer, r.window(p), span{fromS, fromS + neededS}), r.Work.VectorMB)
	}
	if r.isContested() {
		return lateS + leastEnoughS(needsS)
	}
	return lateS + needsS(0)
}

func (r *round) isWrong() bool {
	return slices.ContainsFunc(r.violations, func(v Violation) bool {
		return v.Rule == WrongResult || v.Rule == TwoOutcomes || v.Rule == CountedTwice || v.Rule == FalseMember
	})
}

// waitS is until the last eligible peer holds the average. With none eligible, it is until the decision.
func (r *round) waitS() float64 {
	if r.isWrong() || !r.committed() || r.startS == never {
		return never
	}
	lastS := r.decidedS
	for _, p := range r.eligible {
		if !p.member {
			return never
		}
		lastS = max(lastS, p.heldS)
	}
	return lastS - r.startS
}

func (r *round) row(floorS float64) Round {
	waitS := r.waitS()
	row := Round{
		Round: r.step, Stage: r.stage, Committed: r.committed(), Eligible: len(r.eligible),
		Members: []string{}, Omitted: []string{}, Idled: []string{}, Dropped: map[string]string{},
		Shares: map[string]float64{}, SentMB: map[string]float64{},
		WaitS: Figure(waitS), FloorS: Figure(floorS), Ratio: Figure(waitS / floorS), StepS: Figure(waitS),
		DecidedS: Figure(r.decisionS()), Contested: r.isContested(), Precision: r.precision,
	}
	if startS, known := r.stepStartS[r.step]; known && r.Work.Microbatches > 0 && waitS != never {
		row.StepS += Figure(r.startS - startS)
	}
	for name, p := range r.parts {
		row.Microbatches += r.microbatchesOf(name)
		if bytes, known := r.sentBytes[r.step][name]; known && p.tookPart() {
			row.SentMB[name] = float64(bytes) / 1e6
		}
	}
	if r.receipt == nil {
		return row
	}
	row.Plan, row.Attempts, row.Aborted = r.receipt.Plan, r.receipt.Attempt, r.receipt.Aborted
	row.ForecastS = Figure(r.receipt.ForecastS)
	for _, m := range r.receipt.Members {
		row.Members = append(row.Members, m.Name)
	}
	for id, seat := range r.planIn(r.stage, r.step).seats {
		if name := cmp.Or(r.nameOf[id], id); seat.stage == r.stage && seat.idled && !r.hasWorked(name, r.step) {
			row.Idled = append(row.Idled, name)
		}
	}
	slices.Sort(row.Idled)
	for _, p := range r.eligible {
		if !p.member {
			row.Omitted = append(row.Omitted, p.Name)
		}
	}
	for _, d := range r.receipt.Dropped {
		row.Dropped[cmp.Or(d.Name, d.ID)] = d.Reason
	}
	for _, s := range r.receipt.FirstSlices {
		row.Shares[r.ownerName(s)] += (float64(s.To) - float64(s.From)) / float64(r.Work.Values())
	}
	return row
}

// spreadsOf sums up the rounds from firstRound on. One that commits with no floor, as when nobody
// is eligible, has nothing to score; one that does not commit counts as infinite.
func spreadsOf(rounds []Round, firstRound uint64) Spreads {
	var waits, ratios []Figure
	for _, r := range rounds {
		if r.Round >= firstRound && (!r.WaitS.finite() || r.Eligible > 0 && r.FloorS > 0) {
			waits, ratios = append(waits, r.WaitS), append(ratios, r.Ratio)
		}
	}
	return Spreads{Rounds: len(waits), WaitS: spreadOf(waits), Ratio: spreadOf(ratios)}
}

// spreadOf takes the p99 by nearest rank, so with fewer than 100 rounds it is the worst.
func spreadOf(figures []Figure) Spread {
	n := len(figures)
	if n == 0 {
		return Spread{Figure(never), Figure(never), Figure(never)}
	}
	slices.Sort(figures)
	return Spread{
		Median: (figures[(n-1)/2] + figures[n/2]) / 2,
		P99:    figures[int(math.Ceil(float64(99*n)/100))-1],
		Worst:  figures[n-1],
	}
}
