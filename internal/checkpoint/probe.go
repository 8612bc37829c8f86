package checkpoint

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A trainer's sketch is a fixed projection, so any weights can be bent to fit it, and unlike machines never save the
// same bytes. So whoever has fetched one key's bytes chooses a seed, and sketches the file under that. Others who have
// saved the same step do so with theirs. No file can have been bent to fit a seed that was chosen after its digest.

const (
	// MostProbes is how many a peer answers at a time, and how many forgers it remembers.
	MostProbes = 16
	// SettingsPart is the name of that part of a file's sketch which has its metadata. Honest replicas may each have their own.
	SettingsPart = "settings"
	// This many savers are asked, so that two are left beside one that lies.
	askedSavers = 3
	// The giver may have been the first to save, by this much.
	savingTakes = 3 * time.Second
	// Where only the settings differ from one saver's, another is given this long to say whose are right.
	settingsTake = time.Minute
	// Where the tensors do, a third replica is given this long to save that step, or to go past it.
	thirdTakes = time.Minute
)

// Compared returns a copy of a snapshot that has the savers of its step keep theirs, while it is named as being fetched.
func Compared(s *pb.Snapshot) *pb.Snapshot {
	s = proto.CloneOf(s)
	s.Compare = true
	return s
}

// Probes returns what a peer should sketch for others, and the findings of its own probes.
func (c Census) Probes(id uint64) (asked, findings []*pb.Probe) { return c.asked[id], c.findings[id] }

// hearProbes asks the savers, and concludes from their answers.
func (c *Census) hearProbes(last []*pb.Receipt) {
	c.asked, c.findings = map[uint64][]*pb.Probe{}, map[uint64][]*pb.Probe{}
	probers := slices.DeleteFunc(slices.Clone(c.peers), func(p Peer) bool {
		at := p.Standing.Probe.GetSnapshot()
		return p.Silent || at == nil || int(at.Stage) >= len(last)
	})
	for _, p := range probers {
		probe := p.Standing.Probe
		var answers []*pb.Sketch
		s := c.stock(probe.Snapshot.Stage)
		absent, toCome := s.countAbsentSavers(probe.Snapshot), 0
		savers := s.saversOf(probe.Snapshot.Step, p.ID, probe.Snapshot.GivenBy)
		for _, h := range savers {
			isAnswer := func(a *pb.Probe) bool { return a.Seed == probe.Seed && Same(a.Snapshot, h.Snapshot) }
			if i := slices.IndexFunc(h.holder.Standing.Answers, isAnswer); i >= 0 {
				if answer := h.holder.Standing.Answers[i].Sketch; drift.Check(answer) == nil { // no other can agree with any
					answers = append(answers, answer)
				}
			} else {
				toCome++
			}
			if asked := c.asked[h.holder.ID]; len(asked) < MostProbes {
				c.asked[h.holder.ID] = append(asked, &pb.Probe{Snapshot: WithSketch(h.Snapshot, nil), Seed: probe.Seed})
			}
		}
		isNew := probe.Snapshot.Step+freshSteps >= last[probe.Snapshot.Stage].GetStep() && probe.AgeMs < uint64(savingTakes.Milliseconds())
		mayDecide := func(toCome int) bool { return toCome > 0 && len(answers)+toCome >= vouchers }
		isSoon := mayDecide(toCome) || (len(savers) < vouchers && isNew)
		awaited := isSoon || mayDecide(toCome+absent)
		alike, forged := weigh(probe.Sketch, answers, last[probe.Snapshot.Stage], true)
		tensorsAlike, tensorsForged := weigh(probe.Sketch, answers, last[probe.Snapshot.Stage], false)
		if tensorsAlike && probe.AgeMs > uint64(settingsTake.Milliseconds()) {
			awaited = false
		}
		undecided, isComparable := false, drift.Check(probe.Sketch) == nil && !tensorsAlike && len(answers) < vouchers
		if isComparable && len(answers) == 1 && !awaited {
			undecided, isSoon, awaited = s.hopeForThird(c.peers, p)
		}
		undecided = undecided || (isComparable && !awaited && slices.ContainsFunc(s.withheld, func(o *pb.Snapshot) bool { return Same(o, probe.Snapshot) }))
		undecided = undecided || (p.Archive && isComparable && c.comesTooLate(p))
		awaited = awaited || (p.Archive && isComparable) // those who have lost their seats may be back
		if forged = forged || tensorsForged; alike || forged || undecided || !awaited {
			c.findings[p.ID] = append(c.findings[p.ID], &pb.Probe{Seed: probe.Seed, Forged: forged, Undecided: undecided, Alike: tensorsAlike && !forged})
		} else if p.Archive && !isSoon { // it has results to fetch meanwhile
			c.findings[p.ID] = append(c.findings[p.ID], &pb.Probe{Seed: probe.Seed, Provisional: true})
		}
	}
}

