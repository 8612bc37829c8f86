package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
)

// The hard end: every round commits or aborts within 1.5 deadlines + 5 s of its first hand-in, whatever the faults.
// Only time without a leader does not count, nor that in which a pipeline's round is over and waits for the other stages'.
// checkStep limits that wait.

func (w *world) hardEnd() time.Duration { return w.deadline()*3/2 + 5*time.Second }

// A conductor that hears no peer for this long leads nobody. It may be dead, paused, or the one that is cut off.
const deafAfter = 2 * reportIdle

// noteLeader is called whenever the conductor in office hears a peer.
func (j *judge) noteLeader() {
	if j.w.now-j.ledAt > deafAfter {
		j.leaderless = append(j.leaderless, span{j.ledAt, j.w.now})
	}
	j.ledAt = j.w.now
}

// noteElection begins a term. The last one led no stage that it never reached.
func (j *judge) noteElection(t *term) {
	if j.inOffice != nil {
		for stage := range j.w.settings.Stages {
			j.endUnreached(j.inOffice, stage)
		}
	}
	j.inOffice = t
}

// endUnreached ends the time for which a new conductor had yet to hear any of a stage's peers, unless it has ended.
func (j *judge) endUnreached(t *term, stage uint32) {
	if _, reached := t.reached[stage]; reached {
		return
	}
	if t.reached[stage] = j.w.now; j.w.now-t.electedAt > deafAfter {
		j.unreached[stage] = append(j.unreached[stage], span{t.electedAt, j.w.now})
	}
}

// noteHandIn tells a clock of a hand-in that the conductor in office has heard of.
func (j *judge) noteHandIn(clock *roundClock, from *peer, report *pb.Report) {
	named := allreduce.Contribution{HandIn: report.HandIn.Id, Weight: report.HandIn.Weight}
	if h, known := j.handIns[handInKey{from.id, report.Step, named}]; known {
		clock.oldestAt = min(clock.oldestAt, max(h.at, from.startedAt))
	}
}

// checkHardEnd does not restart the clock for a new conductor. But that one can know no more than it has heard, so
// the hand-ins of peers that have died meanwhile do not count against it.
func (j *judge) checkHardEnd(key stepKey, clock *roundClock) {
	open, hardEnd := span{max(clock.firstHeardAt, clock.oldestAt), j.w.now}, j.w.hardEnd()
	if open.to-open.from <= hardEnd {
		return
	}
	excuses := slices.Concat(j.leaderless, j.outages, j.unreached[key.stage], j.waitsForOthers(key))
	if j.w.now-j.ledAt > deafAfter {
		excuses = append(excuses, span{j.ledAt, j.w.now})
	}
	if led := open.outside(excuses); led > hardEnd {
		j.violate(hardEnds, "step %d of stage %d is undecided after %v with a leader; its hard end is at %v", key.step, key.stage, led, hardEnd)
	}
}

// outside is how much of a span none of the others covers. It sorts them.
func (s span) outside(others []span) (sum time.Duration) {
	slices.SortFunc(others, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, other := range others {
		sum += max(0, min(other.from, s.to)-s.from)
		s.from = max(s.from, other.to)
	}
	return sum + max(0, s.to-s.from)
}
