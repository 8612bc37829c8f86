package holder

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	giveUpAfter = 20 * time.Second
	// A regular save has this many steps from the last to be written and vouched for.
	saveOverdueAfter = checkpoint.SaveEvery * 3 / 2
)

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
	// Read the receipts of the steps from At to UpTo from the ledger, all at once, and call Learn or Miss.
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
	UpTo     uint64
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
	if h.fetching != nil && h.hasGivenWay(h.fetching.Snapshot) {
		h.abandonFetch()
	}
	standing := h.Standing(now)
	if whole := h.fetching; whole != nil && whole.Result() != nil {
		h.fetching = nil
		h.patience.End()
		return Leg{Move: Seal, Snapshot: whole}, nil
	}
	if r := &h.replica; r.refusedIn > h.advice.Goal.Step && h.trainer.GetStage() == h.advice.Goal.Stage {
		return Leg{}, nil // the advice is from before a tie, and may offer the other side's state
	}
	if leg, due, err := h.refresh(now, at); due {
		return leg, err
	}
	standing.Trainer = h.replica.position(at) // another trainer may have spoken since
	if h.isOutdated(at, h.trainerStart) {
		standing.Trainer = nil
	}
	way, goal := checkpoint.Cheapest(standing, h.advice), h.advice.Goal
	if standing.Stuck && way.Start == checkpoint.Disk && way.IsCopy() && h.advice.Sketched && h.mayYetReplay(standing.Trainer) {
		standing.Stuck = false
		way = checkpoint.Cheapest(standing, h.advice)
	}
	if way.Start == checkpoint.Trainer {
		h.goalOrigin().found()
	}
	// A rollback may have to go back to the first weights, and one replica's word may be recomputed from them.
	takesWord := h.advice.Sketched && way.Start == checkpoint.Holders && !checkpoint.IsAgreed(way.Source.Snapshot)
	if o := h.goalOrigin(); (h.stuck && h.advice.Stalled && o.FirstWeightsReply == nil) || (takesWord && o.mayPrecede(min(way.Step, goal.Step))) {
		return Leg{Move: Ask, Request: &pb.FirstWeightsRequest{Stage: goal.Stage}}, nil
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
		for _, result := range h.replay.results {
			h.member.StopFetching(result)
		}
		h.replay.hopeful, h.replay.giver = true, way.Source.Snapshot.GetGivenBy()
		return h.fetchSnapshot(now, way.Source)
	case way.Start == checkpoint.Disk:
		saved := h.find(way.Source.Snapshot)
		return Leg{Move: Load, Snapshot: saved, Result: saved.Result()}, nil
	case way.Step < goal.Step:
		return h.replayStep(now, &pb.Position{Stage: goal.Stage, Step: way.Step + 1})
	case s != nil && s.Stage == goal.Stage && s.Step == way.Step+1 && !h.member.IsPast(s.Step):
		reached := &pb.Position{Stage: goal.Stage, Step: way.Step}
		h.idleSince = cmp.Or(h.idleSince, reached)
		return Leg{Move: Train, Save: h.wantsSave(reached)}, nil
	}
	return Leg{}, nil
}

// wantsSave reports whether a trainer that has reached the goal should save it.
//
// Rounding adds up, so no replica may go far from its last state that was vouched for. A snapshot is the only sketch of
// one that hands nothing in, and the shortest way for one that must recompute. In a tie, only such a vote is of use.
func (h *Holder) wantsSave(at *pb.Position) bool {
	var vouchedAt uint64
	for _, s := range h.saved {
		if s.Stage == at.Stage && s.Step == at.Step {
			return false
		} else if s.Stage == at.Stage && checkpoint.IsVouched(s.shown) && !h.advice.Dispute.Voids(s.shown) {
			vouchedAt = max(vouchedAt, s.Step)
		}
	}
	isOverdue := at.Step > vouchedAt+saveOverdueAfter || h.follows(at)
	if h.advice.Tied {
		seat, seated := h.member.Schedule().Seat(h.member.ID())
		isOverdue = seated && !h.member.Schedule().IsMember(seat)
	}
	return at.Step > 0 && (h.advice.SaveWanted || isOverdue)
}

// follows reports whether a trainer has come to a state without handing in, beside a member that nobody else checks.
func (h *Holder) follows(at *pb.Position) bool {
	if at == nil || h.idleSince == nil || h.idleSince.Step >= at.Step || !h.replica.traced {
		return false
	}
	r := h.receiptOf(at.Stage, at.Step)
	return r.GetSketched() && r.Totals().Members < 2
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
		wanted = proto.CloneOf(wanted)
		if wanted.Copied, wanted.Traced = true, false; !wanted.Compare {
			wanted.GivenBy = 0 // so a file's name says whether it must be compared
		}
		file, err := h.host.NewSnapshot(wanted)
		if err != nil {
			h.patience.PassedOver = source.Snapshot.GivenBy // the size is that key's word
			return Leg{}, fmt.Errorf("%w (%w)", ErrNoRoom, err)
		}
		h.fetching = h.Hold(wanted, file, vector.NewFingerprint(h.layout(wanted.SizeBytes)), nil)
	}
	h.patience.Look(now, source.Snapshot, uint64(h.fetching.HeldBytes()))
	var holders []uint64
	for _, holder := range source.Holders {
		if holders = append(holders, holder.Id); !h.host.CanReach(holder.Id) && holder.Relay.GetId() != h.member.ID() {
			h.member.Relay(now, holder.Id, holder.Relay.GetId())
		}
	}
	leg, stalled := h.fetch(now, h.fetching.Copy, holders)
	if stalled > giveUpAfter {
		return leg, errors.New("no holder of the stage's state answers, or this disk is full; check both, and ask again")
	}
	return leg, nil
}

func (h *Holder) fetch(now time.Time, wanted *member.Copy, holders []uint64) (Leg, time.Duration) {
	for _, id := range holders {
		h.member.Seek(now, id)
	}
	reachable := slices.DeleteFunc(slices.Clone(holders), func(id uint64) bool { return !h.host.CanReach(h.member.WayTo(id)) })
	asked, stalled := h.member.FetchCopy(now, wanted, reachable)
	return Leg{Move: Fetch, Asked: asked}, stalled
}
