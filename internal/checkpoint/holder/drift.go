package holder

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A replica that has had the very state of its stage for this many steps rounds as the others do.
const exactSteps = 16

// A replica is what the receipts have shown of the trainer's state.
type replica struct {
	// The last sketch that was shown and the state that it is of, until the step's receipt is here.
	sketch     *pb.Sketch
	sketchedAt *pb.Position
	// A replica that has diverged counts as having no state. One that has drifted works on while it fetches another.
	diverged, drifted bool
	// traced says that the state began as one which this peer gave the trainer. It rests on one replica's word for wordStep, if that is not 0.
	traced   bool
	wordStep uint64
	// named says that the trainer has spoken of its state since.
	named bool
	// toldUpTo is the last step whose outcome a trainer has been given since.
	toldUpTo uint64
	// source is what was known of that state then, and loads is how many this peer has given.
	source *pb.Snapshot
	loads  int
	// sharedAt is the last step at which it was close to another replica's state.
	sharedAt uint64
	// agreedAt is the last step at which a receipt showed it to be two replicas' state.
	agreedAt uint64
	// refusedIn is the last step that refused it.
	refusedIn uint64
	// dissentsIn is the next step that may refuse it for a dissent, though it shows no sketch there, or 0.
	dissentsIn uint64
	// loadedAt is the step from which the trainer has computed the state, and checkedAt the last of which its snapshots tell nothing new.
	loadedAt, checkedAt uint64
	// comparedAt is the last step at which one of its snapshots was held against the stage's state, and had not diverged.
	comparedAt uint64
	// gaveUpAt is how far the trainer had come before that. Its snapshots up to there may be of either state.
	gaveUpAt, gaveUpWordStep uint64
	// sameAt is the last step at which the state was the reference itself.
	sameAt uint64
	// sameFor counts the commits in a row at which it was. Slipped says that it has then differed, which is no rounding.
	sameFor int
	slipped bool
	// replaying is the last step whose result it was given to replay. It may not have said yet that it has.
	replaying uint64
	// loaded is the snapshot that the state came from, until a receipt has borne it out.
	loaded *Snapshot
	// opening is the same until the trainer speaks again. It must stay on disk meanwhile, though there are newer ones.
	opening *Snapshot
	// fresh is the snapshot that is fetched to end a drift, and resumeAt the step that the trainer gave up for it.
	fresh    *pb.Snapshot
	resumeAt uint64
}

func (r *replica) isExact() bool { return r.sameFor >= exactSteps }

// A detour is the states that a trainer has computed from one that proved wrong. It may be saving some of them still.
type detour struct {
	stage       uint32
	after, upTo uint64
}

func (d detour) has(s *pb.Snapshot) bool {
	return s.Stage == d.stage && d.after < s.Step && s.Step <= d.upTo
}

// Loaded says that the trainer is given a snapshot, or nil for the first state, in place of its own.
func (h *Holder) Loaded(s *Snapshot) {
	was, wordStep := h.replica, h.wordStep(h.trainer.GetStage())
	h.replica = replica{loaded: s, opening: s, traced: true, gaveUpAt: h.trainer.GetStep(), gaveUpWordStep: wordStep, loads: was.loads + 1}
	for _, copied := range h.saved {
		if copied.shown.GetCopied() { // the trainer's state now comes from this one, and no other
			copied.shown = proto.CloneOf(copied.shown)
			copied.shown.Traced = copied == s
		}
	}
	if s == nil {
		return
	}
	h.replica.source, h.replica.wordStep = s.shown, s.shown.GetWordStep()
	if offered := h.offered(s); offered != nil && !checkpoint.IsAgreed(s.shown) {
		h.replica.source = offered
	}
	if h.replica.loadedAt = s.Step; checkpoint.Same(s.Snapshot, was.fresh) && !was.diverged {
		h.replica.resumeAt = h.trainer.GetStep()
	}
	h.replica.checkedAt = max(s.Step, h.replica.resumeAt) // its snapshots up to there are of the state that it gave up
}

