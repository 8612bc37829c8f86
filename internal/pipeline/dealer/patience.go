package dealer

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pipeline"
)

const (
	// Stragglers are given up if nothing is dealt, and not half of them come back, in this many times what they should
	// take, but a deadline at least.
	patience = 3
	// They have this many times as long while they still cross boundaries. Links may be slower than was thought, and
	// microbatches that share one get on together, and come back only at the end.
	whileCrossing = 3
	// Whatever any peer says of itself, one must cross a boundary within this many deadlines, unless most peers are so slow.
	mostDeadlines = 10
)

// A backlog is the work that a peer held when it last took a microbatch, at the rate that it had then shown.
// A peer that slows down or hangs afterwards gains no time by it.
type backlog struct {
	taken uint32
	workS float64
}

// A wait is how long the step may stand still, in seconds.
type wait struct {
	claimedS float64
	// othersS is the same without the word of the peer that claims the longest backlog, or of any relay.
	othersS float64
	mostS   float64
}

// isOverdue gives slow peers the time that they claim, but only while microbatches keep moving.
// What rests on one peer's word is granted once in a step.
func (d *Dealer) isOverdue(now time.Time, nodes [][]node) bool {
	if crossed := d.crossings(nodes); crossed > d.crossed {
		d.crossed, d.crossedAt = crossed, now
	}
	w := d.wait(nodes)
	stillS := now.Sub(d.movedAt).Seconds()
	uncrossedS := min(stillS, now.Sub(d.crossedAt).Seconds())
	exceeds := func(patienceS float64) bool {
		return stillS > whileCrossing*patienceS || (stillS > patienceS && uncrossedS > patienceS/2)
	}
	if exceeds(w.othersS) {
		d.grantedS += now.Sub(d.judgedAt).Seconds()
	}
	d.judgedAt = now
	return exceeds(w.claimedS) || uncrossedS > w.mostS || d.grantedS > w.mostS
}

// waitsInVain reports whether a peer has been silent for a deadline with microbatches that nobody else can do again.
// The step cannot commit without it.
func (d *Dealer) waitsInVain(now time.Time, stages [][]Peer) bool {
	for _, peers := range stages {
		for _, p := range peers {
			isMissed := !p.Present && !p.HasHandedIn && !d.isOut(p) && d.shift(p).GetLoad().GetTaken() > 0
			if !isMissed || d.presentAt[p.ID].IsZero() {
				d.presentAt[p.ID] = now
			} else if now.Sub(d.presentAt[p.ID]) > d.Deadline {
				return true
			}
		}
	}
	return false
}

// crossings counts the microbatches that have entered each stage, and left it again. No claim counts for more than were dealt.
func (d *Dealer) crossings(nodes [][]node) uint64 {
	crossed := min(uint64(max(0, d.finished)), d.next)
	for _, stage := range nodes[1:] {
		var taken, settled uint64
		for _, n := range stage {
			taken, settled = taken+uint64(n.load.GetTaken()), settled+uint64(d.shift(n.Peer).GetSettled())
		}
		crossed += min(taken, d.next) + min(settled, d.next)
	}
	return crossed
}

// wait notes each peer's backlog, and returns how long the step may stand still. Only tasks that have ended count.
//
// A gradient goes back the way its microbatch came, so the others cannot help a peer that holds more than its
// share. What is under way takes as long as the longest backlog, however fast the stages are.
func (d *Dealer) wait(nodes [][]node) (w wait) {
	timed := only(nodes, node.works)
	var longestS, secondS float64
	var servicesS []float64
	for _, stage := range timed {
		for i := range stage {
			n := &stage[i]
			n.rate, n.serviceS = n.timedRate, n.timedServiceS
			if taken := n.load.GetTaken(); taken > d.backlogs[n.ID].taken {
				d.backlogs[n.ID] = backlog{taken, float64(n.load.Held) / n.rate}
			}
			workS := d.backlogs[n.ID].workS
			longestS, secondS = max(longestS, workS), max(secondS, min(workS, longestS))
			servicesS = append(servicesS, n.serviceS)
		}
	}
	deadlineS := d.Deadline.Seconds()
	if len(servicesS) == 0 {
		return wait{claimedS: deadlineS, othersS: deadlineS, mostS: deadlineS}
	}
	slices.Sort(servicesS)
	_, throughS := capacity(timed)
	commonS := float64(d.stages) * (servicesS[(len(servicesS)-1)/2] + roundTripS)
	patienceS := func(backlogS, relayingS float64) float64 {
		return max(deadlineS, patience*(max(window*throughS, backlogS)+float64(d.underWay)*relayingS))
	}
	claimedS, measuredS := d.wiring.relayingS(d.Pipeline.ActivationBytes)
	w.claimedS, w.othersS = patienceS(longestS, claimedS), patienceS(secondS, measuredS)
	w.mostS = max(mostDeadlines*deadlineS, patience*window*commonS)
	return w
}

// blame finds the stage for which the step has stood still for a deadline, if any. Those before it have nowhere to send.
func (d *Dealer) blame(now time.Time, nodes [][]node) {
	const overdueBy = 4
	answers := func(n node) bool { return n.works() && pipeline.IsOpen(n.load) && overdueBy*n.rate > n.timedRate }
	d.heldUpBy = -1
	for stage, peers := range nodes[:d.open] {
		if now.Sub(d.movedAt) > d.Deadline && !slices.ContainsFunc(peers, answers) {
			d.heldUpBy = stage
		}
	}
}

// IsHeldUpBy reports whether the step stands still, as none of a stage's trainers answers.
func (d *Dealer) IsHeldUpBy(stage int) bool { return stage == d.heldUpBy }
