package conductor

import (
	"cmp"
	"slices"
	"time"
)

// A commit needs the result on this many disks. One more is asked, so that the slowest does not count.
const copiesOnDisk = 3

// lastKeepers are asked again, so that a joiner finds a run of results on the same few disks.
func (s *stage) lastKeepers() map[uint64]bool {
	keepers := map[uint64]bool{}
	for _, member := range s.last.GetMembers() {
		if member.OnDisk && len(keepers) <= copiesOnDisk {
			keepers[member.Id] = true
		}
	}
	return keepers
}

// appointKeepers asks enough members to put the result on disk: ones that others can fetch from, at
// several sites. While the round waits for disks alone, one more is asked at each call.
func (s *stage) appointKeepers(now time.Time) {
	var able []*seat
	keepers, sites, holding := 0, map[int]bool{}, true
	for _, seat := range s.seats {
		switch {
		case !seat.isActive() || seat.isQuiet(now) || seat.progress.GetDiskFailed():
			continue
		case seat.keeper:
			keepers, sites[seat.site] = keepers+1, true
		default:
			able = append(able, seat)
		}
		holding = holding && len(seat.progress.GetDigest()) > 0
	}
	worth := func(seat *seat) float64 {
		worth := seat.up.Sure()
		if seat.address() == "" {
			worth /= 1000
		}
		if sites[seat.site] {
			worth /= 4
		}
		return worth
	}
	wanted := copiesOnDisk + 1
	if holding {
		wanted = keepers + 1
	}
	for ; keepers < wanted && len(able) > 0; keepers++ {
		best := slices.MaxFunc(able, func(a, b *seat) int { return cmp.Compare(worth(a), worth(b)) })
		best.keeper, sites[best.site] = true, true
		able = slices.DeleteFunc(able, func(other *seat) bool { return other == best })
	}
}
