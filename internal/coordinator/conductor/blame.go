package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/planner"
	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// The forecast knows only links. An owner may also be held up by its disk or its processor, and then the first sign is
// that parts or results are overdue. The round itself would drop the members that wait for it.

// A wait is a member and an owner, between which something is overdue.
type wait struct{ member, owner *seat }

// blameOwners relieves the owners that keep more members waiting than those members do owners. In a tie it relieves the
// owner too, since that costs nobody its place: but once for each member, and not if the member's link is full, has fallen or has faltered, unless the owner falters.
// It returns the members that are left to blame.
func (s *stage) blameOwners(now time.Time, waits []wait, link func(*seat) bandwidth.Link) (blamed []*seat) {
	owners, members := make([]int, len(s.peers)), make([]int, len(s.peers))
	for _, w := range waits {
		owners[w.owner.index]++
		members[w.member.index]++
	}
	for _, w := range waits {
		isSuspect := (w.member.excused || w.member.wasLightened || w.member.hasFaltered || link(w.member).Full) && !w.owner.falter.outlastsHiccup()
		switch lead := owners[w.owner.index] - members[w.member.index]; {
		case w.owner.relieved:
		case w.owner == w.member || lead < 0 || (lead == 0 && isSuspect):
			blamed = append(blamed, w.member)
		case s.hasTimeToMove(now):
			w.member.excused = w.member.excused || lead == 0
			s.relieve(w.owner)
		}
	}
	return blamed
}

// relieve is all that trouble as an owner costs a member: its slices. The last owner keeps them, or the step would abort,
// unless it has had until the deadline and another stage has an owner to lend.
func (s *stage) relieve(owner *seat) {
	if !s.isLastOwner(owner) || s.couldBorrow {
		s.log.Info("relieved of its slices", "stage", s.index, "step", s.step, "peer", owner.name)
		owner.relieved, owner.flush = true, true
		s.acquitSenders(owner)
	}
}

func (s *stage) isLastOwner(owner *seat) bool {
	return !slices.ContainsFunc(s.peers, func(other *seat) bool { return other != owner && s.mayOwn(other) })
}

// An intake is how many parts an owner lacked at two times, of which the earlier is one or two spans of round trips ago.
type intake struct{ earlier, later lack }

type lack struct {
	at    time.Time
	parts int
}

// takes returns the seconds for what is missing now, which is something, at the pace so far, or 0 until that shows.
func (i *intake) takes(now time.Time, missing int) float64 {
	if missing > i.later.parts {
		*i = intake{later: lack{now, missing}}
	} else if now.Sub(i.later.at) >= commit.RoundTrips {
		i.earlier, i.later = i.later, lack{now, missing}
	}
	if i.earlier.at.IsZero() {
		return 0
	}
	return now.Sub(i.earlier.at).Seconds() * float64(missing) / float64(i.earlier.parts-missing)
}

// blameIntakes does not wait for its senders to be due to relieve an owner that plainly holds parts up, so that there is time to move
// its slices, and to do so again if the next owner is no better. That is one which takes them too slowly to have them by
// the deadline, though other owners have theirs and the pace is no hindrance. Most of its senders must wait for it,
// unless its downlink has fallen, or the deadline has passed and it has not proved sound.
func (s *stage) blameIntakes(now time.Time) {
	if s.round.IsSettled() || !s.hasTimeToMove(now) {
		return
	}
	left := s.deadline - s.elapsed(now)
	isOvertime := left < 0 && s.elapsed(s.disturbedAt) < s.deadline/2
	for _, owner := range s.peers {
		missing, senders, waiting, isPlain := 0, 0, 0, hasJustFallen(s.down(owner)) || (isOvertime && !s.isSound(now, owner))
		for _, out := range owner.flows {
			f, from := out.Back, s.peers[out.To]
			if f.Parts == 0 || !from.isSender() {
				continue
			}
			missing, senders = missing+f.PartsMissing, senders+1
			isFree := f.PartsSent == f.Parts || s.down(owner).Full || f.Rate*s.deadline.Seconds() > s.partsBytes(f, f.Parts)
			if f.PartsMissing > 0 && from.owed.done > 0 && isFree && !from.IsQuiet(now) {
				waiting++
			}
		}
		if waiting == 0 || !s.owns(owner) || !s.canReceive(now, owner) || (left > s.deadline/2 && !isPlain) {
			owner.intake = intake{}
			continue
		}
		takes := owner.intake.takes(now, missing)
		isTooSlow := left <= s.deadline/2 && takes > max(0, left.Seconds())
		if isTooSlow && (isPlain || 2*waiting > max(2, senders)) {
			s.relieveToGain(now, owner, takes)
		}
	}
}

// relieveToGain relieves an owner only if the others could have all parts sooner than it would, and by the last call.
func (s *stage) relieveToGain(now time.Time, owner *seat, takes float64) {
	if now.Sub(owner.blamedAt) < reviseEvery {
		return
	}
	owner.blamedAt = now
	situation := s.situation(now)
	situation.Owning[owner.index] = planner.Cannot
	if plan := situation.Mend(); plan.Layout != nil && planner.IsWorth(plan.Uploaded, min(takes, situation.LastCall)) {
		s.relieve(owner)
	}
}

// blameUploads looks for the owners that may be why parts are overdue. The round drops the senders of the others.
func (s *stage) blameUploads(now time.Time) {
	if s.round.IsSettled() || s.elapsed(now) <= min(s.deadline, s.elapsed(s.round.LastCall())) {
		return
	}
	var waits []wait
	for _, owner := range s.peers {
		if !s.canReceive(now, owner) || s.isSound(now, owner) {
			continue
		}
		for _, f := range owner.progress.GetFlows() {
			from := s.peers[f.Seat]
			wasAway := from.IsQuiet(now) || now.Sub(from.backAt) < commit.SilentAfter
			if f.PartsMissing > 0 && now.After(s.round.Due(from.index)) && from.isSender() && !wasAway {
				waits = append(waits, wait{from, owner})
			}
		}
	}
	s.blameOwners(now, waits, s.up)
}

// isSound goes by the parts that have arrived. It reports whether an owner has taken all of some sender's in good time, and keeps
// at most one waiting that has got more to other owners. One that has only just caught up is no witness: a slow downlink may take
// its senders in turn.
func (s *stage) isSound(now time.Time, owner *seat) bool {
	witnesses, accusers := 0, 0
	for _, out := range owner.flows {
		switch from := s.peers[out.To]; {
		case out.Back.Parts == 0 || !from.isSender():
		case out.Back.PartsMissing > 0 && from.owed.done > out.Back.Parts-out.Back.PartsMissing:
			accusers++
		case out.Back.PartsLeft() == 0 && now.Sub(from.trailedAt) > commit.RoundTrips:
			witnesses++
		}
	}
	return witnesses > 0 && accusers <= 1
}
