package conductor

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
)

// lastKeepers are asked again for as long as their turns last, so that a joiner finds a run of results on the same few disks.
// The custodians come first, as they write each result anyway.
func (s *stage) lastKeepers() map[uint64]bool {
	keepers, fewest := map[uint64]bool{}, math.MaxInt
	for _, id := range s.registrar.Custodians(s.index) {
		keepers[id] = true
	}
	for _, member := range s.last.GetMembers() {
		fewest = min(fewest, s.registrar.Turns(member.Id, member.OnDisk))
	}
	for _, member := range s.last.GetMembers() {
		if member.OnDisk && len(keepers) <= commit.Copies && s.registrar.Turns(member.Id, true) == fewest {
			keepers[member.Id] = true
		}
	}
	return keepers
}

// appointKeepers asks enough members to put the result on disk: ones that others can fetch from, at
// several sites, and one more than a commit needs, so that the slowest does not count. While the round waits for
// disks alone, one more that holds the result is asked at each call.
func (s *stage) appointKeepers(now time.Time) {
	var able []*seat
	keepers, onDisk, sites := 0, 0, map[int]bool{}
	for _, seat := range s.seats {
		switch {
		case !seat.isActive() || seat.IsQuiet(now) || seat.progress.GetDiskFailed():
			continue
		case seat.keeper:
			keepers, sites[seat.site] = keepers+1, true
		default:
			able = append(able, seat)
		}
		if seat.progress.GetOnDisk() {
			onDisk++
		}
	}
	worth := func(seat *seat) float64 {
		worth := math.Ldexp(s.up(seat).Likely, -5*s.registrar.Turns(seat.id, false)) // a turn outweighs most differences of links
		if seat.address() == "" {
			worth /= 1000
		}
		if sites[seat.site] {
			worth /= 4
		}
		return worth
	}
	wanted := commit.Copies + 1
	if s.round.IsSettled() && onDisk < commit.Copies {
		wanted, able = keepers+1, slices.DeleteFunc(able, func(seat *seat) bool { return !seat.holds() })
	}
	for ; keepers < wanted && len(able) > 0; keepers++ {
		best := slices.MaxFunc(able, func(a, b *seat) int { return cmp.Compare(worth(a), worth(b)) })
		best.keeper, sites[best.site] = true, true
		able = slices.DeleteFunc(able, func(other *seat) bool { return other == best })
	}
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
	if s.elapsed(now) > s.deadline && now.Sub(s.oneShortAt) > commit.RoundTrips && (saysNothing || s.step <= last.onNoticeUntil) {
		last.download.givenUp = true
	}
}

// describeMissingDisks goes after the reason for an abort at the hard end. If some members had the result on disk, it names
// those that the commit waited for.
func (s *stage) describeMissingDisks(now time.Time) string {
	kept := s.count((*seat).hasKept)
	if now.Before(s.round.HardEnd()) || kept == 0 || kept >= min(commit.Copies, s.count((*seat).isMember)) {
		return ""
	}
	return ". It was not kept by " + s.nameSome(func(seat *seat) bool { return seat.isMember() && !seat.hasKept() })
}

const outOfFiles = "it has too many open files, and its volunteer must raise the limit (ulimit -n)"

// describeFullDisks goes after the reason for an abort. Nothing is deleted to make room, so only a person can end that.
func (s *stage) describeFullDisks(now time.Time) string {
	full := slices.DeleteFunc(slices.Clone(s.seats), func(seat *seat) bool {
		return seat.last == nil || seat.silence(now) != nil || (seat.last.OverLimitWithAside == nil && !seat.full)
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
