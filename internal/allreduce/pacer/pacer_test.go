package pacer_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/pacer"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

var start = time.Unix(1e9, 0)

// begun is a round whose members have all handed in, on links that are known to be full. The first two own half each.
func begun(random *rand.Rand, peers int) (*pacer.Pacer, pacer.Round) {
	const chunks, chunkBytes = 100, 1 << 16
	r := pacer.Round{Started: true, Timed: true, Deadline: time.Minute, TimeLeft: time.Minute, Needs: [2]float64{chunks * chunkBytes, chunks * chunkBytes}}
	r.Model = forecast.Round{Chunks: chunks, ChunkBytes: chunkBytes}
	for range peers {
		for range 2 {
			rate := 2e5 + 1e7*random.Float64()
			r.Links.Add(bandwidth.Link{Proven: rate, Likely: rate, Pace: rate, Limited: true, Full: true})
		}
		r.Peers = append(r.Peers, pacer.Peer{
			Probes: &pacer.Probes{}, Works: true, Active: true, Reachable: true, HandedIn: true, Measured: true, DueIn: time.Minute, Part: [2]float64{1, 1},
		})
		r.Model.Peers = append(r.Model.Peers, forecast.Peer{Sends: true, Receives: true, PartBytes: chunkBytes})
	}
	p, layout := pacer.New(start), allreduce.Overlay([]allreduce.Slice{{To: chunks / 2}, {Owner: 1, From: chunks / 2, To: chunks}}, nil)
	r.Model.Network = r.Links.Network
	p.Route(r.Model, layout)
	r.Model.Flows, r.Model.Layout = r.Model.Route(layout), layout
	for _, f := range p.Flows {
		r.Bytes = append(r.Bytes, pacer.Bytes{All: float64(f.Size() * chunkBytes), Parts: float64(f.Parts * chunkBytes), Unsent: float64(f.Size() * chunkBytes)})
	}
	return &p, r
}

func TestNoLinkIsOverfilledAndNoFlowStandsStill(t *testing.T) {
	for seed := range uint64(50) {
		p, r := begun(rand.New(rand.NewPCG(seed, 0)), 2+int(seed%9))
		used := make([]float64, len(r.Links.All))
		for from, pace := range p.Pace(start, r) {
			for _, f := range pace.Flows {
				used[forecast.Uplink(from)] += float64(f.Rate)
				used[forecast.Downlink(int(f.Seat))] += float64(f.Rate)
			}
		}
		for i, link := range r.Links.All {
			if used[i] == 0 || used[i] > 1.001*link.Pace {
				t.Errorf("seed %d: link %d is given %.0f of %.0f", seed, i, used[i], link.Pace)
			}
		}
		if i := slices.IndexFunc(p.Flows, func(f *pacer.Flow) bool { return f.Rate <= 0 }); i >= 0 {
			t.Errorf("seed %d: %+v stands still", seed, p.Flows[i])
		}
	}
}

func TestFillerFlowsOnlyWhileAProbeIsAskedFor(t *testing.T) {
	const probed = 3
	p, r := begun(rand.New(rand.NewPCG(1, 0)), 5)
	fills := func(after time.Duration) bool {
		return slices.ContainsFunc(p.Pace(start.Add(after), r)[probed].Flows, (*pb.Pace_Flow).GetFiller)
	}
	before := fills(0)
	p.Probe(start.Add(time.Second), r.Peers[probed].Probes, pacer.Up, r.Links.All[forecast.Uplink(probed)], 1e9)
	if during, after := fills(time.Second), fills(2*time.Second); before || !during || after {
		t.Errorf("filler before: %v, during: %v, after: %v", before, during, after)
	}
}

func TestARehearsalSparesAPeerWithLittleOfItsCapLeft(t *testing.T) {
	const sparing = 1
	p, r := begun(rand.New(rand.NewPCG(1, 0)), 5)
	r.Started, r.Timed, r.Rehearsing, r.Peers[sparing].Sparing = false, false, true, true
	for seat := range r.Peers {
		p.Probe(start, r.Peers[seat].Probes, pacer.Up, r.Links.All[forecast.Uplink(seat)], 1e9)
	}
	fills := map[bool]bool{} // by whether the flow is the sparing peer's
	for from, pace := range p.Pace(start, r) {
		for _, f := range pace.Flows {
			if f.Filler {
				fills[from == sparing || f.Seat == sparing] = true
			}
		}
	}
	if fills[true] || !fills[false] {
		t.Errorf("its flows have filler: %t, and the others': %t", fills[true], fills[false])
	}
}
