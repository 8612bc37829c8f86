// Package keepers decides whose disks keep a result: which members are asked, and when a commit waits for an archive.
package keepers

import (
	"cmp"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A Member is one that works, and whose disk has not failed.
type Member struct {
	Seat, Site int
	Up         float64
	Turns      int // how often its disk has had this work
	Reachable  bool
	// It has been asked already, it holds the result, and it has that on disk.
	Asked, Holds, OnDisk bool
}

// Appoint returns the seats to ask besides, so that enough put the result on disk: ones that others can fetch from, at
// several sites, and one more than a commit needs, so that the slowest does not count. While a settled round waits for
// disks alone, one more that holds the result is asked at each call.
func Appoint(members []Member, settled bool) (seats []int) {
	var able []Member
	onDisk, sites := 0, map[int]bool{}
	for _, m := range members {
		if m.Asked {
			sites[m.Site] = true
		} else {
			able = append(able, m)
		}
		if m.OnDisk {
			onDisk++
		}
	}
	worth := func(m Member) float64 {
		worth := math.Ldexp(m.Up, -5*m.Turns) // a turn outweighs most differences of links
		if !m.Reachable {
			worth /= 1000
		}
		if sites[m.Site] {
			worth /= 4
		}
		return worth
	}
	wanted := commit.Copies + 1 - (len(members) - len(able))
	if settled && onDisk < commit.Copies {
		wanted, able = 1, slices.DeleteFunc(able, func(m Member) bool { return !m.Holds })
	}
	for range min(wanted, len(able)) {
		best := slices.MaxFunc(able, func(a, b Member) int { return cmp.Compare(worth(a), worth(b)) })
		seats, sites[best.Site] = append(seats, best.Seat), true
		able = slices.DeleteFunc(able, func(m Member) bool { return m.Seat == best.Seat })
	}
	return seats
}

// Again lists those to ask from the start of a step. The last step's keepers stay for as long as their turns last, so that
// a joiner finds a run of results on the same few disks. The custodians come first, as they write each result anyway.
func Again(custodians []uint64, last *pb.Receipt, turns func(id uint64, isInOffice bool) int) map[uint64]bool {
	asked, fewest := map[uint64]bool{}, math.MaxInt
	for _, id := range custodians {
		asked[id] = true
	}
	for _, member := range last.GetMembers() {
		fewest = min(fewest, turns(member.Id, member.OnDisk))
	}
	for _, member := range last.GetMembers() {
		if member.OnDisk && len(asked) <= commit.Copies && turns(member.Id, true) == fewest {
			asked[member.Id] = true
		}
	}
	return asked
}
