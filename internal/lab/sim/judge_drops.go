package sim

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// That nobody is dropped without cause.

// A peer that hands in again after the faults is a member within this many rounds.
const backWithinRounds = 1

// ranOutOnStormyClock reports whether a step's deadline is over because some trainer ran ahead into it during the faults.
func (j *judge) ranOutOnStormyClock(p *peer, step uint64) bool {
	clock := j.clocks[stepKey{p.member.Schedule().Stage, step}]
	return clock != nil && j.w.now-clock.firstHeardAt > j.w.deadline() && clock.firstHeardAt < j.w.calmAt
}

// isStillAbsent reports whether a step did not wait for a peer that has been absent since such a deadline.
// Its hand-in for that one was as late as any straggler's, so only a later one can show that the peer is back.
func (j *judge) isStillAbsent(r *pb.Receipt, drop *pb.Drop, t *trainer) bool {
	isAbsence := func(d *pb.Drop) bool { return d.Id == drop.Id && d.Reason == pb.Drop_REASON_NO_HAND_IN }
	return (t.onTimeIn == 0 || r.Step < t.onTimeIn+backWithinRounds) && isAbsence(drop) &&
		slices.ContainsFunc(j.w.ledger.receipt(int(r.Stage), r.Step-1).GetDropped(), isAbsence)
}

// checkDrops holds the mild climates to more than the promises, once the swarm has come together.
func (j *judge) checkDrops(r *pb.Receipt) {
	w := j.w
	drops := slices.DeleteFunc(slices.Clone(r.Dropped), func(drop *pb.Drop) bool {
		return drop.Reason == pb.Drop_REASON_RESTING || j.isMoving(r, drop) || j.isReplaying(r, drop) || w.rogue.isExcused(drop)
	})
	for _, drop := range drops {
		p := w.running(drop.Id)
		if p != nil && !p.isForger() && !p.leaving && p.trainer.backIn != 0 && r.Step >= p.trainer.backIn+backWithinRounds && !j.isStillAbsent(r, drop, &p.trainer) && !j.isStranded(r, drop) {
			j.violate(progress, "%s is dropped from step %d, though it has been well since round %d: %s", p.name, r.Step, p.trainer.backIn, drop.Detail)
		}
	}
	if w.climate == deaths {
		j.checkSurvivors(r)
		return
	}
	if w.climate == stormy || w.now < warmUp {
		return
	}
	if w.climate == trickles {
		j.checkDips(r)
	}
	if w.climate == households {
		j.checkHouseholds(r)
	}
	if r.Aborted != "" && j.couldCommit(r) && !fellShort(r) && !j.skipsToHelp(r) { // checkShortfall judges those
		j.violate(nobodyLeft, "step %d is aborted for mere %s: %s", r.Step, w.climate, r.Aborted)
	}
	for _, drop := range drops {
		if drop.Reason == pb.Drop_REASON_NO_HAND_IN && r.Step <= w.byID[drop.Id].newcomerIn {
			continue
		}
		if (!w.byID[drop.Id].struck && !j.isTossUp(r, drop)) || w.climate == hiccups {
			j.violate(nobodyLeft, "%s is dropped from step %d amid mere %s: %s", w.nameOf(drop.Id), r.Step, w.climate, drop.Detail)
		}
	}
}

// isStranded reports whether a peer is left out for want of a state that the faults have destroyed.
func (j *judge) isStranded(r *pb.Receipt, drop *pb.Drop) bool {
	p := j.w.running(drop.Id)
	lacksIt := p.trainer.model.at == nil || p.trainer.model.at.Stage != r.Stage || p.trainer.model.at.Step+1 < r.Step
	return (drop.Reason == pb.Drop_REASON_CATCHING_UP || drop.Reason == pb.Drop_REASON_NO_HAND_IN) && lacksIt && !j.leadsTo(r.Stage, r.Step-1, j.w.filesAtHand())
}

