package registrar

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// A member that has been unable to save for this long no longer keeps another from computing alone.
	goneAfter = 30 * time.Second
	// Whatever is asked of a peer, it is given this long beside the work.
	leastPatience = 10 * time.Second
	// A link is taken to carry at least so many bytes a second.
	slowestLink = 1e5
	// A key's faults are forgotten after so many intervals without another.
	faultsLast = 16
)

// A team makes one stage's file, which is the author's. One key that computes twice, or once, is both.
type team struct {
	author, checker uint64
	basis           pb.Checkpoint_Basis
}

func (t team) isDrawn(id uint64) bool { return id == t.author || id == t.checker }

func (t team) isLone() bool { return gradeOf(t.basis) < sound }

// A fault is what is held against a key. Of two that fail together nothing shows which is to blame, so it is held
// against both. One that is always wrong soon has more than any other, and is drawn last.
type fault struct {
	name        string
	count       int
	step        uint64
	disagreedIn uint64 // an attempt, or 0
	disagreedAt time.Time
	unsavedAt   time.Time // when it let its time pass without so much as a save, which is nobody else's doing
	lapsed      bool      // as a custodian
	news        int       // of the count, those since the last checkpoint
}

// weight puts faults since the last checkpoint before all older ones, so that of three keys each pair is soon tried.
func (f fault) weight() int { return f.news<<16 + f.count }

// saveOf returns a peer's computation of a step, or nil. Of two, it is the one on which the peer has given a verdict.
func (s *stage) saveOf(p *Peer, step uint64) (found *pb.Save) {
	for _, save := range p.Saves {
		at, receipt := save.Snapshot, s.receipts[step]
		// Bits would change the digest, and a record has none.
		fits := at != nil && at.Stage == s.index && at.Step == step && at.ResultBits == 0 && (receipt == nil || at.History == receipt.History)
		if fits && (found == nil || checkpoint.Same(at, p.Verdict.GetCompared())) {
			found = save
		}
	}
	return found
}

// isNear reports whether a peer's trainer has come to a step, or soon will.
func (s *stage) isNear(p *Peer, step uint64) bool {
	return p.Computes && !p.Stuck && s.hasState(p) && s.rollbacks().Results(p.Trainer.Step, step) <= s.interval()
}

func (s *stage) canReplay(p *Peer, step uint64) bool {
	reach, _ := Reach(p.Standing, s.index)
	hasWay := !p.Lacking || reach >= step
	return s.isNear(p, step) && !p.CannotReplay && hasWay && (!p.Finishing || s.hasPassed(p, step))
}

// isCandidate reports whether a peer has a computation of the step that its sketches allow, or can make one.
func (s *stage) isCandidate(p *Peer, step uint64) bool {
	if p.Archive && s.isOpposed(p, step) || p.leavesInDoubt() && s.isTriedOut(p) {
		return false
	}
	if save := s.saveOf(p, step); save != nil {
		return !differ(save.Sketch, s.sharedSketch(step))
	}
	isThere := p.Computes && s.hasState(p) && p.Trainer.Step == step
	mayBeAsked := s.asked == nil || step != s.step || slices.Contains(s.asked, p.id()) // steps would wait for another's replay
	return (isThere || s.canReplay(p, step)) && !p.Full && (p.Archive || mayBeAsked && !s.isPassedOver(p.id()))
}

// leavesInDoubt reports whether a peer will never replay. Its save is tried against both other savers', and never believed alone.
func (p *Peer) leavesInDoubt() bool { return p.isLeaving() && p.InDoubt && !p.Computes }

func (s *stage) isTriedOut(p *Peer) bool { return s.faults[p.id()].news >= enoughToAgree-1 }

// isPassedOver reports whether a key has failed to save. While the run rests no later step gives it a chance, so it is asked again in time,
// but at a halt only if its trainer is heard: two that have ended would take turns for ever.
func (s *stage) isPassedOver(id uint64) bool {
	f := s.faults[id]
	if f.unsavedAt.IsZero() {
		return false
	}
	p := find(s.peers, id)
	isGone := p != nil && s.seemsGone(p, s.step)
	return isGone || s.viewedAt.Sub(f.unsavedAt) < s.patience()<<min(f.count, mostDoublings) || !s.rests(s.viewedAt)
}

