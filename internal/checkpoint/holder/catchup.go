package holder

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

const giveUpAfter = 20 * time.Second

// ErrNoRoom is what Next wraps when a file cannot be made. Its other errors say that nobody gives what is needed.
var ErrNoRoom = errors.New("cannot store what the trainer needs to catch up")

// A Move is what must be done next to bring a trainer to its stage.
type Move int

// The moves. The first five are the peer's, and the others are answers to the trainer.
const (
	// Wait is for the goal, or a schedule, to be known.
	Wait Move = iota
	// Fetch is under way: connect to those Asked, and post the member's letters.
	Fetch
	// Seal the Snapshot, which has arrived whole. Then Add or Postpone it, or drop its copy.
	Seal
	// Read the receipt of the step At from the ledger, and call Learn or Miss.
	Read
	// Ask the ledger the Request, and call LearnFirst.
	Ask
	// Initialise makes the state before step 1 of the stage At. Call Loaded, and Offer it once it is saved.
	Initialise
	// Load the Snapshot, if its Result passes an audit. Then call Loaded.
	Load
	// Apply the Receipt and, unless the step was aborted, the Result, if that passes an audit.
	Apply
	// Train, for the trainer has the state that its stage's open step needs.
	Train
)

// A Leg is a move, and what it needs.
type Leg struct {
	Move
	At       *pb.Position
	Snapshot *Snapshot
	Receipt  *pb.Receipt
	Result   *member.Result
	Asked    []uint64
	Request  *pb.FirstWeightsRequest
	// Save asks for the state that the trainer has after an Initialise, an Apply or a Train. FromOrganiser goes with Initialise.
	Save, FromOrganiser bool
}

// Next takes the state that a trainer has, or nil, and returns the next leg of the cheapest way to its stage.
// A fetch goes on only while Next is called.
func (h *Holder) Next(now time.Time, at *pb.Position) (Leg, error) {
	if h.advice == nil {
		return Leg{}, nil
	}
	if whole := h.fetching; whole != nil && whole.Result() != nil {
		h.fetching = nil
		return Leg{Move: Seal, Snapshot: whole}, nil
	}
	standing := h.Standing(now)
	if leg, due, err := h.refresh(now, at); due {
		return leg, err
	}
	standing.Trainer = h.replica.position(at) // another trainer may have spoken since
	if h.isOutdated(at, h.trainerStart) {
		standing.Trainer = nil
	}
	way, goal := checkpoint.Cheapest(standing, h.lastResort.withhold(now, h.advice)), h.advice.Goal
	if way.Start == checkpoint.Trainer {
		h.goalOrigin().found()
	}
	if way.Step == 0 {
		if leg, due, err := h.begin(now, way, goal); due {
			return leg, err
		}
	}
	if way.Start != checkpoint.Holders && way.Bytes == 0 && !h.isRefreshing() {
		h.abandonFetch()
	}
	switch s := h.member.Schedule(); {
	case way.Start == checkpoint.Holders:
		return h.fetchSnapshot(now, way.Source)
	case way.Start == checkpoint.Disk:
		saved := h.find(way.Source.Snapshot)
		return Leg{Move: Load, Snapshot: saved, Result: saved.Result()}, nil
	case way.Step < goal.Step:
		return h.replayStep(now, &pb.Position{Stage: goal.Stage, Step: way.Step + 1})
	case s != nil && s.Stage == goal.Stage && s.Step == way.Step+1 && !h.member.IsPast(s.Step):
		isSaved := slices.ContainsFunc(h.saved, func(s *Snapshot) bool { return s.Stage == goal.Stage && s.Step == way.Step })
		return Leg{Move: Train, Save: h.advice.SaveWanted && !isSaved && way.Step > 0}, nil
	}
	return Leg{}, nil
}

func (h *Holder) abandonFetch() {
	if h.fetching != nil {
		h.member.DropCopy(h.fetching.Copy)
		h.fetching = nil
	}
}

func (h *Holder) fetchSnapshot(now time.Time, source *pb.Source) (Leg, error) {
	if wanted := source.Snapshot; h.fetching == nil || !checkpoint.Same(h.fetching.Snapshot, wanted) {
		h.abandonFetch()
		file, err := h.host.NewSnapshot(wanted)
		if err != nil {
			return Leg{}, fmt.Errorf("%w (%w)", ErrNoRoom, err)
		}
		h.fetching = h.Hold(wanted, file, vector.NewFingerprint(h.layout(wanted.SizeBytes)), nil)
	}
	var holders []uint64
	relays := map[uint64]uint64{}
	for _, holder := range source.Holders {
		if holders = append(holders, holder.Id); !h.host.CanReach(holder.Id) && holder.Relay.GetId() != h.member.ID() {
			relays[holder.Id] = holder.Relay.GetId()
		}
	}
	h.member.Relay(relays)
	leg, stalled := h.fetch(now, h.fetching.Copy, holders)
	if stalled > giveUpAfter {
		return leg, errors.New("no holder of the stage's state answers, or this disk is full; check both, and ask again")
	}
	return leg, nil
}

