package observe

import (
	"fmt"
	"math"
	"slices"
)

// A trend follows the loss for as long as the record has seen it, in bounded memory.
type trend struct {
	recent []float64 // the last few losses
	// noise is a running mean of how far a loss is from the one before, and best the least median of a few. Both stand still in a jump.
	noise, best float64
	lastGood    uint64 // the last step whose loss was near the best
	hasJumped   bool

	steps, first, last uint64
	blocks             []float64 // sums, each of perBlock losses but the last
	perBlock           uint64
}

const (
	// A loss has jumped if it is above the best by this part of that, and by so many times the noise.
	jumpPart, jumpNoises = 0.25, 8
	// The noise is known after so many steps, and is a mean over about so many.
	noiseSteps = 16
	// A loss has stopped falling if the last quarter of the steps seen has not gained this part on the quarter before. That takes
	// so many steps, and a quarter of the run, as a late loss falls by less than its noise for long.
	leastGain, leastPlateauSteps = 0.0005, 200
	mostBlocks                   = 64
)

func (t *trend) add(step uint64, loss float64) {
	if t.steps++; t.steps == 1 {
		t.first, t.best, t.perBlock = step, loss, 1
	}
	t.last = step
	margin := max(jumpPart*math.Abs(t.best), jumpNoises*t.noise)
	if t.steps <= noiseSteps || loss <= t.best+margin/2 {
		t.lastGood = step
	}
	if n := len(t.recent); n > 0 && t.lastGood == step {
		t.noise += (math.Abs(loss-t.recent[n-1]) - t.noise) / float64(min(t.steps-1, noiseSteps))
	}
	t.recent = push(t.recent, loss, recentSteps)
	now := median(slices.Clone(t.recent))
	t.hasJumped, t.best = t.steps > noiseSteps && now > t.best+margin, min(t.best, now)
	t.addToBlocks(loss)
}

func (t *trend) addToBlocks(loss float64) {
	if (t.steps-1)%t.perBlock == 0 {
		if len(t.blocks) == mostBlocks {
			for i := range mostBlocks / 2 {
				t.blocks[i] = t.blocks[2*i] + t.blocks[2*i+1]
			}
			t.blocks, t.perBlock = t.blocks[:mostBlocks/2], 2*t.perBlock
		}
		t.blocks = append(t.blocks, 0)
	}
	t.blocks[len(t.blocks)-1] += loss
}

func (t *trend) goodStep() uint64 {
	if !t.hasJumped {
		return 0
	}
	return t.lastGood
}

// plateau is for how many steps the loss has not fallen, or 0.
func (t *trend) plateau() uint64 {
	if t.steps < leastPlateauSteps || 4*(t.last-t.first) < t.last {
		return 0
	}
	whole := t.blocks[:len(t.blocks)-1]
	quarter := len(whole) / 4
	before, now := median(slices.Clone(whole[len(whole)-2*quarter:][:quarter])), median(slices.Clone(whole[len(whole)-quarter:]))
	if now < before-leastGain*math.Abs(before) {
		return 0
	}
	return 2 * uint64(quarter) * t.perBlock
}

// setbacks judges the training by the losses that trainers give.
func (r *Record) setbacks() []string {
	t := &r.trend
	if t.hasJumped {
		return []string{fmt.Sprintf("The loss has jumped from %.4g to %.4g, after step %d. If it does not come down, deal with any suspect or lower the learning rate, and %s.",
			t.best, median(slices.Clone(t.recent)), t.lastGood, r.wayBackTo(t.lastGood))}
	}
	if steps := t.plateau(); steps > 0 {
		return []string{fmt.Sprintf("The loss has not fallen for %d steps. Unless the model is done, check the learning rate and the data.", steps)}
	}
	return nil
}
