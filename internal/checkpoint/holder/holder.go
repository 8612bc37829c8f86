// Package holder is a peer's side of the stages' states: the snapshots that it keeps, the way by which its trainer
// catches up, and the stage for which each hand-in was computed. It does no I/O of its own and reads no clock.
package holder

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// An archive that has started takes less than this to reach the conductor, and the news of it a peer.
const archiveIsHeardIn = 2 * time.Second

// A peer that has not run for sleepTakes has read the orders of that time within wakingTakes.
const sleepTakes, wakingTakes = 3 * time.Second, time.Second

// A Host is the peer that a holder is part of.
type Host interface {
	// NewSnapshot and NewResult return an empty file to fetch into.
	NewSnapshot(*pb.Snapshot) (member.File, error)
	NewResult(step uint64, layout vector.Layout) (member.File, error)
	// CanReach reports whether there is a connection to a peer, or an address to dial.
	CanReach(id uint64) bool
	// Vouch records what speaks for a snapshot: where it came from, and what has borne it out.
	Vouch(file member.File, as *pb.Snapshot)
	// SetUndoneAside moves the file of a step that was given up to where it stays, even when it is then removed.
	SetUndoneAside(snapshot member.File)
}

// A Snapshot is a stage's state in a file, whole or half fetched.
type Snapshot struct {
	*pb.Snapshot
	File member.File
	*member.Copy
	shown          *pb.Snapshot // as it is reported, with what has become known of it
	loads          int          // how many states its peer had given the trainer when it came
	contradictedBy uint64       // a lone replica, or 0
	isPastRounding bool         // it differs from that one by more than a long replay explains
	undoubted      *pb.Snapshot // as it was vouched for, while it is in doubt
}

// A Holder is not safe for concurrent use, nor for use beside its member.
type Holder struct {
	member        *member.Member
	host          Host
	chunkValues   int
	bornAt        time.Time
	ranAt, wokeAt time.Time
	inUse         bool // the disk had snapshots, or a trainer has spoken of a state

	saved    []*Snapshot
	fetching *Snapshot
	patience checkpoint.Patience
	replay   replay
	advice   *pb.Advice

	trainer      *pb.Position
	replica      replica
	detour       detour
	idleSince    *pb.Position // the first state on which the trainer could have trained, since it last handed in
	stuck        bool
	lacksStep    uint64 // see pb.Standing
	reading      bool
	movedAfter   uint64
	stay         bool // as the conductor last said
	unarchived   bool // likewise
	unsure       bool // it could not say yet
	parting      bool
	knowsArchive bool
	// madeIn has the stage for which each step's hand-in was computed, if the trainer said.
	madeIn map[uint64]uint32

	origins      map[uint32]*origin // by stage
	trainerStart uint64
}

// New returns the holder of a peer that has just started.
func New(now time.Time, m *member.Member, chunkValues int, host Host) *Holder {
	return &Holder{member: m, host: host, chunkValues: chunkValues, bornAt: now, madeIn: map[uint64]uint32{}, origins: map[uint32]*origin{}}
}

// Use says that the run has a state. Until the conductor says what is safe, every result is kept.
func (h *Holder) Use() {
	if !h.inUse {
		h.inUse = true
		h.member.KeepAfter(0)
	}
}

func (h *Holder) layout(sizeBytes uint64) vector.Layout {
	return vector.Layout{Values: int((sizeBytes + vector.ValueBytes - 1) / vector.ValueBytes), ChunkValues: h.chunkValues}
}

// Hold takes a snapshot's file, which has the given chunks. Add or Resume must follow.
func (h *Holder) Hold(s *pb.Snapshot, file member.File, fingerprint vector.Fingerprint, chunks vector.Set) *Snapshot {
	h.Use()
	return &Snapshot{Snapshot: s, File: file, shown: s, Copy: h.member.AddCopy(s.Step, vector.Digest(s.Digest), file, h.layout(s.SizeBytes), fingerprint, chunks)}
}

// AddSaved is Add for a state that the trainer has just saved.
func (h *Holder) AddSaved(saved *Snapshot) {
	if !checkpoint.IsVouched(saved.shown) {
		h.trace(saved)
	}
	h.Add(saved)
}

