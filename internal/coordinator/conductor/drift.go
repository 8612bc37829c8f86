package conductor

import (
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A ballot is the sketches that came with a step's hand-ins. A new conductor has them from the ledger: see record.go.
type ballot struct {
	sketches map[*seat]*pb.Sketch
	lives    map[*seat]uint64 // in which each was shown: all hand-ins of weight 0 have one name, even after a restart
	// earliest is the first sketch that each peer showed, and any one that differs. It outlasts the peer's restart, a pause, and a change of plans or leaders.
	earliest []testimony
	// dissenters are followers that have no vote on this step, but whose states differed from a lone replica's before it.
	dissenters []*seat
	// The count is repeated only when there is another sketch, or one fewer to wait for.
	news    bool
	toCome  int
	votes   []*pb.Sketch
	voters  []*volunteer // by vote
	camps   []drift.Camp
	winner  drift.Camp
	settled bool
	words   checkpoint.Words // the winners'
	// void means that the stage does without sketches, whatever a few keys have shown.
	void bool
}

type testimony struct {
	*volunteer
	sketch *pb.Sketch
	// wordStep is that state's. The peer may have another by the count, or be gone.
	wordStep uint64
}

// note takes a sketch from a report at once, as the peer may have restarted by the next count.
func (b *ballot) note(from *seat, h *pb.HandIn) {
	if h.Sketch == nil || (b.sketches[from] != nil && b.lives[from] == from.last.Life) || !from.hasNamed(h) || drift.Check(h.Sketch) != nil {
		return
	}
	if b.sketches == nil {
		b.sketches, b.lives = map[*seat]*pb.Sketch{}, map[*seat]uint64{}
	}
	b.sketches[from], b.lives[from], b.news = h.Sketch, from.last.Life, true
	b.testify(from.volunteer, h.Sketch, from.last.GetStanding())
}

// testify takes a peer's first sketch as a vote, whatever becomes of the hand-in that it came with. So it does the first
// that differs: a replica that has restarted and recomputed its state may contradict itself.
func (b *ballot) testify(from *volunteer, sketch *pb.Sketch, standing *pb.Standing) {
	if sketch == nil || drift.Check(sketch) != nil {
		return
	}
	shown := 0
	for _, t := range b.earliest {
		if t.id == from.id {
			if shown++; shown == 2 || !drift.Between(sketch, t.sketch).Diverged() {
				return
			}
		}
	}
	b.earliest, b.news = append(b.earliest, testimony{from, sketch, standing.GetWordStep()}), true
}

// testify takes the sketch of any report as it arrives. One of a later life may have overtaken it, or be about to.
func (v *volunteer) testify(report *pb.Report) {
	if seat := v.seat; seat != nil && !seat.stage.decided && report.Step == seat.stage.step && int(report.Stage) == seat.stage.index {
		seat.stage.ballot.testify(v, report.HandIn.GetSketch(), report.Standing)
	}
}

// presume takes a seat's sketch from the ledger or a snapshot, until a hand-in shows it.
func (b *ballot) presume(from *seat, sketch *pb.Sketch) {
	if b.sketches == nil {
		b.sketches, b.lives = map[*seat]*pb.Sketch{}, map[*seat]uint64{}
	}
	b.sketches[from], b.news = sketch, true
}

func (b *ballot) hasHeard(from *seat) bool {
	return b.sketches[from] != nil || slices.Contains(b.dissenters, from)
}

// isParty reports whether a seat has a part in a tie, be it by a vote that only an earlier conductor has heard.
func (b *ballot) isParty(seat *seat) bool {
	return b.winner == nil && (b.hasHeard(seat) || slices.ContainsFunc(b.earliest, func(t testimony) bool { return t.id == seat.id }))
}

// dissentsWithOthers is true of a follower that is not the only one to differ from a lone replica. It need not recompute to be heard.
func (b *ballot) dissentsWithOthers(from *seat) bool {
	return len(b.dissenters)+len(b.camps) > 2 && b.sketches[from] == nil && slices.Contains(b.dissenters, from)
}

// refuseDiverged drops the members whose hand-ins were computed on another state than the stage's, and reports
// whether the step must wait: because there were any, or for a vote that breaks a tie. It must come before each attempt to commit.
func (s *stage) refuseDiverged(now time.Time) (wait bool) {
	b := &s.ballot
	if s.countVotes(); !b.settled || len(b.votes) == 0 {
		return false
	}
	if len(b.winner) == 1 && s.elapsed(now) <= s.deadline && slices.ContainsFunc(s.seats, func(seat *seat) bool { return s.isAboutToVote(now, seat) }) {
		return true
	}
	if b.winner == nil && s.isTied() && (s.elapsed(now) <= s.deadline || len(s.withRefused(nil)) > 0) {
		return false // they have just recomputed, or been told to, so only another voter can help
	}
	// After a takeover, a peer that handed in and was dropped may be a moment away.
	isDue := func(seat *seat) bool { return seat.Known() && seat.hello == nil }
	if b.winner == nil && s.awaitsHellos(now) && slices.ContainsFunc(s.seats, isDue) {
		return true
	}
	// So may the others, if the first have only just found this conductor.
	isUnheard := func(seat *seat) bool { return !b.hasHeard(seat) && s.isWitness(seat) }
	if b.winner == nil && now.Sub(s.introducedAt) < recoverWithin && s.elapsed(now) <= s.deadline && slices.ContainsFunc(s.seats, isUnheard) {
		return true
	}
	for _, seat := range s.seats {
		// All parties to a tie must recompute, also those that were out of the step already.
		isParty := b.isParty(seat) && seat.drop.GetReason() != pb.Drop_REASON_DIVERGED && !seat.revoked && !b.dissentsWithOthers(seat)
		if !isParty && (!seat.isMember() || !seat.Known()) {
			continue
		}
		if why := b.verdict(seat); why != nil {
			seat.rejected = why
			s.refuse(now, seat, why)
			wait = true
		}
	}
	return wait
}

// countVotes hears the peers that are no members too: a late hand-in is as good a witness as any.
func (s *stage) countVotes() {
	b := &s.ballot
	s.hearFollowers()
	toCome := s.count(func(seat *seat) bool {
		return seat.isActive() && b.sketches[seat] == nil && !seat.withholdsSketch()
	})
	void := s.isUnsketched()
	if !b.news && toCome == b.toCome && void == b.void {
		return
	}
	b.news, b.toCome, b.void, b.voters, b.votes = false, toCome, void, nil, nil
	latest := map[uint64]*pb.Sketch{}
	vote := func(voter *volunteer, sketch *pb.Sketch) {
		if !void && !s.revoked[voter.id] {
			b.voters, b.votes = append(b.voters, voter), append(b.votes, sketch)
		}
	}
	for _, seat := range s.seats {
		if sketch := b.sketches[seat]; sketch != nil {
			vote(seat.volunteer, sketch)
			latest[seat.id] = sketch
		}
	}
	for _, t := range b.earliest {
		if again := latest[t.id]; again == nil || (again != t.sketch && drift.Between(again, t.sketch).Diverged()) {
			vote(t.volunteer, t.sketch)
		}
	}
	b.keepOneVoteInEachCamp(s.slack())
	votes := drift.Loosened(b.votes, s.slack())
	b.camps = drift.Camps(votes)
	b.winner, b.settled = drift.Elect(votes, toCome)
	if toCome == 0 {
		s.breakEvenCount()
		b.setSlippedApart()
	}
	b.words = s.wordsOf(b.winner)
	if b.isAlone(s.last) && s.isOpposed() {
		b.winner = nil
	}
}

// breakEvenCount elects the only one of the largest camps that is more than a replica and its copies.
func (s *stage) breakEvenCount() {
	b := &s.ballot
	if b.winner != nil {
		return
	}
	isApart := func(camp drift.Camp) bool { return len(camp) == len(b.camps[0]) && s.wordsOf(camp).Count(s.last) > 1 }
	if i := slices.IndexFunc(b.camps, isApart); i >= 0 && !slices.ContainsFunc(b.camps[i+1:], isApart) {
		b.camps[0], b.camps[i] = b.camps[i], b.camps[0]
		b.winner = b.camps[0]
	}
}

// side lists the voters of the largest camp, if it has several.
func (b *ballot) side() (ids []uint64) {
	if len(b.camps) > 0 && len(b.camps[0]) > 1 {
		for _, vote := range b.camps[0] {
			ids = append(ids, b.voters[vote].id)
		}
	}
	return ids
}

// setSlippedApart takes those out of the winning camp whose difference is no rounding.
func (b *ballot) setSlippedApart() {
	exact := slices.DeleteFunc(slices.Clone(b.winner), func(vote int) bool {
		v := b.voters[vote] // the ledger has only one sketch for a whole camp
		return !v.last.GetStanding().GetExact() || b.lives[v.seat] != v.last.Life || b.sketches[v.seat] != b.votes[vote]
	})
	slipped := drift.Slipped(b.votes, exact)
	if len(slipped) == 0 {
		return
	}
	b.winner = slices.DeleteFunc(b.winner, func(vote int) bool { return slices.Contains(slipped, vote) })
	for _, vote := range slipped {
		b.camps = append(b.camps, drift.Camp{vote})
	}
	if b.camps[0] = b.winner; len(b.winner) == 0 {
		b.winner, b.camps = nil, b.camps[1:]
	}
}

// wordsOf says on whose word each of a camp's states rests. Where a voter no longer says, it is at least as before.
func (s *stage) wordsOf(camp drift.Camp) (words checkpoint.Words) {
	for _, vote := range camp {
		word := s.last.GetWordStep()
		if standing := s.ballot.voters[vote].last.GetStanding(); standing.GetTrainer() != nil {
			word = standing.GetWordStep()
		}
		words = append(words, min(max(word, s.ballot.wordStepOf(vote)), s.step))
	}
	return words
}

// wordStepOf is what a voter said when it first showed that state.
func (b *ballot) wordStepOf(vote int) uint64 {
	for _, t := range b.earliest {
		if t.id == b.voters[vote].id && !drift.Between(t.sketch, b.votes[vote]).Diverged() {
			return t.wordStep
		}
	}
	return 0
}

// isOpposed reports whether one voice is heard against that of the winners. Against several that share it, that takes
// a replica which has come from an agreed state, and has neither given them theirs nor been among them since.
func (s *stage) isOpposed() bool {
	b := &s.ballot
	if len(b.winner) == 1 {
		return s.isContradicted(b.loneVoter())
	}
	isApart := func(v *volunteer) bool {
		standing, shared := v.last.GetStanding(), b.words.Shared()
		wasAmongThem := v.past.countedIn.GetStep() > max(shared, v.past.refusedIn) // a refusal has it load another state
		mayBeGiver := wasAmongThem || v.id == s.last.GetLoneVoter() || s.census.Root(uint32(s.index), standing) >= shared
		return standing.GetWordStep() <= s.last.GetAgreedStep() && (!mayBeGiver || s.census.IsAnothersWord(uint32(s.index), shared, v.id))
	}
	return slices.ContainsFunc(slices.Concat(b.camps[1:]...), func(vote int) bool { return isApart(b.voters[vote]) }) ||
		slices.ContainsFunc(b.dissenters, func(seat *seat) bool { return isApart(seat.volunteer) })
}

// isAlone reports whether the winners have but one voice between them.
func (b *ballot) isAlone(last *pb.Receipt) bool { return b.words.Count(last) == 1 }

// loneVoter is the winner whom any others have copied, as far as that can be told.
func (b *ballot) loneVoter() *volunteer {
	return b.voters[b.winner[slices.Index(b.words, slices.Min(b.words))]]
}

// isUnsketched reports whether at most one key has shown a sketch, and more have handed in without, in a stage whose replicas
// have never agreed on one. A key could otherwise have all refused in a run that only averages, or tie it with itself.
func (s *stage) isUnsketched() bool {
	b, showing := &s.ballot, map[uint64]bool{}
	if s.last.IsAgreed() || s.last.GetAgreedStep() > 0 || len(b.sketches)+len(b.earliest)+len(s.last.GetTie()) == 0 {
		return false
	}
	for _, t := range b.earliest {
		showing[t.id] = true
	}
	for seat := range b.sketches {
		showing[seat.id] = true
	}
	for _, party := range s.last.GetTie() {
		showing[party.Id] = true
	}
	maps.DeleteFunc(showing, func(id uint64, _ bool) bool { return s.revoked[id] })
	return len(showing) < 2 && len(showing) < s.count(func(seat *seat) bool { return seat.Weight() > 0 && seat.withholdsSketch() && !showing[seat.id] })
}

// keepOneVoteInEachCamp is for a key whose sketches differ by more than the tolerance, but by less than the slack.
func (b *ballot) keepOneVoteInEachCamp(slack float32) {
	var again []int
	for _, camp := range drift.Camps(drift.Loosened(b.votes, slack)) {
		voted := map[uint64]bool{}
		for _, vote := range camp {
			if voted[b.voters[vote].id] {
				again = append(again, vote)
			}
			voted[b.voters[vote].id] = true
		}
	}
	for _, vote := range slices.Backward(slices.Sorted(slices.Values(again))) {
		b.voters, b.votes = slices.Delete(b.voters, vote, vote+1), slices.Delete(b.votes, vote, vote+1)
	}
	if len(again) > 0 { // the camps may be others without them
		b.keepOneVoteInEachCamp(slack)
	}
}

// slack is by how many tolerances the votes may differ, as some voters have just recomputed their states. A voter's word
// for how far counts only if the stage has no newer snapshot to offer.
//
// One that has been let in so keeps its slack for a few steps, in which it can fetch a closer state.
func (s *stage) slack() float32 {
	const reloadingSteps = checkpoint.SaveEvery / 2
	slack := s.slackForReplays()
	for _, voter := range s.ballot.voters {
		if p := voter.past; voter.last.GetStanding().GetReplayedSteps() > 0 && s.step <= p.slackIn+reloadingSteps {
			slack = max(slack, p.slack)
		}
	}
	return slack
}

func (s *stage) slackForReplays() float32 {
	var replayed uint64
	for _, voter := range s.ballot.voters {
		replayed = max(replayed, voter.last.GetStanding().GetReplayedSteps())
	}
	most := s.census.Slack(uint32(s.index))
	if len(s.last.GetTie()) > 0 {
		return min(most+s.last.Spread, checkpoint.MostSlack)
	}
	return min(max(most, s.widest.slack), checkpoint.Slack(replayed))
}

// widest is the most slack that a stage's offers have called for in its open step or the one before.
// A nearer state may have come on offer only when a replica had gone the long way.
type widest struct {
	slack float32
	step  uint64
}

func (s *stage) noteSlack() {
	if slack := s.census.Slack(uint32(s.index)); slack >= s.widest.slack || s.step > s.widest.step+1 {
		s.widest = widest{slack, s.step}
	}
}

// isContradicted reports whether a follower dissents from the only voter, or from a word on which that one's state may rest and its own does not.
func (s *stage) isContradicted(voter *volunteer) bool {
	return slices.ContainsFunc(s.ballot.dissenters, func(seat *seat) bool {
		from, shared := seat.last.GetStanding().GetDissentsFrom(), seat.last.GetStanding().GetWordStep()
		return from == 0 || from == voter.id || voter.last.GetStanding().GetWordStep() > shared
	})
}

// hearFollowers lets replicas that hand nothing in vote by their snapshots, while nobody else bears the stage's state out.
// One member could otherwise go on unchecked for ever, and no replay of so many steps would agree with it.
func (s *stage) hearFollowers() {
	b := &s.ballot
	if len(b.sketches) == 0 || (s.last.IsAgreed() && s.last.Totals().Members > 1) {
		return
	}
	for _, seat := range s.seats {
		standing := seat.last.GetStanding()
		if seat.isMember() || seat.Known() || b.hasHeard(seat) {
			continue
		}
		if s.dissents(standing) && len(s.last.GetTie()) == 0 && s.isOnItsWay(seat) {
			b.dissenters, b.news = append(b.dissenters, seat), true
		}
		if !standing.GetSnapshotVotes() || standing.Trainer.GetStep()+1 != s.step {
			continue
		}
		for _, saved := range standing.Saved {
			if int(saved.Stage) == s.index && saved.Step+1 == s.step && drift.Check(saved.Sketch) == nil {
				b.presume(seat, saved.Sketch)
				b.testify(seat.volunteer, saved.Sketch, standing)
			}
		}
	}
}

// isAboutToVote is true of a follower that lacks the last result at most, and then saves. One that hangs so holds up two steps.
func (s *stage) isAboutToVote(now time.Time, seat *seat) bool {
	standing := seat.last.GetStanding()
	return standing.GetFollows() && standing.Trainer.GetStep()+2 >= s.step && !s.ballot.hasHeard(seat) && !seat.Known() && s.isWitness(seat) && seat.silence(now) == nil
}

// dissents is false if the word from which a follower has differed is one that a second replica has since borne out.
func (s *stage) dissents(standing *pb.Standing) bool {
	var step uint64
	for _, saved := range standing.GetSaved() {
		if saved.Contradicted {
			step = max(step, saved.Step)
		}
	}
	return standing.GetDissents() && (step == 0 || step > s.last.GetAgreedStep())
}

// withRefused adds to a tie the replicas that this step has refused. Only an earlier conductor may have seen why.
func (s *stage) withRefused(tie drift.Tie) drift.Tie {
	for _, seat := range s.seats {
		if seat.drop.GetReason() == pb.Drop_REASON_DIVERGED {
			tie = tie.With(seat.id, seat.name)
		}
	}
	return tie
}

// isTied reports whether replicas have differed, and the votes do not settle it. A camp of two does. One vote does only
// if the organiser has revoked all that could contradict it.
func (s *stage) isTied() bool {
	b, tie := &s.ballot, s.withRefused(s.last.GetTie())
	if len(b.winner) != 1 {
		return len(tie) > 0 && b.winner == nil && !b.void
	}
	lone := b.loneVoter().id
	return s.withRefused(nil).Has(lone) || slices.ContainsFunc(tie, func(party *pb.Volunteer) bool {
		return party.Id != lone && !s.revoked[party.Id]
	})
}

// tie is what a step that aborts passes on to the next.
func (s *stage) tie() drift.Tie {
	if elected, _ := s.reference(); elected != nil || s.ballot.void {
		return nil
	}
	tie := s.withRefused(s.last.GetTie())
	for _, seat := range s.ballot.dissenters {
		if len(tie) > 0 {
			tie = tie.With(seat.id, seat.name)
		}
	}
	if len(s.ballot.camps) > 1 {
		for _, voter := range s.ballot.voters {
			tie = tie.With(voter.id, voter.name)
		}
	}
	return tie
}

// hasNamed reports whether a reported hand-in is the one that the step knows of this seat.
func (s *seat) hasNamed(h *pb.HandIn) bool {
	return s.Known() && h.GetId() == s.Contribution().HandIn && h.GetWeight() == s.Weight()
}

// withholdsSketch reports whether a seat's hand-in came without a sound sketch. That the ballot has none does not show it:
// a new conductor counts no report from before a peer's hello.
func (s *seat) withholdsSketch() bool {
	h := s.handIn()
	return s.hasNamed(h) && (h.GetSketch() == nil || drift.Check(h.GetSketch()) != nil)
}

// verdict says why a member's hand-in cannot count, or is nil.
func (b *ballot) verdict(seat *seat) *pb.Drop {
	sketch := b.sketches[seat]
	switch {
	case seat.revoked: // and so it had no vote
		return seat.silence(seat.ReportedAt)
	case b.isParty(seat):
		return seat.dropped(pb.Drop_REASON_DIVERGED, "the stage's replicas differ and no state has a majority, so each recomputes its own from a checkpoint")
	case sketch == nil && seat.Weight() == 0:
		return nil
	case sketch == nil && seat.withholdsSketch():
		return seat.dropped(pb.Drop_REASON_BAD_INPUT, "it sent no sketch of its weights, as its stage's other trainers do: use the same client")
	case sketch == nil:
		return seat.gone // it showed its sketch only to an earlier conductor
	}
	if _, won := slices.BinarySearch(b.winner, slices.Index(b.voters, seat.volunteer)); won {
		return nil
	}
	return seat.dropped(pb.Drop_REASON_DIVERGED, "its state is not the stage's (%v), so it reloads; if that recurs, check its training loop and its hardware",
		drift.Between(sketch, b.votes[b.winner[0]]))
}

// awaitsSketch reports whether a member is unjudged: its hand-in is known only from an earlier conductor's schedule,
// or the replicas differ, and the vote of such a one could still decide between them.
func (s *stage) awaitsSketch() bool {
	if b := &s.ballot; !b.settled && len(b.camps) > 1 {
		return true
	}
	return slices.ContainsFunc(s.seats, func(seat *seat) bool {
		return seat.isMember() && seat.Weight() > 0 && len(s.ballot.votes) > 0 && s.ballot.sketches[seat] == nil
	})
}

// reference is the sketch that the receipt records, by which snapshots are vouched for or thrown away. One replica's is
// only a lone sketch while another, which lately had the state too, has not been heard.
func (s *stage) reference() (elected, lone *pb.Sketch) {
	b := &s.ballot
	unheard := func(seat *seat) bool { return b.sketches[seat] == nil && s.isWitness(seat) }
	switch {
	case b.winner == nil || s.isTied():
		return nil, nil
	case len(b.winner) == 1 && slices.ContainsFunc(s.seats, unheard):
		return nil, b.votes[b.winner[0]]
	}
	return drift.Reference(b.votes, b.winner), nil
}

// isWitness reports whether a seat lately had the stage's state, so that it could contradict a lone replica. Nothing is
// vouched for meanwhile, so one that has long been behind is none, nor one that is stuck: a fresh snapshot is their way in.
// Nor is a peer that the next plan has given up.
func (s *stage) isWitness(seat *seat) bool {
	isRecent := func(step uint64) bool { return step+checkpoint.SaveEvery >= s.step }
	if seat.hasUnknownState() { // even one that the last step went without may have come back and voted
		return s.keepsPlace(seat) && isRecent(s.lastBeforeTerm.GetStep())
	}
	// One that lags is heard only at its next regular save, so the time runs from there.
	nextSave := (seat.pursuit.currentAt/checkpoint.SaveEvery + 1) * checkpoint.SaveEvery
	return s.isOnItsWay(seat) && isRecent(min(seat.last.Standing.Trainer.Step, nextSave))
}

// isOnItsWay reports whether a seat's trainer is coming to the stage's state, from however far behind.
func (s *stage) isOnItsWay(seat *seat) bool {
	standing := seat.last.GetStanding()
	at := standing.GetTrainer()
	return s.keepsPlace(seat) && at != nil && int(at.Stage) == s.index && !standing.Stuck && !checkpoint.Rollbacks(s.last.GetRollbacks()).Undid(at.Step)
}

func (s *stage) keepsPlace(seat *seat) bool {
	_, placed := s.stageByID[seat.id]
	return placed && !seat.revoked
}
