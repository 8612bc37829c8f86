package conductor

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
)

// lastKeepers are asked again, so that a joiner finds a run of results on the same few disks.
func (s *stage) lastKeepers() map[uint64]bool {
	keepers := map[uint64]bool{}
	for _, member := range s.last.GetMembers() {
		if member.OnDisk && len(keepers) <= commit.Copies {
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
		worth := s.up(seat).Likely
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

// describeMissingDisks goes after the reason for an abort at the hard end. If some members had the result on disk, it names
// those that the commit waited for: in a stage of three, any one can stop every step.
func (s *stage) describeMissingDisks(now time.Time) string {
	hasKept := func(seat *seat) bool {
		_, onDisk := seat.Confirms()
		return onDisk
	}
	kept := s.count(hasKept)
	if now.Before(s.round.HardEnd()) || kept == 0 || kept >= min(commit.Copies, s.count((*seat).isMember)) {
		return ""
	}
	return ". It was not kept by " + s.nameSome(func(seat *seat) bool { return seat.isMember() && !hasKept(seat) })
}

// describeFullDisks goes after the reason for an abort. Nothing is deleted to make room, so only a person can end that.
func (s *stage) describeFullDisks(now time.Time) string {
	full := slices.DeleteFunc(slices.Clone(s.seats), func(seat *seat) bool {
		return seat.last == nil || seat.silence(now) != nil || (seat.last.OverLimitWithAside == nil && !seat.full)
	})
	if len(full) == 0 {
		return ""
	}
	why := "its disk is full, and its volunteer must free some space"
	if aside := full[0].last.OverLimitWithAside; aside != nil && *aside == 0 {
		why = "its folder is at the limit, and its volunteer must raise --disk-mb"
	} else if aside != nil {
		why = fmt.Sprintf("%.1f MB of set-aside files fill its folder, and its volunteer must move them elsewhere or raise --disk-mb", float64(*aside)/1e6)
	}
	if len(full) > 1 {
		why += fmt.Sprintf("; %d peers of the stage lack room", len(full))
	}
	if name := s.census.NonSaver(uint32(s.index)); name != "" {
		why += fmt.Sprintf(". Results pile up because %s saves no state: start an archive, add a volunteer, or consider `swarmweave revoke`", name)
	}
	return fmt.Sprintf(". %s has no room: %s", full[0].name, why)
}