// CheckOrigin comes before NoteTrainer or Bind. A state that is neither the last one nor the next has been brought along,
// as by a new trainer that resumes from a checkpoint of its own.
func (h *Holder) CheckOrigin(at *pb.Position) {
	r, last := &h.replica, h.replica.loadedAt
	if r.named {
		last = h.trainer.GetStep()
	}
	isNext := at.GetStep() == last+1 || at.GetStep() == checkpoint.Rollbacks(h.advice.GetRollbacks()).Next(last)
	if at == nil || (at.Step != last && (!isNext || at.Step > r.toldUpTo)) {
		r.traced = false
	}
}

// NoteOutcome says that a trainer is given a step's outcome, without which it cannot have computed that step's state.
func (h *Holder) NoteOutcome(step uint64) { h.replica.toldUpTo = max(h.replica.toldUpTo, step) }

// offered returns a snapshot as the conductor vouches for it, or nil.
func (h *Holder) offered(s *Snapshot) *pb.Snapshot {
	for _, source := range h.advice.GetSources() {
		if checkpoint.Same(source.Snapshot, s.Snapshot) {
			return source.Snapshot
		}
	}
	return nil
}

// adoptAgreement notes the snapshots for which a second replica has spoken since they were vouched for.
func (h *Holder) adoptAgreement() {
	for _, s := range h.saved {
		if checkpoint.IsVouched(s.shown) && !s.shown.Agreed && h.offered(s).GetAgreed() {
			h.vouch(s, true, s.shown.Close, h.offered(s).WordStep)
		}
	}
}

func (h *Holder) vouch(s *Snapshot, agreed, isClose bool, wordStep uint64) {
	s.shown = checkpoint.Vouched(s.shown, agreed)
	s.shown.Close, s.shown.WordStep = isClose, wordStep
	h.host.Vouch(s.File, s.shown)
}

// trace records on disk where a state has come from that the trainer has just saved. It may have brought it along,
// or have begun to save it before it was given another.
func (h *Holder) trace(s *Snapshot) {
	r, reached := &h.replica, max(h.trainer.GetStep(), h.replica.loadedAt)
	s.shown = proto.CloneOf(s.shown)
	mayHaveComputed := max(reached, min(r.toldUpTo, checkpoint.Rollbacks(h.advice.GetRollbacks()).Next(reached)))
	s.shown.Traced = r.traced && !r.diverged && r.gaveUpAt < s.Step && s.Step <= mayHaveComputed
	s.shown.Exact = r.isExact() && s.Step > r.sameAt
	if s.shown.WordStep = h.wordStep(s.Stage); s.Step <= r.gaveUpAt {
		s.shown.WordStep = max(s.shown.WordStep, r.gaveUpWordStep)
	}
	if s.shown.Traced || s.shown.WordStep > 0 {
		h.host.Vouch(s.File, s.shown)
	}
}

// wordStep is that of the trainer's state. Of a trainer that has outlived its peer, only the disk can tell.
func (h *Holder) wordStep(stage uint32) uint64 {
	if h.replica.traced {
		return h.replica.wordStep
	}
	var newest *pb.Snapshot
	for _, s := range h.saved {
		if s.Stage == stage && s.Step >= newest.GetStep() {
			newest = s.shown
		}
	}
	return newest.GetWordStep()
}

// review compares the trainer's state, and the snapshots that it saved, with the receipts that have come since.
func (h *Holder) review() {
	h.replica.diverged = h.replica.diverged || !h.mayVote()
	if r := &h.replica; r.sketch != nil {
		if receipt := h.receiptOf(r.sketchedAt.Stage, r.sketchedAt.Step+1); receipt != nil {
			r.judge(receipt, h.member.ID())
		}
	}
	h.reviewDissent()
	h.drop(h.refutes)
	for _, s := range h.saved {
		h.reviewDoubts(s)
	}
	h.replica.diverged = h.replica.diverged || slices.ContainsFunc(h.saved, func(s *Snapshot) bool { return h.differsUntraced(s) && h.mayRecompute(s) })
}