// isMoving reports whether a peer is left out to fetch the state of a stage that a plan has just given it.
// As in a scenario, that is excused for the step in which it could fetch, and the next.
func (j *judge) isMoving(r *pb.Receipt, drop *pb.Drop) bool {
	was := func(step uint64) bool {
		return j.w.ledger.stageOf(drop.Id, max(1, step), -1) == int(r.Stage) && !j.w.rests(drop.Id, r.Stage, max(1, step))
	}
	return drop.Reason == pb.Drop_REASON_CATCHING_UP && r.Step > 1 && (!was(r.Step-1) || !was(r.Step-2))
}

// isTossUp reports whether a peer was dropped for trouble on the one path between the last two members.
// Nothing tells at which end that is.
func (j *judge) isTossUp(r *pb.Receipt, drop *pb.Drop) bool {
	last := slices.DeleteFunc(j.w.awake(r.Stage, r.Step), func(id uint64) bool {
		return slices.ContainsFunc(r.Dropped, func(d *pb.Drop) bool {
			byPath := d.Reason == pb.Drop_REASON_CUT_OFF || d.Reason == pb.Drop_REASON_TOO_SLOW
			return d.Id == id && (!byPath || j.isStillCutOff(r, id, drop.Id))
		})
	})
	return j.w.climate == casualties && len(last) == 2 && slices.Contains(last, drop.Id) &&
		slices.ContainsFunc(last, func(id uint64) bool { return j.w.byID[id].pathsTroubled })
}

// isStillCutOff reports whether a peer was dropped from the step before for a cut, which still parted it from
// another when this round began. It is then no witness to the other's paths.
func (j *judge) isStillCutOff(r *pb.Receipt, id, from uint64) bool {
	w := j.w
	a, b, clock := w.byID[id].index, w.byID[from].index, j.clocks[stepKey{r.Stage, r.Step}]
	return clock != nil && clock.startedAt < max(w.cutUntil[a][b], w.cutUntil[b][a]) &&
		slices.ContainsFunc(w.ledger.receipt(int(r.Stage), r.Step-1).GetDropped(), func(d *pb.Drop) bool {
			return d.Id == id && d.Reason == pb.Drop_REASON_CUT_OFF
		})
}

// couldCommit reports whether a round had all that it needs among the peers that no fault may have hindered:
// the disks, and an owner in any stage.
func (j *judge) couldCommit(r *pb.Receipt) bool {
	w := j.w
	placed := w.awake(r.Stage, r.Step)
	if len(placed) == 0 && j.wereAllLost(r) && !j.hasPeerToSpare(r.Step) {
		return false
	}
	sound := slices.DeleteFunc(slices.Clone(placed), func(id uint64) bool { return w.byID[id].struck && w.climate != hiccups })
	return (len(sound) >= min(copiesOnDisk, len(placed)) || w.climate == stragglers) &&
		slices.ContainsFunc(w.machines, func(m *machine) bool { return m.mayOwn() && (!m.struck || w.climate == hiccups) })
}

// wereAllLost reports whether faults had struck all of the last peers that a stage had before some step.
func (j *judge) wereAllLost(r *pb.Receipt) bool {
	for step := r.Step - 1; step > 0; step-- {
		if placed := j.w.ledger.placed(int(r.Stage), step); len(placed) > 0 {
			return j.w.climate != hiccups && !slices.ContainsFunc(placed, func(id uint64) bool { return !j.w.byID[id].struck })
		}
	}
	return false
}

// hasPeerToSpare reports whether the plan for a step leaves two peers that no fault has struck in one stage.
func (j *judge) hasPeerToSpare(step uint64) bool {
	for stage := range int(j.w.settings.Stages) {
		if sound := slices.DeleteFunc(slices.Clone(j.w.ledger.placed(stage, step)), func(id uint64) bool { return j.w.byID[id].struck }); len(sound) > 1 {
			return true
		}
	}
	return false
}
