package check

import (
	"cmp"

	"github.com/commonweal/swarmweave/internal/lab/floor"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// A peer's true link is that of the scenario, as throttles, competing flows and its line's own draws change it.

// throttledAt returns the peer with the full rates that its link had at a moment.
func (r *run) throttledAt(p scenario.Peer, atS float64) scenario.Peer {
	for _, f := range r.faultsOn[p.Name] {
		if f.Do == scenario.Throttle && f.holds(atS) {
			p.UpMbit, p.DownMbit = cmp.Or(f.UpMbit, p.UpMbit), cmp.Or(f.DownMbit, p.DownMbit)
		}
	}
	return p
}

// linkAt returns the peer with its fair share of those rates.
func (r *run) linkAt(p scenario.Peer, atS float64) scenario.Peer {
	p = r.throttledAt(p, atS)
	for _, direction := range directions {
		*rateOf(&p, direction) *= r.fairShare(p.Name, direction, atS)
	}
	return p
}

// fairShare is what competing flows leave a peer of one direction of its link at a moment.
func (r *run) fairShare(name string, direction scenario.Direction, atS float64) float64 {
	users := 1.0
	for _, f := range r.faultsOn[name] {
		if f.Do == scenario.Compete && f.Direction == direction && f.holds(atS) {
			users++
		}
	}
	return 1 / users
}

var directions = [...]scenario.Direction{scenario.Up, scenario.Down}

func rateOf(p *scenario.Peer, direction scenario.Direction) (mbit *float64) {
	if direction == scenario.Down {
		return &p.DownMbit
	}
	return &p.UpMbit
}

// steadyLink returns the peer with the steady link that stands for its true one in a round. Throttles and reroutes
// count at their worst in the window, competing flows by their mean while the link is needed, and a rough line at
// its mean speed.
func (r *run) steadyLink(p scenario.Peer, window, needed span) scenario.Peer {
	changes := spansOf(r.faultsOn[p.Name])
	steady := r.throttledAt(p, window.fromS)
	for _, piece := range pieces(window, changes) {
		link := r.throttledAt(p, piece.fromS)
		steady.UpMbit, steady.DownMbit = min(steady.UpMbit, link.UpMbit), min(steady.DownMbit, link.DownMbit)
		steady.AccessMs = max(steady.AccessMs, p.AccessMs+r.detourMs(p.Name, piece.fromS))
	}
	speed := r.meanSpeed(p, window.fromS)
	for _, direction := range directions {
		share := 1.0
		for _, piece := range pieces(needed, changes) {
			share -= (1 - r.fairShare(p.Name, direction, piece.fromS)) * piece.lengthS() / needed.lengthS()
		}
		*rateOf(&steady, direction) *= speed * share
	}
	return steady
}

func (r *run) detourMs(name string, atS float64) (ms float64) {
	for _, f := range r.faultsOn[name] {
		if f.Do == scenario.Reroute && f.holds(atS) {
			ms += f.AddMs
		}
	}
	return ms
}

// Under a target, an eligible peer's link can move its vector and the result at so many bits a value.
const leastBits, leastResultBits = 1, 4

// transferS is the time that a link needs for a peer's own vector and the result, which move at once.
func (r *run) transferS(link scenario.Peer) float64 {
	if !r.Work.IsLossy() {
		return floor.OwnTransferS(link, r.Work.VectorMB)
	}
	link.UpMbit, link.DownMbit = link.UpMbit*32/leastBits, link.DownMbit*32/leastResultBits
	return floor.OwnTransferS(link, r.Work.VectorMB)
}

// downloadS is ample time for a link to bring in the round's result.
func (r *round) downloadS(link scenario.Peer) float64 {
	return 8 * r.resultMB() / link.DownMbit / usableShare
}

// linkFails reports whether its link keeps a peer from the round, if the link changes no more after frozenS.
// Here and below, a competing flow is one of the throttles.
func (r *round) linkFails(p *part, throttles []*fault, frozenS float64) bool {
	transferS := func(atS float64) float64 {
		return r.transferS(r.linkAt(p.Peer, min(atS, frozenS)))
	}
	// The link is followed through its changes, so a short throttle does not fail it.
	vectors := 0.0
	for _, piece := range pieces(r.usable(p), spansOf(throttles)) {
		vectors += r.traces[p.Name].airtimeS(piece) / transferS(piece.fromS)
	}
	// But a rate that is too slow for that does, after trickleS: no system can know that the link will recover,
	// and one that must drop a straggler early cannot be blamed for doing so.
	trickledS, speed := 0.0, r.meanSpeed(p.Peer, r.startS)
	for _, piece := range pieces(span{r.startS, min(r.window(p).toS, r.decidedS)}, spansOf(throttles)) {
		if r.usable(p).lengthS()*speed/transferS(piece.fromS) < wholeVector {
			trickledS += piece.toS - piece.fromS
		}
	}
	return vectors < wholeVector || trickledS > trickleS+timerS
}

// linkRecoversS is the first moment at which a link that has failed the round is fast enough again. That need not be
// when one of the throttles ends: another may still hold the link down, or a milder one may have replaced it.
func (r *round) linkRecoversS(p *part, throttles []*fault) float64 {
	usable := r.usable(p)
	for _, piece := range pieces(span{r.startS, never}, spansOf(r.faultsOn[p.Name])) {
		link := r.linkAt(p.Peer, piece.fromS)
		sound := link == p.Peer || (usable.toS-usable.fromS)/r.transferS(link) >= wholeVector
		if sound && r.linkFails(p, throttles, piece.fromS) {
			return piece.fromS
		}
	}
	return never
}

// usable is the time in which an eligible peer's link must be able to move the vector.
func (r *round) usable(p *part) span {
	lateS := r.latenessS(p)
	return span{r.startS + lateS, r.startS + lateS + usableShare*(r.Work.DeadlineS-lateS)}
}

// wholeVector allows for rounding.
const wholeVector = 1 - 1e-6
