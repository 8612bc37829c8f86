package holder

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// First weights count as lost once nobody has offered them for this long. It only saves work: the ledger lets no
// others take their place after anything has been computed on them.
const lostAfter = 5 * time.Second

// ErrNoFirst comes with the request that would show if the ledger still names those weights.
var ErrNoFirst = errors.New("no peer that answers has the first weights")

// An origin is what a peer knows of the first weights of one stage.
type origin struct {
	*pb.FirstWeightsReply // nil until the ledger has been asked
	stage                 uint32
	heardAt               uint64    // the stage's last step, when it last was
	missedSince           time.Time // since when nobody has offered them
	lost                  bool      // for long enough, and the trainer has found no other way since
	tried                 bool      // the trainer has made weights in their absence, which were others
}

func (o *origin) found() { o.missedSince, o.lost, o.tried = time.Time{}, false, false }

// mayPrecede reports whether other first weights may have been named between the ledger's last answer and a step.
func (o *origin) mayPrecede(step uint64) bool {
	return o.FirstWeightsReply == nil || (!o.Unrecorded && !o.First.GetFixed() && o.heardAt < step)
}

// StartOf is the history by which a trainer names first weights.
func StartOf(first *pb.Snapshot) uint64 {
	var digest vector.Digest
	copy(digest[:], first.GetDigest())
	return digest.Short()
}

// NoteStart takes the history that a trainer names. At step 0 it says which first weights the trainer has.
func (h *Holder) NoteStart(history uint64) { h.trainerStart = history }

// LearnFirst takes the ledger's answer to a request.
func (h *Holder) LearnFirst(request *pb.FirstWeightsRequest, reply *pb.FirstWeightsReply) {
	o := h.originOf(request.Stage)
	if o.GetFirst().GetFixed() && !reply.First.GetFixed() {
		return // it has been overtaken
	}
	if checkpoint.Same(o.GetFirst().GetSnapshot(), reply.First.GetSnapshot()) {
		o.tried = o.tried || request.Offer != nil
	} else {
		o.found()
	}
	o.FirstWeightsReply, o.heardAt = reply, h.advice.GetGoal().GetStep()
}

func (h *Holder) originOf(stage uint32) *origin {
	if h.origins[stage] == nil {
		h.origins[stage] = &origin{stage: stage}
	}
	return h.origins[stage]
}

// goalOrigin is that of the stage that the peer is heading for.
func (h *Holder) goalOrigin() *origin { return h.originOf(h.advice.GetGoal().GetStage()) }

// Offer is the request that proposes a snapshot of step 0, once it is on disk. Add it only if Begins says so then.
func (h *Holder) Offer(made *pb.Snapshot) *pb.FirstWeightsRequest {
	request := &pb.FirstWeightsRequest{Stage: made.Stage, Offer: made}
	if o := h.originOf(made.Stage); !o.missedSince.IsZero() {
		request.Lost = o.GetFirst().GetSnapshot()
	}
	return request
}

// Begins reports whether a stage starts from a snapshot of step 0.
func (h *Holder) Begins(made *pb.Snapshot) bool {
	o := h.originOf(made.Stage)
	return o.GetUnrecorded() || checkpoint.Same(made, o.GetFirst().GetSnapshot())
}

// mayBeFirst reports whether a stage may start from a snapshot. Until first weights are fixed, what this peer has
// heard of them may be out of date.
func (h *Holder) mayBeFirst(s *pb.Snapshot) bool {
	o := h.originOf(s.Stage)
	return s.Step == 0 && !o.GetUnrecorded() && (!o.GetFirst().GetFixed() || h.Begins(s))
}

// hasGivenWay reports whether a snapshot is of step 0, and the ledger has fixed other weights.
func (h *Holder) hasGivenWay(s *pb.Snapshot) bool {
	return s.Step == 0 && h.originOf(s.Stage).GetFirst().GetFixed() && !h.Begins(s)
}

