package conductor

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/bandwidth"
)

var tracing = os.Getenv("SW_TRACE") != ""

func (s *stage) trace(now time.Time, links links, demand []bandwidth.Flow) {
	if !tracing || !s.started() || s.elapsed(now)%time.Second >= paceEvery {
		return
	}
	needed := links.seconds(s.demand(now, s.flows))
	order := make([]int, len(needed))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(needed[b], needed[a]) })
	text := ""
	for _, link := range order[:min(4, len(order))] {
		name, used := fmt.Sprint("link", link), 0.0
		if seat, way := s.access(link); seat != nil {
			name = seat.name + [2]string{"^", "v"}[way]
			used = float64([2]uint64{seat.traffic.GetDeliveredBytes(), seat.traffic.GetReceivedBytes()}[way]) * 8 / float64(max(1, seat.traffic.GetIntervalUs()))
		}
		g := links.gauges[link]
		if g != nil {
			text += fmt.Sprintf(" %s %.1fs %.0f/%.0f/%.0f%s", name, needed[link], used, s.loads[link]*g.Pace()*8e-6, g.Rate()*8e-6, map[bool]string{false: "?"}[g.Found()])
		}
	}
	copies, stand, fill := 0, 0, 0
	for _, f := range s.flows {
		copies += f.copies
		if f.standsInFor != nil {
			stand++
		}
		if f.filler {
			fill++
		}
	}
	st := func(x commit.State) int { return s.count(func(seat *seat) bool { return seat.State == x }) }
	s.log.Info(fmt.Sprintf("T s%d st%d t=%.0f a%d up=%.1f rep=%.1f U%d D%d S%d hold%d cp%d si%d fl%d h%v sl%v ma%v |%s", s.step, s.index, s.elapsed(now).Seconds(), s.round.Attempt, s.uploadsTake.Seconds(), s.repairTakes.Seconds(),
		st(commit.Uploading), st(commit.Delivered), st(commit.Safe), s.count((*seat).holds), copies, stand, fill, s.hurried != nil, s.hasSlack, s.mirroredAll, text))
}

func (s *stage) traceShares(seats []*seat, sec float64, shares [][]float64, slack bool) {
	if !tracing {
		return
	}
	text := ""
	for i, seat := range seats {
		own := 0.0
		for _, g := range shares {
			if g != nil {
				own += g[i]
			}
		}
		q := map[bool]string{false: "?"}
		text += fmt.Sprintf(" %s(%.2f%s/%.2f%s)%.2f", seat.name, seat.up.Sure()*8e-6, q[seat.up.Found()], seat.down.Sure()*8e-6, q[seat.down.Found()], own)
	}
	s.log.Info(fmt.Sprintf("SH s%d %.1fs sl%v%s", s.step, sec, slack, text))
}
