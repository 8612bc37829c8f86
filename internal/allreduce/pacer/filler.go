package pacer

import (
	"cmp"
	"slices"
)

const (
	// Each probe goes through so many partners.
	partnersEach = 8
	// Filler costs its receiver's uplink one byte in so many.
	bytesPerAck = 20
)

// fillers has each probe fill its link through the peers with the most room.
func (p *pacing) fillers() (wants []want) {
	if p.Timed {
		p.probeDoubts()
		p.explore()
	}
	// By the way of the probe: what a partner has room for. To receive costs it acknowledgements.
	seats, room, roomiest := make([]int, len(p.Peers)), make([][2]float64, len(p.Peers)), [2][]int{}
	for i := range seats {
		seats[i], room[i] = i, [2]float64{Up: min(p.spare(i, Down), bytesPerAck*p.spare(i, Up)), Down: p.spare(i, Up)}
	}
	for way := range roomiest {
		roomiest[way] = slices.SortedStableFunc(slices.Values(seats), func(a, b int) int { return cmp.Compare(room[b][way], room[a][way]) })
	}
	for seat, way := range p.accesses {
		switch peer, probe := &p.Peers[seat], &p.Peers[seat].Probes[way]; {
		case peer.Unheard, p.sitsOut(seat), way == Down && peer.Fetching:
		case way == Up && p.Rehearsing && peer.Sited: // the round's own flows may all cross a shared link, which would pass for each peer's own
			isFar := func(other int) bool { return p.Links.ports[other] != p.Links.ports[seat] }
			for _, other := range p.partners(seat, way, slices.DeleteFunc(slices.Concat(seats[seat:], seats[:seat]), isFar)) {
				wants = append(wants, p.filler(seat, other, 1, boundless))
			}
		case probe.isOn(p.now):
			for _, other := range p.partners(seat, way, roomiest[way]) {
				sender := [2]int{Up: seat, Down: other}
				wants = append(wants, p.filler(sender[way], sender[1-way], room[other][way], 2*probe.rate))
			}
		}
	}
	return wants
}

func (p *pacing) sitsOut(seat int) bool { return p.Rehearsing && p.Peers[seat].Sparing }

// partners are the first of some peers that can be the other end of a link's filler.
func (p *pacing) partners(seat int, way Way, among []int) (partners []int) {
	for _, i := range among {
		other := &p.Peers[i]
		takes := other.Works
		if hasIdleDownlink := other.Quarantined && !other.Unheard; way == Up {
			takes = (takes && !other.Fetching) || hasIdleDownlink
		}
		if canDial := other.Reachable || p.Peers[seat].Reachable; takes && canDial && !p.sitsOut(i) && p.mayOpen(seat, i) {
			partners = append(partners, i)
		}
		if len(partners) == partnersEach {
			break
		}
	}
	return partners
}

func (p *pacing) filler(from, to int, weight, most float64) want {
	f := p.open(from, to)
	f.filler = true
	p.Peers[from].Probes[Up].noteFiller(p.now, p.Links.of(from, Up))
	p.Peers[to].Probes[Down].noteFiller(p.now, p.Links.of(to, Down))
	return want{f, weight, most}
}

// giveAuditions lets resting newcomers' filler go first. A few busy workers have nothing to spare, and any link would seem slow.
func (p *pacing) giveAuditions(fillers []want) {
	const othersPart = 0.35
	parts := p.ofEach(othersPart)
	for seat, way := range p.accesses {
		if p.Peers[seat].Auditions {
			parts[access(seat, way)] = 1
		}
	}
	p.give(slices.DeleteFunc(slices.Clone(fillers), func(w want) bool { return !p.Peers[w.From].Auditions }), parts, 0)
}