// mayRecompute reports whether the trainer can come to a snapshot's step again, and on to its stage, without copying anybody.
func (h *Holder) mayRecompute(s *Snapshot) bool {
	return slices.ContainsFunc(h.saved, func(from *Snapshot) bool {
		isKept := from.Step >= h.advice.SafeStep && h.advice.Goal.Step < from.Step+cmp.Or(h.advice.MostResults, checkpoint.RecomputedSteps)
		return from.Stage == s.Stage && from.Step < s.Step && isKept && checkpoint.IsAgreed(from.shown) && !h.advice.Dispute.Voids(from.shown)
	})
}

// differsUntraced reports whether a snapshot goes against a lone replica, and may be of weights that the trainer has brought,
// as when it has outlived its peer. It then recomputes its state if it can. If not, it dissents, as its hand-in would.
func (h *Holder) differsUntraced(s *Snapshot) bool {
	r, at, goal := &h.replica, h.trainer, h.advice.GetGoal()
	if r.traced || at == nil || goal == nil || at.Stage != goal.Stage || s.Stage != at.Stage || s.Step > at.Step || s.loads != r.loads {
		return false
	}
	isSettled := func(later *Snapshot) bool {
		return later.Stage == s.Stage && later.Step > s.Step && checkpoint.IsVouched(later.shown)
	}
	return s.shown.Contradicted && !checkpoint.IsVouched(s.shown) && s.contradictedBy != h.member.ID() && drift.Check(s.shown.Sketch) == nil &&
		!slices.ContainsFunc(h.saved, isSettled)
}

// reviewDissent has a follower recompute once a tie has refused it, as the other party does.
func (h *Holder) reviewDissent() {
	for r := &h.replica; r.dissentsIn > 0 && !r.diverged; r.dissentsIn++ {
		receipt := h.receiptOf(h.trainer.GetStage(), r.dissentsIn)
		if receipt == nil {
			return
		}
		if drift.WasRefused(receipt, h.member.ID()) {
			r.diverged, r.refusedIn = true, receipt.Step
		}
	}
}

// refutes holds a snapshot against the state that its stage has elected, and reports whether it is wrong.
func (h *Holder) refutes(s *Snapshot) bool {
	elected := h.referenceFor(s.shown)
	if elected.GetSketch() == nil {
		return false
	}
	at, r, gap := h.trainer, &h.replica, drift.Between(s.shown.Sketch, elected.Sketch)
	// One that may be of a state which it has given up says nothing once a later receipt has borne out the new one.
	trainerMadeIt := at != nil && at.Stage == s.Stage && s.loads == r.loads && max(r.loadedAt, min(r.gaveUpAt, r.checkedAt)) < s.Step && s.Step <= at.Step
	if trainerMadeIt && !s.shown.Copied && !gap.Diverged() {
		r.comparedAt = max(r.comparedAt, s.Step)
	}
	switch {
	case (s.shown.Exact || (r.slipped && trainerMadeIt)) && !gap.None() && !gap.Diverged(): // it stays in doubt
	case !gap.Drifted(): // or those who load it could outvote the replicas that it has drifted from
		wordStep, agreed := elected.WordStep, elected.IsAgreed()
		if !agreed { // it is the second to a lone replica, unless either has copied the other
			wordStep = max(wordStep, s.shown.WordStep)
			agreed = elected.LoneVoter != h.member.ID() && wordStep <= elected.AgreedStep
		}
		h.vouch(s, agreed, gap.None(), wordStep)
	case gap.Diverged() && !elected.IsAgreed(): // one replica's word overrules nobody, not even that replica once it has recomputed
		return false
	case gap.Diverged() && s == r.loaded:
		r.diverged, h.detour = true, detour{s.Stage, s.Step, max(at.GetStep(), r.replaying)}
	case trainerMadeIt && r.hasDiverged(gap, s.Step):
		// A trainer that replays steps hands nothing in, and a lone one's next hand-in would be believed.
		r.diverged, h.detour = true, detour{s.Stage, s.Step, max(at.Step, r.replaying)}
		r.doubtSource()
	case trainerMadeIt && s.Step > r.checkedAt: // one that only follows the steps shows it in no other way
		r.drifted = true
	}
	return gap.Diverged()
}