// sharedSketch is that which several members have shown of the state after a step, or nil. One member's own
// rules no other's save out: the two are to disagree.
func (s *stage) sharedSketch(step uint64) *pb.Sketch {
	next := s.receipts[step+1]
	members := cmp.Or(len(next.GetMembers()), len(s.receipts[step].GetMembers())) // an abort lists none
	if members < 2 {
		return nil
	}
	return next.GetSketch()
}

func differ(a, b *pb.Sketch) bool {
	return len(a.GetParts()) > 0 && len(b.GetParts()) > 0 && drift.Between(a, b).Diverged()
}

// teams lists those that could make the stage's file of a step, and would better what the ledger has. The best is first.
func (s *stage) teams(step uint64) (teams []team) {
	isDisputed := s.isDisputed(step) // then only an archive is asked, and only for the save that may end it
	var members, archives []*Peer
	var lastResort []team // an archive that has passed a lost result
	for _, p := range those(s.peers, func(p *Peer) bool {
		return s.isCandidate(p, step) && (!isDisputed || p.Archive && s.saveOf(p, step) == nil)
	}) {
		switch {
		case !p.Archive:
			members = append(members, p)
		case s.isMigrating() && s.saveOf(p, step).GetInherited():
			teams = append(teams, team{p.id(), p.id(), pb.Checkpoint_BASIS_MIGRATED})
		case s.canReplay(p, step):
			archives = append(archives, p)
		default:
			lastResort = append(lastResort, team{p.id(), p.id(), pb.Checkpoint_BASIS_ONCE})
		}
	}
	if attended := those(members, func(p *Peer) bool { return !s.seemsGone(p, step) }); len(attended) > 1 {
		members = attended
	}
	for _, archive := range archives {
		teams = append(teams, s.around(archive, members, step))
	}
	if late, isFound := s.latecomersTeam(members, step); isFound {
		teams = append(teams, late)
	} else if moved := s.movedWith(step); len(members) == 1 && moved != nil {
		teams = append(teams, s.checking(moved, members, pb.Checkpoint_BASIS_TWO_KEYS))
	} else if len(members) > 1 && gradeOf(pb.Checkpoint_BASIS_TWO_KEYS) > s.recorded(step) { // a draw is slow, and each finishing trainer's order asks
		teams = append(teams, s.pair(members, step))
	} else if len(members) == 1 && !members[0].leavesInDoubt() && !s.isChallenged(members[0].id(), step) && (s.hasTrained(members[0], step) || s.hasStandIn(members, step)) {
		teams = append(teams, s.alone(members[0], step))
	}
	faults := func(t team) int { return s.faults[t.author].count + s.faults[t.checker].count }
	areTwins := func(t team) bool { return t.isLone() && t.author != t.checker }
	slices.SortStableFunc(teams, func(a, b team) int { return cmp.Or(first(areTwins(b), areTwins(a)), cmp.Compare(faults(a), faults(b))) })
	return slices.DeleteFunc(append(teams, lastResort...), func(t team) bool { return gradeOf(t.basis) <= s.recorded(step) })
}

// seemsGone reports whether a halt would wait for the save of a trainer that has long said nothing.
func (s *stage) seemsGone(p *Peer, step uint64) bool {
	return s.view.AtBoundary && p.Unattended && s.saveOf(p, step) == nil
}

// movedWith is a member of a step that has saved it and is now elsewhere, or nil. It cannot replay, so its save is tried against two others at most.
func (s *stage) movedWith(step uint64) *Peer {
	for _, p := range s.stock {
		if p.Stage != int(s.index) && s.saveOf(p, step) != nil && s.hasTrained(p, step) && s.isCandidate(p, step) && !s.isTriedOut(p) {
			return p
		}
	}
	return nil
}

// hasTrained is true of anybody in a rollback, which has no members.
func (s *stage) hasTrained(p *Peer, step uint64) bool {
	members := s.receipts[step].GetMembers()
	return len(members) == 0 || slices.ContainsFunc(members, func(m *pb.Receipt_Member) bool { return m.Id == p.id() })
}

// hasStandIn reports whether a halted stage's only candidate has made the last step in another stage.
// One more step would have it believed here, and a halted run makes none.
func (s *stage) hasStandIn(members []*Peer, step uint64) bool {
	return s.view.AtBoundary && len(members) == 1 && s.wasAnyStagesMember(members[0].id(), step)
}

