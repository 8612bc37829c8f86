package replica

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A footing is what an archive's state rests on. It outlasts the archive's life, as its saves do. A volunteer has none.
type footing struct {
	*pb.Footing
	store func(*pb.Footing) error
}

// Stand gives an archive's replica the footing of its last life, which may be nil, and the way to store the next for good.
func (r *Replica) Stand(last *pb.Footing, store func(*pb.Footing) error) {
	r.footing = footing{last, store}
}

func (f *footing) moveTo(next *pb.Footing) error {
	if f.store == nil || proto.Equal(next, cmp.Or(f.Footing, &pb.Footing{})) {
		return nil
	}
	if err := f.store(next); err != nil {
		return err
	}
	f.Footing = next
	return nil
}

// unauditedStep is 0 again once that step has been given up, or lost in a restore.
func (r *Replica) unauditedStep() uint64 {
	if step := r.footing.GetUnauditedStep(); step <= r.goal().GetStep() && !r.shelf.Rollbacks().Undid(step) {
		return step
	}
	return 0
}

// restOn comes before the trainer is given a file, so that nothing is ever computed on a footing that a restart would forget.
func (r *Replica) restOn(file *shelf.Item) error {
	f, n := &r.footing, file.Named
	next := &pb.Footing{Trusted: f.GetTrusted(), AuditedStep: f.GetAuditedStep(), UnauditedStep: cmp.Or(r.unauditedStep(), n.GetUnauditedStep())}
	isArchives := n.GetBasis() == pb.Checkpoint_BASIS_ARCHIVE || n.GetOwn() && n.Basis != pb.Checkpoint_BASIS_MIGRATED
	if file.Step > 0 && file.Save == nil && !isArchives && !checkpoint.Same(file.Snapshot, next.Trusted) {
		next.Trusted, next.UnauditedStep = file.Snapshot, cmp.Or(next.UnauditedStep, file.Step)
	}
	return f.moveTo(next)
}

// trusts reports whether an archive has computed the state with which a way begins, or has found it like its own.
func (r *Replica) trusts(w way) bool {
	if w.isOwn() || w.named.Basis == pb.Checkpoint_BASIS_ARCHIVE {
		return true
	}
	return checkpoint.Same(w.source.Snapshot, r.footing.GetTrusted()) || slices.Contains(r.shelf.Saves(), r.shelf.State(w.source.Snapshot))
}

// trust notes a checkpoint that the archive has found like its own state. If that fails, it only has fewer to replay from.
func (r *Replica) trust(file *pb.Snapshot) {
	next := &pb.Footing{Trusted: file, AuditedStep: file.Step, UnauditedStep: r.unauditedStep()}
	if next.UnauditedStep > 0 {
		next.AuditedStep = r.footing.GetAuditedStep()
	}
	_ = r.footing.moveTo(next)
}

// AuditedStep is that of the last checkpoint of others which the archive has found true, with a state that rested on no volunteer.
func (r *Replica) AuditedStep() uint64 { return r.footing.GetAuditedStep() }