// hopeForThird is for a file that differs from that of the only other saver. It says whether a third replica, which does save,
// has gone past that step, may save it in a moment, or may do either later.
func (s *stock) hopeForThird(peers []Peer, prober Peer) (hasPassed, isSoon, isAwaited bool) {
	at := prober.Standing.Probe.Snapshot
	for _, p := range peers {
		savesNear := func(within uint64) bool {
			return slices.ContainsFunc(p.Standing.Saved, func(o *pb.Snapshot) bool {
				return o.Stage == at.Stage && !o.Copied && o.Step <= at.Step+within && at.Step <= o.Step+within
			})
		}
		switch {
		case p.ID == at.GivenBy || p.ID == prober.ID || !s.maySave(p) || savesNear(0) || (!p.IsUnheard && !savesNear(recentSteps)):
		case p.Silent: // an archive that waits keeps the file, and would export it
			hasPassed, isAwaited = hasPassed || prober.Archive, true
		case p.furthest(s.stage, s.rollbacks) > at.Step:
			hasPassed = true
		case prober.Standing.Probe.AgeMs < uint64(thirdTakes.Milliseconds()):
			isSoon, isAwaited = true, true
		}
	}
	return hasPassed, isSoon, isAwaited
}

// maySave reports whether a peer has lately trained in the stage, and may go on. A silent one may, for a while.
func (s *stock) maySave(p Peer) bool {
	return p.Stage == s.stage && s.hasCounted(p) && !p.Revoked && !p.HasLeft && !p.IsLongGone && !p.Standing.Parting && (p.Silent || !p.Standing.Stuck)
}

// weigh finds a file forged only if two others are alike. Trainers whose states never are, or which save no tensors, must go on.
func weigh(own *pb.Sketch, answers []*pb.Sketch, last *pb.Receipt, withSettings bool) (alike, forged bool) {
	var tolerance float32 // a trainer may compute more coarsely than it stores
	for _, part := range cmp.Or(last.GetSketch(), last.GetLoneSketch()).GetParts() {
		tolerance = max(tolerance, part.Tolerance)
	}
	widened := func(s *pb.Sketch) *pb.Sketch {
		s = proto.CloneOf(s)
		s.Parts = slices.DeleteFunc(s.Parts, func(part *pb.Sketch_Part) bool { return part.Name == SettingsPart && !withSettings })
		for _, part := range s.Parts {
			if part.Tolerance > 0 {
				part.Tolerance = max(part.Tolerance, tolerance)
			}
		}
		return s
	}
	agrees := func(a *pb.Sketch, others []*pb.Sketch) bool {
		return drift.Check(a) == nil && slices.ContainsFunc(others, func(b *pb.Sketch) bool {
			return drift.Check(b) == nil && !drift.Between(widened(a), widened(b)).Diverged()
		})
	}
	for i, answer := range answers {
		forged = forged || agrees(answer, answers[i+1:])
	}
	alike = agrees(own, answers)
	return alike, forged && !alike
}

// saversOf lists as many of the seats' own snapshots of a step as are asked, but for those of some keys.
func (s *stock) saversOf(step uint64, but ...uint64) (savers []holding) {
	for _, h := range s.held {
		if h.Step == step && s.isSaver(h) && !slices.Contains(but, h.holder.ID) {
			if savers = append(savers, h); len(savers) == askedSavers {
				break
			}
		}
	}
	return savers
}

// countAbsentSavers counts the silent who still have their seats, and may have other bytes of a snapshot's step. A pause
// must not let a forgery through. It is 0 if one of them has saved the same bytes.
func (s *stock) countAbsentSavers(at *pb.Snapshot) int {
	return s.countAbsent(at, func(p Peer) bool { return p.IsUnheard })
}

// countAbsent is countAbsentSavers, with a say in which count of those that show no state of that step.
func (s *stock) countAbsent(at *pb.Snapshot, mayCount func(Peer) bool) (count int) {
	for _, p := range s.absent {
		i := slices.IndexFunc(p.Standing.Saved, func(o *pb.Snapshot) bool { return o.Stage == at.Stage && o.Step == at.Step && !o.Copied })
		switch {
		case p.ID == at.GivenBy:
		case i >= 0 && Same(p.Standing.Saved[i], at):
			return 0
		case i >= 0 || mayCount(p):
			count++
		}
	}
	return count
}

func (s *stock) isSaver(h holding) bool {
	return !h.Copied && !h.holder.Archive && s.hasSeated(h.holder)
}

// noteUncheckable finds the sources of whose step too few others have saved a state.
func (s *stock) noteUncheckable() {
	savers := map[uint64][]uint64{} // by step, and no more than it takes
	for _, h := range s.held {
		if len(savers[h.Step]) <= vouchers && s.isSaver(h) {
			savers[h.Step] = append(savers[h.Step], h.holder.ID)
		}
	}
	s.uncheckable = map[*pb.Source]bool{}
	for _, source := range s.sources {
		at := source.Snapshot
		others := len(savers[at.Step])
		if slices.Contains(savers[at.Step], at.GivenBy) {
			others--
		}
		if at.Compare && others < vouchers {
			s.uncheckable[source] = true
		}
	}
}