// reviewDoubts shows what speaks against a snapshot that is not vouched for.
func (h *Holder) reviewDoubts(s *Snapshot) {
	switch {
	case checkpoint.IsVouched(s.shown):
	case s.undoubted != nil:
		if h.stuck {
			s.shown, s.undoubted = s.undoubted, nil
		}
	case h.detour.has(s.shown):
		s.distrust()
		if s.shown.Contradicted = true; s.shown.Traced {
			s.shown.Traced = false
			h.host.Vouch(s.File, s.shown)
		}
	case h.isContradicted(s.shown) != s.shown.Contradicted:
		s.shown = proto.CloneOf(s.shown)
		s.shown.Contradicted, s.contradictedBy = !s.shown.Contradicted, h.receiptOf(s.Stage, s.Step+1).GetLoneVoter()
		if lone := h.receiptOf(s.Stage, s.Step+1).LoneWord(); lone != nil && drift.Check(s.shown.Sketch) == nil {
			s.isPastRounding = h.replica.hasDiverged(drift.Between(s.shown.Sketch, lone), s.Step)
		}
	}
}

// isContradicted reports whether the next step's lone replica had another state than a snapshot. If nothing is known
// of that step, it goes by the earlier snapshots, from which this one may have been computed.
func (h *Holder) isContradicted(s *pb.Snapshot) bool {
	if lone := h.receiptOf(s.Stage, s.Step+1).LoneWord(); lone != nil && drift.Check(s.Sketch) == nil {
		gap, r := drift.Between(s.Sketch, lone), &h.replica
		return gap.Diverged() && (!r.traced || r.hasDiverged(gap, s.Step))
	}
	var vouchedAt uint64
	if r := &h.replica; r.gaveUpAt < s.Step && r.agreedAt <= s.Step && h.trainer.GetStage() == s.Stage {
		vouchedAt = r.agreedAt // whatever contradicted it before then was wrong
	}
	for _, earlier := range h.saved {
		if earlier.Stage == s.Stage && earlier.Step < s.Step && checkpoint.IsVouched(earlier.shown) {
			vouchedAt = max(vouchedAt, earlier.Step)
		}
	}
	return s.Contradicted || slices.ContainsFunc(h.saved, func(earlier *Snapshot) bool {
		leadsTo := earlier.Stage == s.Stage && earlier.Step < s.Step && (s.Step <= h.replica.gaveUpAt || h.replica.gaveUpAt < earlier.Step)
		return leadsTo && earlier.Step > vouchedAt && earlier.shown.Contradicted
	})
}

// distrust keeps a snapshot from being vouched for: an empty sketch agrees with nothing.
func (s *Snapshot) distrust() {
	s.shown = checkpoint.WithSketch(s.shown, &pb.Sketch{})
	s.shown.Close = false
}

// doubtSource distrusts the snapshot that a wrong state came from. A lone replica may have vouched for it, or it may be
// so old that rounding adds up to divergence in the replay. More often the trainer was at fault, so the doubt lasts
// only while there is another way.
func (r *replica) doubtSource() {
	if s := r.loaded; s != nil {
		if checkpoint.IsVouched(s.shown) {
			s.undoubted = s.shown
		}
		s.distrust()
	}
}

// hasDiverged allows for the rounding that has added up since the state was the stage's own. A long replay would
// otherwise begin again and again.
func (r *replica) hasDiverged(gap drift.Gap, step uint64) bool {
	return gap.Tolerances > float64(checkpoint.Slack(step-min(step, max(r.loadedAt, r.sameAt))))
}

