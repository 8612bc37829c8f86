package peer

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
)

// obey takes an order from the conductor.
func (p *Peer) obey(order *pb.Order) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if order.HistoryLost || p.stranded {
		return
	}
	now := time.Now()
	if order.Introduce != p.introduce || order.Epoch != p.epoch {
		p.introduce, p.epoch = order.Introduce, order.Epoch
		ring(p.reportBell)
	}
	if p.archivist != nil {
		p.archivist.heed(now, order)
	}
	p.heed(order)
	p.waiting = order.Waiting
	if order.Receipt != nil {
		p.decide(order.Receipt)
	}
	followed := order.Schedule != nil && p.member.Follow(now, order.Schedule)
	if followed {
		p.noteSchedule()
	}
	if s := p.member.Schedule(); s != nil && order.Pace != nil && order.Epoch == s.Epoch && order.Pace.Serial == s.Serial {
		p.followPace(now, s, order.Pace)
	}
	p.steer(now, order)
	if followed {
		p.tend(now)
	}
	p.settle()
}

func (p *Peer) followPace(now time.Time, s *allreduce.Schedule, pace *pb.Pace) {
	if pace.Busy && !p.pace.GetBusy() {
		ring(p.reportBell)
	}
	p.flush(s, pace)
	p.pace, p.pacedAt = pace, now
	mine, _ := s.Seat(p.credentials.ID)
	p.sender.Follow(now, s.Seats, mine, pace)
	p.member.Heed(now, pace)
	ring(p.pumpBell)
}

// flush drops the connections that the new pace says to, once in a step.
func (p *Peer) flush(s *allreduce.Schedule, pace *pb.Pace) {
	for _, flow := range pace.Flows {
		if flow.Flush && int(flow.Seat) < len(s.Seats) && p.flushedIn[s.Seats[flow.Seat].Id] != s.Step {
			p.flushedIn[s.Seats[flow.Seat].Id] = s.Step
			p.mesh.Reset(s.Seats[flow.Seat].Id)
		}
	}
}

func (p *Peer) decide(receipt *pb.Receipt) {
	p.seen.Note(history.MarkOf(receipt))
	if p.member.Outcome(receipt.Step) == nil {
		if me := p.memberOf(receipt); me != nil {
			p.countedSteps, p.countedWeight = p.countedSteps+1, p.countedWeight+me.Weight
		}
		p.member.Decide(receipt)
		p.announce()
	}
}

// noteSchedule tidies up after the member has moved to a new schedule.
func (p *Peer) noteSchedule() {
	const mostAddresses = 4096
	s := p.member.Schedule()
	p.checkDisk(s.Layout)
	if len(p.addresses) > mostAddresses {
		clear(p.addresses)
		clear(p.flushedIn)
	}
	for _, seat := range s.Seats {
		p.addresses[seat.Id] = seat.Address
	}
	for step, input := range p.inputs {
		if step < s.Step {
			go input.Close() // the last close of a large file is slow
			delete(p.inputs, step)
		}
	}
	ring(p.reportBell)
	p.announce()
}