// isOneKeys reports whether an archive would compare a snapshot's bytes with what others have saved.
func (s *stock) isOneKeys(at *pb.Snapshot) bool { return s.sketched && at.Step > 0 && !at.Twice }

// isBygone reports whether all who could have checked one key's bytes have let their own go, and a later state can be checked.
func (s *stock) isBygone(at *pb.Snapshot) bool {
	hasOtherSavers := func(o *pb.Snapshot) bool { return len(s.saversOf(o.Step, o.GivenBy)) > 0 }
	isLater := func(o *pb.Source) bool {
		return o.Snapshot.Step > at.Step && IsVouched(o.Snapshot) && IsAgreed(o.Snapshot) && (o.Snapshot.Twice || hasOtherSavers(o.Snapshot))
	}
	isArchived := func(h holding) bool { return h.holder.Archive && Same(h.Snapshot, at) }
	return s.isOneKeys(at) && !hasOtherSavers(at) && s.countAbsentSavers(at) == 0 &&
		!slices.ContainsFunc(s.held, isArchived) && slices.ContainsFunc(s.sources, isLater)
}

// comesTooLate reports whether an archive should let the file go that it compares, as it is bygone: its stage is ahead,
// or the archive was silent. One that is so far away as to be too late each time must still get a state now and then.
func (c Census) comesTooLate(archive Peer) bool {
	at := archive.Standing.Probe.Snapshot
	s := c.stock(at.Stage)
	isRecent := func(o *pb.Snapshot) bool {
		return o.Stage == at.Stage && o.Step < at.Step && at.Step <= o.Step+RecomputedSteps
	}
	wasSilent := archive.Standing.Probe.AgeMs > uint64(archiveSilentAfter.Milliseconds())
	canWait := wasSilent || slices.ContainsFunc(archive.Standing.Saved, isRecent)
	source := s.find(at)
	if source == nil {
		return canWait && s.isBygone(at)
	}
	isOffered := slices.Contains([]*pb.Source{s.offer, s.agreed, s.parting, s.common}, source) // so it would only be fetched again
	return (canWait || c.mayDrift) && !isOffered && s.isBygone(source.Snapshot)
}

// withhold leaves out the newest states if only their givers have saved those steps, and two other members could save.
// No probe could check such a state. Whoever needs one that new has all members asked for theirs.
func (s *stock) withhold(peers []Peer) {
	var able []uint64
	for _, p := range peers {
		if s.maySave(p) {
			able = append(able, p.ID)
		}
	}
	isAlone := func(source *pb.Source) bool {
		at := source.Snapshot
		others := len(able)
		if slices.Contains(able, at.GivenBy) {
			others--
		}
		return s.uncheckable[source] && others >= vouchers && len(s.saversOf(at.Step, at.GivenBy)) == 0 && s.countAbsentSavers(at) < vouchers
	}
	shared, isAny := s.safeStep, false
	for _, source := range s.sources {
		if IsVouched(source.Snapshot) && !isAlone(source) {
			shared, isAny = max(shared, source.Snapshot.Step), true
		}
	}
	s.sources = slices.DeleteFunc(slices.Clone(s.sources), func(source *pb.Source) bool {
		isWithheld := isAny && IsVouched(source.Snapshot) && source.Snapshot.Step > shared && isAlone(source)
		if isWithheld {
			s.withheld = append(s.withheld, source.Snapshot)
			s.furthest = max(s.furthest, source.Snapshot.Step) // so that no rollback is offered
		}
		return isWithheld
	})
}

// shun leaves out the bytes that only forgers have given, unless no other key could give that state.
func (s *stock) shun(forgers []uint64, peers []Peer) {
	s.sources = slices.DeleteFunc(slices.Clone(s.sources), func(source *pb.Source) bool {
		at := source.Snapshot
		return !at.Twice && slices.Contains(forgers, at.GivenBy) && slices.ContainsFunc(peers, func(p Peer) bool {
			mayGive := (s.hasCounted(p) && !p.Standing.Stuck) || p.furthest(s.stage, s.rollbacks) >= at.Step
			return mayGive && !p.Silent && !slices.Contains(forgers, p.ID)
		})
	})
}

// stockFor is a stage's stock without what a peer has found forged, or waited too long for. Only an archive's word for that counts for all.
func (c Census) stockFor(standing *pb.Standing, stage uint32) *stock {
	if len(standing.Forgers) == 0 && standing.PassedOver == 0 {
		return c.stock(stage)
	}
	s := *c.stock(stage)
	s.offer, s.newest, s.agreed = nil, nil, nil
	s.shun(standing.Forgers, c.peers)
	s.passOver(standing.PassedOver)
	s.choose()
	return &s
}

// archivesForgers are the keys that have given an archive a forgery.
func archivesForgers(peers []Peer) (forgers []uint64) {
	for _, p := range peers {
		if p.Archive {
			forgers = append(forgers, p.Standing.Forgers...)
		}
	}
	return forgers
}