func (r *replica) judge(receipt *pb.Receipt, id uint64) {
	if drift.WasRefused(receipt, id) {
		r.refusedIn = receipt.Step
	}
	if receipt.Sketch == nil || (!receipt.IsAgreed() && drift.Between(r.sketch, receipt.Sketch).Diverged()) {
		r.diverged, r.sketch = r.diverged || drift.WasRefused(receipt, id), nil
		// A replica and its copies have outvoted it. No tie takes back the word that it came from, and it would load that for ever.
		if receipt.Sketch != nil && r.refusedIn == receipt.Step && r.loaded != nil && !checkpoint.IsAgreed(r.loaded.shown) {
			r.doubtSource()
		}
		return
	}
	gap := drift.Between(r.sketch, receipt.Sketch)
	switch {
	case !gap.None():
		r.sameFor, r.slipped = 0, r.slipped || (r.isExact() && receipt.IsAgreed())
	case receipt.IsAgreed() && receipt.Aborted == "":
		r.sameFor++
		fallthrough
	default:
		r.sameAt, r.slipped = r.sketchedAt.Step, false
	}
	if !gap.Drifted() && (receipt.IsAgreed() || receipt.Totals().Members > 1) {
		r.sharedAt = r.sketchedAt.Step
	}
	r.diverged = r.hasDiverged(gap, r.sketchedAt.Step) || drift.WasRefused(receipt, id)
	r.drifted = gap.Drifted() || r.slipped || r.sketchedAt.Step >= max(r.loadedAt, r.sameAt)+drift.ReplaceAfter
	if r.diverged {
		r.doubtSource()
	} else if receipt.IsAgreed() {
		r.source, r.wordStep = nil, min(r.wordStep, receipt.WordStep) // it no longer matters whose word that was
		r.agreedAt = r.sketchedAt.Step
	}
	r.checkedAt, r.sketch, r.loaded = r.sketchedAt.Step, nil, nil
}

// mayVote is false for a state that may be a mere copy of one side of a tie. The trainer must then recompute it.
func (h *Holder) mayVote() bool {
	r := &h.replica
	isVoid := r.source.GetStage() == h.advice.GetGoal().GetStage() && h.advice.GetDispute().Voids(r.source)
	return !isVoid && (r.traced || !h.advice.GetTied())
}

// votesBy reports whether a snapshot may stand in for the trainer's hand-in. That of a state which the trainer brought
// along, or has given up, may be a mere copy of one side of a tie.
func (r *replica) votesBy(s *pb.Snapshot, at *pb.Position) bool {
	isAt := at != nil && at.Stage == s.Stage && at.Step == s.Step
	return isAt && r.traced && s.Step > r.gaveUpAt && r.sketch != nil && proto.Equal(r.sketch, s.Sketch)
}

// dissentsBy reports whether a snapshot is a vote that came too late for its step, and went against the lone replica there.
func (r *replica) dissentsBy(s *pb.Snapshot, at *pb.Position) bool {
	ledHere := at != nil && at.Stage == s.Stage && max(r.gaveUpAt, r.checkedAt) < s.Step && s.Step <= at.Step
	return ledHere && r.traced && s.Contradicted && drift.Check(s.Sketch) == nil
}

// referenceFor returns the receipt that has any sketch which the stage elected for a snapshot's state, if the snapshot waits for one.
func (h *Holder) referenceFor(s *pb.Snapshot) *pb.Receipt {
	if checkpoint.IsVouched(s) || drift.Check(s.Sketch) != nil {
		return nil
	}
	for step := s.Step; ; step++ {
		// An aborted step changes no state, unless it rolls back, so the next one's reference is as good.
		receipt := h.receiptOf(s.Stage, step+1)
		if receipt.GetSketch() != nil || receipt.GetAborted() == "" || receipt.Rollback() != nil {
			return receipt
		}
	}
}

// position is the state that the trainer can be counted on to have, given the one that it names.
func (r *replica) position(named *pb.Position) *pb.Position {
	switch {
	case named == nil || r.diverged:
		return nil
	case named.Step < r.resumeAt: // the results up to there are on this disk
		return &pb.Position{Stage: named.Stage, Step: r.resumeAt}
	}
	return named
}

