package holder

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// The conductor prices a way by its bytes, so a replay must not spend round trips on each step.
const (
	receiptsAtOnce = checkpoint.SaveEvery
	// Small results are fetched side by side, until they are as much as one request for a large one brings.
	chunksAtOnce, mostAtOnce = 32, 8
	// The whole stage is asked for a result before its fetch counts as stuck, since no step waits for a peer that is.
	askAroundAfter = member.StuckAfter / 2
	// Before one replica's word is loaded, those who do not answer are asked this long for the result that would check it.
	lastTryTakes = giveUpAfter - member.StuckAfter
)

// A replay is what has been gathered of the steps that a trainer has missed.
type replay struct {
	receipts  []*pb.Receipt // the last that were read from the ledger
	results   []*member.Copy
	replayed  []*member.Copy // kept, as any other results are, until a safe snapshot contains them
	next      *member.Copy   // the one that the trainer waits for
	askAround bool           // for it, as its fetch has stalled
	heldBytes int64          // of it, when it was last asked for
	hopeful   bool           // somebody may yet give it, or has not been asked since a state was fetched instead
	giver     uint64         // of that state, which is on offer no longer while it is away
	soughtFor time.Duration  // in vain, however many states were fetched in between
	soughtAt  time.Time
}

func (h *Holder) replayStep(now time.Time, at *pb.Position) (Leg, error) {
	from := at.Step - 1
	at.Step = checkpoint.Rollbacks(h.advice.Rollbacks).Next(from)
	receipt := h.receiptOf(at.Stage, at.Step)
	switch {
	case receipt == nil:
		return Leg{Move: Read, At: at, UpTo: min(max(at.Step, h.advice.Goal.Step), at.Step+receiptsAtOnce-1)}, nil
	case receipt.Rollback() != nil && receipt.Rollback().ToStep != from:
		return Leg{}, nil // the advice is older than the receipt, and the next will say that this state leads nowhere
	case receipt.Aborted != "":
		return Leg{Move: Apply, Receipt: receipt, Save: h.isUnexported(receipt)}, nil
	case len(receipt.Digest) != len(vector.Digest{}):
		return Leg{}, h.lost(at.Step)
	}
	if result := h.member.Find(at.Step, receipt.Digest); result != nil {
		h.replica.replaying = at.Step
		h.fetchAhead(now, h.following(receipt))
		return Leg{Move: Apply, Receipt: receipt, Result: result, Save: h.isUnexported(receipt)}, nil
	}
	return h.fetchResult(now, receipt)
}

// fetchResult goes on with the result that the trainer needs next, and with those that may come beside it.
func (h *Holder) fetchResult(now time.Time, receipt *pb.Receipt) (Leg, error) {
	r, window := &h.replay, h.window(receipt)
	r.results = slices.DeleteFunc(r.results, func(c *member.Copy) bool {
		if slices.ContainsFunc(window, func(wanted *pb.Receipt) bool { return isResultOf(c, wanted) }) {
			return false
		}
		r.replayed = append(r.replayed, c)
		return true
	})
	h.dropReplayed(h.advice.SafeStep)
	next, err := h.copyOf(receipt)
	if err != nil {
		h.dropReplayed(h.keptElsewhere()) // the next try needs their room more
		return Leg{}, fmt.Errorf("%w (%w)", ErrNoRoom, err)
	}
	if next != r.next {
		r.next, r.askAround, r.soughtFor = next, false, 0
	}
	if r.soughtFor += min(now.Sub(r.soughtAt), time.Second); next.HeldBytes() != r.heldBytes {
		r.soughtFor = 0
	}
	r.soughtAt = now
	holders := h.holdersOf(receipt)
	// Each newer state renews the wait. For a peer that is heard but never reached, or a file that stays unreadable, that must end.
	isPatient := r.soughtFor < 2*lastTryTakes
	isAwaited := func(id uint64) bool { return (isPatient && h.isAround(id)) || h.isOnlyWitness(id, receipt) }
	if r.askAround {
		next.AskFirst(func(id uint64) bool { return isAwaited(id) || (isPatient && h.isStray(id)) })
	}
	leg, stalled := h.fetch(now, next, holders)
	mayGive := func(id uint64) bool { return isAwaited(id) && !next.IsLackedBy(id) }
	r.hopeful = stalled < lastTryTakes && (slices.ContainsFunc(holders, mayGive) || (isPatient && h.member.MayReread(receipt)))
	// The step is passed over if there is a snapshot that contains it. Only a chunk ends that, not a pause in asking.
	held := next.HeldBytes()
	h.stuck, r.heldBytes = stalled > member.StuckAfter || (h.stuck && held == r.heldBytes), held
	if r.askAround = r.askAround || h.stuck || stalled > askAroundAfter; stalled > giveUpAfter {
		return leg, h.lost(receipt.Step)
	}
	for _, later := range window[1:] {
		leg.Asked = append(leg.Asked, h.fetchAhead(now, later)...)
	}
	return leg, nil
}

