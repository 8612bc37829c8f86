package estimator

import (
	"cmp"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Up describes a peer's uplink. Its pace is the one that the peer has found for itself.
func (e *Estimator) Up(id uint64) bandwidth.Link {
	p, cause := e.peer(id), bandwidth.Line
	if p.isShared {
		cause = bandwidth.Household
	}
	link := p.up.link(e.now, p.guess(e.typicalUp), cause)
	link.Pace = cmp.Or(p.budget, link.Pace)
	return within(link, p.hello.GetUpLimit())
}

// Down describes a peer's downlink. Few lines are slower down than up, so one that was never full is taken not to be.
func (e *Estimator) Down(id uint64) bandwidth.Link {
	p := e.peer(id)
	link := p.down.link(e.now, max(p.guess(e.typicalDown), p.up.proven), bandwidth.Line)
	if !link.Limited {
		link.Pace = max(link.Pace, p.budget)
	}
	return within(link, p.hello.GetDownLimit())
}

// HasBalked reports whether a peer says that its uplink has been full, and has not been much faster since.
func (e *Estimator) HasBalked(id uint64) bool { return e.peer(id).traffic.GetUplink().GetWasFull() }

// LearntAt is when any of a peer's links last carried much more than it had, or a new limit was found on one of its paths.
func (e *Estimator) LearntAt(id uint64) time.Time {
	p := e.peer(id)
	at := later(p.up.learntAt, p.down.learntAt)
	for _, path := range p.paths {
		if path.limit > 0 {
			at = later(at, path.foundAt)
		}
	}
	return at
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (p *peer) guess(typical float64) float64 {
	if typical != 0 {
		return typical
	}
	return max(bandwidth.FirstGuess, sane(p.hello.GetDeclared()))
}

// within holds a link to the ceiling that its volunteer has set, if there is one.
func within(link bandwidth.Link, ceiling float32) bandwidth.Link {
	if most := headroom * sane(ceiling); most > 0 {
		if link.Pace = min(link.Pace, most); link.Likely >= most {
			link.Likely, link.Proven, link.Limited, link.Cause = most, min(link.Proven, most), true, bandwidth.Line
		}
	}
	return link
}

// sane turns any number from a peer into a rate, or 0.
func sane(rate float32) float64 {
	const most = 1e11
	if rate >= 1 {
		return min(float64(rate), most)
	}
	return 0
}

// Remember returns what a peer should keep for the next estimator.
func (e *Estimator) Remember(id uint64) *pb.Estimate {
	p, up, down := e.peer(id), e.Up(id), e.Down(id)
	estimate := &pb.Estimate{
		Up: float32(up.Likely), ProvenUp: float32(up.Proven), UpFilled: p.up.limit > 0, BestUp: float32(p.up.best),
		Down: float32(down.Likely), ProvenDown: float32(down.Proven), DownFilled: p.down.limit > 0, BestDown: float32(p.down.best),
		DownPace: float32(down.Pace),
	}
	if p.port != nil {
		estimate.SharedUp, estimate.SharedDown = float32(p.port.up.limit), float32(p.port.down.limit)
		estimate.SecondPort = p.port.second
	}
	for _, path := range p.paths {
		if path.limit > 0 {
			estimate.Paths = append(estimate.Paths, &pb.Estimate_Path{To: path.to.id, Limit: float32(path.limit)})
		}
	}
	return estimate
}

// Introduce takes a peer's hello, with what an earlier estimator knew. A lower bound stays one, and so does a limit.
// Place the peer first.
func (e *Estimator) Introduce(now time.Time, id uint64, hello *pb.Hello) {
	p, was := e.meet(id), hello.GetEstimate()
	p.hello = hello
	if was == nil || p.up.best+p.down.best > 0 {
		return
	}
	p.up.recall(now, was.ProvenUp, was.BestUp, was.UpFilled)
	p.down.recall(now, was.ProvenDown, was.BestDown, was.DownFilled)
	if p.port != nil {
		if p.port.second != was.SecondPort {
			p.moveTo(p.port.other)
		}
		p.port.up.recall(now, was.SharedUp, 0, true)
		p.port.down.recall(now, was.SharedDown, 0, true)
	}
	const mostPaths = 256 // in all, since each new life says hello
	for _, path := range was.Paths[:min(len(was.Paths), max(0, mostPaths-len(p.paths)))] {
		to := cmp.Or(e.peers[path.GetTo()], &peer{id: path.GetTo()})
		p.trouble(now, to).recall(now, path.GetLimit(), 0, true)
	}
}

// recall only ever raises a belief, so that no one peer can talk its site's link down.
func (g *gauge) recall(now time.Time, proven, best float32, limited bool) {
	if rate := sane(proven); rate > g.proven {
		g.proven, g.learnt, g.mean, g.best = rate, rate, rate, max(rate, sane(best))
		if limited {
			g.limit, g.found, g.fullAt = rate, rate, now.Add(-fullFor)
		}
	}
}
