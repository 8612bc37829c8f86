package guard_test

import (
	"math"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/pb"
)

const turn = 40

// A curve gives the loss so many steps after the turn. Until then it is 3.
type curve func(steps float64) float64

func flat(float64) float64         { return 3 }
func rising(steps float64) float64 { return 3 + 0.1*steps }

// learn plays steps in which the first member has one curve, and the others another. It returns those that have found harm.
func (s *stage) learn(steps int, first, others curve) (harms []*pb.Harm) {
	for range steps {
		for seat, v := range s.volunteers {
			own := others
			if seat == 0 {
				own = first
			}
			if v.loss != nil {
				v.loss = new(float32(own(max(0, float64(s.step)-turn)) + 0.05*s.dice.NormFloat64()))
			}
		}
		if s.round(); s.last.Harm.GetStep() == s.step {
			harms = append(harms, s.last.Harm)
		}
	}
	return harms
}

func withFault(t *testing.T, factor float32) *stage {
	s := newStage(t, 4, 4, 4, 4)
	s.volunteers[0].gradient = times(factor)
	return s
}

func TestTheLastGoodStepIsJustBeforeAFaultThatTheLossShowsLater(t *testing.T) {
	const sound = turn - 15
	s := newStage(t, 4, 4, 4, 4)
	s.learn(sound, rising, rising)
	s.volunteers[0].gradient = times(-1)
	if harms := s.learn(35, rising, rising); len(harms) != 1 || harms[0].GoodStep > sound+2 || harms[0].GoodStep < sound-4 {
		t.Errorf("after %d sound steps it finds %v", sound, harms)
	}
}

func TestALossThatKeepsRisingBesideASuspectIsHarm(t *testing.T) {
	negated := func(steps float64) float64 { return -10 * rising(steps) }
	for name, c := range map[string]struct {
		factor float32
		own    curve
	}{
		"a flipped sign":             {-1, rising},
		"a slip from the first step": {-10, rising},
		"a negated loss":             {-10, negated},
		"a loss that stays the same": {-1, flat},
	} {
		harms := withFault(t, c.factor).learn(turn+20, c.own, rising)
		if len(harms) != 1 || !slices.Equal(harms[0].Suspects, []uint64{1}) || harms[0].RisenSince < turn-4 || harms[0].RisenSince > turn+4 {
			t.Fatalf("%s: it finds %v", name, harms)
		}
		if harms[0].GoodStep != 0 {
			t.Errorf("%s: a rewind to step %d would keep steps of a peer that was faulty from the first", name, harms[0].GoodStep)
		}
	}
}

func TestASlowRiseIsHarmToo(t *testing.T) {
	slow := func(steps float64) float64 { return 3 + 0.005*steps }
	if harms := withFault(t, -1).learn(turn+150, slow, slow); len(harms) != 1 {
		t.Errorf("it finds %v", harms)
	}
}

func TestWhatHonestWorkDoesToALossIsNoHarm(t *testing.T) {
	spike := func(steps float64) float64 { return 3 + 20*min(steps/3, 1)*math.Exp(-steps/10) }
	spikes := func(steps float64) float64 { return spike(math.Mod(steps, 30)) }
	leap := func(steps float64) float64 { return 3 + 3*min(steps, 1) }
	learnt := func(steps float64) float64 { return 60 - 0.4*steps }
	for name, c := range map[string]struct {
		factor      float32
		own, others curve
	}{
		"spikes":                           {-1, spikes, spikes},
		"all turn to other data":           {-1, leap, leap},
		"the others give way to its data":  {-1, learnt, rising},
		"it rises, and there's no suspect": {1, rising, rising},
		"it rises beside zeros":            {0, rising, rising},
		"only its own rises":               {-1, rising, flat},
	} {
		for offset := range uint64(4) { // where in a block the turn falls
			s := withFault(t, c.factor)
			s.step = offset
			if harms := s.learn(turn+100, c.own, c.others); harms != nil {
				t.Errorf("%s: it finds %v", name, harms)
			}
		}
	}
}

func TestEditionsWithHarderDataAreNoHarm(t *testing.T) {
	s := withFault(t, -1)
	for s.edition = range 8 {
		harder := func(float64) float64 { return 3 + float64(s.edition) }
		if harms := s.learn(20, harder, harder); harms != nil {
			t.Errorf("it finds %v", harms)
		}
	}
}

