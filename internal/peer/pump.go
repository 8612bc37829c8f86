package peer

import (
	"context"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/link"
	"github.com/commonweal/swarmweave/internal/pacing"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/round"
	"github.com/commonweal/swarmweave/internal/throughput"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/wire"
)

const (
	// Filler stops by itself if the conductor stops asking for it.
	fillerLease = 1500 * time.Millisecond
	// Peers that fetch a missed result get the uplink that the round leaves, and at least this part.
	leastSpare = 0.15
)

var filler = make([]byte, vector.ChunkValues*vector.ValueBytes)

// A sender divides the uplink between the round, at the conductor's pace, and those who fetch.
type sender struct {
	planned   pacing.Pacer
	filling   map[uint64]bool
	fillUntil time.Time
	uplink    float64
	rates     float64 // of all planned flows together
	ackShare  float64 // of each byte received, what acknowledging it costs the uplink

	spare    pacing.Pacer
	fetchers []uint64
	usage    usage
}

func (s *sender) follow(now time.Time, schedule *round.Schedule, mine int, pace *pb.Pace) {
	rate := func(r float32) float64 {
		if r > 1 { // and so not NaN
			return float64(r)
		}
		return 1
	}
	flows := make([]pacing.Flow, 0, len(pace.Flows))
	s.filling, s.fillUntil, s.rates = nil, now.Add(fillerLease), 0
	for _, flow := range pace.Flows {
		if int(flow.Seat) >= len(schedule.Seats) {
			continue
		}
		to := schedule.Seats[flow.Seat].Id
		flows = append(flows, pacing.Flow{To: to, Rate: rate(flow.Rate), Ceiling: rate(flow.Ceiling), Phase: round.Turn(mine + int(flow.Seat))})
		if s.rates += rate(flow.Rate); flow.Filler {
			if s.filling == nil {
				s.filling = map[uint64]bool{}
			}
			s.filling[to] = true
		}
	}
	s.planned.Set(now, rate(pace.Budget), flows)
	s.uplink, s.fetchers = rate(pace.Estimate.GetUp()), nil
}

func (s *sender) noteAcks(ackBytes, receivedBytes uint64) {
	const enoughBytes, mostShare = 64 << 10, 0.05
	if receivedBytes > enoughBytes {
		s.ackShare += (min(float64(ackBytes)/float64(receivedBytes), mostShare) - s.ackShare) / 4
	}
}

// received makes room for acknowledgements: a line that is ten times as fast down spends a fifth of its uplink on them.
func (s *sender) received(now time.Time, bytes int) { s.planned.Charge(now, s.ackShare*float64(bytes)) }

func (s *sender) fills(now time.Time, to uint64) bool {
	return s.filling[to] && now.Before(s.fillUntil)
}

// serve shares the spare uplink among the peers that fetch.
func (s *sender) serve(now time.Time, fetchers []uint64) {
	const unmeasured = 1e6
	if changed := s.usage.update(now); !changed && slices.Equal(fetchers, s.fetchers) {
		return
	}
	budget := s.usage.leaves(s.uplink)
	if s.uplink < throughput.Least {
		budget = unmeasured
	}
	flows := make([]pacing.Flow, len(fetchers))
	for i, id := range fetchers {
		flows[i] = pacing.Flow{To: id, Rate: budget / float64(len(fetchers)), Ceiling: budget}
	}
	s.fetchers = fetchers
	s.spare.Set(now, budget, flows)
}

// pump reduces and sends, one chunk and one write at a time so that the lock is never held for long.
func (p *Peer) pump(ctx context.Context) {
	alarm := quick.NewAlarm(func() { ring(p.pumpBell) })
	defer alarm.Stop()
	for ctx.Err() == nil {
		p.mu.Lock()
		now := time.Now()
		worked := p.member.Work()
		sent, wake := p.sendPlanned(now)
		served, wakeToServe := p.sendSpare(now)
		sent = p.sendMicrobatch(now, &wake) || sent
		p.member.Stirred() // by the pump itself, which is awake
		p.settle()
		p.mu.Unlock()
		if worked || sent || served {
			continue
		}
		alarm.Set(now, wake)
		alarm.Set(now, wakeToServe)
		select {
		case <-ctx.Done():
		case <-p.pumpBell:
		}
	}
}

func (p *Peer) sendPlanned(now time.Time) (sent bool, wake time.Time) {
	able := func(to uint64) bool { return p.member.Owes(to) || p.sender.fills(now, to) }
	return p.send(now, &p.sender.planned, able, func(to uint64, buffer []byte) (wire.Frame, bool) {
		if f, ok := p.member.Next(now, to, buffer); ok || !p.sender.fills(now, to) {
			return f, ok
		}
		return wire.Frame{Kind: wire.Filler, Payload: filler}, true
	})
}

func (p *Peer) sendSpare(now time.Time) (sent bool, wake time.Time) {
	p.sender.serve(now, p.member.Fetchers())
	return p.send(now, &p.sender.spare, func(uint64) bool { return true }, p.member.NextKept)
}

// send makes the pacer's next write, or says when there may be one.
func (p *Peer) send(now time.Time, pacer *pacing.Pacer, able func(uint64) bool, next func(uint64, []byte) (wire.Frame, bool)) (bool, time.Time) {
	flow, wake := pacer.Next(now, func(to uint64) bool { return able(to) && p.mesh.CanSend(to) })
	if flow == nil {
		return false, wake
	}
	batch := link.NewBatch()
	for batch.Bytes() <= max(0, flow.WriteBytes()-len(filler)) {
		f, ok := next(flow.To, batch.Buffer())
		if !ok {
			break
		}
		batch.Add(f)
	}
	if batch.Bytes() == 0 {
		batch.Release()
		return true, time.Time{}
	}
	pacer.Sent(now, flow, batch.Bytes())
	if pacer != &p.sender.spare {
		p.sender.usage.bytes += batch.Bytes()
	}
	p.mesh.Send(flow.To, batch)
	return true, time.Time{}
}