// Add offers a snapshot that would survive a loss of power. It replaces any other of the same position, unless
// that may be the stage's first weights, or is known to be good while this one is not.
func (h *Holder) Add(added *Snapshot) {
	isRival := func(s *Snapshot) bool { return s.Stage == added.Stage && s.Step == added.Step }
	outranks := func(s *Snapshot) bool {
		return isRival(s) && checkpoint.IsVouched(s.shown) && !checkpoint.IsVouched(added.shown) && !h.advice.GetDispute().Voids(s.shown)
	}
	stands := func(s *Snapshot) bool {
		return outranks(s) && s.Result() != nil && (s.shown.Agreed || checkpoint.Same(s.Snapshot, added.Snapshot))
	}
	if slices.ContainsFunc(h.saved, stands) {
		h.member.DropCopy(added.Copy)
	} else {
		h.drop(func(had *Snapshot) bool {
			if outranks(had) && had.Result() != nil { // one replica's word overrules nobody, but may be all that there is
				h.host.SetUndoneAside(had.File)
			}
			return isRival(had) && (checkpoint.Same(had.Snapshot, added.Snapshot) || !h.mayBeFirst(had.Snapshot))
		})
		h.saved, added.loads = append(h.saved, added), h.replica.loads
	}
	if at := h.trainer; at != nil && at.Stage == added.Stage && at.Step == added.Step && h.replica.sketch == nil {
		h.replica.sketch, h.replica.sketchedAt = added.Sketch, at // it is the vote of a trainer that hands nothing in
	}
}

// Resume takes a snapshot that an earlier life left unfinished, and reports whether its fetch may go on.
func (h *Holder) Resume(s *Snapshot) bool {
	if h.fetching != nil || s.HeldBytes() >= h.layout(s.SizeBytes).Bytes() {
		h.member.DropCopy(s.Copy)
		return false
	}
	h.fetching = s
	return true
}

// Postpone takes back a snapshot that cannot be sealed yet, so that Next names it again.
func (h *Holder) Postpone(whole *Snapshot) {
	h.abandonFetch()
	h.fetching = whole
}

func (h *Holder) drop(doomed func(*Snapshot) bool) {
	h.saved = slices.DeleteFunc(h.saved, func(s *Snapshot) bool {
		if !doomed(s) {
			return false
		}
		h.member.DropCopy(s.Copy)
		return true
	})
}

// Standing is what the peer reports of its state: nothing, in a run that has none.
func (h *Holder) Standing(now time.Time) *pb.Standing {
	if h.NoteTime(now); !h.inUse {
		return nil
	}
	h.drop(func(s *Snapshot) bool { return s.Result() == nil }) // the disk has damaged it
	h.review()
	standing := &pb.Standing{
		Trainer: h.replica.position(h.trainer), Drifted: h.replica.drifted, First: h.goalOrigin().GetFirst().GetSnapshot(),
		Stuck: h.stuck || h.goalOrigin().lost, MovedAfter: h.movedAfter, AgeMs: uint64(now.Sub(h.bornAt).Milliseconds()),
	}
	standing.Parting, standing.MakesFirst = h.IsParting(), h.goalOrigin().GetUnrecorded()
	standing.Stuck = standing.Stuck && !h.reading
	if h.isOutdated(h.trainer, h.trainerStart) && h.originOf(h.trainer.Stage).GetFirst() != nil {
		standing.Trainer = nil
	}
	if !h.advice.GetTied() {
		h.lacksStep = 0
	} else if standing.Stuck {
		h.lacksStep = max(h.lacksStep, standing.Trainer.GetStep()+1)
	}
	standing.LacksStep = h.lacksStep
	if at, since := standing.Trainer.GetStep(), max(h.replica.loadedAt, h.replica.sharedAt+1); at > since {
		standing.ReplayedSteps = at - since
	}
	if standing.Trainer != nil {
		standing.WordStep, standing.Exact = h.wordStep(standing.Trainer.Stage), h.replica.isExact()
	}
	if h.advice.GetStalled() {
		standing.Spans, standing.Results = h.spans(), h.results()
	}
	for _, s := range h.saved {
		standing.Saved = append(standing.Saved, s.shown)
		standing.SnapshotVotes = standing.SnapshotVotes || h.replica.votesBy(s.shown, standing.Trainer)
		if at := standing.Trainer; h.follows(at) && s.Stage == at.Stage && s.Step+1 >= at.Step {
			standing.Follows = true
		}
		dissents := h.replica.dissentsBy(s.shown, standing.Trainer) || (standing.Trainer != nil && s.isPastRounding && s.Step > h.replica.checkedAt && h.differsUntraced(s))
		if s.loads == h.replica.loads && dissents && h.mayArriveFrom(s.Step) {
			standing.Dissents, standing.DissentsFrom = true, cmp.Or(s.contradictedBy, standing.DissentsFrom)
			h.replica.dissentsIn = cmp.Or(h.replica.dissentsIn, max(s.Step, h.advice.GetGoal().GetStep())+1)
		}
	}
	standing.PassedOver, standing.KnowsArchive = h.patience.PassedOver, h.knowsArchive
	if s := h.fetching; s != nil {
		standing.Fetching, standing.FetchedBytes = s.Snapshot, uint64(s.HeldBytes())
	}
	return standing
}

