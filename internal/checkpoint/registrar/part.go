package registrar

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// Saves are given this long to be reported, and the time to write them, or the quickest key would always be drawn.
	gatherFor           = time.Second
	savedBytesPerSecond = 100e6
	// An attempt is given up once a stage has had no team for this long, or so many that were too slow.
	hopelessAfter = 2 * time.Second
	mostTimeouts  = 2
	// While the run rests, a lone member's first computation is written after this long. Its second may follow.
	onceAfter = 3 * time.Second
	// A transfer may take so many times as long as its links need. What a peer says of its progress counts for nothing.
	transferSlack = 4
	// Each fault of a key doubles its time, in case that was short, and its rest after a disagreement, up to so many times.
	mostDoublings = 5
	leastRest     = 500 * time.Millisecond
)

// A part is one stage's share of an attempt.
type part struct {
	team
	// asked are the only volunteers that were told ahead to save the step, or nil if any may be drawn.
	asked []uint64
	// begunAt is when saves could first be judged, since when the team was drawn or had agreed, and hopedAt when one last could be had.
	begunAt, since, hopedAt time.Time
	timeouts                int
	file                    *pb.Checkpoint_File // once it is agreed
	check, take, bridged    *pb.Source
	// The seconders compare the proposal, which is an archive's file.
	seconders []*Peer
	proposal  *pb.Source
}

type outcome int

const (
	pending outcome = iota
	disagreed
	hopeless
)

// advance does what the peers' latest reports allow.
func (s *stage) advance(now time.Time) outcome {
	if author := find(s.stock, s.author); s.isLone() && (author == nil || !author.Archive) && s.isChallenged(s.author, s.step) {
		s.part = part{} // a tie has come since the draw
	}
	if s.file != nil {
		s.take = s.source(snapshotOf(s.step, s.file))
		if len(s.take.Holders) > 0 {
			return pending
		}
		s.part = part{}
	}
	if s.rests(now) {
		s.asked = nil
	}
	awaitsSketch := s.receipts[s.step+1] == nil && (s.step < s.decided() || !s.rests(now))
	if s.receipts[s.step] == nil || (awaitsSketch && s.begunAt.IsZero()) {
		return pending
	}
	s.begunAt, s.hopedAt = cmp.Or(s.begunAt, now), cmp.Or(s.hopedAt, now)
	author, checker := s.authorOfDraw(), find(s.stock, s.checker)
	if author != nil && checker != nil {
		s.askSeconders(author)
		if why := s.objection(author, checker); why != "" { // even of one that has just been moved
			return s.disagree(now, why, author, checker)
		}
		isAtHand := checker.Stage == int(s.index) && (author.Stage == checker.Stage || s.saveOf(author, s.step) != nil)
		if isAtHand && (s.isAgreed(now, author, checker) || s.carriesOn(now, author, checker)) {
			s.hopedAt = now
			return pending
		}
	}
	if p := s.outlier(now); p != nil {
		return s.disagree(now, "its save is unlike the state on which the next step was computed", p, p)
	}
	s.draw(now)
	if now.Sub(s.hopedAt) > hopelessAfter || s.timeouts >= mostTimeouts {
		return hopeless
	}
	return pending
}

// outlier is a member whose save is ruled out by the sketches, and for whom a lone one would wait for ever, or nil.
// While the run rests, no hand-in tells it to replay.
func (s *stage) outlier(now time.Time) *Peer {
	for _, p := range s.peers {
		if p.Archive || !p.Computes || !differ(s.saveOf(p, s.step).GetSketch(), s.sharedSketch(s.step)) {
			continue
		}
		teams := s.teams(s.step)
		isAwaited := len(teams) > 0 && teams[0].isLone() && s.hasCompany(now, teams[0].author)
		if isAwaited && s.hasTrained(p, s.step) && s.rests(now) && s.isRested(now, p.id()) {
			return p
		}
	}
	return nil
}

// draw appoints a team, unless it is too soon.
func (s *stage) draw(now time.Time) {
	s.team, s.check, s.seconders = team{}, nil, nil
	teams := s.teams(s.step)
	if len(teams) == 0 {
		return
	}
	best := teams[0]
	waitsForOthers := best.isLone() && s.hasCompany(now, best.author)
	if !waitsForOthers || s.rests(now) {
		s.hopedAt = now
	}
	gathers := best.author != best.checker && s.awaitsSaves(now, gatherFor)
	if !waitsForOthers && !gathers && s.isRested(now, best.author) && s.isRested(now, best.checker) {
		s.team, s.since = best, now
	}
}

// awaitsSaves reports whether somebody may yet bring one, given some time beside that of writing it.
func (s *stage) awaitsSaves(now time.Time, within time.Duration) bool {
	return now.Sub(s.begunAt) < within+moving(s.stateBytes(), savedBytesPerSecond, savedBytesPerSecond) && slices.ContainsFunc(s.peers, func(p *Peer) bool {
		return s.isCandidate(p, s.step) && s.saveOf(p, s.step) == nil && !s.isSpared(p.id())
	})
}