// isOutdated reports whether a trainer is at step 0 with other weights than the stage's first.
func (h *Holder) isOutdated(at *pb.Position, start uint64) bool {
	if at == nil || at.Step > 0 {
		return false
	}
	o := h.originOf(at.Stage)
	return !o.GetUnrecorded() && (o.GetFirst() == nil || start != StartOf(o.First.Snapshot))
}

// begin is the next leg of a way that starts at step 0, or false if that is like any other way's.
func (h *Holder) begin(now time.Time, way checkpoint.Way, goal *pb.Position) (Leg, bool, error) {
	o := h.originOf(goal.Stage)
	ask := Leg{Move: Ask, Request: &pb.FirstWeightsRequest{Stage: goal.Stage}}
	initialise := Leg{Move: Initialise, At: &pb.Position{Stage: goal.Stage}, Save: !o.GetUnrecorded(), FromOrganiser: o.GetFromOrganiser()}
	switch {
	case o.FirstWeightsReply == nil:
		return ask, true, nil
	case o.Unrecorded:
		return initialise, way.Start == checkpoint.Scratch, nil
	case o.First == nil:
		return initialise, true, nil
	case way.Start != checkpoint.Scratch:
		o.found()
		ask.Request.Fix = o.First.Snapshot
		return ask, way.Start == checkpoint.Trainer && goal.Step > 0 && !o.First.Fixed, nil // before a result is applied to them
	case o.missedSince.IsZero():
		o.missedSince = now
		return ask, true, nil
	case now.Sub(o.missedSince) < lostAfter:
		return ask, true, nil
	case !o.tried:
		o.lost = o.First.Fixed
		return initialise, true, nil // even if they are fixed: the same file or seed may give the same bytes
	}
	return Leg{Request: ask.Request}, true, fmt.Errorf("%w of stage %d, which %s made, or a later state; "+
		"bring back the stage's peers with their disks, and ask again. If they are gone for good, the organiser must revoke "+
		"all who have handed in, or create a new run if a step has committed", ErrNoFirst, goal.Stage, o.First.Author)
}

// A Clearance says whether a trainer may compute on its state.
type Clearance struct {
	// Outdated means that it may not: the peer's stage starts from other weights.
	Outdated bool
	// Request is to be put to the ledger first, if it is not nil. Call LearnFirst, and ask again.
	Request *pb.FirstWeightsRequest
}

// Clear comes before anything is computed on a state, by a trainer that has waited so long. The peer must
// have a schedule.
//
// That fixes first weights, which are irreplaceable from then on. So they are first given until the deadline to
// reach as many disks as any safe state.
func (h *Holder) Clear(at *pb.Position, start uint64, waited time.Duration) Clearance {
	o := h.originOf(at.Stage)
	request := &pb.FirstWeightsRequest{Stage: at.Stage}
	switch {
	case at.Step > 0 || o.GetUnrecorded():
		return Clearance{}
	case o.FirstWeightsReply == nil:
		return Clearance{Request: request}
	case h.isOutdated(at, start) || h.member.Schedule().Stage != at.Stage:
		return Clearance{Outdated: true}
	case o.First.Fixed:
		return Clearance{}
	case h.isSafe(o.First.Snapshot) || waited > time.Duration(o.DeadlineMs)*time.Millisecond:
		request.Fix = o.First.Snapshot
	}
	return Clearance{Request: request}
}

// isSafe reports whether enough of the stage's members hold its first weights. An archive is one more disk.
func (h *Holder) isSafe(first *pb.Snapshot) bool {
	disks := h.member.Schedule().CountMembers() + min(1, len(h.advice.GetArchives()))
	return slices.ContainsFunc(h.advice.GetSources(), func(source *pb.Source) bool {
		return checkpoint.Same(source.Snapshot, first) && len(source.Holders) >= min(checkpoint.SafeCopies, disks)
	})
}
