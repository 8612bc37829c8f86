package check

// checkQuorum finds a commit with too little of its stage. It counts as missing only the peers that handed in and were
// dropped for slowness: the conductor may rightly know nothing of the others.
func (r *round) checkQuorum() {
	members, weight := r.contributors()
	missing, missingWeight := 0, 0.0
	for _, drop := range r.receipt.Dropped {
		p := r.parts[drop.Name]
		if p == nil || drop.Reason != "too_slow" || len(p.handIns) == 0 {
			continue
		}
		if e := p.handIns[0]; valid(e) && e.Weight > 0 && e.AtS+hearingS < r.decidedS-commitS && !r.away(p.Name, span{e.AtS, r.decidedS}) {
			missing, missingWeight = missing+1, missingWeight+e.Weight
		}
	}
	if members < missing && weight < missingWeight && (members == 1 || !r.isAsHeavyAsBefore(weight)) {
		r.violate(TooLittleWeight, "it committed with %d contributors of weight %g, and without %d of weight %g", members, weight, missing, missingWeight)
	}
}

func (r *round) contributors() (count int, weight float64) {
	for _, m := range r.receipt.Members {
		if m.Weight > 0 {
			count, weight = count+1, weight+m.Weight
		}
	}
	return count, weight
}

// isAsHeavyAsBefore excuses a step that goes without slow newcomers: it has half of the most that the stage's earlier
// steps had. That figure at most doubles in a step.
func (r *round) isAsHeavyAsBefore(weight float64) bool {
	most := 0.0
	for step := uint64(1); step < r.step; step++ {
		if earlier := r.round(step, r.stage); earlier.committed() {
			_, total := earlier.contributors()
			if most > 0 {
				total = min(total, 2*most)
			}
			most = max(most, total)
		}
	}
	return most > 0 && 2*weight >= most
}
