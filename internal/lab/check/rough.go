package check

import (
	"fmt"

	"github.com/commonweal/swarmweave/internal/lab/floor"
	"github.com/commonweal/swarmweave/internal/lab/line"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// A trace is what a peer's line did, replayed from the seed, on the history's clock. The zero trace is a steady link's.
type trace struct {
	*line.Trace
	epochS float64
}

func (r *run) replayLines() error {
	for name := range r.firstStartS {
		draws := r.peers[name].Line.Trace(r.Seed, name)
		if draws == nil {
			continue
		}
		epochS, known := r.lineStartS[name]
		if !known {
			return fmt.Errorf("%s has a rough line, but the history does not say when it started: use the run's own scenario", name)
		}
		r.traces[name] = trace{draws, epochS}
	}
	return nil
}

// airtimeS is how long the line would need at its full rate for all that it could carry during a span.
func (t trace) airtimeS(during span) float64 {
	if t.Trace == nil {
		return during.lengthS()
	}
	return during.lengthS() * t.MeanSpeed(scenario.Seconds(during.fromS-t.epochS), scenario.Seconds(during.toS-t.epochS))
}

// afterS is the moment by which the line has had so much airtime.
func (t trace) afterS(fromS, airtimeS float64) float64 {
	if t.Trace == nil {
		return fromS + airtimeS
	}
	return t.epochS + t.When(t.Airtime(scenario.Seconds(fromS-t.epochS))+scenario.Seconds(airtimeS)).Seconds()
}

// meanSpeed is the share of its full rate that a peer's line has from a moment until it could have moved one vector.
func (r *run) meanSpeed(p scenario.Peer, fromS float64) float64 {
	t := r.traces[p.Name]
	if t.Trace == nil {
		return 1
	}
	moving, left := span{fromS, never}, 1.0
	for _, piece := range pieces(moving, spansOf(r.faultsOn[p.Name])) {
		transferS := floor.OwnTransferS(r.linkAt(p, piece.fromS), r.Work.VectorMB)
		if moving.toS = t.afterS(piece.fromS, left*transferS); moving.toS <= piece.toS {
			break
		}
		left -= t.airtimeS(piece) / transferS
	}
	if moving.lengthS() <= 0 {
		return 1
	}
	return t.airtimeS(moving) / moving.lengthS()
}