func TestARewindForgetsTheRises(t *testing.T) {
	s := withFault(t, -1)
	s.learn(turn+10, rising, rising)
	if g := guard.Of(&pb.Receipt{Step: s.step, Aborted: "rewound", Guard: s.last, Rollbacks: []*pb.Rollback{{AtStep: s.step}}}); g.Trend != nil || s.last.Trend.Rises == 0 {
		t.Errorf("%v becomes %v", s.last.Trend, g.Trend)
	}
}

func TestTheStageWithTheLossFindsHarmForAnotherStagesSuspect(t *testing.T) {
	first, last := withFault(t, -1), withFault(t, 1)
	for _, v := range first.volunteers {
		v.loss = nil
	}
	var harms []*pb.Harm
	for range turn + 20 {
		first.isPipelined, last.isPipelined, first.elsewhere, last.elsewhere = true, true, []*pb.Guard{last.last}, []*pb.Guard{first.last}
		harms = slices.Concat(harms, first.learn(1, nil, nil), last.learn(1, rising, rising))
	}
	if len(harms) != 1 || harms[0].IsOfNorms || first.last.Trend != nil {
		t.Errorf("they find %v", harms)
	}
}

// lopsided has a first member that is dealt all of a pipeline stage's microbatches, so that no angle can be measured.
func lopsided(t *testing.T, factor float32, members int) *stage {
	s := newStage(t, slices.Repeat([]float64{4}, members)...)
	s.isPipelined, s.volunteers[0].gradient = true, times(factor)
	for _, v := range s.volunteers[1:] {
		v.isIdle = true
	}
	return s
}

func TestALossThatKeepsRisingWhileOnePeerSteersAStageIsHarm(t *testing.T) {
	besideZeros := lopsided(t, -1, 3)
	besideZeros.volunteers[1] = &volunteer{samples: 8, owns: true, gradient: times(0)}
	ofTwo := lopsided(t, -1, 2)
	ofTwo.volunteers[1].samples, ofTwo.volunteers[1].isIdle = 1, false
	for name, s := range map[string]*stage{"beside idle ones": lopsided(t, -1, 3), "beside zeros": besideZeros, "of two": ofTwo} {
		harms := s.learn(turn+20, rising, rising)
		if len(harms) != 1 || !slices.Equal(harms[0].Dominant, []uint64{1}) || harms[0].Suspects != nil {
			t.Errorf("%s: it finds %v", name, harms)
		}
	}
}

func TestTheStageWithTheLossFindsWhoSteersAnother(t *testing.T) {
	first, last := lopsided(t, -1, 3), withFault(t, 1)
	for _, v := range first.volunteers {
		v.loss = nil
	}
	var harms []*pb.Harm
	for range turn + 20 {
		last.isPipelined, first.elsewhere, last.elsewhere = true, []*pb.Guard{last.last}, []*pb.Guard{first.last}
		harms = slices.Concat(harms, first.learn(1, nil, nil), last.learn(1, rising, rising))
	}
	if len(harms) != 1 || !slices.Equal(harms[0].Dominant, []uint64{1}) {
		t.Errorf("they find %v", harms)
	}
}

func TestAPeerThatSteersAStageIsNoHarmByItself(t *testing.T) {
	spikes := func(steps float64) float64 { return 3 + 20*math.Exp(-math.Mod(steps+29, 30)/10) }
	shared, ownData := withFault(t, 1), lopsided(t, 1, 3)
	shared.isPipelined, ownData.isPipelined = true, false
	for name, harms := range map[string][]*pb.Harm{
		"a flat loss":         lopsided(t, 1, 3).learn(turn+100, flat, flat),
		"spikes":              lopsided(t, 1, 3).learn(turn+100, spikes, spikes),
		"an only member":      lopsided(t, 1, 1).learn(turn+100, rising, rising),
		"work that is shared": shared.learn(turn+100, rising, rising),
		"no pipeline":         ownData.learn(turn+100, rising, rising),
	} {
		if harms != nil {
			t.Errorf("%s: it finds %v", name, harms)
		}
	}
}

func TestNormsStandInForLossesThatNobodyTells(t *testing.T) {
	for growth, isHarm := range map[float32]bool{0.02: false, 0.2: true} {
		s := newStage(t, 4, 4, 4, 4)
		for seat, v := range s.volunteers {
			v.loss, v.gradient = nil, func(values []float32) {
				if times(1 + growth*max(0, float32(s.step)-turn))(values); seat == 0 && s.step > turn {
					times(-10)(values)
				}
			}
		}
		if harms := s.learn(turn+30, nil, nil); (harms != nil) != isHarm || (isHarm && !harms[0].IsOfNorms) {
			t.Errorf("as norms grow by %g a step, it finds %v", growth, harms)
		}
	}
}
