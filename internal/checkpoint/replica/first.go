package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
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
	*pb.FirstWeightsReply           // nil until the ledger has been asked
	missedSince           time.Time // since when nobody has offered them
	lost                  bool      // for long enough, and the trainer has found no other way since
	tried                 bool      // the trainer has made weights in their absence, which were others
	offered               bool      // the ledger has been offered this trainer's
}

func (o *origin) found() { o.missedSince, o.lost, o.tried = time.Time{}, false, false }

// mayGiveWay reports whether the ledger would take an archive's first weights in place of those that it names.
func (o *origin) mayGiveWay() bool { return !o.First.Fixed && !o.InUse && !o.offered }

// StartOf is the history by which a trainer names first weights.
func StartOf(first *pb.Snapshot) uint64 {
	var digest vector.Digest
	copy(digest[:], first.GetDigest())
	return digest.Short()
}

// LearnFirst takes the ledger's answer to a request.
func (r *Replica) LearnFirst(request *pb.FirstWeightsRequest, reply *pb.FirstWeightsReply) {
	o := r.originOf(request.Stage)
	if o.GetFirst().GetFixed() && !reply.First.GetFixed() {
		return // it has been overtaken
	}
	if checkpoint.Same(o.GetFirst().GetSnapshot(), reply.First.GetSnapshot()) {
		o.tried = o.tried || request.Offer != nil
	} else {
		o.found()
	}
	o.FirstWeightsReply, o.offered = reply, o.offered || request.Offer != nil
}

func (r *Replica) originOf(stage uint32) *origin {
	if r.origins[stage] == nil {
		r.origins[stage] = &origin{}
	}
	return r.origins[stage]
}

// goalOrigin is that of the stage that the peer is heading for.
func (r *Replica) goalOrigin() *origin { return r.originOf(r.goal().GetStage()) }

// Offer is the request that proposes a snapshot of step 0, once it is on disk. Call AddSaved only if Begins says so then.
func (r *Replica) Offer(made *pb.Snapshot) *pb.FirstWeightsRequest {
	request := &pb.FirstWeightsRequest{Stage: made.Stage, Offer: made}
	if o := r.originOf(made.Stage); !o.missedSince.IsZero() {
		request.Lost = o.GetFirst().GetSnapshot()
	}
	return request
}

// Resignation is the request of a peer that has fixed first weights, and leaves before a step has committed, or nil.
func (r *Replica) Resignation() *pb.FirstWeightsRequest {
	last := r.shelf.Receipt(r.goal().GetStep())
	if !r.goalOrigin().GetFirst().GetFixed() || r.isArchive || last.Aborts() < r.goal().GetStep() {
		return nil
	}
	return &pb.FirstWeightsRequest{Stage: r.goal().GetStage(), Resigns: true}
}

// Begins reports whether a stage starts from a snapshot of step 0.
func (r *Replica) Begins(made *pb.Snapshot) bool {
	o := r.originOf(made.GetStage())
	return o.GetUnrecorded() || checkpoint.Same(made, o.GetFirst().GetSnapshot())
}

// hasGivenWay reports whether a snapshot is of step 0, and the ledger names other weights.
func (r *Replica) hasGivenWay(s *pb.Snapshot) bool { return s.GetStep() == 0 && !r.Begins(s) }

// isOutdated reports whether a trainer is at step 0 with other weights than the stage's first.
func (r *Replica) isOutdated(at *pb.Position, start uint64) bool {
	if at == nil || at.Step > 0 {
		return false
	}
	o := r.originOf(at.Stage)
	return !o.GetUnrecorded() && (o.GetFirst() == nil || start != StartOf(o.First.Snapshot))
}

func (r *Replica) askAboutFirst() Leg {
	return Leg{Move: Ask, Request: &pb.FirstWeightsRequest{Stage: r.goal().Stage}}
}

func (r *Replica) initialise() Leg {
	o := r.goalOrigin()
	return Leg{Move: Initialise, At: &pb.Position{Stage: r.goal().Stage}, Save: !o.Unrecorded, FromOrganiser: o.FromOrganiser}
}

// begin is the next leg of a way that starts at step 0, or false if that is like any other way's.
func (r *Replica) begin(now time.Time, w way) (Leg, bool, error) {
	o, goal, ask, initialise := r.goalOrigin(), r.goal(), r.askAboutFirst(), r.initialise()
	switch {
	case o.Unrecorded:
		return Leg{}, false, nil
	case o.First == nil, r.isArchive && o.mayGiveWay():
		return initialise, true, nil
	case w.start != scratch:
		o.found()
		ask.Request.Fix = o.First.Snapshot
		return ask, w.start == held && goal.Step > 0 && !o.First.Fixed, nil // before a result is applied to them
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

// orBeginAnew has other first weights offered in place of those that are not fixed, and that their holders do not give.
func (r *Replica) orBeginAnew(now time.Time, leg Leg, err error) (Leg, error) {
	o := r.goalOrigin()
	if !errors.Is(err, shelf.ErrStuck) || o.First == nil || o.First.Fixed {
		return leg, err
	}
	o.missedSince, o.lost = now, true
	return r.initialise(), nil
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
func (r *Replica) Clear(at *pb.Position, start uint64, waited time.Duration) Clearance {
	o := r.originOf(at.Stage)
	request := &pb.FirstWeightsRequest{Stage: at.Stage}
	switch {
	case at.Step > 0 || o.GetUnrecorded():
		return Clearance{}
	case o.FirstWeightsReply == nil:
		return Clearance{Request: request}
	case r.isOutdated(at, start) || r.member.Schedule().Stage != at.Stage:
		return Clearance{Outdated: true}
	case o.First.Fixed:
		return Clearance{}
	case r.isSafe(o.First.Snapshot) || waited > time.Duration(o.DeadlineMs)*time.Millisecond:
		request.Fix = o.First.Snapshot
	}
	return Clearance{Request: request}
}

// isSafe reports whether enough of the stage's members hold its first weights. An archive is one more disk.
func (r *Replica) isSafe(first *pb.Snapshot) bool {
	const safeCopies = 3
	advice := r.shelf.Advice()
	disks := r.member.Schedule().CountMembers() + min(1, len(advice.GetArchives()))
	return slices.ContainsFunc(advice.GetCheckpoints(), func(n *pb.Named) bool {
		return checkpoint.Same(n.GetSource().GetSnapshot(), first) && len(n.Source.Holders) >= min(safeCopies, disks)
	})
}