// isRested reports whether a key has had the time to hear of its last disagreement, and to drop its saves.
func (s *stage) isRested(now time.Time, id uint64) bool {
	f := s.faults[id]
	return now.Sub(f.disagreedAt) > leastRest<<min(f.count, mostDoublings)
}

// verdict is the checker's on a save in this attempt, or nil.
func (s *stage) verdict(checker *Peer, on *pb.Save) *pb.Verdict {
	v := checker.Verdict
	// A key whose two computations differ has dropped the first.
	isOwnFailure := s.author == s.checker && !v.GetAgrees()
	if v.GetAttempt() == s.id && (isOwnFailure || checkpoint.Same(v.Compared, on.GetSnapshot())) {
		return v
	}
	return nil
}

// objection says how the team's computations differ, or is empty.
func (s *stage) objection(author, checker *Peer) string {
	theirs, own := s.saveOf(author, s.step), s.saveOf(checker, s.step)
	if v := s.verdict(checker, theirs); v != nil && !v.Agrees {
		return cmp.Or(v.Detail, "the files differ")
	}
	if against := s.opinions(false); len(against) == seconders {
		return cmp.Or(against[0].Detail, "the files differ")
	}
	if differ(theirs.GetSketch(), own.GetSketch()) {
		return "their sketches differ"
	}
	const headerBytes = 1 << 20 // or a liar could have the checker fill its disk
	if a, b := theirs.GetSnapshot().GetSizeBytes(), own.GetSnapshot().GetSizeBytes(); min(a, b) > 0 && max(a, b) > 2*min(a, b)+headerBytes {
		return "their sizes differ"
	}
	return ""
}

func (s *stage) disagree(now time.Time, why string, parties ...*Peer) outcome {
	for _, p := range slices.Compact(parties) {
		s.implicate(now, p, s.attempt)
	}
	s.difference = why
	return disagreed
}

// heedLateVerdict has a team replay whose disagreement has come after its attempt.
func (s *stage) heedLateVerdict(now time.Time) {
	checker := find(s.stock, s.overtaken.checker)
	if checker == nil || checker.Verdict.GetAttempt() != s.overtakenIn.id || checker.Verdict.Agrees || s.overtakenIn.id == s.id {
		return
	}
	for _, p := range those(s.peers, func(p *Peer) bool {
		return (p == checker || p.id() == s.overtaken.author) && s.faults[p.id()].disagreedIn != s.overtakenIn.id
	}) {
		s.implicate(now, p, s.overtakenIn)
	}
	s.overtaken = team{}
}

// isAgreed notes the file if the team has done all that its basis asks.
func (s *stage) isAgreed(now time.Time, author, checker *Peer) bool {
	theirs, own := s.saveOf(author, s.step), s.saveOf(checker, s.step)
	if theirs == nil || own == nil || !s.isCandidate(author, s.step) || s.isDisputed(s.step) || s.isUnseconded() {
		return false
	}
	if author.Archive && len(s.shownBy(s.step)) == 0 && s.awaitsSaves(now, onceAfter) { // a member may yet oppose it
		return false
	}
	if s.awaitsSecond(now, theirs.Snapshot) {
		return false
	}
	// One machine that has come back with a new key must not agree with its dead one.
	if author != checker && max(author.Unheard, checker.Unheard) > now.Sub(s.since) {
		return false
	}
	basis, isOverdue := s.basis, s.rests(now) && now.Sub(s.since) > onceAfter
	switch {
	case s.verdict(checker, theirs) != nil, basis == pb.Checkpoint_BASIS_MIGRATED, basis == pb.Checkpoint_BASIS_ONCE:
	case author != checker && checkpoint.Same(theirs.Snapshot, own.Snapshot):
	case s.isLone() && isOverdue && s.recorded(s.step) == unrecorded:
		basis = pb.Checkpoint_BASIS_ONCE
	default:
		return false
	}
	if basis == pb.Checkpoint_BASIS_ONCE && s.isMigrating() { // it has no checkpoint to replay from
		basis = pb.Checkpoint_BASIS_MIGRATED
	}
	at := theirs.Snapshot
	s.file = &pb.Checkpoint_File{Stage: s.index, History: at.History, Digest: at.Digest, SizeBytes: at.SizeBytes, Basis: basis}
	edition := s.receipts[s.step].GetEdition()
	s.file.Edition, s.file.EditionId = edition.GetNumber(), edition.GetId()
	if author.Archive {
		s.file.UnauditedStep = author.UnauditedStep
	}
	if len(own.Sketch.GetParts()) > 0 && len(theirs.Sketch.GetParts()) > 0 { // or one key could have all replicas replay
		s.file.Sketch = s.agreedSketch(theirs.Sketch, own.Sketch)
	}
	s.file.ComputedBy = []*pb.Checkpoint_Computer{{Id: author.id(), Name: author.Name}}
	if s.computerOf(author) == s.computerOf(checker) {
		s.file.ComputedBy[0].Host = author.Host
	} else {
		s.file.ComputedBy = append(s.file.ComputedBy, &pb.Checkpoint_Computer{Id: checker.id(), Name: checker.Name})
	}
	s.since, s.check, s.take = now, nil, s.source(snapshotOf(s.step, s.file))
	return true
}

