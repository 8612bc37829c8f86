package crowd

import (
	"fmt"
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
	if v.access().reachable {
		r.Address = fmt.Sprintf("198.18.%d.%d:7400", v.slot/256%256, v.slot%256)
	}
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

// exchanges calls each with every neighbour, and the chunks that it and this volunteer reduce for each other.
func (v *volunteer) exchanges(each func(seat uint32, theirs, mine float64)) {
	s := v.scene
	for _, flow := range v.pace.GetFlows() {
		if seat := int(flow.Seat); seat < len(s.Seats) && s.IsMember(seat) {
			theirs, mine := float64(s.owned[seat]), float64(s.owned[v.seat])
			if s.GroupOf(seat) != s.GroupOf(v.seat) {
				theirs, mine = 0, min(theirs, mine)/2 // co-owners share some of the smaller slice
			}
			each(flow.Seat, theirs, mine)
		}
	}
}

func (v *volunteer) progress(now time.Time) *pb.Progress {
	s := v.scene
	if v.holds(now) {
		return &pb.Progress{Tag: s.tag, Digest: s.digest, OnDisk: v.pace.GetKeeper()}
	}
	left := min(1, max(0, v.finishAt.Sub(now).Seconds()/v.Transfer.Seconds()))
	still := func(chunks float64) uint32 { return uint32(math.Ceil(chunks * left)) }
	p := &pb.Progress{ResultsMissing: max(1, still(float64(s.Layout.Chunks())))}
	v.exchanges(func(seat uint32, theirs, mine float64) {
		if left > 0 {
			p.Flows = append(p.Flows, &pb.Progress_Flow{
				Seat: seat, PartsUnsent: still(theirs), ResultsUnsent: still(mine), PartsMissing: still(mine), ResultsMissing: still(theirs),
			})
		}
	})
	if v.isStalled(now) {
		p.Flows = append(p.Flows, &pb.Progress_Flow{Seat: uint32(s.victim), PartsMissing: 1})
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
	s := v.scene
	v.exchanges(func(seat uint32, theirs, mine float64) {
		if int(seat) == s.victim && now.After(s.victimAt) {
			return
		}
		bytes := uint32((theirs + mine) * float64(s.Layout.Size(0)) * interval.Seconds() / v.Transfer.Seconds())
		n := &pb.Traffic_Neighbour{Id: s.Seats[seat].Id, ReceivedBytes: bytes, OfferedBytes: bytes, DeliveredBytes: bytes, LagMs: new(uint32(1))}
		if v.readings%roundTripsEvery == 2 {
			n.RoundTripUs = v.roundTripUs(int(seat))
		}
		t.Neighbours, t.ReceivedBytes, t.DeliveredBytes = append(t.Neighbours, n), t.ReceivedBytes+uint64(bytes), t.DeliveredBytes+uint64(bytes)
	})
	return t
}
