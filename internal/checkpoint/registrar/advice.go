package registrar

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// An archive is told of so many peers that may have a stage's results.
const mostPeers = 32

// Advise answers a peer's standing. Its goal is the stage's last step.
func (r *Registrar) Advise(id uint64, standing *pb.Standing, index int) *pb.Advice {
	s := r.stages[index]
	advice := &pb.Advice{
		Goal: &pb.Position{Stage: s.index, Step: s.decided()}, Rollbacks: s.rollbacks(), ResultBytes: s.resultBytes(),
		Floors: r.floors, SafeStep: s.floor, NeededBytes: s.lackedBytes, Appointment: &pb.Appointment{Attempt: s.id, Step: s.step, Spared: s.isSpared(id)}, DisagreedIn: s.faults[id].disagreedIn,
		SavesEachStep: find(s.savers, id) != nil, Custodian: find(s.custodians, id) != nil, Large: s.isLarge(), WayBack: s.rewind.waysBack[s.index],
	}
	hasFiles := r.stagesOf(id, standing, -1)
	advice.ReplacedBelow = make([]uint64, len(r.stages))
	for _, other := range r.stages {
		proof := other.proofFor(id, standing)
		advice.ReplacedBelow[other.index] = uint64(proof)
		if other == s || other.hasHad(id) || slices.Contains(hasFiles, other) { // its disk may not know of which stage a result is
			advice.SafeStep = min(advice.SafeStep, other.safeStep(proof, standing))
		}
		for _, back := range other.rollbacks() {
			if other != s {
				advice.GivenUp = append(advice.GivenUp, &pb.Span{Stage: other.index, FromStep: back.ToStep, ToStep: back.AtStep})
			}
		}
	}
	if s.hasRoomToHoldBack(standing) {
		advice.HeldBack = s.heldBack
	}
	older := s.boundaries
	if s.hasRoomForBest(standing) {
		older = slices.Concat(s.bestListed, older)
	}
	for _, l := range older {
		advice.Boundaries = append(advice.Boundaries, s.nameFor(id, standing, l))
	}
	for _, l := range s.listed {
		advice.Checkpoints = append(advice.Checkpoints, s.nameFor(id, standing, l))
	}
	for _, p := range s.custodians {
		advice.Custodians = append(advice.Custodians, p.Holder)
		if p.Archive {
			step, _ := Reach(p.Standing, s.index)
			advice.Archives = append(advice.Archives, &pb.ArchiveCopy{Holder: p.Holder, Step: step, FetchedBytes: p.FetchedBytes})
		}
	}
	if standing.Stuck || standing.Lacking {
		advice.Custodians = append(advice.Custodians, s.strays()...)
	}
	if advice.Custodian || s.isDrawn(id) {
		advice.Take, advice.StockRate = s.take, s.stockRate(id)
	}
	if a := advice.Appointment; s.isDrawn(id) && s.file == nil {
		a.Needed, a.Twice = s.saveOf(&Peer{Standing: standing}, s.step) == nil, s.author == s.checker
		if id == s.checker {
			a.Check = s.check
		}
	}
	if find(s.seconders, id) != nil && s.file == nil {
		advice.Appointment.Check = s.proposal
	}
	if standing.Finishing {
		p := find(s.peers, id)
		advice.Released = p != nil && p.Finishing && s.releases(p)
	}
	return advice
}

func (s *stage) nameFor(id uint64, standing *pb.Standing, l listing) *pb.Named {
	return &pb.Named{
		Source: l.sourceFor(id, standing), Sketch: l.Sketch, Settled: l.Settled, Basis: l.Basis, Own: s.isOwn(l, id), UnauditedStep: l.UnauditedStep,
	}
}

// sourceFor names no holders to a peer that has the file, as every order has advice. One that fetches it is also told of those just ahead.
func (l listing) sourceFor(id uint64, standing *pb.Standing) *pb.Source {
	const mostAhead = 3
	file := l.Source.Snapshot
	if l.record != nil && slices.ContainsFunc(standing.Saved, func(saved *pb.Snapshot) bool { return checkpoint.Same(saved, file) }) {
		return &pb.Source{Snapshot: file}
	}
	source := &pb.Source{Snapshot: file, Holders: slices.Clip(l.Source.Holders)}
	ahead := l.fetchers[slices.IndexFunc(l.fetchers, func(p *Peer) bool { return p.id() == id })+1:]
	for _, p := range ahead[:min(len(ahead), mostAhead)] {
		// Peers count the holders of first weights, to see if those are safe.
		if checkpoint.Same(standing.Fetching, file) && (l.record != nil || len(l.Source.Holders) >= Copies) {
			source.Holders = append(source.Holders, p.Holder)
		}
	}
	return source
}

// Awaits reports whether a checkpoint waits for a peer of the last view, or the peer for its leave. It should then be told often.
func (r *Registrar) Awaits(p *Peer) bool {
	if p.Stage < 0 {
		return false
	}
	s := r.stages[p.Stage]
	return p.isLeaving() || s.isDrawn(p.id()) || find(s.seconders, p.id()) != nil || (s.take != nil && slices.Contains(s.lacking(), p))
}

