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
	// The repair starts then, but the step is not decided before this, so that a short dip costs no peer its place.
	appealFor = 5500 * time.Millisecond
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

// neededRate is the slowest link that moves the vector within the deadline.
func (s *stage) neededRate() float64 { return float64(s.layout.Bytes()) / s.deadline.Seconds() }

func (s *stage) bytes(chunks int) float64 { return float64(chunks) * float64(s.layout.Size(0)) }

func (s *stage) tooSlow(seat *seat) *pb.Drop {
	const mbit = 1e6 / 8
	return seat.dropped(pb.Drop_REASON_TOO_SLOW,
		"its link (%.1f Mbit/s up, %.1f down) is too slow for the deadline, which needs %.1f; it is let back in when it is faster",
		seat.up.Sure()/mbit, seat.down.Sure()/mbit, s.neededRate()/mbit)
}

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

func (s *stage) dropSlow(now time.Time, seat *seat) {
	why := seat.dropped(pb.Drop_REASON_TOO_SLOW, "its transfers did not finish within the deadline of %v", s.deadline)
	// A link that was never found full gets the benefit of the doubt, once.
	suspect := seat.up.Found() || seat.down.Found() || seat.overdue
	if seat.benched, seat.overdue = suspect && !s.canMeetDeadline(seat), true; seat.benched {
		why = s.tooSlow(seat)
	}
	s.dropSeat(now, seat, why)
}

// canMeetDeadline reports whether the links have shown that they could move the vector in time.
func (s *stage) canMeetDeadline(seat *seat) bool {
	const margin = 1.1
	return seat.down.Sustained() > margin*s.neededRate() && (!seat.contributes() || seat.up.Sustained() > margin*s.neededRate())
}

// isAppealing reports whether a peer that was dropped early can still get back in by showing that its link has recovered.
func (s *stage) isAppealing(now time.Time, seat *seat) bool {
	return !seat.isMember() && now.Before(seat.appealUntil) && now.Before(s.uploadBy(seat))
}

