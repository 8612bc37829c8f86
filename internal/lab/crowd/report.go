package crowd

import (
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A volunteer keeps a peer's beat: see package peer's report.
const (
	reportBusy      = 250 * time.Millisecond
	reportIdle      = 500 * time.Millisecond
	roundTripsEvery = 40
)

const bytesPerMbit = 1e6 / 8

// report returns the next report, and when the one after it is due.
func (v *volunteer) report(now time.Time) (r *pb.Report, next time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.number++
	r = &pb.Report{Life: 1, Number: v.number, HasTrainer: true}
	r.Address, r.AddressSeal = v.proved.GetAddress(), v.proved.GetSeal()
	if v.introduce || v.epoch == 0 {
		v.addHello(r)
	}
	every := reportIdle
	if (v.pace.GetBusy() || v.hasHandedIn(now)) && !v.pace.GetCrowded() {
		every = reportBusy
	}
	if now.Sub(v.readAt) >= every {
		r.Traffic, v.readAt = v.traffic(now), now
	}
	next = v.readAt.Add(every)
	s := v.scene
	if s == nil {
		return r, next
	}
	r.Epoch, r.Serial, r.Plan, r.Stage, r.Step = s.Epoch, s.Serial, s.Plan, s.Stage, s.Step
	if v.hasHandedIn(now) {
		c := contribution(v.id, s.Step)
		r.HandIn = &pb.HandIn{Id: c.HandIn, Weight: c.Weight, AgeMs: uint32(now.Sub(v.handInAt).Milliseconds())}
	}
	if !v.over {
		r.Progress = v.progress(now)
	}
	if v.finishAt.After(now) && v.finishAt.Before(next) {
		next = v.finishAt
	}
	return r, next
}

// addHello claims a link that is measured already, as there is nothing to measure it with.
func (v *volunteer) addHello(r *pb.Report) {
	link, scale := v.access(), float32(bytesPerMbit*mixTakes.Seconds()/v.Transfer.Seconds())
	r.Hello = &pb.Hello{Estimate: &pb.Estimate{
		ProvenUp: link.up * scale, ProvenDown: link.down * scale, UpFilled: true, DownFilled: true, Measured: true,
	}}
	if v.scene != nil {
		r.Hello.Schedule = v.scene.Schedule.Schedule
	}
	r.LandmarksUs, v.readings = map[string]uint32{}, 0
	for i, address := range v.invite.Coordinators {
		r.LandmarksUs[address] = v.roundTripUs(2 * i)
	}
}

func (v *volunteer) progress(now time.Time) *pb.Progress {
	s := v.scene
	if v.holds(now) {
		o := s.play.outcome.Load()
		return &pb.Progress{Tag: o.tag, Digest: o.digest, OnDisk: v.pace.GetKeeper()}
	}
	left := min(1, max(0, v.finishAt.Sub(now).Seconds()/v.Transfer.Seconds()))
	still := func(chunks int) uint32 { return uint32(math.Ceil(float64(chunks) * left)) }
	p := &pb.Progress{ResultsMissing: max(1, still(s.Layout.Chunks()))}
	if victim, found := v.victim(now); found {
		p.Flows = append(p.Flows, &pb.Progress_Flow{Seat: uint32(victim), PartsMissing: 1})
	}
	for _, e := range s.exchanges {
		if left > 0 {
			p.Flows = append(p.Flows, &pb.Progress_Flow{
				Seat: uint32(e.seat), PartsUnsent: still(e.theirs), ResultsUnsent: still(e.mine + e.shared),
				PartsMissing: still(e.mine), MeansMissing: still(e.shared), ResultsMissing: still(e.theirs),
			})
		}
	}
	return p
}

func (v *volunteer) traffic(now time.Time) *pb.Traffic {
	v.readings++
	interval := min(now.Sub(v.readAt), time.Hour)
	t := &pb.Traffic{IntervalUs: uint32(interval.Microseconds())}
	if !v.hasHandedIn(now) || now.After(v.finishAt) {
		return t
	}
	s, o := v.scene, v.scene.play.outcome.Load()
	for _, e := range s.exchanges {
		if o != nil && now.After(o.deaths[e.seat]) {
			continue
		}
		bytes := uint32(float64((e.theirs+e.mine+e.shared)*s.Layout.Size(0)) * interval.Seconds() / v.Transfer.Seconds())
		n := &pb.Traffic_Neighbour{Id: s.Seats[e.seat].Id, ReceivedBytes: bytes, OfferedBytes: bytes, DeliveredBytes: bytes, LagMs: new(uint32(1))}
		if v.readings%roundTripsEvery == 2 {
			n.RoundTripUs = v.roundTripUs(e.seat)
		}
		t.Neighbours, t.ReceivedBytes, t.DeliveredBytes = append(t.Neighbours, n), t.ReceivedBytes+uint64(bytes), t.DeliveredBytes+uint64(bytes)
	}
	return t
}
