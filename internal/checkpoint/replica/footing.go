package replica

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A footing is what an archive's state rests on. It outlasts the archive's life, as its saves do. A volunteer has none.
type footing struct {
	*pb.Footing
	mandate Mandate
	store   func(*pb.Footing) error
}

// A Mandate is what the organiser has started an archive with.
type Mandate struct {
	// A script that IsRefused has another recipe. It has promised no audit, unless it has been at work before.
	HasScript, IsRefused bool
	// TrustedStep is that of a volunteers' checkpoint up to which they do without the audit.
	TrustedStep uint64
	// Host is where it runs.
	Host *pb.Host
}

// Stand gives an archive's replica the footing of its last life, which may be nil, and the way to store the next for good.
func (r *Replica) Stand(last *pb.Footing, store func(*pb.Footing) error) {
	r.footing.Footing, r.footing.store = last, store
}

// Instruct must come before the first Tick, and may come again.
func (r *Replica) Instruct(mandate Mandate) { r.footing.mandate = mandate }

// refoot stores a change, and lets lapse what is of steps that have been given up, or lost in a restore.
func (r *Replica) refoot(change func(*pb.Footing)) error {
	f := &r.footing
	if f.store == nil {
		return nil
	}
	last := cmp.Or(f.Footing, &pb.Footing{})
	next := pb.ShallowCopy(last)
	next.UnauditedStep, next.MissedStep = r.ifPresent(next.UnauditedStep), r.ifPresent(next.MissedStep)
	next.AstrayStep = r.ifPresent(next.AstrayStep)
	change(next)
	next.Begun = next.Begun && f.mandate.HasScript
	next.Promised = next.Begun || f.mandate.HasScript && !f.mandate.IsRefused
	next.OnlyStored = !f.mandate.HasScript || next.OnlyStored && !next.Begun
	if next.MissedStep <= f.mandate.TrustedStep {
		next.MissedStep = 0
	}
	if next.AstrayStep <= f.mandate.TrustedStep {
		next.AstrayStep = 0
	}
	if proto.Equal(next, last) {
		return nil
	}
	if err := f.store(next); err != nil {
		return err
	}
	f.Footing = next
	return nil
}

func (r *Replica) ifPresent(step uint64) uint64 {
	if step <= r.goal().GetStep() && !r.shelf.Rollbacks().Undid(step) {
		return step
	}
	return 0
}

// restOn comes before the trainer is given a file, so that nothing is ever computed on a footing that a restart would forget.
func (r *Replica) restOn(file *shelf.Item) error {
	n := file.Named
	isArchives := n.GetBasis() == pb.Checkpoint_BASIS_ARCHIVE || n.GetOwn() && n.Basis != pb.Checkpoint_BASIS_MIGRATED
	wasChosen := slices.ContainsFunc(r.shelf.Rollbacks(), func(b *pb.Rollback) bool { return b.ToStep == file.Step })
	return r.refoot(func(next *pb.Footing) {
		miss := func(step uint64) {
			if !next.OnlyStored && !wasChosen {
				next.MissedStep = max(next.MissedStep, step)
			}
		}
		if n.GetUnauditedStep() > next.UnauditedStep { // another archive's word is no better than what that rests on
			miss(n.UnauditedStep)
		}
		next.UnauditedStep = max(next.UnauditedStep, n.GetUnauditedStep())
		if file.Step == 0 || file.Save != nil || isArchives || checkpoint.Same(file.Snapshot, next.Trusted) {
			return
		}
		if !checkpoint.NeedsNoAudit(next, file.Snapshot, n.GetBasis()) {
			miss(file.Step)
		}
		next.Trusted, next.UnauditedStep = file.Snapshot, max(next.UnauditedStep, file.Step)
	})
}

// trusts reports whether an archive has computed the state with which a way begins, or has found it like its own.
func (r *Replica) trusts(w way) bool {
	if w.isOwn() || w.named.Basis == pb.Checkpoint_BASIS_ARCHIVE {
		return true
	}
	return checkpoint.Same(w.source.Snapshot, r.footing.GetTrusted()) || slices.Contains(r.shelf.Saves(), r.shelf.State(w.source.Snapshot))
}

// trust notes a checkpoint that the archive has found like its own state. If that fails, it has fewer to replay from, or to export.
func (r *Replica) trust(file, own *shelf.Item) {
	_ = r.refoot(func(next *pb.Footing) {
		if file.Named.GetSketch().GetAstrayStep() == 0 { // a lone member's record never has that mark, so no pause tells of it
			next.AstrayStep = cmp.Or(next.AstrayStep, own.Save.GetSketch().GetAstrayStep())
		}
		next.Audited, next.AuditedOn = file.Snapshot, r.footing.mandate.Host
		if !isSound(file.Named) { // no replay begins with it
			return
		}
		next.Trusted = file.Snapshot
		if next.UnauditedStep == 0 {
			next.AuditedStep = file.Step
		}
	})
}

// Footing may be nil.
func (r *Replica) Footing() *pb.Footing { return r.footing.Footing }

// AuditedStep is that of the last checkpoint of others which the archive has found true, with a state that rested on no volunteer.
func (r *Replica) AuditedStep() uint64 { return r.footing.GetAuditedStep() }

// borneOutBefore is the step of the last checkpoint on this disk, before another, that is borne out, or 0.
func (r *Replica) borneOutBefore(step uint64) (last uint64) {
	for _, item := range r.shelf.States() {
		isPresent := item.Step < step && !r.shelf.Rollbacks().Undid(item.Step)
		if isPresent && item.Named != nil && checkpoint.BearsOut(r.footing.Footing, item.Snapshot, item.Named.Basis, item.Named.UnauditedStep) {
			last = max(last, item.Step)
		}
	}
	return last
}

// LacksAudit reports whether the archive was to audit a step's checkpoint, and has not.
func (r *Replica) LacksAudit(step uint64) bool {
	isNamed := slices.ContainsFunc(r.shelf.States(), func(item *shelf.Item) bool { return item.Step == step && item.Named != nil })
	return isNamed && checkpoint.LacksAudit(r.footing.Footing, step, r.borneOutBefore(math.MaxUint64))
}
