package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/computer"
	"github.com/commonweal/swarmweave/internal/coordinator/warrant"
)

// In production a computer has one disk and one processor, however many peers run on it.

func (v *volunteer) computer() uint64 { return computer.Of(v.id, v.last.GetHost()) }

// disk is NoDisk for all but the best of the stage's seats on one computer.
func (s *seat) disk(now time.Time) warrant.Disk {
	own := s.ownDisk(now)
	isBetter := func(other *seat) bool {
		if other == s || other.computer() != s.computer() {
			return false
		}
		theirs := other.ownDisk(now)
		return theirs > own || theirs == own && other.index < s.index
	}
	if s.sharesComputer && s.stage.isProduction() && s.stage.has(isBetter) {
		return warrant.NoDisk
	}
	return own
}

// noteSharers spares disk a search for each seat of a stage in which nobody shares a computer.
func (s *stage) noteSharers() {
	seated := make(map[uint64]*seat, len(s.seats))
	for _, seat := range s.seats {
		first := seated[seat.computer()]
		seat.sharesComputer = first != nil
		if first != nil {
			first.sharesComputer = true
		} else {
			seated[seat.computer()] = seat
		}
	}
}

// computersOf lists those of some of the seats, once each.
func (s *stage) computersOf(is func(*seat) bool) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(each(those(s.seats, is), (*seat).computer))))
}

func (s *stage) memberComputers() []uint64 { return s.computersOf((*seat).isMember) }