// carriesOn reports whether the team can still do its task, and has time left.
func (s *stage) carriesOn(now time.Time, author, checker *Peer) bool {
	theirs, own := s.saveOf(author, s.step), s.saveOf(checker, s.step)
	if !s.isCandidate(author, s.step) || !s.isCandidate(checker, s.step) || (author == checker && !s.canReplay(author, s.step)) {
		return false
	}
	if s.isDisputed(s.step) && (theirs != nil || !author.Archive) {
		return false
	}
	if s.isUnseconded() && !s.isDisputed(s.step) {
		return false
	}
	if s.isLone() && slices.ContainsFunc(s.teams(s.step), func(t team) bool { return t.author != t.checker && !t.isLone() }) {
		return false // it is alone no longer
	}
	isStoodIn := func(p *Peer) bool {
		return s.seemsGone(p, s.step) && !slices.ContainsFunc(s.teams(s.step), func(t team) bool { return t.isDrawn(p.id()) })
	}
	if isStoodIn(author) || isStoodIn(checker) {
		return false
	}
	// Equal digests need no verdict, and one on its own bytes would later pass for the checker's second computation.
	s.check = nil
	if theirs != nil && own != nil && !checkpoint.Same(theirs.Snapshot, own.Snapshot) {
		s.check = &pb.Source{Snapshot: theirs.Snapshot, Holders: []*pb.Source_Holder{author.Holder}}
		for _, p := range those(s.peers, func(p *Peer) bool { return p.Archive && Holds(p.Standing, theirs.Snapshot) }) {
			s.check.Holders = append(s.check.Holders, p.Holder)
		}
		if author.isAbsent {
			s.check = s.source(theirs.Snapshot)
		}
		// Neither can dial the other, and their relay may have left. Both dial the archives, which then take the file first.
		s.bridged = nil
		if author.Holder.Address == "" && checker.Holder.Address == "" && theirs.Snapshot.SizeBytes <= 2*own.Snapshot.SizeBytes {
			s.bridged = s.check
		}
	}
	bytes := max(s.stateBytes(), min(theirs.GetSnapshot().GetSizeBytes(), own.GetSnapshot().GetSizeBytes()))
	limit := s.patience() + transferSlack*moving(bytes, author.Up, checker.Down)
	for _, p := range s.seconders {
		limit += transferSlack * moving(bytes, author.Up, p.Down)
	}
	if now.Sub(s.since) < limit<<min(s.faults[s.author].count, s.faults[s.checker].count, mostDoublings) {
		return true
	}
	for _, p := range slices.Compact([]*Peer{author, checker}) {
		if s.saveOf(p, s.step) == nil || (theirs != nil && own != nil) {
			s.blame(p, func(f *fault) {
				f.unsavedAt = (time.Time{})
				if s.saveOf(p, s.step) == nil && author != checker {
					f.unsavedAt = now
				}
			})
		}
	}
	s.timeouts++
	return false
}

// isSpread reports whether the agreed file is on enough disks, or on all that have taken it in time.
func (s *stage) isSpread(now time.Time) bool {
	if s.file == nil {
		return false
	}
	source := find(s.stock, s.take.Holders[0].Id)
	return s.copies() >= Copies || !slices.ContainsFunc(s.lacking(), func(p *Peer) bool {
		return now.Sub(s.since) < s.patience()+transferSlack*moving(s.file.SizeBytes, source.Up, p.Down)
	})
}

// copies counts those who have the agreed file, and are told to keep it. Any other's save of the same bytes may go at any time.
func (s *stage) copies() int {
	return len(those(s.peers, func(p *Peer) bool {
		return (s.isDrawn(p.id()) || slices.Contains(s.custodians, p)) && s.hasTaken(p)
	}))
}

// hasTaken reports whether a peer has the agreed file, and knows that it is to keep it: until then a tie may cost it its save.
// One that fetched it for an earlier check may have removed it since, so that takes a report from after the agreement.
func (s *stage) hasTaken(p *Peer) bool {
	isOwn := checkpoint.Same(s.saveOf(p, s.step).GetSnapshot(), s.take.Snapshot)
	if isOwn && s.isLone() { // which has nobody to tie with
		return true
	}
	return Holds(&pb.Standing{Saved: p.Saved}, s.take.Snapshot) && (isOwn || p.Unheard <= s.viewedAt.Sub(s.since))
}

// lacking are the custodians that have yet to take the agreed file.
func (s *stage) lacking() []*Peer {
	return those(s.custodians, func(p *Peer) bool { return !p.Full && !s.hasTaken(p) })
}
