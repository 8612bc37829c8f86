package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pipeline/crew"
	"github.com/commonweal/swarmweave/internal/step"
)

const (
	// A step may get no further for this many times what it should take in all, and for a deadline.
	patience = 3
	// Whatever that is, there is time to find a worker that holds it up, and to repair that.
	leastPatience = 20 * time.Second
	// One peer's word for its slowness gains it so many deadlines at most.
	mostDeadlines = 10
	// If nothing is queued and nothing moves for this long, and for three trips, some worker must be swallowing microbatches.
	leastStall = 8 * time.Second
)

// A stall is how long no parcel of a step has arrived, and no cell has been counted.
type stall struct {
	moves     int
	movedAt   time.Time
	excusedAt time.Time // when it last was not computing with trainers in all stages, or a worker was suspected
	// These go by the rates of that time, as a trainer that hangs seems ever slower.
	limit, patience, longest time.Duration
	parcels                  int       // the most that the seats have had
	arrivedAt                time.Time // the last of those
	suspects                 int       // so far
	backlog                  crew.Backlog
}

func (c *commons) restartStall(now time.Time, p *passage, moves int) {
	deadline, microbatches := c.stages[0].deadline, c.shapeOf(p).Microbatches
	mostS := max(mostDeadlines*deadline.Seconds(), patience*float64(microbatches+len(c.stages))*p.roster.UsualS)
	thrice := func(s float64) time.Duration { return seconds(min(patience*s, mostS)) }
	p.stall.moves, p.stall.movedAt, p.stall.limit = moves, now, max(leastStall, thrice(p.roster.TripS))
	p.stall.patience = max(leastPatience, deadline, thrice(p.roster.TakesS(microbatches)))
	p.stall.longest = max(p.stall.patience, seconds(mostS))
}

// allowed is how long the step may count nothing new. Links may be far slower than was thought, so it is longer while parcels arrive.
func (p *passage) allowed(now time.Time) time.Duration {
	if p.isComputing() && now.Sub(p.stall.arrivedAt) < p.stall.patience {
		return p.stall.longest
	}
	return p.stall.patience
}

func (c *commons) holders(p *passage) []crew.Holder {
	return each(p.seats, func(seat step.SeatView) crew.Holder {
		holder := crew.Holder{SeatView: seat}
		if v := c.volunteers[seat.Peer]; v != nil && v.last.GetLife() == seat.Incarnation {
			holder.Sightings = p.accountOf(v).GetSightings()
		}
		return holder
	})
}

// noteMoves keeps a step's stall up to date, and returns how long nothing may move.
func (c *commons) noteMoves(now time.Time, p *passage, holders []crew.Holder) (limit time.Duration) {
	moves, parcels, limit := 0, 0, p.stall.limit
	for _, h := range holders {
		moves += h.Owed - h.Left
		if h.Queued > 0 {
			limit = max(limit, p.stall.patience/2)
		}
		if h.Fault != 0 { // or whoever takes its cells over would be fenced for the same stall
			moves++
		}
		for _, sighting := range h.Sightings {
			parcels += int(sighting.Microbatches)
		}
	}
	moves += parcels
	if parcels > p.stall.parcels {
		p.stall.parcels, p.stall.arrivedAt = parcels, now
	}
	if moves != p.stall.moves || p.work == nil || p.stall.movedAt.IsZero() {
		c.restartStall(now, p, moves)
	}
	if p.lacksTrainers() || !p.isComputing() || p.stall.excusedAt.IsZero() {
		p.stall.excusedAt = now
	}
	return limit
}

// watchStall has a worker fenced that holds the oldest step up, or lets it only trickle, if another can do its work. A neighbour may be denying what
// that one has sent, so if the step stalls again it is the neighbour's turn.
func (c *Conductor) watchStall(now time.Time) {
	p := c.oldest()
	holders := c.holders(p)
	limit := c.noteMoves(now, p, holders)
	since := latest(p.stall.excusedAt, c.bornAt)
	isDripping := now.Sub(since) > time.Duration(2+2*p.stall.suspects)*p.stall.patience
	suspect, isFound := p.stall.backlog.WhoTrickles(now, p.openedAt, holders, p.stall.limit)
	if !isFound && (now.Sub(latest(p.stall.movedAt, since)) > limit || isDripping) {
		suspect, isFound = crew.WhoStalls(holders)
		if isFound && p.stall.suspects%2 == 1 {
			suspect, isFound = crew.WhoDenies(holders, c.queue.Order(suspect.Worker).Steps[0])
		}
	}
	couldTakeOver := func(other step.Candidate) bool {
		return other.Peer != suspect.Peer && p.crews[suspect.Stage].Stints[other.Peer].IsReady()
	}
	if !isFound || !slices.ContainsFunc(p.roster.Stages[suspect.Stage], couldTakeOver) {
		return
	}
	p.stall.excusedAt, p.stall.suspects, p.stall.backlog = now, p.stall.suspects+1, crew.Backlog{}
	c.log.Info("it passes too few microbatches on", "stage", suspect.Stage, "step", p.key.Step, "peer", c.nameOrID(suspect.Peer))
	for _, work := range c.queue.Open() {
		work.Suspect(suspect.Worker)
	}
}

// isHeldUpBy reports whether trainers have long waited for a stage: for any of its own to ask, or to pass microbatches on.
func (c *Conductor) isHeldUpBy(now time.Time, stage int) bool {
	p := c.oldest()
	if p.work == nil {
		return c.holdsTrainersUp(now) && now.Sub(p.askedAt) > c.stages[stage].deadline/2 && !p.crews[stage].Has((*crew.Stint).IsReady)
	}
	if p.askedAt.IsZero() || !p.isComputing() || now.Sub(p.stall.movedAt) <= p.stall.limit {
		return false
	}
	if p.lacksTrainers() {
		return !p.crews[stage].Has((*crew.Stint).IsReady)
	}
	suspect, isFound := crew.WhoStalls(c.holders(p))
	return isFound && suspect.Stage == stage
}