// spans says which states of its stage this disk can make.
func (h *Holder) spans() (spans []*pb.Span) {
	goal := h.advice.Goal
	passes := func(step uint64) bool {
		r := h.receiptOf(goal.Stage, step)
		return r != nil && r.Rollback() == nil && (r.Aborted != "" || h.member.Find(step, r.Digest) != nil)
	}
	for _, s := range h.saved {
		if s.Stage == goal.Stage && checkpoint.IsVouched(s.shown) && !h.advice.Dispute.Voids(s.shown) && !h.hasGivenWay(s.Snapshot) {
			spans = append(spans, checkpoint.Rollbacks(h.advice.Rollbacks).Span(s.Snapshot, passes))
		}
	}
	return spans
}

// results lists the latest that it has. Those of an earlier life have no receipts to tell by, and are taken for its present stage's.
func (h *Holder) results() (held []*pb.Position) {
	for _, step := range h.member.HeldSteps() {
		if o := h.member.Outcome(step); o == nil {
			held = append(held, &pb.Position{Stage: h.advice.Goal.Stage, Step: step})
		} else if h.member.Find(step, o.Receipt.Digest) != nil {
			held = append(held, &pb.Position{Stage: o.Receipt.Stage, Step: step})
		}
	}
	for _, c := range slices.Concat(h.replay.results, h.replay.replayed) {
		if c.Result() != nil {
			held = append(held, &pb.Position{Stage: c.Receipt.Stage, Step: c.Receipt.Step})
		}
	}
	latestFirst := func(a, b *pb.Position) int { return cmp.Or(cmp.Compare(b.Step, a.Step), cmp.Compare(a.Stage, b.Stage)) }
	slices.SortFunc(held, latestFirst)
	held = slices.CompactFunc(held, func(a, b *pb.Position) bool { return latestFirst(a, b) == 0 })
	return held[:min(len(held), checkpoint.MostResultsTold)]
}

// NoteReading says whether the peer is still reading the results of an earlier life. Until it has, it cannot say that it lacks one.
func (h *Holder) NoteReading(reading bool) {
	h.reading = reading
	h.member.NoteReading(reading)
}

// NoteTime comes before Heed, which can then tell whether its order may have waited through a sleep.
func (h *Holder) NoteTime(now time.Time) {
	if !h.ranAt.IsZero() && now.Sub(h.ranAt) > sleepTakes {
		h.wokeAt = now
	}
	h.ranAt = now
}

// Heed takes what an order says of the state, and reports whether it had advice.
// It must come before the member follows the order's schedule.
func (h *Holder) Heed(order *pb.Order) bool {
	if s := order.Schedule; s != nil {
		followed := h.member.Schedule()
		if stage, ok := h.madeIn[s.Step]; ok && stage != s.Stage && (followed == nil || s.Plan >= followed.Plan) {
			h.member.Withdraw(s.Step)
			delete(h.madeIn, s.Step)
		}
		maps.DeleteFunc(h.madeIn, func(step uint64, _ uint32) bool { return step+1 < s.Step })
	}
	if h.unsure = order.Stay == nil; !h.unsure {
		h.stay, h.unarchived = *order.Stay, order.Unarchived
	}
	advice := order.Advice
	if advice.GetGoal() == nil {
		return false
	}
	h.advice, h.knowsArchive = advice, h.knowsArchive || len(advice.Archives) > 0
	h.adoptAgreement()
	h.member.KeepAfter(h.keepAfter(advice.SafeStep))
	h.dropReplayed(advice.SafeStep)
	h.member.KeepAtMost(advice.MostResults)
	h.drop(func(s *Snapshot) bool {
		isIt := func(named *pb.Snapshot) bool { return checkpoint.Same(named, s.Snapshot) }
		if s != h.replica.opening && slices.ContainsFunc(advice.Undone, isIt) {
			h.host.SetUndoneAside(s.File)
			return true
		}
		isFresh := h.wokeAt.IsZero() || h.ranAt.Sub(h.wokeAt) > wakingTakes // or those that made it spare may be gone
		return isFresh && s != h.replica.opening && slices.ContainsFunc(advice.Spare, isIt)
	})
	return true
}

