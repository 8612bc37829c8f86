package checkpoint

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A state that was saved with a sketch is doubted until something bears it out. If only one replica's word does, it
// can be used, as a stage of one must go on. But that word overrules nobody, and a tie takes it back: see Dispute.

const (
	// A replica that has drifted is offered a snapshot that is at most this many steps old, so that it still has the results since.
	freshSteps = 2
	// For this many steps, one replica's word is checked by recomputing. Peers keep results no longer.
	RecomputedSteps = 6 * SaveEvery
	// What a peer has had or done within this many steps is recent.
	recentSteps = 2 * SaveEvery
	// MostSlack is the most tolerances that ever pass for rounding.
	MostSlack = 8
)

// IsVouched reports whether a snapshot may be taken for the stage's state. One that was saved with a sketch may not
// until its holder has compared that with the next receipt's, or most of those who saved the same state agree with it.
func IsVouched(s *pb.Snapshot) bool { return s.Sketch == nil }

// IsAgreed reports whether a snapshot rests on more than one replica's word. The ledger names the first weights.
func IsAgreed(s *pb.Snapshot) bool { return IsVouched(s) && (s.Agreed || s.Step == 0) }

// IsDisowned reports whether an archive has only a revoked key's word for a snapshot's bytes. That key may just have
// gone for good, so they are kept, and used where there is nothing else.
func IsDisowned(s *pb.Snapshot) bool { return s.GetDisowned() && !s.Twice }

// isDoubted reports whether a snapshot's holder came to a wrong state from it, and so has given it an empty sketch.
func isDoubted(s *pb.Snapshot) bool { return s.Sketch != nil && len(s.Sketch.Parts) == 0 }

// WithSketch returns a copy of a snapshot that has another sketch. With none, it is vouched for.
func WithSketch(s *pb.Snapshot, sketch *pb.Sketch) *pb.Snapshot {
	copied := proto.CloneOf(s)
	copied.Sketch = sketch
	return copied
}

// Vouched returns a copy of a snapshot that has been borne out, by two replicas or by one.
func Vouched(s *pb.Snapshot, agreed bool) *pb.Snapshot {
	copied := WithSketch(s, nil)
	copied.Agreed, copied.Contradicted, copied.Traced = agreed, false, false
	return copied
}

// A holding is one peer's copy of a snapshot.
type holding struct {
	*pb.Snapshot
	holder Peer
}

// holdings lists the snapshots of the stage that those who answer have. A key is counted once for each step.
func (s *stock) holdings(peers []Peer) (held []holding) {
	for _, p := range peers {
		own := len(held)
		for _, saved := range p.Standing.Saved {
			if p.Silent || int(saved.Stage) != s.stage || saved.Step > s.decided || s.rollbacks.Undid(saved.Step) {
				continue
			}
			if slices.ContainsFunc(held[own:], func(h holding) bool {
				return Same(h.Snapshot, saved) || (h.Step == saved.Step && h.Step > 0 && !p.Archive)
			}) {
				continue
			}
			if IsVouched(saved) && s.dispute.Voids(saved) {
				saved = WithSketch(saved, &pb.Sketch{})
			}
			held = append(held, holding{saved, p})
		}
	}
	return held
}

// narrow returns the dispute of a tie that stands.
func (s *stock) narrow(peers []Peer, last *pb.Receipt) *pb.Dispute {
	if len(last.GetTie()) == 0 || last.Dispute == nil {
		return last.GetDispute()
	}
	var parties []Peer // that are not revoked
	isAnyUnheard := false
	for _, party := range last.Tie {
		i := slices.IndexFunc(peers, func(p Peer) bool { return p.ID == party.Id })
		if i < 0 || (peers[i].Silent && !peers[i].Revoked && len(peers[i].Standing.Saved) == 0) {
			isAnyUnheard = true
		} else if !peers[i].Revoked {
			parties = append(parties, peers[i])
		}
	}
	after := last.Dispute.SharedStep // the disks may no longer show it
	isOneSide := len(parties) == 1 || !slices.ContainsFunc(parties, func(p Peer) bool { return !slices.Contains(last.Dispute.Side, p.ID) })
	hasWon := len(parties) > 0 && len(parties) < len(last.Tie) && isOneSide
	switch {
	case isAnyUnheard || (hasWon && s.mayHaveMore(parties)):
		after = max(after, last.Dispute.AfterStep)
	case hasWon:
		after = s.oldestWayOn(parties, peers, last.Dispute)
	default:
		after = max(after, s.sharedWord(parties, last.Dispute))
	}
	narrowed := last.NextDispute(max(after, last.AgreedStep), last.Dispute.BeforeStep)
	narrowed.Side, narrowed.SharedStep = last.Dispute.Side, last.Dispute.SharedStep
	return narrowed
}