// keepAfter returns the step after which results must be kept: the safe one, or that from which a reload replays.
func (h *Holder) keepAfter(safeStep uint64) uint64 {
	switch r := &h.replica; {
	case r.fresh != nil && r.drifted:
		return min(safeStep, r.fresh.Step)
	case r.opening != nil && r.resumeAt > 0:
		return min(safeStep, r.opening.Step)
	case h.trainer.GetStep() < r.resumeAt:
		return min(safeStep, h.trainer.GetStep())
	}
	return safeStep
}

// Tick goes on with the fetch that ends a drift, beside the trainer's work. It returns the peers to connect to.
func (h *Holder) Tick(now time.Time) (asked []uint64) {
	source := h.advice.GetFresh()
	if !h.replica.drifted || source.GetSnapshot() == nil || h.find(h.replica.fresh) != nil || h.advice.Dispute.Voids(source.Snapshot) {
		return nil
	}
	if h.fetching != nil && !h.isRefreshing() {
		return nil // the trainer is behind, and needs that one more
	}
	if !checkpoint.IsAgreed(source.Snapshot) && h.trainer.GetStep() < source.Snapshot.Step {
		return nil // to skip ahead on one replica's word would end the recomputing that checks it
	}
	h.replica.fresh = source.Snapshot
	if h.find(source.Snapshot) != nil {
		return nil
	}
	leg, _ := h.fetchSnapshot(now, source) // the trainer loses nothing while it fails
	return leg.Asked
}

// isRefreshing reports whether the fetch under way is to end a drift.
func (h *Holder) isRefreshing() bool {
	return h.replica.drifted && h.fetching != nil && checkpoint.Same(h.fetching.Snapshot, h.replica.fresh)
}

// mayTake is false for one replica's word until the trainer has shown a state of that step or a later one that bears it out.
func (r *replica) mayTake(fresh *pb.Snapshot) bool {
	return checkpoint.IsAgreed(fresh) || fresh.Step <= max(r.checkedAt, r.comparedAt)
}

// refresh returns the next leg of a reload that ends a drift, if the trainer has one to make.
func (h *Holder) refresh(now time.Time, at *pb.Position) (leg Leg, due bool, err error) {
	r, rollbacks := &h.replica, checkpoint.Rollbacks(h.advice.Rollbacks)
	if at == nil || r.diverged || h.stuck || at.Stage != h.advice.Goal.Stage || rollbacks.Undid(max(at.Step, r.resumeAt)) {
		r.resumeAt, r.fresh = 0, nil
		return Leg{}, false, nil
	}
	if fresh := h.find(r.fresh); fresh != nil && h.advice.Dispute.Voids(fresh.shown) {
		r.fresh = nil // a tie has taken it back since it was offered
	}
	if fresh := h.find(r.fresh); fresh != nil && r.drifted && fresh.Stage == at.Stage && r.mayTake(fresh.shown) {
		return Leg{Move: Load, Snapshot: fresh, Result: fresh.Result()}, true, nil
	}
	if at.Step < r.resumeAt { // its own later snapshots are nearer, but have drifted
		leg, err = h.replayStep(now, &pb.Position{Stage: at.Stage, Step: at.Step + 1})
		return leg, true, err
	}
	return Leg{}, false, nil
}

// FileOf returns the file of a snapshot that the peer has, or nil.
func (h *Holder) FileOf(s *pb.Snapshot) member.File {
	if saved := h.find(s); saved != nil {
		return saved.File
	}
	return nil
}

// Reject drops a snapshot that has arrived whole, and is forged. Until the next advice, nothing is on offer.
func (h *Holder) Reject(forged *Snapshot) {
	h.member.DropCopy(forged.Copy)
	h.advice, h.replica.fresh = nil, nil
}

// find returns the saved snapshot that is the same as s, or nil.
func (h *Holder) find(s *pb.Snapshot) *Snapshot {
	if i := slices.IndexFunc(h.saved, func(saved *Snapshot) bool { return checkpoint.Same(saved.Snapshot, s) }); i >= 0 {
		return h.saved[i]
	}
	return nil
}
