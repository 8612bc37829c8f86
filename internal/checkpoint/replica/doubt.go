package replica

import (
	"math"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A replica in doubt computes nothing. Only a replay, or a checkpoint that anybody may load, ends that.

func (r *Replica) isInDoubt() bool { return r.duty.owed.why == wrong }

// awaitsReplay reports whether its state is about to be given up, so that nothing of it should be saved or shown.
func (r *Replica) awaitsReplay() bool { return r.isInDoubt() && !r.isStranded() }

// isStranded is also true once the trainer has gone, as it has finished or its peer is leaving. Its save may be the sound one, and a third key's bear it out.
func (r *Replica) isStranded() bool {
	return r.duty.isStranded || r.isInDoubt() && (r.journey.isFinished || r.willing && !r.trainer.Last)
}

// strand has a replica that cannot replay follow and save the steps again. Another's save may bear it out, or the organiser accept it.
func (r *Replica) strand() {
	r.duty.isStranded, r.duty.owed = true, errand{wrong, 0, math.MaxUint64}
}

// A watch is a replica's part beside a stage's only member, whose state nobody else checks.
type watch struct {
	// idleFor counts the steps, up to idleAt, after which the trainer has been current since its last hand-in.
	idleFor int
	idleAt  uint64
}

func (w *watch) noteCurrent(step uint64) {
	if step != w.idleAt {
		w.idleFor, w.idleAt = w.idleFor+1, step
	}
}

// isAnothersAlone reports whether a step, whose receipt may be nil, has committed on one other replica's word.
func (r *Replica) isAnothersAlone(receipt *pb.Receipt) bool {
	return receipt.GetSketch() != nil && len(receipt.Members) == 1 && receipt.Totals().Members == 1 && receipt.Members[0].Id != r.member.ID()
}

// reviewLoneMember holds the trainer's last states against those on which the next steps were computed.
func (r *Replica) reviewLoneMember(step uint64) {
	for _, at := range []uint64{max(step, 1) - 1, step} {
		if next, own := r.shelf.Receipt(at+1), r.lineage.sketches[at]; own != nil && len(next.GetMembers()) > 0 {
			r.lineage.dissents = r.isAnothersAlone(next) && differ(own, next.Sketch)
		}
	}
}

// testify has a volunteer's replica vote until its hand-in does.
func (r *Replica) testify(standing *pb.Standing) {
	step, isLive := r.live()
	if !isLive || r.isInDoubt() || r.sleeps {
		return
	}
	if _, hasHandedIn := r.madeIn[step+1]; standing.Trainer == r.trainer.At && (!hasHandedIn || r.member.HasRefused(step+1)) {
		standing.Sketch = r.trainer.Sketch
	}
	if last := r.shelf.Receipt(r.goal().GetStep()); !standing.Unattended && !standing.Stuck && !r.trainer.Last {
		standing.Follows = r.isAnothersAlone(last) && r.watch.idleFor > 1 && step+1 >= last.Step && r.lineage.sketches[step] != nil
		standing.Dissents = r.lineage.dissents
	}
}
