package sim

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// Who is waited for past the deadline. A repair may be, but no straggler: a member that has not handed in, or has delivered
// less than one vector and owes an owner that nothing has hindered. The judge counts the parts on the wire.

// A delivery is what has arrived of one member's parts in one step, at any owner.
type delivery struct {
	chunks map[uint32]bool
	parts  int // with those that went again
}

func (j *judge) arrived(from *peer, f wire.Frame) {
	if f.Kind != wire.Part && f.Kind != wire.Preview {
		return
	}
	key := [2]uint64{from.id, f.Step}
	d := j.deliveries[key]
	if d.chunks == nil {
		d.chunks = map[uint32]bool{}
	}
	d.chunks[f.Chunk], d.parts = true, d.parts+1
	j.deliveries[key] = d
}

// checkStragglers gives a conductor the time to drop them, from the deadline or from when it took over.
func (j *judge) checkStragglers(key stepKey, clock *roundClock) {
	w, s := j.w, j.schedules[[2]uint64{clock.epoch, uint64(key.stage)}]
	began := max(clock.firstHeardAt, clock.oldestAt, clock.repairedAt)
	if w.now-began <= w.deadline()+finishing || s.GetStep() != key.step || j.endedIn[key] != 0 {
		return
	}
	excuses := slices.Concat(j.leaderless, j.outages, j.unreached[key.stage])
	isInTouch := w.now-clock.startedAt > finishing && span{w.now - finishing, w.now}.outside(excuses) == finishing
	led := span{began, w.now}.outside(excuses)
	if !isInTouch || led <= w.deadline()+finishing {
		return
	}
	for _, seat := range s.Seats {
		if seat.Drop == nil && !seat.Guest && j.straggles(s, seat, began) {
			j.violate(deadlines, "step %d of stage %d waits for the straggler %s after %v", key.step, key.stage, w.nameOf(seat.Id), led)
		}
	}
}

func (j *judge) straggles(s *pb.Schedule, seat *pb.Seat, began time.Duration) bool {
	key := [2]uint64{seat.Id, s.Step}
	offers, d := j.offers[key], j.deliveries[key]
	if len(offers) == 0 {
		return !j.w.isPipelined() // where it may have nothing to hand in
	}
	vector, owesASoundOwner := 0, false
	for _, slice := range s.Slices {
		if slice.Group != seat.Group || slice.Owner == seat.Id {
			continue
		}
		isSound := j.isUnhindered(slice.Owner, began)
		for chunk := slice.From; chunk < slice.To; chunk++ {
			vector, owesASoundOwner = vector+1, owesASoundOwner || (isSound && !d.chunks[chunk])
		}
	}
	return offers[0].Weight > 0 && d.parts < vector && owesASoundOwner
}

func (j *judge) isUnhindered(id uint64, since time.Duration) bool {
	p := j.w.running(id)
	return p != nil && p.startedAt <= since && !slices.ContainsFunc(p.handicaps, func(h handicap) bool { return h.to > since })
}
