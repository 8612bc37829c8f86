package stepsim

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/commonweal/swarmweave/internal/step"
)

// The sizes here are those that protobuf would give, with IDs as fixed64 and each set as the lengths of its gaps and runs.
const (
	fieldBytes  = 2 // a tag, and a short length or number
	workerBytes = 2 * (1 + 8)
)

func setBytes(set step.Set) (bytes int) {
	end, length := 0, 0
	for cell := range set.All() {
		if cell > end || length == 0 {
			bytes += protowire.SizeVarint(uint64(cell-end)) + protowire.SizeVarint(uint64(length))
			length = 0
		}
		end, length = cell+1, length+1
	}
	return bytes + min(length, 1)*(fieldBytes+protowire.SizeVarint(uint64(length))-1)
}

func contributionBytes(c step.Contribution) int {
	return 3*fieldBytes + 2 + workerBytes + 1 + 8 + setBytes(c.Cells)
}

// recordBytes leaves a receipt out.
func recordBytes(r step.Record) int {
	bytes := 5*fieldBytes + 8 + len(r.Seats)*(2*fieldBytes+workerBytes) + setBytes(r.Skipped)
	for _, share := range slices.Concat(r.Yields, r.Grants) {
		bytes += 2*fieldBytes + 1 + setBytes(share.Cells)
	}
	for _, f := range r.Fences {
		bytes += 3*fieldBytes + 1 + setBytes(f.Refused) + setBytes(f.Forgone)
		for _, c := range f.Spared {
			bytes += contributionBytes(c)
		}
	}
	return bytes
}

func receiptBytes(r *step.Receipt) (bytes int) {
	for _, c := range slices.Concat(r.Members...) {
		bytes += contributionBytes(c)
	}
	return bytes + setBytes(r.Missing)
}

func describe(r step.Record) string {
	switch {
	case r.Commit != nil:
		return fmt.Sprintf("step %d commits", r.Step)
	case r.Doom != nil:
		return fmt.Sprintf("step %d is doomed", r.Step)
	case r.Abort != nil:
		return fmt.Sprintf("step %d aborts: %s", r.Step, r.Abort.Detail)
	}
	const most = 12
	parts := []string{fmt.Sprintf("step %d on base %d", r.Step, r.Base)}
	for _, f := range r.Fences {
		parts = append(parts, fmt.Sprintf("seat %d is fenced for fault %d, sparing %d", f.Seat, f.Fault, len(f.Spared)))
	}
	for _, yield := range r.Yields {
		parts = append(parts, fmt.Sprintf("seat %d yields %d cells", yield.Seat, yield.Cells.CountWithout()))
	}
	if skipped := r.Skipped.CountWithout(); skipped > 0 {
		parts = append(parts, fmt.Sprintf("%d microbatches are skipped", skipped))
	}
	for _, seating := range r.Seats[:min(most, len(r.Seats))] {
		parts = append(parts, fmt.Sprintf("worker %v is seated", seating.Worker))
	}
	for _, grant := range r.Grants[:min(most, len(r.Grants))] {
		parts = append(parts, fmt.Sprintf("seat %d gets %d cells", grant.Seat, grant.Cells.CountWithout()))
	}
	return strings.Join(parts, "; ")
}
