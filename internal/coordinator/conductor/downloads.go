package conductor

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A download is a member's way to the result, once all parts have arrived. Nobody is dropped for it. The commit waits
// for it while it is as fast as the deadline asks of any link, and otherwise leaves the member to fetch the rest.
type download struct {
	transfer
	advancedAt time.Time
	givenUp    bool // see blameLastKeeper
}

// A transfer is chunks that should move as fast as the deadline asks.
type transfer struct {
	missing   int
	waitUntil time.Time // each chunk puts it off by that chunk's share of the deadline, up to a few round trips from now
	lagging   bool
}

func (d *transfer) restart() { d.waitUntil = time.Time{} }

// note takes how much is missing now.
func (d *transfer) note(now time.Time, missing int, perChunk time.Duration) {
	if most := now.Add(commit.RoundTrips); d.waitUntil.IsZero() {
		d.waitUntil = most
	} else if missing < d.missing {
		d.waitUntil = slices.MinFunc([]time.Time{most, d.waitUntil.Add(time.Duration(d.missing-missing) * perChunk)}, time.Time.Compare)
	}
	d.missing = missing
}

func (d *transfer) isOverdue(now time.Time) bool { return now.After(d.waitUntil) }

func (s *stage) timePerChunk() time.Duration { return s.deadline / time.Duration(s.layout.Chunks()) }

// findOverdueDownloads gives up on those that are too slow to wait for, and lists the seats whose results are overdue.
func (s *stage) findOverdueDownloads(now time.Time) (overdue []*seat) {
	settled := s.round.IsSettled()
	isLate := s.elapsed(now) > min(s.deadline/2, s.deadline-commit.RoundTrips)
	wantsResults := isLate && !s.isWeightless() && !s.isStale() && !s.awaitsContributions()
	watching := settled || (wantsResults && s.areOwnersReady(now))
	// Once enough disks have the result, a repair or a new leader is an excuse for one second only.
	isOverdue := s.elapsed(now) > s.deadline+commit.RoundTrips*3/4 && s.count((*seat).keeps) >= commit.Copies
	isFresh := settled && !s.wasSettled && s.elapsed(now) < s.deadline // a wait for an owner is not held against a member
	s.wasSettled = settled
	for _, seat := range s.seats {
		receives := seat.isActive() || (settled && seat.attends())
		isAwaited := receives && !seat.IsQuiet(now) && !seat.holds()
		switch d := &seat.download; {
		case isOverdue && seat.isActive() && !seat.holds():
			d.lagging = true
		case !watching || isFresh || !isAwaited:
			d.restart()
		case seat.progress == nil && now.Sub(s.announcedAt) < commit.RoundTrips: // it has yet to say what it holds
		default:
			d.note(now, s.awaitedBy(seat), s.timePerChunk())
			if d.isOverdue(now) || (settled && s.isDownloadOver(now, seat)) {
				overdue = append(overdue, seat)
				d.lagging = d.lagging || settled
			}
		}
	}
	return overdue
}

// isDownloadOver is true past the deadline, however fast that is. Only a late repair is an excuse, and none for a link that has fallen.
func (s *stage) isDownloadOver(now time.Time, seat *seat) bool {
	isExcused := s.elapsed(s.disturbedAt) > s.deadline/2 && !hasJustFallen(s.down(seat))
	return s.elapsed(now) > s.deadline+commit.RoundTrips/4 && !isExcused
}

// blameDownloads looks for the cause of overdue results. While too few hold the result for a commit, that may be an owner,
// which loses its slices once the deadline has passed, or sooner if that is plain.
func (s *stage) blameDownloads(now time.Time) {
	overdue := s.findOverdueDownloads(now)
	if s.round.IsSettled() || len(overdue) == 0 {
		return
	}
	waits, means := s.lateDownloads(overdue)
	if !s.isPastDeadline(now) {
		s.relievePlainCulprits(now, waits)
		return
	}
	for _, member := range s.blameOwners(now, slices.DeleteFunc(waits, func(w wait) bool { return s.isHeldByOnlyOwner(now, w) }), s.down) {
		member.download.lagging = !means
		if means && !member.relieved && s.hasTimeToMove(now) {
			s.relieve(member)
		}
	}
}

