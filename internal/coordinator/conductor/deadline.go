package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/bandwidth"
)

const (
	// A member is dropped before its deadline only if it would need this many times the time left,
	// and has looked so for doomedFor without a break.
	doomMargin = 1.5
	doomedFor  = 2 * time.Second
)

// allow proposes that a member is not late before some time.
func (s *stage) allow(seat *seat, until time.Time) {
	if s.started() {
		seat.allowance = max(seat.allowance, s.elapsed(until)-s.deadline)
		s.round.Propose(seat.index, s.terms(seat))
	}
}

// extend gives a member the time to upload some chunks again, and no more: churn must not shelter a straggler.
func (s *stage) extend(now time.Time, seat *seat, chunks int, punctual bool) {
	again := s.uploadTakes(seat, chunks) * doomMargin
	s.allow(seat, s.round.Due(seat.index).Add(seconds(again)))
	if punctual {
		// They set out only when the new schedule has come, and share every link with the others' parts.
		shared := min(s.repairTakes, commit.RoundTrips)
		if s.owns(seat) {
			shared = s.repairTakes // and its uplink with all that it serves
		}
		s.allow(seat, now.Add(seconds(again)+commit.RoundTrips+shared*time.Duration(min(chunks, 1))))
	}
}

// uploadTakes is in seconds. An uplink that is too slow for the deadline gets no time for that.
func (s *stage) uploadTakes(seat *seat, chunks int) float64 {
	return s.bytes(chunks) / max(seat.up.Rate(), s.neededRate())
}

// punctual says, by seat, whether a member is on time with the parts for the owners that can take them.
func (s *stage) punctual(now time.Time) []bool {
	owed, punctual := make([]int, len(s.seats)), make([]bool, len(s.seats))
	for _, f := range s.flows {
		if s.canReceive(now, s.seats[f.to]) {
			owed[f.from] += f.parts - f.partsSent
		}
	}
	for i, seat := range s.seats {
		left := max(0, s.round.Due(i).Sub(now)) + commit.RoundTrips/2
		punctual[i] = seat.doomedAt.IsZero() && s.uploadTakes(seat, owed[i]) <= left.Seconds()
	}
	return punctual
}

// mayMove reports whether parts that were sent to a new owner now could arrive within the deadline, or that of a retry.
func (s *stage) mayMove(now time.Time) bool {
	inTime := s.round.Attempt() > 1 || s.elapsed(now) < s.deadline-commit.RoundTrips/2
	return !s.started() || (inTime && s.hasTimeToMove(now))
}

func (s *stage) hasTimeToMove(now time.Time) bool {
	return now.Add(commit.RoundTrips).Before(s.round.LastCall())
}

// reprieve gives every member the time to say how far it has come.
func (s *stage) reprieve(now time.Time) {
	s.round.OutOfTouch(now)
	for _, seat := range s.seats {
		seat.download.restart()
	}
}

// neededRate is the slowest link that moves the vector within the deadline.
func (s *stage) neededRate() float64 { return float64(s.layout.Bytes()) / s.deadline.Seconds() }

// isTrickle reports whether a link is known to be far too slow for the deadline.
func (s *stage) isTrickle(g *bandwidth.Gauge) bool {
	return g.Found() && doomMargin*g.Rate() < s.neededRate()
}

func (s *stage) bytes(chunks int) float64 { return float64(chunks) * float64(s.layout.Size(0)) }