// Part says whether the peer, which is leaving, is willing to stay for as long as an archive needs its snapshots.
func (h *Holder) Part(willing bool) { h.parting = willing }

// IsParting reports whether it is willing, and has not been let go.
func (h *Holder) IsParting() bool { return h.parting && h.stay && len(h.saved) > 0 }

// Lingers reports whether a peer that was stopped so long ago should not part yet. An archive may have just come back.
func (h *Holder) Lingers(since time.Duration) bool {
	return !h.stay && len(h.saved) > 0 && (since < archiveIsHeardIn || (h.unsure && since < 3*archiveIsHeardIn))
}

// IsUnarchived reports whether the peer has a state, and no archive can take it.
func (h *Holder) IsUnarchived() bool { return h.unarchived && len(h.saved) > 0 }

// Archives lists those that a peer should dial if it parts or is behind NAT, as they may be unable to dial it.
func (h *Holder) Archives() (ids []uint64) {
	for _, archive := range h.advice.GetArchives() {
		ids = append(ids, archive.Holder.GetId())
	}
	return ids
}

// ArchivedBytes changes while an archive takes a state, from whichever peer.
func (h *Holder) ArchivedBytes() (sum uint64) {
	for _, archive := range h.advice.GetArchives() {
		sum += archive.FetchedBytes
	}
	return sum
}

// SaveMayWait reports whether a keeper needs a step's state only if the run rests or ends there.
func (h *Holder) SaveMayWait(step uint64) bool { return checkpoint.SaveMayWait(step, h.advice) }

// NoteTrainer takes a trainer's word for the state that it has, which is nil if it has none.
func (h *Holder) NoteTrainer(at *pb.Position) {
	h.Use()
	h.replica.opening, h.replica.named = nil, true
	if h.trainer == nil || at == nil || h.trainer.Step != at.Step || h.trainer.Stage != at.Stage {
		h.stuck = false
	}
	if h.trainer != nil && at != nil && h.trainer.Stage != at.Stage {
		h.movedAfter = at.Step
	}
	h.trainer = at
}

// Bind comes before the hand-in of a gradient that was computed on a state, and sees that no other stage can count it.
// It reports false if the peer is in another stage already, or the state has no vote in a tie.
// The sketch is of that state, and may be nil.
func (h *Holder) Bind(at *pb.Position, sketch *pb.Sketch) bool {
	h.NoteTrainer(at)
	h.review()
	h.replica.sketch, h.replica.sketchedAt = sketch, at
	h.idleSince = nil
	step := at.Step + 1
	if s := h.member.Schedule(); s.Step == step && (s.Stage != at.Stage || !h.mayVote()) {
		return false
	}
	if _, bound := h.madeIn[step]; !bound {
		h.madeIn[step] = at.Stage
	}
	return true
}

// BindStage is Bind for a trainer that has no state.
func (h *Holder) BindStage(step uint64, stage uint32) bool {
	if s := h.member.Schedule(); s.Step == step && s.Stage != stage {
		return false
	}
	if _, bound := h.madeIn[step]; !bound {
		h.madeIn[step] = stage
	}
	return true
}

// IsStale reports whether a hand-in that was computed on this state has been refused or withdrawn.
func (h *Holder) IsStale(at *pb.Position) bool {
	s := h.member.Schedule()
	_, stands := h.madeIn[at.Step+1]
	return s.Step == at.Step+1 && (!stands || s.Stage != at.Stage)
}
