package controls

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/ledger/chronicle"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// A pipe decides steps as a conductor would.
type pipe struct {
	run     *pb.Settings
	plan    *pb.Plan
	last    *pb.Receipt
	figures pb.Chronicle
}

func newPipe(byPlace bool, level uint32) *pipe {
	growth := []*pb.Pipeline_Phase{{LastStep: 4, Microbatches: 1}, {LastStep: 9, Microbatches: 3}}
	return &pipe{
		run:  &pb.Settings{Stages: 2, Pipeline: &pb.Pipeline{Microbatches: 5, Growth: growth, ByPlace: byPlace}},
		plan: &pb.Plan{FirstStep: 1, Controls: &pb.Controls{Level: level}},
	}
}

func (p *pipe) ahead(steps uint64) *pb.Pipeline {
	return PipelineAt(p.run, func(uint64) *pb.Plan { return p.plan }, p.last, p.last.GetStep()+steps)
}

func (p *pipe) replan(change func(*pb.Controls)) {
	next := &pb.Plan{FirstStep: p.last.GetStep() + 1, Controls: pb.ShallowCopy(p.plan.Controls)}
	change(next.Controls)
	next.Surplus, p.plan = Surplus(p.run, p.plan, next), next
}

func (p *pipe) decide(cause step.Cause, back *pb.Rollback) {
	own, number := p.ahead(1), p.last.GetStep()+1
	r := &pb.Receipt{
		Step: number, Key: &pb.StepKey{}, Aborted: string(cause), Cause: string(cause), Edition: p.plan.Controls.Edition, Rollbacks: p.last.GetRollbacks(),
		Microbatches: own.Microbatches, MicrobatchesBefore: MicrobatchesBefore(own, number), Members: []*pb.Receipt_Member{{Weight: 7 * float64(own.Microbatches)}},
	}
	var kept *pb.Intake
	if back != nil {
		isLacked := func(f *pb.Figures) bool { return f.Step <= back.ToStep || chronicle.IsGivenUp(r.Rollbacks, f.Step) }
		kept = IntakeBack(p.last, back.ToStep, slices.DeleteFunc(slices.Clone(p.figures.Steps), isLacked))
		r.Rollbacks = append(slices.Clone(r.Rollbacks), back)
	}
	r.Intake, p.last = IntakeAfter(p.run, IntakeOf(p.run, p.plan, p.last), r, kept), r
	chronicle.Extend(&p.figures, []*pb.Receipt{r})
}

func TestSizesAndPlacesFollowWhatHasBeenTrainedOn(t *testing.T) {
	type trained struct{ step, first, count uint64 }
	for seed := range uint64(300) {
		dice, p := rand.New(rand.NewPCG(seed, 0)), newPipe(seed%4 > 0, wire.Level11)
		var model []trained
		var numbered, set uint64
		for range 80 {
			own, next, number := p.ahead(1), p.ahead(2), p.last.GetStep()+1
			now := trained{number, MicrobatchesBefore(own, number), uint64(own.Microbatches)}
			want := []uint64{1, 1, 1, 1, 3, 3, 3, 3, 3, 5}[min(len(model), 9)]
			if set > 0 {
				want = set
			}
			if now.count != want || now.first != numbered || (own.Place != nil) != p.run.Pipeline.ByPlace {
				t.Fatalf("seed %d: step %d has %v after %d updates and %d numbers", seed, number, own, len(model), numbered)
			}
			var had, skipped uint64
			for _, earlier := range model {
				had += earlier.count
			}
			if own.Place != nil {
				for _, gap := range own.Place.Gaps {
					skipped += gap.Microbatches * (1 + gap.Repeats)
				}
				if now.first = own.Place.First; now.first != had+skipped {
					t.Fatalf("seed %d: step %d is at %v, after %d microbatches", seed, number, own.Place, had)
				}
			}
			if in := p.last.GetIntake(); in.GetWeight() != 7*float64(had) || p.figures.PassedOver != now.first-had {
				t.Fatalf("seed %d: step %d is at %d after %d microbatches, and the intake is %v", seed, number, now.first, had, in)
			}
			if len(model) > 0 && now.first < model[len(model)-1].first+model[len(model)-1].count {
				t.Fatalf("seed %d: step %d repeats samples", seed, number)
			}
			numbered += now.count
			switch draw := dice.IntN(40); {
			case draw == 0:
				set, numbered = 1+dice.Uint64N(8), numbered-now.count
				p.replan(func(c *pb.Controls) { c.Microbatches = uint32(set) })
			case draw < 4 && len(model) > 0:
				model = model[:dice.IntN(len(model))]
				p.decide(step.Cancelled, &pb.Rollback{ToStep: slices.Concat([]trained{{}}, model)[len(model)].step, AtStep: number})
			case draw < 22:
				p.decide([]step.Cause{step.NoWorker, step.RefusedTwice, step.Cancelled}[draw%3], nil)
			default:
				p.decide("", nil)
				model = append(model, now)
				if then := p.ahead(1); then.String() != next.String() {
					t.Fatalf("seed %d: step %d was begun ahead as %v, and is %v", seed, number+1, next, then)
				}
			}
		}
	}
}

