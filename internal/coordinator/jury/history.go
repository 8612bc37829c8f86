package jury

import "slices"

const (
	// One change may be a fault, or a model's next phase. So many make a trainer restless, until it gives one answer in settlingSteps.
	restlessChanges, settlingSteps = 2, 3
	mostSteps                      = 64
	// The others answer in every step only for so many returns of one that waits, as that triples a microbatch.
	mostReturns = 6
)

// A history is how a trainer has come to its answer.
type history struct {
	steps   []uint64 // the last in which it gave that one
	changes int
	returns int // the answers in a row with which it has had to wait
}

// after takes the trainer's next answer. One that it makes again in the same step only corrects a mishap.
func (h history) after(step uint64, isAlike, hasWaited bool) history {
	if step == h.step() {
		if !isAlike {
			h.steps = []uint64{step}
		}
		return h
	}
	if h.returns++; !hasWaited {
		h.returns = 0
	}
	if !isAlike {
		h.steps, h.changes = nil, h.changes+1
	}
	h.steps = slices.Concat(h.steps[max(0, len(h.steps)+1-mostSteps):], []uint64{step})
	if len(h.steps) >= settlingSteps {
		h.changes = 0
	}
	return h
}

func (h history) step() uint64 { return h.steps[len(h.steps)-1] }

func (h history) isRestless() bool { return h.changes >= restlessChanges }

// wasMetBy says whether another answered in a step since this one last worked. Answers may have drifted since any earlier one.
func (h history) wasMetBy(other history) bool {
	return slices.ContainsFunc(h.steps[max(0, len(h.steps)-1-h.returns):], func(step uint64) bool { return slices.Contains(other.steps, step) })
}
