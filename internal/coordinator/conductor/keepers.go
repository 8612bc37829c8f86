package conductor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/coordinator/keepers"
	"github.com/commonweal/swarmweave/internal/coordinator/warrant"
)

func (s *stage) appointKeepers(now time.Time) {
	members := make([]keepers.Member, 0, len(s.seats))
	for _, seat := range s.seats {
		if seat.isActive() && !seat.IsQuiet(now) && !seat.progress.GetDiskFailed() {
			members = append(members, keepers.Member{
				Seat: seat.index, Site: seat.site, Up: s.up(seat).Likely, Turns: s.registrar.Turns(seat.id, false), Reachable: seat.address() != "",
				Asked: seat.keeper, Holds: seat.holds(), OnDisk: seat.progress.GetOnDisk(),
			})
		}
	}
	appointed := keepers.Appoint(members, s.round.IsSettled())
	isTwin := func(m keepers.Member) bool { return s.seats[m.Seat].disk(now) != s.seats[m.Seat].ownDisk(now) }
	if slices.ContainsFunc(members, isTwin) { // those may all be on one computer
		appointed = append(appointed, keepers.Appoint(slices.DeleteFunc(members, isTwin), s.round.IsSettled())...)
	}
	for _, i := range appointed {
		s.seats[i].keeper = true
	}
	isShort := s.count(func(seat *seat) bool { return seat.isMember() && seat.disk(now) >= warrant.Awaited }) < commit.Copies
	for _, seat := range s.seats {
		seat.keeper = seat.keeper || (isShort && seat.attends())
	}
}

// lacksKeepers reports whether no member's disk can take the result. One that is gone has until the deadline to return.
func (s *stage) lacksKeepers(now time.Time) bool {
	mayKeep := func(seat *seat) bool {
		return seat.isMember() && !seat.progress.GetDiskFailed() && (!seat.isLost(now) || s.isInTime(now, seat))
	}
	return !s.has(mayKeep)
}

// retryForRoom gives disks that have all failed to sync one more try, and reports whether the step waits for that.
// It takes a new attempt, which has new files, as a second sync of one file can succeed without the bytes.
func (s *stage) retryForRoom(now time.Time) bool {
	const pause = time.Second
	failed := slices.IndexFunc(s.seats, func(seat *seat) bool { return seat.isMember() && seat.holds() && seat.progress.GetDiskFailed() })
	if failed < 0 || !s.lacksKeepers(now) || s.isPastDeadline(now) {
		return false
	}
	if s.keeperlessAt.IsZero() {
		s.keeperlessAt, s.keeperlessIn = now, s.round.Attempt()
	}
	if s.keeperlessIn == s.round.Attempt() && now.Sub(s.keeperlessAt) >= pause {
		s.round.Dispute(failed)
	}
	return s.keeperlessIn == s.round.Attempt()
}

// A member for want of whose copy a step has aborted is on notice for so many more.
const stepsOnNotice = 64

func (s *seat) hasKept() bool {
	_, onDisk := s.Confirms()
	return onDisk
}

// lastKeeper is the only member that could give the commit the only disk that it lacks, or nil.
func (s *stage) lastKeeper() *seat {
	isAwaited := func(seat *seat) bool { return seat.isActive() && !seat.hasKept() }
	if s.count((*seat).hasKept) != commit.Copies-1 || s.count(isAwaited) != 1 {
		return nil
	}
	return s.seats[slices.IndexFunc(s.seats, isAwaited)]
}

// blameLastKeeper ends the wait for that member past the deadline, which rests on its own word that it gets on. It must give
// that word if it is heard at all, and is not believed while it is on notice. No one liar can bring this about for another.
func (s *stage) blameLastKeeper(now time.Time) {
	last := s.lastKeeper()
	if last == nil {
		return
	}
	s.oneShortAt = cmp.Or(s.oneShortAt, now)
	saysNothing := !last.IsQuiet(now) && now.Sub(latest(last.progressAt, last.backAt, s.retriedAt, s.reprievedAt)) > commit.SilentAfter
	isOverdue := s.isPastDeadline(now) && now.Sub(s.oneShortAt) > commit.RoundTrips
	if isOverdue && (saysNothing || s.step <= last.onNoticeUntil) {
		last.download.givenUp = true
	}
}

// describeMissingDisks goes after the reason for an abort at the hard end. If some members had the result on disk, it names
// those that the commit waited for.
func (s *stage) describeMissingDisks(now time.Time) string {
	kept := s.count((*seat).hasKept)
	if now.Before(s.round.HardEnd()) || kept == 0 || kept >= min(commit.Copies, s.members()) {
		return ""
	}
	return ". It was not kept by " + s.nameSome(func(seat *seat) bool { return seat.isMember() && !seat.hasKept() })
}

const outOfFiles = "it has too many open files, and its volunteer must raise the limit (ulimit -n)"

// describeFullDisks goes after the reason for an abort. Nothing is deleted to make room, so only a person can end that.
func (s *stage) describeFullDisks(now time.Time) string {
	full := those(s.seats, func(seat *seat) bool {
		isThere := seat.last != nil && seat.silence(now) == nil
		return isThere && (seat.last.OverLimitWithAside != nil || seat.full || seat.progress.GetDiskFailed())
	})
	if len(full) == 0 {
		return ""
	}
	why := "its disk is full, and its volunteer must free some space"
	if aside := full[0].last.OverLimitWithAside; full[0].last.OutOfFiles {
		why = outOfFiles
	} else if aside != nil && *aside == 0 {
		why = "its folder is at the limit, and its volunteer must raise --disk-mb"
	} else if aside != nil {
		why = fmt.Sprintf("%.1f MB of set-aside files fill its folder, and its volunteer must move them elsewhere or raise --disk-mb", float64(*aside)/1e6)
	}
	if len(full) > 1 {
		why += fmt.Sprintf("; %d peers of the stage lack room", len(full))
	}
	if g := s.registrar.Glance(s.index); len(g.Failing)+len(g.Disagreeing) > 0 {
		why += fmt.Sprintf(". Results pile up because %s make no checkpoint: add a volunteer, run the script in the archive, or consider `swarmweave revoke`",
			strings.Join(slices.Concat(g.Failing, g.Disagreeing), " and "))
	}
	return fmt.Sprintf(". %s has no room: %s", full[0].name, why)
}