// hearAppeals takes back the peers whose links have recovered in time.
func (s *stage) hearAppeals(now time.Time) {
	for _, seat := range s.seats {
		if seat.benched && s.isYoung(now) && !seat.wasDroppedInRound() && s.canMeetDeadline(seat) {
			seat.benched = false // its audition ended just after the step opened
		}
		if s.isAppealing(now, seat) && s.canMeetDeadline(seat) && !seat.isQuiet(now) && seat.cuts == 0 {
			s.log.Info("admitted on appeal", "stage", s.index, "step", s.step, "peer", seat.name)
			seat.extra += now.Sub(seat.droppedAt)
			seat.benched, seat.overdue, seat.doomedAt, seat.appealUntil = false, false, time.Time{}, time.Time{}
			seat.drop, s.retry = nil, true
			seat.up.Recover(now)
			seat.down.Recover(now)
		}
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

// lateUploads lists the flows whose parts are overdue, and reports whether all parts have arrived.
func (s *stage) lateUploads(now time.Time) (late [][2]int, uploaded bool) {
	uploaded = true
	for _, owner := range s.seats {
		if !owner.isActive() {
			continue
		}
		if !owner.Known() || (owner.progress == nil && s.owns(owner)) {
			uploaded = false
		}
		for _, f := range owner.progress.GetFlows() {
			if seat := s.seats[f.Seat]; f.PartsMissing > 0 && seat.isActive() {
				uploaded = false
				if !owner.isQuiet(now) && now.After(s.uploadBy(seat)) {
					late = append(late, s.blameUpload(now, seat, owner))
				}
			}
		}
	}
	return late, uploaded
}

// blameUpload returns the ends that may be to blame for overdue parts: not the owner, if they set out too late
// or their sender is quiet, or has just been.
func (s *stage) blameUpload(now time.Time, from, owner *seat) [2]int {
	needed := latencyAllowance + seconds(float64(s.layout.Bytes())/from.up.Rate())
	if from.isQuiet(now) || now.Sub(from.backAt) < silentAfter || from.handedInAt.Sub(s.startedAt) > max(s.deadline-needed, s.deadline/10) {
		return [2]int{from.index, from.index}
	}
	return s.blame(from, owner)
}

// blame returns the ends that may be to blame for an overdue flow: not the sender, if there was no room for it.
func (s *stage) blame(from, to *seat) [2]int {
	if to.full {
		return [2]int{to.index, to.index}
	}
	return [2]int{from.index, to.index}
}

// lateDownloads lists the flows whose results are overdue. No result exists before its last part, so each
// member gets the time that its download needs from then on, unless its link is too slow for any deadline.
func (s *stage) lateDownloads(now time.Time) (late [][2]int) {
	if s.uploadedAt.IsZero() {
		s.uploadedAt = now
		serving := 0.0
		links, flows := s.links(), s.demand(now, s.flows)
		for i, needed := range links.seconds(flows) {
			if i < 2*len(s.seats) && i == uplink(i/2) {
				serving = max(serving, min(needed, s.deadline.Seconds()))
			}
		}
		for _, seat := range s.seats {
			missing := s.layout.Chunks()
			if seat.progress != nil {
				missing = int(seat.progress.ResultsMissing)
			}
			own := s.bytes(missing) / max(seat.down.Rate(), s.neededRate())
			takes := latencyAllowance + seconds(doomMargin*max(serving, own))
			if s.number == 1 { // an owner that cannot serve in time is a straggler too
				takes = min(takes, max(s.startedAt.Add(s.deadline+latencyAllowance).Sub(now), quietAfter/2+seconds(doomMargin*own)))
			}
			if seat.down.Found() && seat.down.Rate() < s.neededRate() {
				takes = 0
			}
			seat.toDownload, seat.downloadBy = missing, latest(s.uploadBy(seat), now.Add(takes))
		}
	}
	for _, owner := range s.seats {
		if owner.isActive() && owner.isQuiet(now) && s.owns(owner) {
			return nil // it is about to be found gone, or to come back
		}
	}
	return s.blameDownloads(now)
}

// keepsUp reports whether a member's download has so far been as fast as the deadline asks of any link.
// Then it was only its estimate that was too high.
func (s *stage) keepsUp(now time.Time, seat *seat) bool {
	got := s.bytes(seat.toDownload - int(seat.progress.GetResultsMissing()))
	if seat.progress == nil || got < s.neededRate()*(now.Sub(s.uploadedAt)-latencyAllowance).Seconds() {
		return false
	}
	seat.downloadBy = now
	return true
}

// blameDownloads goes by what members lack, since a sender's buffers can hold all that it has sent. While means
// are overdue, only they count: the results wait for them.
func (s *stage) blameDownloads(now time.Time) [][2]int {
	var means, results [][2]int
	meansUnderWay := false
	for _, seat := range s.seats {
		if !seat.isActive() || seat.isQuiet(now) || len(seat.progress.GetDigest()) > 0 {
			continue
		}
		if seat.progress == nil && now.Sub(s.announcedAt) < latencyAllowance {
			continue // it has yet to say what it holds under the new schedule
		}
		overdue, before := !now.Before(seat.downloadBy) && !s.keepsUp(now, seat), len(means)+len(results)
		for _, f := range seat.progress.GetFlows() {
			switch ends := s.blame(s.seats[f.Seat], seat); {
			case f.MeansMissing > 0 && overdue:
				means = append(means, ends)
			case f.MeansMissing > 0:
				meansUnderWay = true
			case f.ResultsMissing > 0 && overdue:
				results = append(results, ends)
			}
		}
		if overdue && len(means)+len(results) == before {
			results = append(results, [2]int{seat.index, seat.index})
		}
	}
	if len(means) > 0 || meansUnderWay {
		return means
	}
	return results
}
