package conductor

import (
	"slices"
	"time"
)

// lateUploads lists the flows whose parts are overdue, and reports whether all parts have arrived.
func (s *stage) lateUploads(now time.Time) (late []ends, uploaded bool) {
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
func (s *stage) blameUpload(now time.Time, from, owner *seat) ends {
	needed := latencyAllowance + seconds(float64(s.layout.Bytes())/from.up.Rate())
	if from.isQuiet(now) || now.Sub(from.backAt) < silentAfter || from.handedInAt.Sub(s.startedAt) > max(s.deadline-needed, s.deadline/10) {
		return ends{from.index, from.index}
	}
	return s.blame(from, owner)
}

// blame returns the ends that may be to blame for an overdue flow: not the sender, if there was no room for it.
func (s *stage) blame(from, to *seat) ends {
	if to.full {
		return ends{to.index, to.index}
	}
	return ends{from.index, to.index}
}

// lateDownloads lists the flows whose results are overdue.
func (s *stage) lateDownloads(now time.Time) []ends {
	if s.uploadedAt.IsZero() {
		s.uploadedAt = now
		s.timeDownloads(now)
	}
	if slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.isActive() && seat.isQuiet(now) && s.owns(seat) }) {
		return nil // that owner is about to be found gone, or to come back
	}
	return s.blameDownloads(now)
}

// timeDownloads is called when the last part has arrived. No result exists before that, so each member gets
// the time that its download needs from then on, unless its link is too slow for any deadline.
func (s *stage) timeDownloads(now time.Time) {
	serving := 0.0
	for link, needed := range s.links().seconds(s.demand(now, s.flows)) {
		if s.isUplink(link) {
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
func (s *stage) blameDownloads(now time.Time) []ends {
	var means, results []ends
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
			switch blamed := s.blame(s.seats[f.Seat], seat); {
			case f.MeansMissing > 0 && overdue:
				means = append(means, blamed)
			case f.MeansMissing > 0:
				meansUnderWay = true
			case f.ResultsMissing > 0 && overdue:
				results = append(results, blamed)
			}
		}
		if overdue && len(means)+len(results) == before {
			results = append(results, ends{seat.index, seat.index})
		}
	}
	if len(means) > 0 || meansUnderWay {
		return means
	}
	return results
}
