package station

import (
	"cmp"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/pipeline"
)

// The station keeps no pace of its own: the peer's pacing.Sender says when a parcel may leave. This file has what the station
// knows of the link, and the grants between neighbours.

const (
	// A grant that has changed by this factor is told at once, if its sender is near it. Notes take their part of a slow line too.
	newsworthy = 1.15
	// Nobody grants less, in bytes a second, so a lower figure is false.
	leastGrant = 250
)

// Measure gives the station what the peer believes of its line.
func (t *transport) Measure(access pacing.Access) { t.access = access }

// NoteSent takes bytes that the peer has sent for a round.
func (s *Station) NoteSent(bytes int) {
	if s.trainer.step > 0 { // or it is a rehearsal
		s.roundBytes[0] += float64(bytes)
	}
}

// NoteReceived takes bytes that have come for a round or a fetch.
func (s *Station) NoteReceived(bytes int) {
	if s.IsBusy() {
		s.downlink.Take(bytes)
	}
}

// link is the slower of the two ways.
func (t *transport) link() float64 { return min(t.access.Up, t.access.Down) }

// grant divides the downlink among the neighbours.
func (t *transport) grant(passed time.Duration) {
	var claims []*pacing.Claim
	for _, n := range t.neighbours {
		if n.isLinked {
			claims = append(claims, &n.claim)
		}
	}
	t.downlink.Divide(passed, t.access.Intake, claims)
	for _, n := range t.neighbours {
		lower, higher := min(n.due(), n.told), max(n.due(), n.told)
		n.urgent = n.urgent || (n.isLinked && higher > newsworthy*lower && n.claim.IsNear(lower))
	}
}

// rateTo is the most that may be sent to a neighbour.
func (t *transport) rateTo(n *neighbour) float64 {
	rate := cmp.Or(n.granted, bandwidth.FirstGuess)
	if limit, isLimited := t.access.PathTo(n.hop); isLimited {
		return min(rate, max(limit, leastGrant))
	}
	return rate
}

// due is the grant to tell a neighbour, or 0 until the downlink has been divided.
func (n *neighbour) due() float64 {
	if n.claim.Grant == 0 {
		return 0
	}
	return max(n.claim.Grant, leastGrant)
}

// heed takes a neighbour's grant. A wait that was worked out at a lower one ends sooner.
func (t *transport) heed(now time.Time, n *neighbour, grant float32) {
	if !pipeline.IsPositive(grant) || grant < leastGrant {
		return
	}
	was := t.rateTo(n)
	n.granted = float64(grant)
	n.readyAt = pacing.Rescale(now, n.readyAt, was/t.rateTo(n))
}