// mayHaveMore reports whether the survivors of a tie may have older states than they can give just now. A dispute never
// widens again, so a pause or a restart must not narrow it.
func (s *stock) mayHaveMore(survivors []Peer) bool {
	const readingTakesMs = 60_000 // after that, its disk is more likely failing
	return !slices.ContainsFunc(survivors, func(p Peer) bool { return !p.Silent }) || slices.ContainsFunc(survivors, func(p Peer) bool {
		return (p.Silent && p.Stage == s.stage && !p.HasLeft && !p.IsLongGone) || (!p.Silent && p.Standing.Unread && p.Standing.AgeMs < readingTakesMs)
	})
}

// lacks is the last step whose result a peer has sought in vain on its way to the tied stage's state, or 0.
func (s *stock) lacks(p Peer) uint64 {
	switch {
	case p.headsFor() != s.stage:
		return 0
	case p.Standing.Stuck:
		return max(p.Standing.LacksStep, p.Standing.Trainer.GetStep()+1)
	}
	return p.Standing.LacksStep
}

// sharedWord is how far every party's own state rests on one replica's word, which the tie then spares.
// A party that has no snapshot may have come from the first weights, unless it is stuck.
// If two have each taken their own word, nothing shows that the later went on from the earlier, so neither is spared.
func (s *stock) sharedWord(parties []Peer, dispute *pb.Dispute) uint64 {
	after := dispute.BeforeStep
	var own *pb.Snapshot
	for _, p := range parties {
		if root := s.newestVouched(p.Standing, nil); root != nil || !p.Standing.Stuck {
			if after = min(after, loneStep(root)); loneStep(root) == 0 || root.Copied {
				continue
			}
			if own != nil && !areInLine(own, root) {
				after = 0
			}
			own = root
		}
	}
	return after
}

// oldestWayOn is the step of the oldest state from which the survivors of a tie have not yet failed to recompute.
// The others may have been revoked only because they are gone, so no more of the survivors' word is taken than must be.
func (s *stock) oldestWayOn(survivors, peers []Peer, dispute *pb.Dispute) uint64 {
	from, rests := s.changedAt-min(s.changedAt, RecomputedSteps), uint64(0)
	var states []*pb.Snapshot
	for _, p := range survivors {
		from, rests = max(from, s.lacks(p)), max(rests, s.newestVouched(p.Standing, nil).GetWordStep())
		if !p.Silent {
			states = append(states, slices.DeleteFunc(slices.Clone(p.Standing.Saved), isLeftAside)...)
		}
	}
	if from == 0 {
		return dispute.AfterStep
	}
	for _, archive := range peers {
		for _, saved := range archive.Standing.Saved {
			isTheirs := saved.Step <= rests || slices.ContainsFunc(survivors, func(p Peer) bool { return p.ID == saved.GivenBy })
			if archive.Archive && !IsDisowned(saved) && (isTheirs || IsAgreed(saved)) {
				states = append(states, saved)
			}
		}
	}
	oldest, earlier := dispute.BeforeStep, &pb.Dispute{Earlier: dispute.Earlier}
	for _, at := range states {
		if int(at.Stage) == s.stage && at.Step >= from && IsVouched(at) && !earlier.Voids(at) && !s.rollbacks.Undid(at.Step) {
			oldest = min(oldest, at.Step)
		}
	}
	s.mayRecompute = oldest < dispute.BeforeStep
	return max(oldest, dispute.AfterStep)
}

// isLeftAside is true of a copy of one replica's word whose holder's trainer has come another way.
func isLeftAside(s *pb.Snapshot) bool { return s.Copied && !s.Traced && !IsAgreed(s) }

// areInLine reports whether something shows that two states which each rest on one word are of the same line.
func areInLine(a, b *pb.Snapshot) bool {
	return a.Step == b.Step || min(a.Step, b.Step) <= max(a.WordStep, b.WordStep) || (a.WordStep > 0 && a.WordStep == b.WordStep)
}