func (s *stage) wasAnyStagesMember(id, step uint64) bool {
	return slices.ContainsFunc(s.stages, func(other *stage) bool {
		_, wasMember := weighty(other.receipts[step])[id]
		return wasMember
	})
}

// SufficesAtHalt reports whether a stage could settle the checkpoint of its present state with one peer alone.
func (r *Registrar) SufficesAtHalt(stage int, id uint64) bool {
	s := r.stages[stage]
	step := s.changedAt()
	isStranger := len(s.receipts[step].GetMembers()) > 0 && !s.wasAnyStagesMember(id, step)
	return !r.view.IsProduction && !isStranger && !s.isChallenged(id, step)
}

func (s *stage) alone(p *Peer, step uint64) team {
	if s.canReplay(p, step) {
		return team{p.id(), p.id(), pb.Checkpoint_BASIS_SINGLE}
	}
	return team{p.id(), p.id(), pb.Checkpoint_BASIS_ONCE}
}

// around is an archive's team. In a production run its own second computation is one machine's word, so a member's takes that place.
func (s *stage) around(archive *Peer, members []*Peer, step uint64) team {
	switch {
	case !s.view.IsProduction || s.isDisputed(step):
		return team{archive.id(), archive.id(), pb.Checkpoint_BASIS_ARCHIVE}
	case len(members) == 0:
		return s.alone(archive, step)
	}
	s.rankFittest(members, step)
	return s.checking(archive, members, pb.Checkpoint_BASIS_ARCHIVE)
}

// isUnseconded reports whether a production run's archive was drawn alone, and only for the save that may end a dispute.
func (s *stage) isUnseconded() bool {
	return s.view.IsProduction && s.author == s.checker && s.basis == pb.Checkpoint_BASIS_ARCHIVE
}

func (s *stage) rankFittest(members []*Peer, step uint64) {
	rank(members, func(p *Peer) []int {
		return []int{s.faults[p.id()].weight(), unless(s.saveOf(p, step) != nil), unless(!p.Full), unless(!s.isSpared(p.id())), int(s.slowness(p)), s.lot(s.id, p)}
	})
}

// pair draws two keys among the fittest. Only one that had weight in the step has its running statistics.
func (s *stage) pair(members []*Peer, step uint64) team {
	faults := func(p *Peer) int { return s.faults[p.id()].weight() }
	s.rankFittest(members, step)
	weighs := weighty(s.receipts[step])
	author := slices.MinFunc(members, func(a, b *Peer) int { return cmp.Or(faults(a)-faults(b), first(weighs[a.id()], weighs[b.id()])) })
	t := s.checking(author, those(members, func(p *Peer) bool { return p != author }), pb.Checkpoint_BASIS_TWO_KEYS)
	if find(members, t.checker).Full { // it could not take the other's file
		t.author, t.checker = t.checker, t.author
	}
	return t
}

// weighty has the members that had weight in a step.
func weighty(receipt *pb.Receipt) map[uint64]bool {
	weighs := map[uint64]bool{}
	for _, m := range receipt.GetMembers() {
		weighs[m.Id] = m.Weight > 0
	}
	return weighs
}

// hasCompany reports whether a member of the step is there on another computer, or lately was. Of a step without members, as a
// rollback is, any replica is one.
func (s *stage) hasCompany(now time.Time, id uint64) bool {
	members := slices.Collect(maps.Keys(weighty(s.receipts[s.step])))
	if len(members) == 0 {
		members = slices.Collect(maps.Keys(s.ableAt))
	}
	return slices.ContainsFunc(members, func(other uint64) bool {
		at, isHeard := s.ableAt[other]
		if !isHeard {
			at = s.bornAt
		}
		return other != id && !s.shareComputer(id, other) && !s.isPassedOver(other) && now.Sub(at) < goneAfter
	})
}

// patience is the time for a task that moves no file. A replay takes no longer than the steps did.
func (l *line) patience() time.Duration {
	return leastPatience + time.Duration(l.interval())*l.stepTakes()
}

func moving(bytes uint64, up, down float64) time.Duration {
	return time.Duration(float64(bytes) / max(slowestLink, min(up, down)) * float64(time.Second))
}

func (s *stage) blame(p *Peer, change func(*fault)) {
	f := s.faults[p.id()]
	f.name, f.count, f.step, f.news = p.Name, f.count+1, s.decided(), f.news+1
	change(&f)
	s.faults[p.id()] = f
}
