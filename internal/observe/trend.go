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
	steps       uint64
	// Another edition may have other data, so each has a trend of its own. Before is the loss with which the last one ended.
	edition uint64
	before  *float64

	stretch stretch
}

// A stretch is the losses since the last jump. Those from before say nothing of whether it falls.
type stretch struct {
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

func (t *trend) add(step, edition uint64, loss float64) {
	if t.steps > 0 && edition != t.edition {
		*t = trend{before: new(t.now())}
	}
	if t.steps++; t.steps == 1 {
		t.edition, t.best = edition, loss
	}
	margin := t.margin(t.best)
	if t.steps <= noiseSteps || loss <= t.best+margin/2 {
		t.lastGood = step
	}
	if n := len(t.recent); n > 0 && t.lastGood == step {
		t.noise += (math.Abs(loss-t.recent[n-1]) - t.noise) / float64(min(t.steps-1, noiseSteps))
	}
	t.recent = push(t.recent, loss, recentSteps)
	now := t.now()
	t.hasJumped, t.best = t.steps > noiseSteps && now > t.best+margin, min(t.best, now)
	if t.hasJumped {
		t.stretch = stretch{}
	}
	t.stretch.add(step, loss)
}

func (t *trend) now() float64 { return median(slices.Clone(t.recent)) }

func (t *trend) margin(above float64) float64 {
	return max(jumpPart*math.Abs(above), jumpNoises*t.noise)
}

func (t *stretch) add(step uint64, loss float64) {
	if t.steps++; t.steps == 1 {
		t.first, t.perBlock = step, 1
	}
	if t.last = step; (t.steps-1)%t.perBlock == 0 {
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
func (t *stretch) plateau() uint64 {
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
			t.best, t.now(), t.lastGood, r.wayBackTo(t.lastGood))}
	}
	if steps := t.stretch.plateau(); steps > 0 {
		return []string{fmt.Sprintf("The loss has not fallen for %d steps. Unless the model is done, check the learning rate and the data.", steps)}
	}
	return nil
}

// editionsLoss is only a remark, as the organiser knows whether the edition has other data.
func (r *Record) editionsLoss() []string {
	const newsForSteps = 100
	t := &r.trend
	if t.before == nil || t.steps < recentSteps || t.steps > newsForSteps || t.now() <= *t.before+t.margin(*t.before) {
		return nil
	}
	return []string{fmt.Sprintf("The loss was %.4g before edition %d, and is %.4g now. Other data or another loss would explain that.", *t.before, t.edition, t.now())}
}
