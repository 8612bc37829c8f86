package peer

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// obey takes an order from the conductor.
func (p *Peer) obey(order *pb.Order) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if order.HistoryLost || p.stranded {
		return
	}
	p.dossier.note(order.Testimony)
	now := time.Now()
	if given := p.state.accepted; order.Epoch != 0 && order.Epoch != p.epoch && given.GetEdition() > 0 {
		p.running.Go(func() { p.confirmRecipe(given) })
	}
	if order.Introduce != p.introduce || order.Epoch != p.epoch {
		p.introduce, p.epoch = order.Introduce, order.Epoch
		ring(p.reportBell)
	}
	if p.archivist != nil {
		p.archivist.heed(order)
	} else {
		p.seen.NotePlan(order.Testimony)
	}
	p.heed(order)
	p.waiting = order.Waiting
	p.noteSuspension(order)
	p.noteRest(now, order)
	if order.Receipt != nil {
		p.decide(order.Receipt)
	}
	followed := order.Schedule != nil && p.member.Follow(now, order.Schedule)
	if followed {
		p.noteSchedule()
	}
	paced := false
	if s := p.member.Schedule(); s != nil && order.Pace != nil && order.Epoch == s.Epoch && order.Pace.Serial == s.Serial {
		p.heedPace(now, order.Pace)
		paced = true
	}
	if order.Epoch != 0 && p.member.Serve(now, order.Epoch, order.Duties) {
		followed = true
		ring(p.reportBell)
	}
	if order.Epoch != 0 {
		p.member.LearnWays(order.Ways)
		p.noteAddresses(order.Ways)
		p.call(now, order.Calls)
	}
	if paced || len(order.Duties) > 0 {
		p.followPaces(now)
	}
	p.steer(now, order)
	if followed {
		p.tend(now)
	}
	p.settle()
}

// noteSuspension takes the word of a conductor, but not a mere heartbeat or greeting.
func (p *Peer) noteSuspension(order *pb.Order) {
	if order.Epoch == 0 || order.Introduce || order.Suspended == p.suspended {
		return
	}
	if p.suspended = order.Suspended; p.suspended == "" {
		p.log.Info("the organiser has let this peer back in")
	} else {
		p.log.Warn("this peer is out of the run: " + p.suspended)
	}
	p.announce()
}

func (p *Peer) heedPace(now time.Time, pace *pb.Pace) {
	if pace.Busy && !p.pace.GetBusy() {
		ring(p.reportBell)
	}
	p.pace, p.pacedAt = pace, now
	p.member.Heed(now, pace)
}

func (p *Peer) followPaces(now time.Time) {
	for s, pace := range p.member.Paces() {
		p.flush(s, pace)
	}
	p.sender.Follow(now, p.credentials.ID, p.member.Paces())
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
	p.witness(receipt)
	p.state.shelf.Note(receipt)
	if p.member.Outcome(receipt.Step) == nil {
		if me := p.memberOf(receipt); me != nil && vector.ValidWeight(me.Weight) {
			p.countedSteps, p.countedWeight = p.countedSteps+1, p.countedWeight+me.Weight
		}
		p.state.attendance.note(receipt)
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
	for _, seat := range s.Listed() {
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