// isAround reports whether another peer is heard, or has given a state that is on offer and still has its seat.
func (h *Holder) isAround(id uint64) bool {
	holds := func(source *pb.Source) bool {
		return slices.ContainsFunc(source.Holders, func(holder *pb.Source_Holder) bool { return holder.Id == id })
	}
	isGiver := slices.ContainsFunc(h.advice.Sources, func(source *pb.Source) bool { return source.Snapshot.GetGivenBy() == id })
	s := h.member.Schedule()
	isSeated := s != nil && slices.ContainsFunc(s.Listed(), func(seat *pb.Seat) bool {
		return seat.Id == id && (isGiver || seat.Drop.GetReason() != pb.Drop_REASON_SILENT)
	})
	return id != h.member.ID() && (isSeated || slices.Contains(h.Archives(), id) || slices.ContainsFunc(h.advice.Sources, holds))
}

// isStray reports whether the conductor hears a peer of another stage, which may have the result that is needed next.
func (h *Holder) isStray(id uint64) bool {
	return slices.ContainsFunc(h.advice.Strays, func(stray *pb.Source_Holder) bool { return stray.Id == id })
}

// isOnlyWitness reports whether another peer gave the state that was fetched instead, or took a step alone.
// It is waited for even if it is neither heard nor seated, but not while others go on: each of their states would renew the wait.
func (h *Holder) isOnlyWitness(id uint64, receipt *pb.Receipt) bool {
	isAnothers := func(s *pb.Source) bool { return s.Snapshot.GetGivenBy() != id && s.Snapshot.GetStep() >= receipt.Step }
	return id != h.member.ID() && (id == h.replay.giver || (id == receipt.LoneVoter && !slices.ContainsFunc(h.advice.Sources, isAnothers)))
}

// mayYetReplay reports whether the result that a stuck trainer waits for may still come. Its holders may only have been away.
func (h *Holder) mayYetReplay(at *pb.Position) bool {
	r := &h.replay
	return at != nil && r.hopeful && r.next != nil && r.next.Receipt.Step == checkpoint.Rollbacks(h.advice.Rollbacks).Next(at.Step)
}

// mayArriveFrom reports whether the trainer is near its goal, or others still give it the results after a step.
// A tie with a replica that cannot arrive would never end.
func (h *Holder) mayArriveFrom(step uint64) bool {
	isGiven := func(c *member.Copy) bool { return c.Receipt.Step > step && c.HeldBytes() > 0 }
	return h.trainer.GetStep()+checkpoint.SaveEvery > h.advice.GetGoal().GetStep() ||
		slices.ContainsFunc(h.replay.results, isGiven) || slices.ContainsFunc(h.replay.replayed, isGiven)
}

// keptElsewhere is the last step that an archive has, or a snapshot on offer. A later result may be the last copy.
func (h *Holder) keptElsewhere() uint64 {
	step := h.advice.SafeStep
	for _, archive := range h.advice.Archives {
		step = max(step, archive.Step)
	}
	for _, source := range h.advice.Sources {
		step = max(step, source.Snapshot.GetStep())
	}
	return step
}

// dropReplayed removes the results that the replay has passed, up to a step, and any that never were whole.
func (h *Holder) dropReplayed(upTo uint64) {
	h.replay.replayed = slices.DeleteFunc(h.replay.replayed, func(c *member.Copy) bool {
		if c.Receipt.Step > upTo && (c.Result() != nil || h.member.MayReread(c.Receipt)) {
			return false
		}
		h.member.DropCopy(c)
		return true
	})
}

// fetchAhead keeps the link busy with a result that the trainer will need later, and returns whom it asks.
// The receipt may be nil.
func (h *Holder) fetchAhead(now time.Time, later *pb.Receipt) []uint64 {
	if h.stuck || len(later.GetDigest()) != len(vector.Digest{}) || h.member.Find(later.Step, later.Digest) != nil {
		return nil
	}
	c, err := h.copyOf(later)
	if err != nil {
		return nil // it fails in its turn
	}
	leg, _ := h.fetch(now, c, h.holdersOf(later))
	return leg.Asked
}

// following returns the receipt to replay after one, if it is at hand.
func (h *Holder) following(r *pb.Receipt) *pb.Receipt {
	return h.receiptOf(r.Stage, checkpoint.Rollbacks(h.advice.Rollbacks).Next(r.Step))
}