func (h *Holder) fetch(now time.Time, wanted *member.Copy, holders []uint64) (Leg, time.Duration) {
	asked, stalled := h.member.FetchCopy(now, wanted, slices.DeleteFunc(holders, func(id uint64) bool { return !h.host.CanReach(h.member.WayTo(id)) }))
	return Leg{Move: Fetch, Asked: asked}, stalled
}

func (h *Holder) replayStep(now time.Time, at *pb.Position) (Leg, error) {
	from := at.Step - 1
	at.Step = checkpoint.Rollbacks(h.advice.Rollbacks).Next(from)
	receipt := h.receipt
	if o := h.member.Outcome(at.Step); o != nil && o.Receipt.Stage == at.Stage {
		receipt = o.Receipt
	}
	switch {
	case receipt.GetStep() != at.Step || receipt.Stage != at.Stage:
		return Leg{Move: Read, At: at}, nil
	case receipt.Rollback() != nil && receipt.Rollback().ToStep != from:
		return Leg{}, nil // the advice is older than the receipt, and the next will say that this state leads nowhere
	case receipt.Aborted != "":
		return Leg{Move: Apply, Receipt: receipt, Save: h.isUnexported(receipt)}, nil
	case len(receipt.Digest) != len(vector.Digest{}):
		return Leg{}, h.lost(at.Step)
	}
	if result := h.member.Find(at.Step, receipt.Digest); result != nil {
		h.replica.replaying = at.Step
		return Leg{Move: Apply, Receipt: receipt, Result: result, Save: h.isUnexported(receipt)}, nil
	}
	return h.fetchResult(now, receipt)
}

func (h *Holder) fetchResult(now time.Time, receipt *pb.Receipt) (Leg, error) {
	if h.replay != nil && (h.replay.Receipt.Step != receipt.Step || !bytes.Equal(h.replay.Receipt.Digest, receipt.Digest)) {
		h.member.DropCopy(h.replay)
		h.replay, h.askAround = nil, false
	}
	if h.replay == nil {
		layout := allreduce.LayoutOf(receipt, h.chunkValues)
		file, err := h.host.NewResult(receipt.Step, layout.Bytes())
		if err != nil {
			return Leg{}, fmt.Errorf("%w (%w)", ErrNoRoom, err)
		}
		h.replay = h.member.AddCopy(receipt.Step, vector.Digest(receipt.Digest), file, layout, vector.NewFingerprint(layout), nil)
	}
	leg, stalled := h.fetch(now, h.replay, h.holdersOf(receipt))
	// The step is passed over if there is a snapshot that contains it. Only a chunk ends that, not a pause in asking.
	held := h.replay.HeldBytes()
	h.stuck, h.heldBytes = stalled > member.StuckAfter || (h.stuck && held == h.heldBytes), held
	if h.askAround = h.askAround || h.stuck; stalled > giveUpAfter {
		return leg, h.lost(receipt.Step)
	}
	return leg, nil
}

// isUnexported reports whether a step is the stage's last, and nobody offers the archive its state.
// The run may end with it. Its keepers may be gone, or too few to vouch for each other, and an aborted step has none.
// But in a tie, those of one side must not vouch for each other before the other side has saved.
func (h *Holder) isUnexported(r *pb.Receipt) bool {
	return r.Step == h.advice.Goal.Step && len(h.advice.Archives) > 0 && len(r.Tie) == 0 &&
		!slices.ContainsFunc(h.advice.Sources, func(source *pb.Source) bool { return source.Snapshot.GetStep() == r.Step })
}

// holdersOf lists whom to ask for a result. The receipt's members may all be dead, and each that is asked holds some
// chunks up. So beside an archive that has it, only those are asked whom the conductor now hears.
func (h *Holder) holdersOf(receipt *pb.Receipt) (ids []uint64) {
	for _, archive := range h.advice.Archives {
		if archive.Step >= receipt.Step || h.askAround { // damage may have left a gap before the result
			ids = append(ids, archive.Holder.GetId())
		}
	}
	if h.askAround {
		return append(ids, h.member.PossibleHolders(receipt)...)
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

// Learn takes the receipt that a Read has found.
func (h *Holder) Learn(receipt *pb.Receipt) { h.receipt = receipt }

// Miss says that the ledger no longer has the receipt that a Read asked for. It fails if no other way was found since.
func (h *Holder) Miss(step uint64) error {
	if h.stuck {
		return h.lost(step)
	}
	h.stuck = true
	return nil
}

func (h *Holder) lost(step uint64) error {
	otherwise := "have the organiser run `swarmweave archive` so that the stage rolls back"
	if len(h.advice.Archives) > 0 {
		otherwise = "wait until the stage rolls back, which the organiser's `swarmweave status` counts down"
	}
	return fmt.Errorf("no peer that answers has the result of step %d, or a state that contains it and that no other replica has disputed; "+
		"bring back the stage's peers with their disks, or %s, and ask again", step, otherwise)
}