// blameUploads proposes to drop the members that cannot make the deadline. The round itself drops those that miss it,
// so where an owner is the likelier cause, that owner loses its slices and they get the time to send again.
func (s *stage) blameUploads(now time.Time) {
	owed := s.owedParts()
	for _, seat := range s.seats {
		if seat.isActive() && seat.Known() && s.isDoomed(now, seat, owed[seat.index]) && s.isWaitingCostly(owed) &&
			s.round.Drop(now, seat.index, now.Add(seconds(s.bytes(owed[seat.index])/seat.up.Rate()))) {
			s.noteSlow(now, seat)
			seat.appealUntil = seat.doomedAt.Add(appealFor)
		}
	}
	s.excuseLastParts(now, owed)
	late := s.lateUploads(now)
	if len(late) == 0 || !s.hasTimeToMove(now) {
		return
	}
	s.log.Info("parts are overdue", "stage", s.index, "step", s.step, "flows", s.describe(late))
	blamed := s.cover(late)
	for _, f := range late {
		// One that has been in trouble as an owner, and is now late as a sender, gets no more benefit of the doubt.
		twice := s.seats[f.from].relieved && slices.Contains(blamed, f.from)
		if f.from != f.to && slices.Contains(blamed, f.to) && !twice {
			s.relieve(s.seats[f.to])
		}
	}
}

// excuseLastParts corrects the forecasts by which a retried round has extended deadlines. A member whose uplink is fit
// for the deadline, and whose last parts are arriving, is done sooner than a round without it would be.
func (s *stage) excuseLastParts(now time.Time, owed []int) {
	if s.round.Attempt() == 1 {
		return
	}
	stalls := func(f *flow) bool { return f.partsLeft() > 0 && now.Sub(f.arrivedAt) > stalledAfter }
	for i, seat := range s.seats {
		nearly := owed[i] > 0 && s.uploadTakes(seat, owed[i]) < commit.RoundTrips.Seconds()
		if nearly && seat.isActive() && seat.Known() && s.canMeetDeadline(seat) && !slices.ContainsFunc(s.flowsFrom(i), stalls) {
			s.allow(seat, now.Add(2*paceEvery))
		}
	}
}

// lateUploads lists the flows whose parts are overdue.
func (s *stage) lateUploads(now time.Time) (late []ends) {
	if s.round.IsSettled() {
		return nil
	}
	for _, owner := range s.seats {
		for _, f := range owner.progress.GetFlows() {
			if from := s.seats[f.Seat]; f.PartsMissing > 0 && from.isActive() && from.Known() && s.canReceive(now, owner) && now.After(s.round.Due(from.index)) {
				late = append(late, s.blameUpload(now, from, owner))
			}
		}
	}
	return late
}

// blameUpload returns the ends that may be to blame for overdue parts: not the owner, if they set out too late,
// or their sender's uplink is too slow, or it is quiet or has just been.
func (s *stage) blameUpload(now time.Time, from, owner *seat) ends {
	needed := commit.RoundTrips + seconds(float64(s.layout.Bytes())/from.up.Rate())
	shaky := from.IsQuiet(now) || now.Sub(from.backAt) < commit.SilentAfter
	if shaky || from.up.Rate() < s.neededRate() || s.elapsed(from.handedInAt) > max(s.deadline-needed, s.deadline/10) {
		return ends{from.index, from.index}
	}
	return ends{from.index, owner.index}
}

// isDoomed reports whether it is clear by now that a member's uplink will miss the deadline.
func (s *stage) isDoomed(now time.Time, seat *seat, owed int) bool {
	left := max(0, (s.round.Due(seat.index).Sub(now) + time.Second).Seconds()) // or having nothing left would be too much
	if !s.isTrickle(seat.up) {
		left *= doomMargin
	}
	slow := seat.up.WasFull(now) && !s.canMeetDeadline(seat) && s.bytes(owed)/seat.up.Rate() > left
	if slow {
		seat.doomedAt = cmp.Or(seat.doomedAt, now)
	} else if seat.progress != nil {
		seat.doomedAt = time.Time{}
	}
	return slow && now.Sub(seat.doomedAt) > doomedFor
}

// isWaitingCostly reports whether the doomed now hold the round up. Until then their links may as well recover.
func (s *stage) isWaitingCostly(owed []int) bool {
	var uploads, repair float64
	for _, seat := range s.seats {
		if seat.isActive() && seat.doomedAt.IsZero() {
			uploads = max(uploads, s.bytes(owed[seat.index])/seat.up.Rate())
			repair = max(repair, float64(s.layout.Bytes())/seat.down.Rate())
		}
	}
	return uploads < 2*repair+commit.RoundTrips.Seconds()
}