// newestVouched returns the last snapshot of the stage that a peer's own disk vouches for, or nil.
func (s *stock) newestVouched(standing *pb.Standing, dispute *pb.Dispute) (newest *pb.Snapshot) {
	for _, saved := range standing.GetSaved() {
		if int(saved.Stage) == s.stage && IsVouched(saved) && !isLeftAside(saved) && !dispute.Voids(saved) && !s.rollbacks.Undid(saved.Step) && saved.Step >= newest.GetStep() {
			newest = saved
		}
	}
	return newest
}

// oldestCopy returns the earliest copy of one replica's word that a peer of the stage has nothing later than, or nil.
// Its giver keeps it, as a tie between the two goes back to there.
func (s *stock) oldestCopy(peers []Peer) (oldest *pb.Snapshot) {
	for _, p := range peers {
		var newest *pb.Snapshot
		for _, saved := range append(slices.Clip(p.Standing.Saved), p.Standing.Fetching) {
			if saved != nil && int(saved.Stage) == s.stage && IsVouched(saved) && saved.Step >= newest.GetStep() {
				newest = saved
			}
		}
		if s.sketched && p.Stage == s.stage && newest.GetCopied() && !IsAgreed(newest) && (oldest == nil || newest.Step < oldest.Step) {
			oldest = newest
		}
	}
	return oldest
}

// Given adds that copy to those which a receipt passes on, if a member has the same bytes. The giver may yet lose them,
// as when a new leader has not heard the copier.
func (c Census) Given(last *pb.Receipt) []*pb.Snapshot {
	const most = 4
	s, given := c.stock(last.Stage), last.Given
	isGivers := func(h holding) bool { return Same(h.Snapshot, s.copied) && !h.Copied && s.hasCounted(h.holder) }
	if hasSame(given, s.copied) || !slices.ContainsFunc(s.held, isGivers) {
		return given
	}
	named := &pb.Snapshot{Stage: last.Stage, Step: s.copied.Step, History: s.copied.History, SizeBytes: s.copied.SizeBytes, Digest: s.copied.Digest}
	return append(slices.Clip(given[max(0, len(given)+1-most):]), named)
}

// Root is the step up to which a peer's state rests on one replica's word, or 0. The standing may be nil.
func (c Census) Root(stage uint32, standing *pb.Standing) uint64 {
	return loneStep(c.stock(stage).newestVouched(standing, nil))
}

// IsAnothersWord reports whether an archive names the giver of a step's state that peers have copied, and that is not this key.
// The key must not have those bytes either, as it may have been the first to give them.
func (c Census) IsAnothersWord(stage uint32, step, id uint64) bool {
	held := c.stock(stage).held
	return slices.ContainsFunc(held, func(archived holding) bool {
		isCopy := func(h holding) bool { return Same(h.Snapshot, archived.Snapshot) && h.Copied && !h.holder.Archive }
		isOwn := func(h holding) bool { return Same(h.Snapshot, archived.Snapshot) && h.holder.ID == id }
		return archived.holder.Archive && archived.Step == step && archived.GivenBy != 0 && archived.GivenBy != id &&
			slices.ContainsFunc(held, isCopy) && !slices.ContainsFunc(held, isOwn)
	})
}

func loneStep(vouched *pb.Snapshot) uint64 {
	if vouched.GetAgreed() {
		return 0
	}
	return vouched.GetStep()
}

// Dispute is that of a stage's last tie, or nil. It is only of use if the census has seen the stage's last step.
func (c Census) Dispute(last *pb.Receipt) (_ *pb.Dispute, isCurrent bool) {
	s := c.stock(last.GetStage())
	return s.dispute, s.decided == last.GetStep()
}

// Slack is by how many tolerances two states may differ through rounding alone, once they have been recomputed over some steps.
func Slack(steps uint64) float32 {
	return min(max(1, float32(steps)/SaveEvery), MostSlack)
}

// Slack is that of replicas which have recomputed a stage's state from the agreed snapshot on offer.
func (c Census) Slack(stage uint32) float32 {
	s := c.stock(stage)
	from := s.offer
	if from == nil || (s.sketched && !IsAgreed(from.Snapshot) && (s.agreed != nil || s.changedAt <= RecomputedSteps)) {
		from = s.agreed // or else the first weights
	}
	return Slack(s.rollbacks.Results(from.GetSnapshot().GetStep(), s.changedAt))
}