// window returns a receipt, and those after it whose results are fetched at the same time.
func (h *Holder) window(first *pb.Receipt) []*pb.Receipt {
	size := min(mostAtOnce, 1+(chunksAtOnce-1)/allreduce.LayoutOf(first, h.chunkValues).Chunks())
	window := []*pb.Receipt{first}
	for r := first; len(window) < size; {
		if r = h.following(r); r == nil {
			break
		}
		if len(r.Digest) == len(vector.Digest{}) {
			window = append(window, r)
		}
	}
	return window
}

// copyOf returns the copy into which a result is fetched.
func (h *Holder) copyOf(receipt *pb.Receipt) (*member.Copy, error) {
	if i := slices.IndexFunc(h.replay.results, func(c *member.Copy) bool { return isResultOf(c, receipt) }); i >= 0 {
		return h.replay.results[i], nil
	}
	layout := allreduce.LayoutOf(receipt, h.chunkValues)
	file, err := h.host.NewResult(receipt.Step, layout)
	if err != nil {
		return nil, err
	}
	c := h.member.AddCopy(receipt.Step, vector.Digest(receipt.Digest), file, layout, vector.NewFingerprint(layout), nil)
	c.IsReplayed, c.Receipt.Stage, h.replay.results = true, receipt.Stage, append(h.replay.results, c)
	return c, nil
}

func isResultOf(c *member.Copy, receipt *pb.Receipt) bool {
	return c.Receipt.Step == receipt.Step && bytes.Equal(c.Receipt.Digest, receipt.Digest)
}

// isUnexported reports whether a step is the last of the stage or of an archive, and nobody offers that archive its state.
// The run may end with it. Its keepers may be gone, or too few to vouch for each other, and an aborted step has none.
// But in a tie, those of one side must not vouch for each other before the other side has saved.
func (h *Holder) isUnexported(r *pb.Receipt) bool {
	isLast := func(archive *pb.ArchiveCopy) bool { return r.Step == h.advice.Goal.Step || r.Step == archive.Step }
	return len(r.Tie) == 0 && slices.ContainsFunc(h.advice.Archives, isLast) &&
		!slices.ContainsFunc(h.advice.Sources, func(source *pb.Source) bool { return source.Snapshot.GetStep() >= r.Step })
}

// holdersOf lists whom to ask for a result. The receipt's members may all be dead, and each that is asked holds some
// chunks up. So beside an archive that has it, only those are asked whom the conductor now hears.
func (h *Holder) holdersOf(receipt *pb.Receipt) (ids []uint64) {
	for _, archive := range h.advice.Archives {
		if archive.Step >= receipt.Step || h.replay.askAround { // damage may have left a gap before the result
			ids = append(ids, archive.Holder.GetId())
		}
	}
	if h.replay.askAround {
		ids = append(ids, h.member.PossibleHolders(receipt)...)
		for _, stray := range h.advice.Strays {
			if !slices.Contains(ids, stray.Id) && stray.Id != h.member.ID() {
				ids = append(ids, stray.Id)
			}
		}
		return ids
	}
	members := h.member.Holders(receipt)
	if len(ids) == 0 {
		return members
	}
	for _, source := range h.advice.Sources {
		for _, heard := range source.Holders {
			if slices.Contains(members, heard.Id) {
				ids = append(ids, heard.Id)
			}
		}
	}
	return ids
}

// Learn takes the receipts that a Read has found. Those of the last Read stay, for the snapshots that are still being saved.
func (h *Holder) Learn(receipts ...*pb.Receipt) {
	all := append(h.replay.receipts, receipts...)
	h.replay.receipts = all[max(0, len(all)-2*receiptsAtOnce):]
}

// receiptOf returns a step's receipt, if it is at hand.
func (h *Holder) receiptOf(stage uint32, step uint64) *pb.Receipt {
	if o := h.member.Outcome(step); o != nil && o.Receipt.Stage == stage {
		return o.Receipt
	}
	if i := slices.IndexFunc(h.replay.receipts, func(r *pb.Receipt) bool { return r.Stage == stage && r.Step == step }); i >= 0 {
		return h.replay.receipts[i]
	}
	return nil
}

// Miss says that the ledger no longer has the first receipt that a Read asked for. It fails if no other way was found since.
func (h *Holder) Miss(step uint64) error {
	h.replay.hopeful = false
	if h.stuck {
		return h.lost(step)
	}
	h.stuck = true
	return nil
}

func (h *Holder) lost(step uint64) error {
	return fmt.Errorf("no peer that answers has the result of step %d, or a state that contains it and is vouched for; bring back the "+
		"stage's peers with their disks, or have the organiser see `swarmweave status` and give the lost steps up, and ask again", step)
}
