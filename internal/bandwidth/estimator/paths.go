package estimator

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// One connection is often in trouble for a moment, so a path is believed thin or cut only after this long.
	pathPatience = 2 * time.Second
	// It recovers from a loss packet by packet, so a sparse flow takes far longer. A thin path must last for this many bytes too.
	pathBytes = 1e6
	// A round should count on this part of a thin path. One connection that loses a packet has no other to make up for it.
	usable = 0.8
	// A limit that is not found again is dropped, as no slice may ever test it. It lasts four times as long if it comes back.
	firstKeptFor, longestKeptFor = 30 * time.Second, 5 * time.Minute
	// Two peers that need each other ping or dial within this time. Nothing will ever cross a cut between any others.
	cutKeptFor = 10 * time.Second
)

// A path is the way from one peer to another. It is kept only once a flow has been slow for no link's fault.
type path struct {
	gauge
	to          *peer
	usedAt      time.Time     // when it last gave trouble, or carried about its limit
	keptFor     time.Duration // 0 until a limit has been dropped
	hasAlibi    bool          // both ends have been clear during its present jam
	standsSince time.Time     // since when nothing has got through; zero if something does
	movedAt     time.Time     // when its overdue bytes last moved
	stoodAt     time.Time     // when that was last seen
	// In the tick in progress.
	stands, crossed bool
}

func (p *path) isCut() bool { return p != nil && !p.standsSince.IsZero() }

// observeCut keeps a cut until bytes cross it, since it shows only while some wait to. It takes two sound ends to find one.
func (p *path) observeCut(now time.Time, from *peer) {
	switch {
	case from.isAway(now) || p.to.isAway(now):
		p.standsSince = time.Time{}
	case p.stands && (p.isCut() || (!from.isShaken(now) && !p.to.isShaken(now))):
		p.standsSince, p.stoodAt = cmp.Or(p.standsSince, now), now
	case p.crossed || now.Sub(p.stoodAt) > cutKeptFor:
		p.standsSince = time.Time{}
	}
	p.stands, p.crossed = false, false
}

func (p *peer) pathTo(to *peer) *path {
	if i, found := p.findPath(to); found {
		return p.paths[i]
	}
	return nil
}

func (p *peer) findPath(to *peer) (int, bool) {
	return slices.BinarySearchFunc(p.paths, to.id, func(path *path, id uint64) int { return cmp.Compare(path.to.id, id) })
}

func (p *peer) trouble(now time.Time, to *peer) *path {
	i, found := p.findPath(to)
	if !found {
		p.paths = slices.Insert(p.paths, i, &path{to: to})
	}
	p.paths[i].to, p.paths[i].usedAt = to, now
	return p.paths[i]
}

// noteWait tells a cut from a connection that only limps, as a thin one does after a few lost packets.
func (p *peer) noteWait(now time.Time, to *peer, n *pb.Traffic_Neighbour) {
	path := p.trouble(now, to)
	if n.DeliveredBytes > 0 {
		path.movedAt = now
	}
	if n.Unheard || min(time.Duration(n.WaitedMs)*time.Millisecond, now.Sub(path.movedAt)) > pathPatience {
		path.stands, to.trouble(now, p).stands = true, true
	}
}

// explains reports whether a flow's delay is known to be the path's. Otherwise the flows on thin paths, which end
// last, would be the only witnesses to their ends.
func (p *path) explains(f *flow) bool {
	return p != nil && f.lag > crowded && f.delivered > 0 && ((p.hasAlibi && f.lag > swamped) || p.isAtLimit(f.delivered))
}

// notePath puts down to a flow's path what no link answers for.
func notePath(now time.Time, f *flow) {
	p := f.from.pathTo(f.to)
	if f.culprit == nil || f.rest > max(f.share, swamped) {
		clear := !slices.ContainsFunc(f.links, func(g *gauge) bool { return g.isJammed(now) }) // or it has lost packets there
		if p == nil && f.rest > swamped && clear {
			p = f.from.trouble(now, f.to)
		}
		if f.culprit = nil; p != nil && clear {
			p.queue, p.undelivered = f.rest, f.offered-f.delivered
			p.hasAlibi = p.hasAlibi || f.hasAlibi
		}
	}
	if p != nil {
		p.delivered = f.delivered
	}
}

// observePaths ends a tick for the paths from one peer.
func (p *peer) observePaths(now time.Time, interval time.Duration) {
	p.paths = slices.DeleteFunc(p.paths, func(path *path) bool {
		if path.observe(now, interval, path.sample, pathPatience); path.queue > crowded || path.isAtLimit(path.delivered) {
			path.usedAt = now
		}
		if kept := max(firstKeptFor, path.keptFor); path.limit > 0 && now.Sub(path.fullAt) > kept {
			path.gauge, path.keptFor, path.usedAt = gauge{}, min(4*kept, longestKeptFor), now
		}
		path.doubt()
		path.observeCut(now, p)
		path.hasAlibi = path.hasAlibi && path.queue > crowded
		path.sample = sample{}
		return path.limit == 0 && !path.isCut() && now.Sub(path.usedAt) > max(fullFor, path.keptFor)
	})
}

// Paths lists the paths from a peer that have a limit of their own, by the ID at their other end. A cut has a limit of 0,
// and is full while bytes are seen to wait on it.
func (e *Estimator) Paths(from uint64) iter.Seq2[uint64, bandwidth.Link] {
	return func(yield func(uint64, bandwidth.Link) bool) {
		for _, p := range e.peer(from).paths {
			link := p.link(e.now, 0, bandwidth.ThinPath)
			if link.Likely *= usable; p.isCut() {
				link = bandwidth.Link{Limited: true, Full: e.now.Sub(p.stoodAt) < awayAfter, Age: e.now.Sub(p.standsSince), Cause: bandwidth.Cut}
			}
			if link.Limited && !yield(p.to.id, link) {
				return
			}
		}
	}
}

// Troubles lists the peers to which a flow from this one is slow, or has been. With each it says whether the fault
// may still lie with either end, for want of other flows to compare it with.
func (e *Estimator) Troubles(from uint64) iter.Seq2[uint64, bool] {
	return func(yield func(uint64, bool) bool) {
		for _, p := range e.peer(from).paths {
			jammed := !p.jam.since.IsZero() && e.now.Sub(p.jam.since) >= settleTime
			if (jammed || p.limit > 0) && !yield(p.to.id, jammed && !p.hasAlibi) {
				return
			}
		}
	}
}