func TestSamplesComeAgainUntilTheyMayBeTheCause(t *testing.T) {
	for _, c := range []struct {
		cause         step.Cause
		edition, want uint64
	}{{step.NoWorker, 0, 2}, {step.Cancelled, 0, 0}, {step.NoWorker, 1, 0}, {step.RefusedTwice, 1, 2}} {
		p := newPipe(true, wire.Level11)
		p.decide("", nil)
		p.replan(func(next *pb.Controls) { next.Edition = &pb.Edition{Number: c.edition} })
		for range 11 {
			p.decide(c.cause, nil)
		}
		if in := p.last.Intake; in.Skipped != c.want || !slices.Equal(in.Editions, []uint64{0}) {
			t.Errorf("eleven aborts for %q in edition %d leave %v", c.cause, c.edition, in)
		}
	}
}

// A gap that named it would have all since the last gap counted by its rows, which its trainers have just refused.
func TestAnEditionThatComesBackMakesNoGapBeforeItHasTrainedAgain(t *testing.T) {
	p := newPipe(true, wire.Level11)
	set := func(edition uint64) { p.replan(func(c *pb.Controls) { c.Edition = &pb.Edition{Number: edition} }) }
	gapsAfterAborts := func() []*pb.Gap {
		for range mostTries {
			p.decide(step.NoWorker, nil)
		}
		return p.last.Intake.Gaps
	}
	for edition := range uint64(2) {
		set(edition + 1)
		p.decide("", nil)
	}
	set(1)
	if gaps := gapsAfterAborts(); len(gaps) > 0 {
		t.Fatalf("the refused edition has made the gaps %v", gaps)
	}
	p.decide("", nil)
	if gaps := gapsAfterAborts(); len(gaps) != 1 || gaps[0].Edition != 1 {
		t.Errorf("once it has trained again, its aborts make the gaps %v", gaps)
	}
}

func TestARewindsGapNamesTheEditionThatReadLast(t *testing.T) {
	p := newPipe(true, wire.Level11)
	for edition := range uint64(3) {
		p.decide("", nil)
		p.replan(func(c *pb.Controls) { c.Edition = &pb.Edition{Number: edition + 1} })
	}
	p.decide(step.Cancelled, &pb.Rollback{ToStep: 1, AtStep: 4})
	if gaps := p.last.Intake.Gaps; len(gaps) != 1 || gaps[0].Edition != 2 {
		t.Errorf("edition 2 made the last commit, and the gaps are %v", gaps)
	}
}

func TestAnUpgradedRunGoesOnWithItsNumbers(t *testing.T) {
	for raisedAt := range 12 {
		p, old := newPipe(false, 0), newPipe(false, 0)
		for i := range 14 {
			if i == raisedAt {
				p.replan(func(c *pb.Controls) { c.Level = wire.Level11 })
			}
			for _, each := range []*pipe{p, old} {
				if i == 6 && raisedAt%2 == 0 {
					each.replan(func(c *pb.Controls) { c.Microbatches = 2 })
				}
				if i == 1 && i < raisedAt {
					each.decide(step.NoWorker, nil)
				} else {
					each.decide("", nil)
				}
			}
			if p.last.MicrobatchesBefore != old.last.MicrobatchesBefore || p.last.Microbatches != old.last.Microbatches || (p.last.Intake != nil) != (i >= raisedAt) {
				t.Fatalf("raised after step %d, it has %v in place of %v", raisedAt, p.last, old.last)
			}
		}
	}
}

// A trainer takes a place for what was due so long after the last gap's start, so that must never go back but by a listed gap.
func TestNoGapMovesWhatTheModelHasReached(t *testing.T) {
	listed := func(place *pb.Place) (runs [][2]uint64, due uint64) {
		due = place.First
		for _, gap := range place.Gaps {
			for range 1 + gap.Repeats {
				runs, due = append(runs, [2]uint64{gap.From, gap.From + gap.Microbatches}), due-gap.Microbatches
			}
		}
		return runs, due
	}
	p := newPipe(true, wire.Level11)
	for round := range 3 * mostGaps {
		if round%3 < 2 {
			p.decide("", nil)
		}
		kept := p.last.Step
		p.decide("", nil)
		was, reached := listed(p.ahead(1).Place)
		p.decide(step.Cancelled, &pb.Rollback{ToStep: kept, AtStep: kept + 2})
		is, due := listed(p.ahead(1).Place)
		if due != reached {
			was = append(was, [2]uint64{due, reached})
		}
		if gaps := len(p.last.Intake.Gaps); !slices.Equal(is, was) || gaps > mostGaps || due == reached && gaps < mostGaps {
			t.Fatalf("rewind %d, from %d to %d, leaves the gaps %v, and not %v", round, reached, due, is, was)
		}
	}
}

func TestAnUpgradedPipelineTriesItsSamplesAgain(t *testing.T) {
	testkit.KnownBug(t, "an-older-pipeline-uses-its-data-up", "passed over")
	p := newPipe(false, 0)
	p.decide("", nil)
	p.replan(func(c *pb.Controls) { c.Level = wire.Level11 })
	p.decide(step.NoWorker, nil)
	if p.figures.PassedOver > 0 {
		t.Errorf("one abort has passed over %d microbatches", p.figures.PassedOver)
	}
}