// vouchByVote lets the snapshots of one state vouch for each other, as the last step of a run has no next receipt.
// That takes two keys, and most parties to any tie.
func (s *stock) vouchByVote(held []holding, last *pb.Receipt) {
	byState := map[uint64][]*holding{}
	for i, h := range held {
		if state := min(h.Step, s.changedAt); !h.holder.Archive {
			byState[state] = append(byState[state], &held[i])
		}
	}
	for state, all := range byState {
		savers := map[uint64]bool{}
		var voters []*holding
		for _, h := range all {
			if savers[h.holder.ID] = true; !s.mayVote(h, last.GetTie()) {
				continue
			}
			if n := len(voters) - 1; n < 0 || voters[n].holder.ID != h.holder.ID {
				voters = append(voters, h)
			} else if h.Step > voters[n].Step {
				voters[n] = h
			}
		}
		var votes []*pb.Sketch
		for _, h := range voters {
			votes = append(votes, h.Sketch)
		}
		if camps := drift.Camps(drift.Loosened(votes, slackAfter(last, state))); len(camps) > 0 && len(camps[0]) >= max(vouchers, len(last.GetTie())/2+1) && 2*len(camps[0]) > len(savers) {
			var words Words
			for _, i := range camps[0] {
				words = append(words, voters[i].WordStep)
			}
			reference, isAgreed := drift.Reference(votes, camps[0]), words.Count(last) >= vouchers
			for _, i := range camps[0] {
				// A joiner should not begin with another's drift. But at the end, the archive may reach no other copy.
				if (drift.Between(votes[i], reference).Close() || voters[i].holder.Standing.Parting) && !s.mayHaveSlipped(i, voters, votes) {
					voters[i].Snapshot = Vouched(voters[i].Snapshot, isAgreed)
					voters[i].WordStep = words.Shared()
				}
			}
		}
	}
}

// slackAfter is for the states of a step. Replicas that it has let in after a long replay are as far apart after it.
func slackAfter(last *pb.Receipt, step uint64) float32 {
	if step != last.GetAgreedStep()+1 || len(last.GetTie()) > 0 {
		return 1
	}
	return min(last.GetSpread()+drift.DriftedBeyond, MostSlack)
}

// mayHaveSlipped is true of an exact replica's snapshot that is like no other, though another should be.
func (s *stock) mayHaveSlipped(own int, voters []*holding, votes []*pb.Sketch) bool {
	isOdd := voters[own].Step <= s.disputed
	for i, other := range voters {
		if i != own && drift.Between(votes[i], votes[own]).None() {
			return false
		}
		isOdd = isOdd || (i != own && other.Exact)
	}
	return voters[own].Exact && isOdd
}

// mayVote is false for a key that has had no seat in the stage, and for what may be a mere copy of one side of a tie.
func (s *stock) mayVote(h *holding, tie drift.Tie) bool {
	isDisputed := s.disputed > 0 && min(h.Step, s.changedAt) <= s.disputed
	isOwn := (h.Traced || tie.Has(h.holder.ID)) && !s.dispute.Voids(&pb.Snapshot{Step: h.WordStep})
	return drift.Check(h.Sketch) == nil && s.hasSeated(h.holder) && (!isDisputed || isOwn)
}

func (s *stock) hasSeated(p Peer) bool {
	return p.Stage == s.stage || slices.Contains(p.SeatedIn, s.stage) || s.hasCounted(p)
}

// hasCounted reports whether a peer was lately a member of a step of the stage. Steps that were given up do not make that longer ago.
func (s *stock) hasCounted(p Peer) bool {
	at := p.CountedIn
	return s.members[p.ID] || slices.Contains(s.trained, p.ID) || (at != nil && int(at.Stage) == s.stage && IsRecent(at.Step, s.changedAt, s.rollbacks))
}

// IsRecent reports whether a member of one step still counts as having trained the state of another.
func IsRecent(step, present uint64, rollbacks Rollbacks) bool {
	return rollbacks.Results(step, present) <= recentSteps
}

// vouchByWord takes one replica's word for the stage's present state, where its next hand-in would be believed too.
func (s *stock) vouchByWord(held []holding, peers []Peer, last *pb.Receipt) {
	for i, h := range held {
		if h.Step >= s.changedAt && drift.Check(h.Sketch) == nil && s.isBelieved(h, peers, last) {
			held[i].Snapshot = Vouched(h.Snapshot, len(last.GetTie()) > 0) // in a tie, the organiser has sided with it
			held[i].WordStep = h.Step
		}
	}
}

