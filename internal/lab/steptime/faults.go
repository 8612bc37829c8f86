package steptime

import (
	"cmp"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// A trainer that has missed steps fetches its state with this share of its downlink, and takes so long to start.
const fetchShare, startS = 0.5, 10

func (w *world) churn() {
	rate := w.Churn.PercentPerMinute / 100 / 60 * float64(len(w.slots))
	if rate == 0 {
		return
	}
	w.after(w.fate.ExpFloat64()/rate, func() {
		n, isPolite := w.slots[w.fate.IntN(len(w.slots))], 100*w.fate.Float64() < w.Churn.PolitePercent
		switch {
		case !w.canSpare(n):
		case isPolite:
			n.leave(0)
		default:
			n.die(0)
		}
		w.churn()
	})
}

// dip has uplinks fall 2 to 20 times, for 5 to 40 s.
func (w *world) dip() {
	if w.DipsPercent == 0 {
		return
	}
	w.after(w.fate.ExpFloat64()*60*100/w.DipsPercent/float64(len(w.slots)), func() {
		n, times, forS := w.slots[w.fate.IntN(len(w.slots))], 2*math.Pow(10, w.fate.Float64()), 5*math.Pow(8, w.fate.Float64())
		w.say("DIP of %s, %.0f times for %.0f s", n, times, forS)
		n.up = bytesOf(n.UpMbit) / times
		w.after(forS, func() { n.up = bytesOf(n.UpMbit) })
		w.dip()
	})
}

// canSpare stands in for the planner, which would move somebody to a stage that has nobody left.
func (w *world) canSpare(n *node) bool {
	works := func(other *node) bool {
		return other != n && other.stage == n.stage && !other.isDead && !other.isOff && other.firstStep <= w.decided+1
	}
	return !n.isDead && !n.isOff && slices.ContainsFunc(w.slots, works)
}

// strike fires a step's faults: as it opens, or at its first hand-in.
func (w *world) strike(number uint64, isOpening bool) {
	for _, f := range w.Faults {
		if uint64(f.Round) == number && (f.At == scenario.AtPipeline) == isOpening {
			w.after(f.AfterS, func() { w.inflict(f) })
		}
	}
}

func (w *world) inflict(f scenario.Fault) {
	w.say("FAULT %s %s", f.Do, f.Who)
	target, _ := w.Target(f.Who)
	if target.Kind == scenario.TargetLeader {
		w.leader = nil
		w.after(electionS, w.elect)
	}
	forS := cmp.Or(f.ForS, math.MaxFloat32)
	for _, n := range w.victims(target) {
		switch {
		case f.Do == scenario.Throttle || f.Do == scenario.Slow:
			n.hamper(f, forS)
		case f.Do == scenario.Pause || f.Do == scenario.Cut:
			n.pause(forS)
		case !w.canSpare(n):
		case f.Do == scenario.Kill:
			n.die(forS)
		case f.Do == scenario.Leave || f.Do == scenario.Yield:
			n.leave(forS)
		case f.Do == scenario.Freeze:
			n.freeze(forS)
		}
	}
}

func (w *world) victims(target scenario.Target) []*node {
	all := slices.Clone(w.slots)
	w.fate.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	all = slices.DeleteFunc(all, func(n *node) bool { return n.isDead })
	highest := func(by func(*node) float64) []*node {
		return []*node{slices.MaxFunc(all, func(a, b *node) int { return cmp.Compare(by(a), by(b)) })}
	}
	switch target.Kind {
	case scenario.TargetPercent:
		return all[:int(math.Ceil(target.Percent/100*float64(len(all))))]
	case scenario.TargetAny, scenario.TargetWorker:
		return all[:1]
	case scenario.TargetLargestOwner:
		return highest(func(n *node) float64 { return n.up })
	case scenario.TargetBusiest:
		return highest(func(n *node) float64 { return float64(n.work.Rate) })
	default:
		return slices.DeleteFunc(all, func(n *node) bool {
			return !slices.Contains([]string{n.Name, n.Entry, n.Site}, target.Name) && (target.Kind != scenario.TargetStage || n.stage != target.Index)
		})
	}
}

// hamper slows a line or a trainer. Its station learns that in a while, and so its end.
func (n *node) hamper(f scenario.Fault, forS float64) {
	const timingS = 1.5
	was, believed, hampered, learnS := n.machine, n.believed, n.machine, float64(estimateS)
	if f.Do == scenario.Slow {
		hampered.computeS, learnS = n.w.Work.ComputeS/f.Compute, timingS
	} else {
		hampered.up, hampered.down = cmp.Or(bytesOf(f.UpMbit), n.up), cmp.Or(bytesOf(f.DownMbit), n.down)
	}
	n.machine = hampered
	if !n.w.IsNeverEstimated {
		n.w.after(learnS, func() { n.believed = hampered })
	}
	n.w.after(forS, func() { n.machine = was })
	n.w.after(forS+2*learnS, func() { n.believed = believed })
}

func (n *node) die(forS float64) {
	n.isDead = true
	n.w.after(noticeS, func() { n.isListed = false })
	n.w.after(forS, n.replace)
}

func (n *node) leave(forS float64) {
	n.isOff = true
	n.do(n.core.Leave)
	n.w.every(1, func() bool {
		if n.core.HasStake() {
			return true
		}
		n.die(forS)
		return false
	})
}

// replace has another life of the machine come, once that has fetched a state.
func (n *node) replace() {
	w := n.w
	w.after(startS+w.Work.StateMB*1e6/(fetchShare*n.down), func() {
		m := n.machine
		m.up, m.down, m.computeS = bytesOf(m.UpMbit), bytesOf(m.DownMbit), w.Work.ComputeS/m.Compute
		if w.slots[n.slot] == n {
			w.slots[n.slot] = w.start(n.slot, m)
			w.slots[n.slot].firstStep = w.decided + uint64(w.Depth) + 1
		}
	})
}

// rejoin has a trainer that has missed steps work again, once it has fetched their results.
func (n *node) rejoin() {
	w := n.w
	missed := w.applied - min(n.state, w.applied)
	w.after(float64(missed)*w.resultBytes()/(fetchShare*n.down), func() {
		if n.isOff, n.isListed = false, !n.isDead; missed > 0 {
			n.firstStep = w.decided + uint64(w.Depth) + 1
		}
	})
}

func (n *node) pause(forS float64) {
	w := n.w
	n.pausedUntil = w.now + forS
	if forS > 2*noticeS {
		w.after(2*noticeS, func() { n.isListed = false })
		w.after(forS, n.rejoin)
	}
	w.after(forS, func() { n.do(func() {}) })
}

func (n *node) freeze(forS float64) {
	n.isFrozen = true
	n.w.after(frozenS, func() {
		n.isOff = true
		n.do(n.core.Fail)
	})
	n.w.after(max(forS, frozenS), func() {
		n.isFrozen, n.isComputing, n.trainers = false, false, n.trainers+1
		n.rejoin()
	})
}
