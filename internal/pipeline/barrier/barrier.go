// Package barrier gives a pipeline's step one outcome: every stage applies it, or none does. It is pure.
//
// Each stage's round is decided by itself. The barrier holds those verdicts until it has all of them, and the ledger
// then stores them in one transaction. So a stored receipt still says all there is to know of its stage's step, to a
// peer that catches up, an archive or an export. A verdict may wait for as long as a round takes, so the conductor
// withdraws one that no longer stands.
package barrier

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A Barrier serves one conductor. What it holds is lost with it, and the next conductor decides those rounds again.
type Barrier struct {
	isPipeline bool
	last, held []*pb.Receipt // by stage
}

// New takes each stage's last receipt, or nil.
func New(settings *pb.Settings, last []*pb.Receipt) *Barrier {
	return &Barrier{isPipeline: settings.Pipeline.GetMicrobatches() > 0, last: last, held: make([]*pb.Receipt, settings.Stages)}
}

// Pass takes the verdict of a stage's round, and returns the receipts that are now to be stored together, if any.
// Stages that pass no microbatches share no model, and do not wait for each other.
func (b *Barrier) Pass(verdict *pb.Receipt) []*pb.Receipt {
	if !b.isPipeline {
		return []*pb.Receipt{verdict}
	}
	if b.held[verdict.Stage] = verdict; slices.Contains(b.held, nil) {
		return nil
	}
	step := b.held
	if failed := slices.IndexFunc(step, func(r *pb.Receipt) bool { return r.Aborted != "" }); failed >= 0 {
		b.abort(step, fmt.Sprintf("%s, and stage %d aborted it: see its receipt", allOrNone, failed))
		b.rollBack(step)
	} else {
		joinNorms(step)
	}
	for stage, r := range step {
		r.History = history.Extend(b.last[stage].GetHistory(), r)
	}
	b.last, b.held = step, make([]*pb.Receipt, len(step))
	return step
}

const allOrNone = "a pipeline applies a step in every stage or in none"

// IsForAnotherStage reports whether a receipt's reason for aborting is only that another stage did.
func IsForAnotherStage(why string) bool { return strings.HasPrefix(why, allOrNone) }

// Withdraw takes back the verdicts of stages whose rounds go on after all.
func (b *Barrier) Withdraw(stages ...uint32) {
	for _, stage := range stages {
		b.held[stage] = nil
	}
}

func (b *Barrier) abort(step []*pb.Receipt, why string) {
	for stage, r := range step {
		if r.Aborted == "" {
			r.Aborted, r.Scale = why, b.last[stage].GetScale()
			// As in any abort, the silent lose their votes, and the members get one.
			r.Voters = slices.DeleteFunc(slices.Clone(r.Voters), func(v *pb.Receipt_Voter) bool { return r.DropOf(v.Id).GetReason() == pb.Drop_REASON_SILENT })
			for _, member := range r.Members {
				if member.Weight > 0 {
					r.Voters = append(r.Voters, &pb.Receipt_Voter{Id: member.Id, Step: r.Step})
				}
			}
			r.Members, r.Slices, r.Digest, r.Tag, r.Norm = nil, nil, nil, 0, 0
		}
	}
}

// rollBack has every stage give up the steps that any has lost. A stage that cannot reach that state then says so in
// turn, and all go back further: at worst to the archive's last whole model.
func (b *Barrier) rollBack(step []*pb.Receipt) {
	var furthest *pb.Rollback
	for _, r := range step {
		if own := r.Rollback(); own != nil && (furthest == nil || own.ToStep < furthest.ToStep) {
			furthest = own
		}
	}
	if furthest == nil {
		return
	}
	for stage, r := range step {
		r.Rollbacks = checkpoint.Rollbacks(b.last[stage].GetRollbacks()).With(furthest)
	}
}

// joinNorms gives every stage the norm of the whole model's gradient, so that all clip it alike.
func joinNorms(step []*pb.Receipt) {
	norm := 0.0
	for _, r := range step {
		norm = math.Hypot(norm, r.Norm)
	}
	for _, r := range step {
		r.Norm = norm
	}
}