// relievePlainCulprits takes the slices of the owners that most of their members wait for, if most owners are not such.
func (s *stage) relievePlainCulprits(now time.Time, waits []wait) {
	waiting := make([]int, len(s.peers))
	for _, w := range waits {
		waiting[w.owner.index]++
	}
	var culprits []*seat
	owners := 0
	for _, owner := range s.peers {
		served := 0
		for _, f := range owner.flows {
			served += min(1, f.Results-f.Means)
		}
		owners += min(1, served)
		if served > 0 && 2*waiting[owner.index] > max(2, served) {
			culprits = append(culprits, owner)
		}
	}
	for _, owner := range culprits {
		if 2*len(culprits) <= owners {
			s.relieveToGain(now, owner, math.Inf(1))
		}
	}
}

// isHeldByOnlyOwner reports whether a member's results are slow for an uplink that no other could replace.
func (s *stage) isHeldByOnlyOwner(now time.Time, w wait) bool {
	up, down := s.up(w.owner), s.down(w.member)
	isOwnersFault := (up.Full || up.Likely < down.Likely/2) && !down.Full
	return isOwnersFault && w.owner != w.member && s.isLastOwner(w.owner) && !s.couldBorrow && now.Before(s.round.LastCall())
}

func (s *seat) holds() bool { return len(s.progress.GetDigest()) > 0 }

// awaitedBy counts the means and results that a member lacks.
func (s *stage) awaitedBy(seat *seat) int {
	if seat.progress == nil {
		return s.layout.Chunks()
	}
	missing := int(min(seat.progress.ResultsMissing, uint32(s.layout.Chunks())))
	for _, f := range seat.progress.Flows {
		missing += int(min(f.MeansMissing, uint32(s.layout.Chunks())))
	}
	return missing
}

// areOwnersReady reports whether every owner is at work and has all its parts, so that results should be flowing.
// An owner that nobody hears is about to be found gone, or to come back, unless it keeps faltering. Its last word is then old,
// and so is that of one that only others hear.
func (s *stage) areOwnersReady(now time.Time) bool {
	return len(s.slices) > 0 && !slices.ContainsFunc(s.slices, func(slice allreduce.Slice) bool {
		owner := s.peers[slice.Owner]
		isBehind := !owner.IsQuiet(now) && (owner.progress == nil || owner.owing)
		isExcused := (owner.IsUnheard(now) || isBehind) && !owner.falter.outlastsHiccup()
		return !s.mayOwn(owner) || isExcused || (owner.isExpected())
	})
}

// A falter is a time in which a peer has been quiet again and again, as when its reports wait behind its own results.
type falter struct{ from, to time.Time }

func (f *falter) note(now time.Time, isQuiet bool) {
	if isQuiet {
		f.from, f.to = cmp.Or(f.from, now), now
	} else if now.Sub(f.to) > commit.SilentAfter {
		*f = falter{}
	}
}

func (f *falter) outlastsHiccup() bool {
	return f.to.Sub(f.from) > commit.RoundTrips-commit.QuietAfter+paceEvery
}

// lateDownloads goes by what members lack, since a sender's buffers can hold all that it has sent. While any means
// are under way, only they count: the results wait for them.
func (s *stage) lateDownloads(overdue []*seat) (late []wait, means bool) {
	lacksMeans := func(f *pb.Progress_Flow) bool { return f.MeansMissing > 0 }
	means = slices.ContainsFunc(s.peers, func(seat *seat) bool {
		return seat.works() && slices.ContainsFunc(seat.progress.GetFlows(), lacksMeans)
	})
	for _, seat := range overdue {
		before := len(late)
		for _, f := range seat.progress.GetFlows() {
			if lacksMeans(f) || (!means && f.ResultsMissing > 0) {
				late = append(late, wait{seat, s.peers[f.Seat]})
			}
		}
		if len(late) == before && !means {
			late = append(late, wait{seat, seat})
		}
	}
	return late, means
}
