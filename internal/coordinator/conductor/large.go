package conductor

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

// What a large stage tells a peer does not grow with the stage. Schedules and receipts come as excerpts, and a pace is a
// level, from which the sender works out its flows' rates.

func (s *stage) isLarge() bool { return len(s.seats) > s.largeStage }

// isCostly reports whether the stage is planned as a large one. Its flows burden the conductor sooner than its schedules do the peers.
func (s *stage) isCostly() bool { return s.isLarge() || len(s.seats) > 2*mostOwners }

// excerpts are those that a large stage has made in this step.
type excerpts struct {
	ofSchedule *allreduce.Excerpts // nil in a stage that is not large
	ofReceipts map[groupsReceipt]*pb.Receipt
}

type groupsReceipt struct {
	group   int
	receipt *pb.Receipt
}

func (s *stage) excerptSchedule() {
	if s.excerpts.ofSchedule = nil; !s.isLarge() {
		return
	}
	if whole, err := allreduce.Read(s.schedule, s.chunkValues); err == nil {
		s.excerpts.ofSchedule = allreduce.NewExcerpts(whole)
	}
}

// scheduleFor gives the whole to guests, and to a fixed number of witnesses, who will show it to the next conductor.
func (s *stage) scheduleFor(seat *seat) *pb.Schedule {
	const witnessesPart = 4 // of the seats that make a stage large
	if s.excerpts.ofSchedule == nil || seat.guest || seat.index%(witnessesPart*len(s.seats)/s.largeStage) == 0 {
		return s.schedule
	}
	return s.excerpts.ofSchedule.For(seat.index)
}

// receiptFor cuts a receipt by the groups of its own step. If those are not known, it gives the whole.
func (s *stage) receiptFor(to *seat, receipt *pb.Receipt) *pb.Receipt {
	seatOf := s.seatOf
	if receipt.Plan != s.plan.GetVersion() {
		seatOf = s.lastSeatOf
	}
	seat := seatOf[to.id]
	if !s.isLarge() || seat == nil {
		return receipt
	}
	if s.excerpts.ofReceipts == nil {
		s.excerpts.ofReceipts = map[groupsReceipt]*pb.Receipt{}
	}
	key := groupsReceipt{seat.group, receipt}
	if s.excerpts.ofReceipts[key] == nil {
		s.excerpts.ofReceipts[key] = allreduce.ExcerptReceipt(receipt, seat.group, func(id uint64) bool {
			return seatOf[id] != nil && seatOf[id].group == seat.group
		})
	}
	return s.excerpts.ofReceipts[key]
}

// areAcquainted reports whether two peers are sure to be in each other's schedules.
func (s *stage) areAcquainted(a, b *seat) bool {
	return !s.isLarge() || a.group == b.group || a.guest || b.guest || a.flowTo(b.index) != nil
}

// level gives every sender the level at which its flows end with the round. It returns the flows that would then overfill
// a link which their sender cannot see, as those need rates of their own.
func (s *stage) level(now time.Time, p *pacing, demand []bandwidth.Flow) (needs []want) {
	const overfull = 1.1
	p.levels = make([]pb.Pace_Level, len(s.peers))
	for i := range p.levels {
		p.levels[i].UrgentS, p.levels[i].RestS = float32(s.urgentWithin(now, i)), float32(s.restWithin())
	}
	wanted := make([]float64, len(p.Used))
	for i, f := range s.flows {
		f.rate = p.levels[f.from].Rate(min(demand[i].Bytes, s.urgentBytes(f)), max(demand[i].Bytes, s.resultsBytes(1)))
		for _, link := range demand[i].Links {
			wanted[link] += f.rate
		}
	}
	for i, f := range s.flows {
		for _, link := range demand[i].Links[1:] {
			f.named = f.named || wanted[link] > overfull*p.Capacities[link]
		}
		if f.named {
			needs, f.rate = append(needs, want{f, f.rate, f.rate}), 0
			continue
		}
		// Of an overfull uplink it takes only its part, or nothing would be left for the named flows.
		up := demand[i].Links[0]
		p.Used[up] += f.rate * min(1, p.Capacities[up]/max(1, wanted[up]))
		for _, link := range demand[i].Links[1:] {
			p.Used[link] += f.rate
		}
	}
	return needs
}

// hasten raises each sender's level as far as the fullest link of its flows allows, were all others to do the same.
func (p *pacing) hasten(flows []*flow, part func(link int) float64, resultsToo bool) {
	haste, room := make([]float64, len(p.levels)), new([forecast.MostCrossed]int)
	for i := range haste {
		haste[i] = float64(p.levels[i].RestS) / paceEvery.Seconds()
	}
	spare := make([]float64, len(p.Used))
	for link, used := range p.Used {
		spare[link] = part(link) * p.Capacities[link] / max(1, used)
	}
	for _, f := range flows {
		for _, link := range p.links.Crossed(room, f.from, f.to) {
			if !f.named || link == forecast.Uplink(f.from) {
				haste[f.from] = min(haste[f.from], spare[link])
			}
		}
	}
	for _, f := range flows {
		if more := f.rate * (haste[f.from] - 1); more > 0 && !f.named {
			f.rate += more
			for _, link := range p.links.Crossed(room, f.from, f.to) {
				p.Used[link] += more
			}
		}
	}
	for i := range p.levels {
		p.levels[i].UrgentS /= float32(max(1, haste[i]))
		if resultsToo {
			p.levels[i].RestS /= float32(max(1, haste[i]))
		}
	}
}