func (s *stock) isBelieved(h holding, peers []Peer, last *pb.Receipt) bool {
	id, tie := h.holder.ID, drift.Tie(last.GetTie())
	switch {
	case len(tie) > 0: // outlasting the other side does not win it, and it is better for the survivor to recompute
		return h.holder.Standing.Stuck && !s.mayRecompute && isSurvivor(id, last.Tie, peers)
	case h.Contradicted || h.Step <= s.disputed:
		return false
	case h.holder.Standing.Stuck && len(last.GetMembers()) > 1 && isSurvivor(id, last.Members, peers):
		return true
	case last.OnlySeat() == id && h.holder.Stage == s.stage && (s.placed == 1 || h.holder.HasOnlySeat):
		return h.holder.Standing.Parting || !s.isSecondWord(h, peers)
	}
	// The last to part cannot wait for the dead to lose their seats.
	return h.holder.Standing.Parting && h.Step == s.decided && s.hasSeated(h.holder) &&
		!slices.ContainsFunc(last.GetMembers(), func(m *pb.Receipt_Member) bool { return m.Id != id }) &&
		!slices.ContainsFunc(peers, func(p Peer) bool { return p.ID != id && p.Stage == s.stage && !p.Silent })
}

// isSecondWord reports whether a peer of the stage has copied other bytes of a snapshot's step, on one replica's word.
// That replica has then computed the step twice. Were both given out, the copies of one would outvote those of the other.
func (s *stock) isSecondWord(h holding, peers []Peer) bool {
	isOther := func(o *pb.Snapshot) bool {
		return o.Stage == h.Stage && o.Step == h.Step && o.Copied && IsVouched(o) && !IsAgreed(o) && !s.dispute.Voids(o) && !Same(o, h.Snapshot)
	}
	return slices.ContainsFunc(peers, func(p Peer) bool { return p.Stage == s.stage && slices.ContainsFunc(p.Standing.Saved, isOther) })
}

// isSurvivor reports whether a peer is one of some, and the organiser has revoked all the others.
func isSurvivor[Entry interface{ GetId() uint64 }](id uint64, among []Entry, peers []Peer) (found bool) {
	for _, entry := range among {
		if entry.GetId() == id {
			found = true
		} else if !slices.ContainsFunc(peers, func(p Peer) bool { return p.ID == entry.GetId() && p.Revoked }) {
			return false
		}
	}
	return found
}

// The ranks of a source. Anybody can make the right sketch, so only a second key shows that the bytes are a trainer's.
const (
	ofARevokedKey = iota - 1
	ofAnyKey
	ofAMember
	ofTwoKeys
)

// rank notes whose word there is for the bytes of each source.
func (s *stock) rank(held []holding, peers []Peer, last *pb.Receipt) {
	s.ranks = make(map[*pb.Source]int, len(s.sources))
	savers, archived, disowned := map[*pb.Source][]uint64{}, map[*pb.Source]*pb.Snapshot{}, map[*pb.Source]bool{}
	for _, h := range held {
		source := s.find(h.Snapshot)
		if h.holder.Archive || s.hasCounted(h.holder) || hasSame(last.GetGiven(), h.Snapshot) || hasSame(h.holder.Heirlooms, h.Snapshot) {
			s.ranks[source] = ofAMember
		}
		switch {
		case h.holder.Archive:
			if disowned[source] = disowned[source] || IsDisowned(h.Snapshot); !archived[source].GetTwice() {
				archived[source] = h.Snapshot
			}
		case !h.Copied && s.hasSeated(h.holder):
			savers[source] = append(savers[source], h.holder.ID)
		}
	}
	members := 0
	for _, p := range peers {
		if !p.Silent && s.hasCounted(p) && !isOutvoted(last, p.ID) {
			members++
			s.membersHave = max(s.membersHave, p.furthest(s.stage, s.rollbacks))
		}
	}
	for _, source := range s.sources {
		at, giver := source.Snapshot, source.Holders[0].Id
		switch {
		case len(savers[source]) > 0:
			giver = savers[source][0]
		case archived[source] != nil:
			giver = archived[source].GivenBy
		}
		if len(savers[source]) >= vouchers {
			s.ranks[source] = ofTwoKeys
		} else if disowned[source] && len(savers[source]) == 0 {
			s.ranks[source] = ofARevokedKey
		}
		source.Snapshot = proto.CloneOf(at)
		at = source.Snapshot
		at.Twice, at.Close = s.ranks[source] == ofTwoKeys || archived[source].GetTwice(), at.Close && s.isCredible(source)
		at.GivenBy, at.Disowned, at.Copied = giver, false, false
		witnesses := members + s.countAbsent(at, func(p Peer) bool { return p.IsUnheard || s.maySave(p) })
		at.Compare = s.sketched && witnesses >= vouchers && !at.Twice && at.Step > 0 &&
			(witnesses > vouchers || !slices.ContainsFunc(peers, func(p Peer) bool { return p.ID == giver && s.hasCounted(p) }))
		if s.sketched && !IsAgreed(at) {
			at.WordStep = at.Step
		}
	}
}