// strays are some peers of other stages, those that have moved first. No receipt names one that had only replayed a result.
func (s *stage) strays() (holders []*pb.Source_Holder) {
	others := those(s.view.Peers, func(p *Peer) bool { return p.Stage != int(s.index) && !p.Archive })
	slices.SortStableFunc(others, func(a, b *Peer) int { return cmp.Compare(b.MovedAfter, a.MovedAfter) })
	for _, p := range others[:min(len(others), mostHolders)] {
		holders = append(holders, p.Holder)
	}
	return holders
}

func (s *stage) isOwn(l listing, id uint64) bool {
	return l.record != nil && slices.ContainsFunc(s.fileIn(l.record).ComputedBy, func(c *pb.Checkpoint_Computer) bool { return c.Id == id })
}

// AdviseArchive answers an archive's standing in one stage.
func (r *Registrar) AdviseArchive(id uint64, standing *pb.Standing, stage int) *pb.ArchiveAdvice {
	s := r.stages[stage]
	advice := &pb.ArchiveAdvice{Advice: r.Advise(id, standing, stage), MakesFirst: s.isBare, Pipelined: r.config.Pipelined, Objection: r.Dispute(stage)}
	if s.heldBack != nil { // even if it is full
		advice.Advice.SafeStep = min(advice.Advice.SafeStep, s.heldBack.FromStep)
	}
	advice.Advice.Custodian, advice.Advice.Take, advice.Advice.Appointment.Spared = true, s.take, false // also before a view has it
	if s.check != nil {
		advice.Advice.Take = s.bridged
	} else if s.file != nil && s.isLarge() && s.copies() >= Copies && !Holds(standing, s.take.Snapshot) {
		advice.Advice.Take = nil // its link is for the stages that the record waits for
	}
	for _, p := range s.stock {
		advice.MakesFirst = advice.MakesFirst || p.MakesFirst
		if !p.Archive && len(advice.Peers) < mostPeers {
			advice.Peers = append(advice.Peers, p.Holder)
		}
	}
	for _, step := range append(s.boundarySteps(), s.best...) { // even if it has their files, which come before the record
		if s == s.members[0] {
			advice.Records = append(advice.Records, s.at(step))
		}
	}
	for _, l := range s.listed {
		if l.record != nil && s == s.members[0] {
			advice.Records = append(advice.Records, l.record)
		}
	}
	return advice
}

// A way leads from the state after a step to the stage's.
type way struct{ step, bytes, stateBytes uint64 }

// Lag returns what a peer must download, by the cheapest way that is open to it. It knows nothing of its link or its past.
func (r *Registrar) Lag(id uint64, standing *pb.Standing, stage int) checkpoint.Lag {
	s := r.stages[stage]
	lag := checkpoint.Lag{ResultBytes: s.resultBytes(), WholeBytes: s.stateBytes(), RolledBack: s.last.Rollback() != nil}
	ways := s.ways(id, standing)
	isClosed := func(w way) bool { return standing.Stuck && w.step <= standing.Trainer.GetStep() }
	best := way{bytes: s.rollbacks().Results(0, s.decided()) * lag.ResultBytes}
	if len(ways) > 0 {
		best = slices.MinFunc(ways, func(a, b way) int { return cmp.Or(first(!isClosed(a), !isClosed(b)), cmp.Compare(a.bytes, b.bytes)) })
	}
	// If nobody has the state, the step waits for all alike.
	lag.Bytes, lag.StateBytes = best.bytes, best.stateBytes
	if isClosed(best) || (len(ways) == 0 && s.first != nil && s.decided() > 0) {
		lag.Sourceless = slices.ContainsFunc(s.peers, func(p *Peer) bool { return s.hasPassed(p, s.changedAt()) })
	}
	return lag
}

func (s *stage) ways(id uint64, standing *pb.Standing) (ways []way) {
	add := func(stage uint32, step, missingBytes, stateBytes uint64) {
		if stage == s.index && !s.rollbacks().Undid(step) {
			ways = append(ways, way{step, missingBytes + s.rollbacks().Results(step, s.decided())*s.resultBytes(), stateBytes})
		}
	}
	if at := standing.Trainer; at != nil {
		add(at.Stage, at.Step, 0, 0)
	}
	for _, save := range standing.Saves {
		add(save.Snapshot.GetStage(), save.Snapshot.GetStep(), 0, 0)
	}
	for _, l := range s.listed {
		switch at := l.Source.Snapshot; {
		case !l.Settled && !s.isOwn(l, id):
		case Holds(standing, at):
			add(at.Stage, at.Step, 0, 0)
		case checkpoint.Same(at, standing.Fetching):
			add(at.Stage, at.Step, at.SizeBytes-min(at.SizeBytes, standing.FetchedBytes), at.SizeBytes)
		case len(l.Source.Holders) > 0:
			add(at.Stage, at.Step, at.SizeBytes, at.SizeBytes)
		}
	}
	if standing.MakesFirst && s.floor == 0 {
		add(s.index, 0, 0, 0)
	}
	return ways
}
