package check

import (
	"cmp"

	"github.com/commonweal/swarmweave/internal/lab/floor"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// A peer's true link is that of the scenario, as the throttles change it.

// linkAt returns the peer with the link that it had at a moment.
func (r *run) linkAt(p scenario.Peer, atS float64) scenario.Peer {
	for _, f := range r.faultsOn[p.Name] {
		if f.Do == scenario.Throttle && f.holds(atS) {
			p.UpMbit, p.DownMbit = cmp.Or(f.UpMbit, p.UpMbit), cmp.Or(f.DownMbit, p.DownMbit)
		}
	}
	return p
}

// lowestLink returns the peer with the lowest rates that it had during a span.
func (r *run) lowestLink(p scenario.Peer, during span) scenario.Peer {
	lowest := r.linkAt(p, during.fromS)
	for _, piece := range pieces(during, spansOf(r.faultsOn[p.Name])) {
		link := r.linkAt(p, piece.fromS)
		lowest.UpMbit, lowest.DownMbit = min(lowest.UpMbit, link.UpMbit), min(lowest.DownMbit, link.DownMbit)
	}
	return lowest
}

// linkFails reports whether its link keeps a peer from the round, if the link changes no more after frozenS.
func (r *round) linkFails(p *part, throttles []*fault, frozenS float64) bool {
	transferS := func(atS float64) float64 {
		return floor.OwnTransferS(r.linkAt(p.Peer, min(atS, frozenS)), r.Work.WireMB())
	}
	// The link is followed through its changes, so a short throttle does not fail it.
	vectors := 0.0
	for _, piece := range pieces(r.usable(p), spansOf(throttles)) {
		vectors += (piece.toS - piece.fromS) / transferS(piece.fromS)
	}
	// But a rate that cannot meet the deadline does, after trickleS: no system can know that the link will recover,
	// and one that must drop a straggler early cannot be blamed for doing so.
	trickledS := 0.0
	for _, piece := range pieces(r.window(p), spansOf(throttles)) {
		if transferS(piece.fromS) > r.Work.DeadlineS-r.latenessS(p) {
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
		sound := link == p.Peer || (usable.toS-usable.fromS)/floor.OwnTransferS(link, r.Work.WireMB()) >= wholeVector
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
