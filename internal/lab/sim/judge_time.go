package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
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
)

type span struct{ from, to time.Duration }

// A roundClock starts when the conductor in office hears of any seat's hand-in for its open step.
// In a pipeline it must have heard of contributions with all of the stage's microbatches.
type roundClock struct {
	epoch     uint64
	startedAt time.Duration
	// firstHeardAt is when the first conductor heard of one, and oldestAt the oldest that this one has heard of.
	firstHeardAt, oldestAt time.Duration
	// fences are the stage's, when it last had all its microbatches.
	fences int
	// repairedAt is when its stage last lacked microbatches again. The upload of a repair has a deadline from then, within the hard end.
	repairedAt time.Duration
}

func (j *judge) heard(t *term, from *peer, report *pb.Report) {
	l, now := &j.w.ledger, j.w.now
	if t.epoch != l.epoch {
		return
	}
	j.noteLeader()
	j.noteAccounts(t, report.Work)
	j.checkHangs(report)
	j.noteArchive(from, report.Archive)
	if !from.isForger() { // its states are nothing that a stage could go on from
		j.checkStep(t, report)
	}
	if report.Plan != 0 {
		j.endUnreached(t, report.Stage)
	}
	if report.Epoch != t.epoch || report.Step != l.openStep(int(report.Stage)) {
		return
	}
	key := stepKey{report.Stage, report.Step}
	j.checkHold(t, from, key)
	showsHandIn := j.showsHandIn(t, from, report)
	j.noteSketches(from, report)
	if j.w.isPipelined() && j.isWhole(t, key) || !j.w.isPipelined() && showsHandIn {
		if j.clocks[key] == nil {
			j.clocks[key] = &roundClock{firstHeardAt: now}
		}
		clock := j.clocks[key]
		if clock.epoch != t.epoch {
			clock.epoch, clock.startedAt, clock.oldestAt = t.epoch, now, now
		}
		if !j.w.isPipelined() {
			j.noteHandIn(clock, from, report)
		}
	}
	j.noteRepair(t, key)
	if clock := j.clocks[key]; clock != nil && clock.epoch == t.epoch {
		if j.w.isPipelined() && !j.isWhole(t, key) {
			clock.repairedAt = now
		}
		j.checkHardEnd(key, clock)
		j.checkClock(key, clock)
		j.checkStragglers(key, clock)
	}
}

// showsHandIn reports whether a report has a hand-in, under the conductor's latest schedule, of a step that is not paused.
func (j *judge) showsHandIn(t *term, from *peer, report *pb.Report) bool {
	s := from.member.Schedule()
	if report.HandIn.GetId() == 0 || report.Serial != t.announced[report.Stage] || s.Serial != report.Serial {
		return false
	}
	seat, _ := s.Seat(from.id)
	isGone := report.Leaving || slices.Contains(j.w.revoked, from.id)
	return (s.IsMember(seat) || !isGone) && !controls.Halts(j.w.ledger.planFor(report.Step))
}

// checkClock bounds the time for which one conductor leaves a step undecided.
func (j *judge) checkClock(key stepKey, clock *roundClock) {
	w := j.w
	allowed := w.deadline() + finishing
	if w.now-clock.startedAt <= allowed {
		return
	}
	if w.climate != stragglers {
		allowed = max(w.deadline(), j.darkUntil-clock.startedAt) + givingUp
		for _, d := range j.disturbances {
			if d.to+perFault > clock.startedAt {
				allowed += perFault
			}
		}
		for _, d := range j.outages {
			allowed += max(0, d.to-max(d.from, clock.startedAt))
		}
	}
	repairedAt := clock.startedAt
	for _, stage := range w.lineOf(key.stage) {
		if other := j.clocks[stepKey{stage, key.step}]; other != nil {
			repairedAt = max(repairedAt, other.repairedAt)
		}
	}
	if (span{repairedAt, w.now}).outside(j.waitsForOthers(key)) > allowed {
		j.violate(deadlines, "step %d of stage %d is undecided after %v; its deadline and its faults allow %v", key.step, key.stage, w.now-clock.startedAt, allowed)
	}
}

// checkTime sees that a receipt is in time, and counts no straggler where nothing else could have excused it.
func (j *judge) checkTime(r *pb.Receipt) {
	j.checkCalledOff(r)
	key := stepKey{r.Stage, r.Step}
	clock := j.clocks[key]
	if clock != nil && clock.epoch == r.Epoch {
		j.checkHardEnd(key, clock)
	}
	if clock == nil || j.w.climate != stragglers {
		return
	}
	for _, m := range r.Members {
		if late := j.handInOf(r, m).at - clock.startedAt; late > j.w.deadline()+oneTick {
			j.violate(deadlines, "%s is counted in step %d, but handed in after %v", j.w.nameOf(m.Id), r.Step, late)
		}
	}
}

func (j *judge) opened() {
	if j.w.now < j.w.calmAt {
		j.lastStormyRound = j.w.round
	}
}

// noteAnswer ends the run once it is healthy.
func (j *judge) noteAnswer(step uint64) {
	j.checkPace(step)
	j.answered[step]++
	peers := func(step uint64) int {
		return len(slices.DeleteFunc(slices.Clone(j.w.machines), func(m *machine) bool {
			return m.gone || m == j.w.archive || m.isForger() || m.habits.hungUntil == never || j.w.restsAnywhere(m.id, step)
		}))
	}
	j.satisfied = step >= j.lastStormyRound+healthyRounds && j.w.now > j.w.calmAt
	for i := range uint64(healthyRounds) {
		j.satisfied = j.satisfied && j.answered[step-i] >= peers(step-i)
	}
}

func (j *judge) stalled() {
	if j.isRuined() { // any other loss ends in a rollback
		j.w.say("world", "the faults have destroyed every checkpoint of a stage")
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
		j.w.patience(), healthyRounds, j.w.round, strings.Join(states, ", "))
}
