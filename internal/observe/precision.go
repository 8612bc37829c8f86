package observe

import (
	"fmt"
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// A Precision is how finely a stage averages in its open step, in a run with a target.
type Precision struct {
	// LeastBits and MostBits are the members', and are means over their vectors.
	LeastBits  float32 `json:"least_bits"`
	MostBits   float32 `json:"most_bits"`
	ResultBits float64 `json:"result_bits"`
	// Noise is what the codings add, as a share of the noise that independent gradients leave in their average.
	// LongerNoise is the least that twice the target would leave.
	Noise       float32 `json:"noise"`
	LongerNoise float32 `json:"longer_noise"`
	Text        string  `json:"text"`
}

func (r *Record) targetS() float64 { return controls.TargetS(r.settings, r.lastPlan) }

// precision is nil without a target, and for a stage in which nobody sends.
func (r *Record) precision(glance *pb.Glance_Precision, l links) *Precision {
	p := &Precision{LeastBits: math.MaxFloat32, ResultBits: quantize.Bits(glance.GetResultBits()).Nominal(), Noise: glance.GetNoise(), LongerNoise: glance.GetLongerNoise()}
	for _, seat := range l.seats {
		if seat.Contributes {
			p.LeastBits, p.MostBits = min(p.LeastBits, seat.Bits), max(p.MostBits, seat.Bits)
		}
	}
	if p.MostBits == 0 {
		return nil
	}
	if bound := controls.Noise(r.settings, r.lastPlan); bound > 0 {
		p.LongerNoise = p.Noise
		p.Text = fmt.Sprintf("For the shortest rounds, peers send %s to %s bits a value, and the result has %.3g. The noise is %s%%, and may be %s%%.",
			Figure(p.LeastBits), Figure(p.MostBits), p.ResultBits, Figure(100*p.Noise), Figure(100*bound))
	} else if p.Text = fmt.Sprintf("Within the target of %s, nothing is lost.", Duration(r.targetS())); p.Noise > 0 {
		p.Text = fmt.Sprintf("For the target of %s, peers send %s to %s bits a value, and the result has %.3g. That adds %s%% to the gradients' noise; a target of %s could make it %s%%.",
			Duration(r.targetS()), Figure(p.LeastBits), Figure(p.MostBits), p.ResultBits, Figure(100*p.Noise), Duration(2*r.targetS()), Figure(100*p.LongerNoise))
	}
	if controls.Level(r.lastPlan.GetControls()) < wire.Level11 {
		p.Text += " Until the run has gone on to protocol 11, nobody sends under 4 bits if its recipe has extra values, as PyTorch's has."
	}
	return p
}

// missedTarget says so if some stage's links cannot meet the target at any precision, and names the least that all could.
func (r *Record) missedTarget() (concerns []string) {
	longestS := r.targetS()
	for index, stage := range r.glance.GetStages() {
		if leastS := float64(stage.Precision.GetLeastTargetS()); leastS > longestS && !stage.Rehearsing {
			longestS, concerns = leastS, []string{fmt.Sprintf(
				"The links of stage %d cannot meet the target of %s, even at 1 bit a value. The least that they can is --target %v.",
				index, Duration(r.targetS()), time.Duration(math.Ceil(leastS))*time.Second)}
		}
	}
	return concerns
}

func noiseRequirement(noise float64) string {
	return fmt.Sprintf("Its rounds will be as short as a noise of %s%% allows. `swarmweave plan` says how short that is on given links.", Figure(100*noise))
}