// isCredible is false for the bytes of one key that has not trained, while a peer that has could give that state, now or later.
func (s *stock) isCredible(source *pb.Source) bool {
	return s.ranks[source] > ofAnyKey || (!s.memberMayGoOn && s.membersHave < source.Snapshot.Step)
}

// anyMemberMayGoOn reports whether some recent member is not revoked or outvoted, and does not say that it is stuck in this stage.
// A silent one may only be asleep, however long ago it lost its seat.
// Before the first commit there is none, and the first weights are all that anybody needs.
func (s *stock) anyMemberMayGoOn(peers []Peer, last *pb.Receipt) bool {
	mayGoOn := maps.Clone(s.members)
	for id := range mayGoOn {
		mayGoOn[id] = true
	}
	for _, p := range peers {
		if s.hasCounted(p) {
			isElsewhere := p.headsFor() >= 0 && p.headsFor() != s.stage
			mayGoOn[p.ID] = !p.Revoked && !isOutvoted(last, p.ID) && (p.Silent || !p.Standing.Stuck || isElsewhere)
		} else if p.Silent && !p.Revoked && p.Stage == s.stage && s.changedAt > 0 && p.furthest(s.stage, s.rollbacks) >= s.changedAt {
			mayGoOn[p.ID] = true // it may have the members' state, though it has not trained yet
		}
	}
	isUnbegun := len(mayGoOn) == 0 && (s.changedAt == 0 || len(s.rollbacks) > 0)
	return isUnbegun || slices.Contains(slices.Collect(maps.Values(mayGoOn)), true)
}

func isOutvoted(last *pb.Receipt, id uint64) bool {
	return len(last.GetTie()) == 0 && drift.WasRefused(last, id)
}

// membersOf returns those whom a receipt shows to have trained, as a new leader knows no others.
func membersOf(last *pb.Receipt) map[uint64]bool {
	members := map[uint64]bool{}
	for _, m := range last.GetMembers() {
		members[m.Id] = true
	}
	for _, id := range last.Keepers() {
		members[id] = true
	}
	return members
}

// betterThan returns what two keys hold of the step of a snapshot for which an archive has only one key's word, or what
// any other holds if that key is revoked. It may be nil.
func (s *stock) betterThan(archived *pb.Snapshot) *pb.Source {
	best := s.trustedAt(archived.Step)
	if (!archived.Twice && s.ranks[best] == ofTwoKeys) || (IsDisowned(archived) && !Same(best.GetSnapshot(), archived)) {
		return best
	}
	return nil
}

// isFresher prefers two keys' bytes to one key's, however new those are, and then those that a probe can check.
func (s *stock) isFresher(source, than *pb.Source) bool {
	if isTwice := s.ranks[source] == ofTwoKeys; isTwice != (s.ranks[than] == ofTwoKeys) {
		return isTwice
	}
	return cmp.Or(cmp.Compare(s.comparability(source), s.comparability(than)), cmp.Compare(source.Snapshot.Step, than.Snapshot.Step)) > 0
}

// fresh returns what a replica that has drifted should load: the snapshot that it has begun to fetch, or else the
// newest that is close to the stage's reference. It is nil until there is one.
// A fetch that has brought nothing, from holders that nobody can dial, may never begin, and so binds nobody.
func (s *stock) fresh(standing *pb.Standing) (best *pb.Source) {
	begun := s.find(standing.GetFetching())
	if begun != nil && begun.Snapshot.Close && !s.dispute.Voids(begun.Snapshot) && (begun.Holders[0].Address != "" || standing.FetchedBytes > 0) {
		return begun
	}
	for _, source := range s.sources {
		if at := source.Snapshot; at.Close && at.Step+freshSteps >= s.decided && at.Step > 0 && (best == nil || s.isFresher(source, best)) {
			best = source
		}
	}
	return best
}
