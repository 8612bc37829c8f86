package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// The third promise, and progress.

const (
	// Without other faults, a round is over this soon after its deadline.
	finishing = 2500 * time.Millisecond
	// Amid them, it is given up a little later, and each may cost the time to notice it and to repair it.
	givingUp = 6 * time.Second
	perFault = 5 * time.Second
	// A deadline is noticed this late at most. It is the judge's own figure, which a slower conductor must not stretch.
	oneTick = 50 * time.Millisecond
	// A run is healthy when this many rounds in a row, begun after the faults, have answered every peer.
	healthyRounds = 2
	// A peer that hands in again after the faults is a member within this many rounds.
	backWithinRounds = 1
)

type span struct{ from, to time.Duration }

// A roundClock starts when the conductor in office hears of a member's hand-in for its open step.
type roundClock struct {
	epoch     uint64
	startedAt time.Duration
}

func (j *judge) heard(t *term, from *peer, report *pb.Report) {
	l := &j.w.ledger
	if t.epoch != l.epoch || report.Epoch != t.epoch || report.Step != l.openStep(int(report.Stage)) {
		return
	}
	key := stepKey{report.Stage, report.Step}
	clock := j.clocks[key]
	if clock != nil && clock.epoch == t.epoch {
		j.checkClock(key, clock)
		return
	}
	if s := from.member.Schedule(); report.HandIn.GetId() != 0 && report.Serial == t.announced[report.Stage] && s.Serial == report.Serial {
		if seat, _ := s.Seat(from.id); s.IsMember(seat) {
			j.clocks[key] = &roundClock{t.epoch, j.w.now}
		}
	}
}

// checkClock bounds the time for which one conductor leaves a step undecided.
func (j *judge) checkClock(key stepKey, clock *roundClock) {
	w := j.w
	allowed := w.deadline() + finishing
	if w.now-clock.startedAt <= allowed {
		return
	}
	if w.climate != stragglers {
		allowed = w.deadline() + givingUp
		for _, d := range j.disturbances {
			if d.to+perFault > clock.startedAt {
				allowed += perFault
			}
		}
		for _, d := range j.outages {
			allowed += max(0, d.to-max(d.from, clock.startedAt))
		}
	}
	if w.now-clock.startedAt > allowed {
		j.violate(deadlines, "step %d of stage %d is undecided after %v; its deadline and its faults allow %v", key.step, key.stage, w.now-clock.startedAt, allowed)
	}
}

// checkTime sees that no straggler is counted, where nothing else could have excused it.
func (j *judge) checkTime(r *pb.Receipt) {
	clock := j.clocks[stepKey{r.Stage, r.Step}]
	if clock == nil || j.w.climate != stragglers {
		return
	}
	for _, m := range r.Members {
		if late := j.handInOf(r, m).at - clock.startedAt; late > j.w.deadline()+oneTick {
			j.violate(deadlines, "%s is counted in step %d, but handed in after %v", j.w.nameOf(m.Id), r.Step, late)
		}
	}
}

// checkDrops holds the mild climates to more than the promises, once the swarm has come together.
func (j *judge) checkDrops(r *pb.Receipt) {
	w := j.w
	drops := slices.DeleteFunc(slices.Clone(r.Dropped), func(drop *pb.Drop) bool { return j.isMoving(r, drop) })
	for _, drop := range drops {
		if p := w.running(drop.Id); p != nil && p.trainer.backIn != 0 && r.Step >= p.trainer.backIn+backWithinRounds {
			j.violate(progress, "%s is dropped from step %d, though it has been well since round %d: %s", p.name, r.Step, p.trainer.backIn, drop.Detail)
		}
	}
	if w.climate == stormy || w.now < warmUp {
		return
	}
	if r.Aborted != "" && j.couldCommit(r) {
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

// isTossUp reports whether a peer was dropped for trouble on the one path between the last two members.
// Nothing tells at which end that is.
func (j *judge) isTossUp(r *pb.Receipt, drop *pb.Drop) bool {
	last := slices.DeleteFunc(slices.Clone(j.w.ledger.placed(int(r.Stage), r.Step)), func(id uint64) bool {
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
// an owner, and the disks.
func (j *judge) couldCommit(r *pb.Receipt) bool {
	w := j.w
	placed := w.ledger.placed(int(r.Stage), r.Step)
	sound := slices.DeleteFunc(slices.Clone(placed), func(id uint64) bool { return w.byID[id].struck && w.climate != hiccups })
	return (len(sound) >= min(copiesOnDisk, len(placed)) || w.climate == stragglers) &&
		slices.ContainsFunc(sound, func(id uint64) bool { return w.byID[id].mayOwn() })
}

func (j *judge) opened() {
	if j.w.now < j.w.calmAt {
		j.lastStormyRound = j.w.round
	}
}

// noteAnswer ends the run once it is healthy.
func (j *judge) noteAnswer(step uint64) {
	j.answered[step]++
	peers := len(slices.DeleteFunc(slices.Clone(j.w.machines), func(m *machine) bool { return m.gone }))
	j.satisfied = step >= j.lastStormyRound+healthyRounds && j.w.now > j.w.calmAt
	for i := range uint64(healthyRounds) {
		j.satisfied = j.satisfied && j.answered[step-i] >= peers
	}
}

func (j *judge) stalled() {
	if j.isRuined() {
		j.w.say("world", "the faults have destroyed a stage's state")
		j.w.tally.Ruined++
		j.satisfied = true
		return
	}
	var states []string
	for _, m := range j.w.machines {
		if p := m.peer; p != nil && p.member.Schedule() != nil {
			state := fmt.Sprintf("%s is at step %d", m.name, p.member.Schedule().Step)
			if c := p.trainer.call; c != nil && c.fetching {
				state += fmt.Sprintf(" and fetches %d", c.step)
			}
			states = append(states, state)
		}
	}
	j.violate(progress, "%v after the last fault, no %d rounds in a row have answered every peer; in round %d, %s",
		recoverWithin, healthyRounds, j.w.round, strings.Join(states, ", "))
}
