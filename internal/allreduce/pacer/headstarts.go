package pacer

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
)

// If all downloads ended together, a death would be dangerous until the last moment, and a dead owner's heirs would
// have to serve everybody alone. So in a long download a few members get the whole result first. From then on no death
// changes the round, and they stand in for the owners.

// HeadStartsAtOnce is how many get one at a time: enough for a commit, and one to spare.
const HeadStartsAtOnce = commit.Copies + 1

// seeders lists the members that could pass the result on, the roomiest uplink first. It is empty until the parts are in.
func (p *pacing) seeders() (seeders []int) {
	isLongDownload := p.Started && p.Takes.Uploads <= time.Second && p.Takes.Rest >= commit.RoundTrips
	if !isLongDownload || p.Large || len(p.Loads) < 2*len(p.Peers) {
		return nil
	}
	for seat := range p.Peers {
		if peer := &p.Peers[seat]; peer.Active && peer.Aggregates && !peer.Quiet {
			seeders = append(seeders, seat)
		}
	}
	slices.SortStableFunc(seeders, func(a, b int) int { return cmp.Compare(p.spare(b, Up), p.spare(a, Up)) })
	return seeders
}

// headStarts goes on to further seeders only while the owners need them.
func (p *pacing) headStarts(seeders []int) (wants []want) {
	if len(seeders) == 0 || (p.Settled && !p.isOwnerBound()) {
		return nil
	}
	waiting := slices.DeleteFunc(slices.Clone(seeders), func(seat int) bool { return p.Peers[seat].Holds })
	for _, seeder := range waiting[:min(len(waiting), HeadStartsAtOnce)] {
		for _, f := range p.From(seeder) {
			if left := p.Bytes[f.Back.index].Left(f.Back.Rate); left > 0 && p.Peers[f.To].Works {
				wants = append(wants, want{f.Back, left, left / Every.Seconds()})
			}
		}
	}
	return wants
}

// giveNeeds puts any head starts before the needs of all members but those whose downlinks have too little room to make up for them.
func (p *pacing) giveNeeds(needs, headStarts []want) {
	cannotWait := func(w want) bool { return p.downloadTakes(w.To) > p.Takes.Rest/2 }
	if len(headStarts) > 0 {
		p.give(slices.DeleteFunc(slices.Clone(needs), func(w want) bool { return !cannotWait(w) }), p.ofEach(1), 0)
		p.give(headStarts, p.ofEach(eagerPart), 0)
		needs = slices.DeleteFunc(needs, cannotWait)
	}
	p.give(needs, p.ofEach(1), 0)
}

// isOwnerBound reports whether the owners need far longer for the results than any downlink does.
func (p *pacing) isOwnerBound() bool {
	for seat := range p.Peers {
		if p.Peers[seat].Active && !p.Peers[seat].Lagging && p.downloadTakes(seat) > p.Takes.Rest-commit.RoundTrips {
			return false
		}
	}
	return true
}

func (p *pacing) downloadTakes(seat int) time.Duration {
	return forecast.Duration(p.Loads[access(seat, Down)])
}
