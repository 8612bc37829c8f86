package registrar

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// What the disks that answer prove of a stage. A record in the ledger proves nothing: all its holders may be gone.

// UnheardAfter bounds the age of the standings in a view.
const UnheardAfter = 10 * time.Second

func fileOf(p *Peer, file *pb.Snapshot) checkpoint.Proof {
	if !Holds(p.Standing, file) {
		return 0
	}
	return checkpoint.WayTo(file.Step)
}

func (s *stage) furthestOf(p *Peer, counts func(*pb.Span) bool) (furthest checkpoint.Proof) {
	for _, span := range p.Spans {
		if span.Stage == s.index && !s.rollbacks().Undid(span.ToStep) && counts(span) {
			furthest = max(furthest, checkpoint.SyncedPart(span))
		}
	}
	return furthest
}

// wayOf is what a peer claims, and is bound to keep. A volunteer may delete what is before the floor, so two never count on each other.
func (s *stage) wayOf(p *Peer) checkpoint.Proof {
	way := s.furthestOf(p, func(span *pb.Span) bool { return s.isLoadable(span) && (p.Archive || span.FromStep >= s.floor) })
	for _, l := range s.listed {
		if l.Settled {
			way = max(way, fileOf(p, l.Source.Snapshot))
		}
	}
	return way
}

func (s *stage) agreed(heirs []*Peer, claim func(*Peer) checkpoint.Proof) checkpoint.Proof {
	stays := func(p *Peer) bool { return !p.Parting }
	byComputer := map[uint64]checkpoint.Proof{}
	for _, p := range those(s.stock, stays) {
		byComputer[s.computerOf(p)] = max(byComputer[s.computerOf(p)], claim(p))
	}
	var ofHeirs []checkpoint.Proof
	for _, p := range those(heirs, stays) {
		ofHeirs = append(ofHeirs, claim(p))
	}
	return checkpoint.Agreed(slices.Collect(maps.Values(byComputer)), ofHeirs)
}

// proofFor is what a peer's deletions go by. If a pipeline has lost one stage's checkpoints, it may need an older one of every stage.
func (s *stage) proofFor(id uint64, standing *pb.Standing) checkpoint.Proof {
	proof := s.wayOf(&Peer{Standing: standing})
	if cameAt, isHere := s.cameAt[id]; isHere && s.viewedAt.Sub(cameAt) >= UnheardAfter { // so the others have spoken since it came
		proof = max(proof, s.proof)
	}
	if !proof.Replaces(s.base) || s.isBereft {
		return 0
	}
	return proof
}

func (r *Registrar) noteArrivals(now time.Time) {
	cameAt := make(map[uint64]time.Time, len(r.view.Peers))
	for _, p := range r.view.Peers {
		cameAt[p.id()] = cmp.Or(r.cameAt[p.id()], now)
	}
	r.cameAt = cameAt
}

// weighProofs comes after every stage of the line has listed its checkpoints.
func (l *line) weighProofs() {
	l.isBereft = false
	for _, s := range l.members {
		s.proof = s.agreed(s.custodians, s.wayOf)
		l.isBereft = l.isBereft || s.base > 0 && !slices.ContainsFunc(s.stock, func(p *Peer) bool { return s.wayOf(p).Replaces(s.base) })
	}
}
