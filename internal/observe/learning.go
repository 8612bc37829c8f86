package observe

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger/chronicle"
	"github.com/commonweal/swarmweave/internal/pb"
)

const mostLosses, mostSpeeds = 500, 200

// Learning is how the training itself goes. Its samples are the weights of the first stage's hand-ins.
type Learning struct {
	// Unit is the word for them.
	Unit string `json:"unit"`
	// Samples are those of the whole run, less what it has given up.
	Samples     float64 `json:"samples"`
	SamplesPerS float64 `json:"samples_per_s"`
	// PassedOver counts a pipeline's microbatches that the model has not been trained on, and that do not come again.
	PassedOver uint64 `json:"passed_over,omitempty"`
	// SamplesLeft is nil unless the trainers know the run's length.
	SamplesLeft *float64 `json:"samples_left,omitempty"`
	// Losses are those of the last steps whose trainers gave any, oldest first.
	Losses []Loss `json:"losses,omitempty"`
	// Curve is over the whole run. Each point is the mean of the steps since the one before.
	Curve []Loss `json:"curve,omitempty"`
	// FinishAtMs is when the run will end at its recent speed, if the trainers know its length.
	FinishAtMs int64 `json:"finish_at_ms,omitempty"`
	// HeldOut has the losses of an archive's scheduled exports, over the whole run.
	HeldOut []Loss `json:"held_out,omitempty"`
	// Speeds are SamplesPerS as it was after each of the last steps.
	Speeds []Speed `json:"speeds,omitempty"`
	// GoodStep is the last before the loss jumped, while it has not come down again.
	GoodStep uint64 `json:"good_step,omitempty"`
}

func unitOf(settings *pb.Settings) string { return cmp.Or(settings.GetUnit(), "tokens or samples") }

// A Loss is the weighted mean of a step's.
type Loss struct {
	Step uint64  `json:"step"`
	Loss float64 `json:"loss"`
}

// A Speed is that of the few steps up to one.
type Speed struct {
	Step        uint64  `json:"step"`
	SamplesPerS float64 `json:"samples_per_s"`
}

// noteSpeed takes the newest of the record's rounds.
func (r *Record) noteSpeed(round *Round) {
	if rate := r.samplesPerS(); round.Stage == 0 && rate > 0 {
		r.speeds = push(r.speeds, Speed{round.Step, rounded(rate)}, mostSpeeds)
	}
}

// ReportedHeldOut is that of the archive which has evaluated most.
func (r *Record) ReportedHeldOut() (most []*pb.Exports_Loss) {
	for _, archive := range r.glance.GetArchive().GetArchives() {
		if own := archive.Exports.GetLosses(); len(own) > len(most) {
			most = own
		}
	}
	return most
}

func (r *Record) heldOut() (losses []Loss) {
	all := chronicle.WithHeldOut(r.whole.heldOut, r.ReportedHeldOut())
	all = slices.DeleteFunc(slices.Clone(all), func(l *pb.Exports_Loss) bool { return chronicle.IsGivenUp(r.whole.rollbacks, l.Step) })
	for i, loss := range all {
		if (len(all)-1-i)%(1+len(all)/mostLosses) == 0 {
			losses = append(losses, Loss{loss.Step, float64(loss.Loss)})
		}
	}
	return losses
}

// learn takes a round's samples and loss from its receipt.
func (r *Record) learn(round *Round, receipt *pb.Receipt) {
	if round.Stage == 0 && round.counts {
		for _, member := range receipt.Members {
			r.samples += member.Weight
		}
		round.samplesSoFar = r.samples
	}
	r.counted = &pb.Receipt{Step: receipt.Step, Intake: receipt.Intake}
	if back := receipt.Rollback(); back != nil {
		r.lossCurve, r.trend = slices.DeleteFunc(r.lossCurve, func(l Loss) bool { return l.Step > back.ToStep }), trend{}
	}
	if loss := receipt.Totals().Loss; loss != nil && (len(r.lossCurve) == 0 || r.lossCurve[len(r.lossCurve)-1].Step < round.Step) {
		r.lossCurve = push(r.lossCurve, Loss{round.Step, *loss}, mostLosses)
		r.trend.add(round.Step, receipt.Edition.GetNumber(), *loss)
	}
}

func (r *Record) learning(now time.Time, verdict string) Learning {
	learning := Learning{
		Unit: unitOf(r.settings), Samples: r.whole.weight, SamplesLeft: r.whole.weightLeft, Losses: slices.Clone(r.lossCurve), Curve: r.whole.curve(), HeldOut: r.heldOut(),
		Speeds: slices.Clone(r.speeds), GoodStep: r.trend.goodStep(), PassedOver: r.whole.passedOver,
	}
	if verdict == Healthy || verdict == Strained {
		learning.SamplesPerS, learning.FinishAtMs = r.samplesPerS(), r.finishAtMs(now)
	}
	return learning
}

// samplesPerS is over the recent steps, or over more if those were too quick for the glances to time.
func (r *Record) samplesPerS() (rate float64) {
	const leastMs = 10_000
	var last *Round
	for _, first := range slices.Backward(r.rounds) {
		if first.Stage != 0 || first.EndedAtMs == 0 {
			continue
		}
		if last == nil {
			last = first
		}
		tookMs := last.EndedAtMs - first.EndedAtMs
		if tookMs > 0 {
			rate = 1000 * (last.samplesSoFar - first.samplesSoFar) / float64(tookMs)
		}
		if tookMs >= leastMs && last.Step-first.Step >= recentSteps {
			break
		}
	}
	return rate
}
