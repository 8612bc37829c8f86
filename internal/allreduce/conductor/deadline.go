package conductor

import (
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// A member is dropped before its deadline only if it would need this many times the time left,
	// and has looked so for doomedFor without a break.
	doomMargin = 1.5
	doomedFor  = 2 * time.Second
	// The round trips around a repair, and after the last part.
	latencyAllowance = 2 * time.Second
)

// uploadBy is when a member's last part must have arrived.
func (s *stage) uploadBy(seat *seat) time.Time { return s.startedAt.Add(s.deadline + seat.extra) }

// extend gives a member the time to upload some chunks again, and no more: churn must not shelter a straggler.
func (s *stage) extend(now time.Time, seat *seat, chunks int, repair bool) {
	again, before := seconds(doomMargin*s.bytes(chunks)/max(seat.up.Rate(), s.neededRate())), seat.extra
	seat.extra += again
	by := now.Add(again + latencyAllowance) // the new schedule takes a round trip too
	if repair && chunks > 0 {
		by = by.Add(min(s.repairTakes, latencyAllowance)) // they share every link with the second download
	}
	if seat.doomedAt.IsZero() {
		seat.extra += max(0, by.Sub(s.uploadBy(seat)))
	}
	if !repair {
		seat.extra = min(seat.extra, max(before, latencyAllowance)) // only a retry puts the deadline off for longer
	}
}

// mayMove reports whether parts that were sent to a new owner now would be given the time to arrive.
func (s *stage) mayMove(now time.Time) bool {
	return !s.started() || s.number > 1 || now.Sub(s.startedAt) < s.deadline-latencyAllowance/2
}

// reprieve gives every member the time to say how far it has come.
func (s *stage) reprieve(now time.Time) {
	if !s.started() {
		return
	}
	s.uploadedAt = time.Time{}
	for _, seat := range s.seats {
		seat.extra += max(0, now.Add(latencyAllowance).Sub(s.uploadBy(seat)))
	}
}

// giveUpAt ends a step in which nothing happens any more: every member's time is up, and nobody is left to drop.
func (s *stage) giveUpAt() time.Time {
	const grace = 5 * time.Second
	at := s.startedAt.Add(s.deadline)
	for _, seat := range s.seats {
		if at = latest(at, seat.droppedAt); seat.isMember() {
			at = latest(at, s.uploadBy(seat), seat.downloadBy)
		}
	}
	return at.Add(grace)
}

// overtimeEndsAt ends a step in which too much happens. Each drop buys the others time, so a bad network could
// otherwise keep it open until nobody is left. Only a death, or a time without a conductor, starts the overtime anew.
func (s *stage) overtimeEndsAt() time.Time {
	const leastOvertime, repairs = 10 * time.Second, 3
	from := latest(s.startedAt.Add(s.deadline), s.resumedAt)
	for _, seat := range s.seats {
		switch reason := seat.drop.GetReason(); {
		case seat.gone != nil:
			from = latest(from, seat.reportedAt.Add(silentAfter))
		case seat.drop != nil && reason != pb.Drop_REASON_TOO_SLOW && reason != pb.Drop_REASON_NO_HAND_IN:
			from = latest(from, seat.droppedAt)
		}
	}
	return from.Add(max(leastOvertime, repairs*(min(seconds(s.seconds), s.deadline)+time.Second)))
}

// neededRate is the slowest link that moves the vector within the deadline.
func (s *stage) neededRate() float64 { return float64(s.layout.Bytes()) / s.deadline.Seconds() }

func (s *stage) bytes(chunks int) float64 { return float64(chunks) * float64(s.layout.Size(0)) }

// dropLate keeps the third promise: no round waits on a straggler past its deadline.
func (s *stage) dropLate(now time.Time) {
	owed := s.owedParts()
	for _, seat := range s.seats {
		switch {
		case !seat.isActive():
		case !seat.Known():
			if now.After(s.uploadBy(seat)) {
				seat.absent = true
				s.dropSeat(now, seat, seat.dropped(pb.Drop_REASON_NO_HAND_IN, "it did not hand in within the deadline of %v", s.deadline))
			}
		case s.isDoomed(now, seat, owed[seat.index]) && s.isWaitingCostly(owed):
			s.dropSlow(now, seat)
			seat.appealUntil = seat.doomedAt.Add(appealFor)
		}
	}
	if s.retry || s.changed || len(s.slices) == 0 || s.hasOrphans() {
		return // no transfer is to blame while chunks lack an owner
	}
	late, uploaded := s.lateUploads(now)
	if uploaded {
		late = s.lateDownloads(now)
	}
	if len(late) > 0 {
		s.log.Info("overdue", "stage", s.index, "step", s.step, "uploaded", uploaded, "flows", s.describe(late))
	}
	for _, index := range s.cover(late) {
		s.dropSlow(now, s.seats[index])
	}
}

// isDoomed reports whether it is clear by now that a member's own link will miss the deadline.
func (s *stage) isDoomed(now time.Time, seat *seat, owed int) bool {
	left := max(0, (s.uploadBy(seat).Sub(now) + time.Second).Seconds()) // or having nothing left would be too much
	slowUp := seat.up.WasFull(now) && s.bytes(owed)/seat.up.Rate() > doomMargin*left
	slowDown := seat.down.WasFull(now) && seat.down.Rate()*doomMargin < s.neededRate() &&
		s.bytes(int(seat.progress.GetResultsMissing()))/seat.down.Rate() > doomMargin*left
	switch {
	case !slowUp && !slowDown && seat.progress != nil:
		seat.doomedAt = time.Time{}
	case seat.doomedAt.IsZero() && (slowUp || slowDown):
		seat.doomedAt = now
	}
	return !seat.doomedAt.IsZero() && (slowUp || slowDown) && now.Sub(seat.doomedAt) > doomedFor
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
	return uploads < 2*repair+latencyAllowance.Seconds()
}
