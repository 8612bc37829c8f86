package pacer

import "github.com/commonweal/swarmweave/internal/pb"

// What a large stage tells a peer does not grow with the stage. So its pace is a level, from which the sender works out its flows' rates.

// level gives every sender the level at which its flows end with the round. It returns the flows that would then overfill
// a link which their sender cannot see, as those need rates of their own.
func (p *pacing) level() (needs []want) {
	const overfull = 1.1
	p.levels = make([]pb.Pace_Level, len(p.Peers))
	for i := range p.levels {
		p.levels[i].UrgentS, p.levels[i].RestS = float32(p.urgentWithin(i)), float32(p.restWithin())
	}
	wanted := p.ofEach(0)
	for i, f := range p.Flows {
		f.Rate = p.levels[f.From].Rate(p.urgentBytes(f), max(p.demand[i].Bytes, p.resultsBytes(1)))
		load(wanted, p.demand[i].Links, f.Rate)
	}
	for i, f := range p.Flows {
		up, unseen := p.demand[i].Links[0], p.demand[i].Links[1:]
		for _, link := range unseen {
			f.named = f.named || wanted[link] > overfull*p.Capacities[link]
		}
		if f.named {
			needs, f.Rate = append(needs, want{f, f.Rate, f.Rate}), 0
			continue
		}
		// Of an overfull uplink it takes only its part, or nothing would be left for the named flows.
		p.Used[up] += f.Rate * min(1, p.Capacities[up]/max(1, wanted[up]))
		load(p.Used, unseen, f.Rate)
	}
	return needs
}

func load(used []float64, links []int, rate float64) {
	for _, link := range links {
		used[link] += rate
	}
}

// hasten raises each sender's level as far as the fullest link of its flows allows, were all others to do the same.
func (p *pacing) hasten(parts []float64) {
	haste := make([]float64, len(p.levels))
	for seat := range haste {
		haste[seat] = float64(p.levels[seat].RestS) / Every.Seconds()
		for _, f := range p.From(seat) {
			for _, link := range p.demand[f.index].Links {
				if !f.named || link == access(seat, Up) {
					haste[seat] = min(haste[seat], parts[link]*p.Capacities[link]/max(1, p.Used[link]))
				}
			}
		}
	}
	for i, f := range p.Flows {
		if more := f.Rate * (haste[f.From] - 1); more > 0 && !f.named {
			f.Rate += more
			load(p.Used, p.demand[i].Links, more)
		}
	}
	for i := range p.levels {
		p.levels[i].UrgentS /= float32(max(1, haste[i]))
		if !p.resultsWait {
			p.levels[i].RestS /= float32(max(1, haste[i]))
		}
	}
}
