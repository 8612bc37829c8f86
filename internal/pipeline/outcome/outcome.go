// Package outcome makes one outcome of a pipeline's stages' receipts: every stage applies a step, or none does. It is pure.
//
// The ledger stores them in one transaction. So a stored receipt still says all there is to know of its stage's step, to a
// peer that catches up, an archive or an export.
package outcome

import (
	"fmt"
	"math"
	"strings"

	"github.com/commonweal/swarmweave/internal/assert"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
)

const allOrNone = "a pipeline applies a step in every stage or in none"

// ForAnotherStage is the reason of the stages that abort only because one other does.
func ForAnotherStage(stage int) string {
	return fmt.Sprintf("%s, and stage %d aborted it: see its receipt", allOrNone, stage)
}

// IsForAnotherStage reports whether a receipt's reason is that.
func IsForAnotherStage(why string) bool { return strings.HasPrefix(why, allOrNone) }

// Join completes a step's receipts, given each stage's last or nil.
//
// Every stage gets the norm of the whole model's gradient, so that all clip it alike. And each gives up the steps that any has
// lost. A stage that cannot reach that state then says so in turn, and all go back further: at worst to the archive's last whole model.
func Join(step, last []*pb.Receipt) {
	norm := 0.0
	var furthest *pb.Rollback
	for _, r := range step {
		assert.That((r.Aborted == "") == (step[0].Aborted == ""), "all stages have one outcome")
		norm = math.Hypot(norm, r.Norm)
		if own := r.Rollback(); own != nil && (furthest == nil || own.ToStep < furthest.ToStep) {
			furthest = own
		}
	}
	for stage, r := range step {
		r.Norm = norm
		if furthest != nil {
			r.Rollbacks = checkpoint.Rollbacks(last[stage].GetRollbacks()).With(furthest)
		}
		r.History = history.Extend(last[stage].GetHistory(), r)
	}
}
