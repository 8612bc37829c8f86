package admission_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce/admission"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAnAbsurdGradientIsLeftOutBesideARefusedOne(t *testing.T) {
	s := after(withWeights(1, 1), keeping(1, pb.Drop_REASON_BAD_INPUT, withWeights(1, awaited)))
	if len(s.Absurd()) > 0 {
		t.Fatal("a sound gradient is left out")
	}
	if s.Seats[0].Norm = 1e8; len(s.Absurd()) == 0 {
		t.Error("the absurd gradient counts")
	}
}

func TestAnAbsurdGradientIsLeftOutBesideZeros(t *testing.T) {
	for norm, want := range map[float64]int{300: 0, 1e8: 1} {
		s := after(withWeights(1, 1, 1), withWeights(1, 1, 1))
		s.Seats[0].Norm, s.Seats[1].Norm, s.Seats[2].Norm = norm, 0, 0
		if got := s.Absurd(); len(got) != want {
			t.Errorf("a norm of %g gets %v", norm, got)
		}
	}
}

// joined is the step after four have joined a founder whose norms are the largest, and have made one step with it.
func joined(stepsAlone uint64, founder float64) admission.Stage {
	five := withWeights(1, 1, 1, 1, 1)
	five.Seats[0].Norm = founder
	first := after(withNorms(founder), five)
	first.Last.Step = stepsAlone
	return after(first, five)
}

func TestALoneFirstStepDoesNotMakeAnAbsurdNormUsual(t *testing.T) {
	if got := joined(1, 1e8).Absurd(); len(got) != 1 || got[0].Seat != 0 {
		t.Errorf("it leaves out %v", got)
	}
	if got := joined(1, 900).Last.Scale; got.Norm != 900 {
		t.Errorf("a founder that is not absurd leaves the scale %v", got)
	}
}

func TestAFounderThatHasLongBeenAloneDoesNotMakeAnAbsurdNormUsual(t *testing.T) {
	switch got := joined(40, 1e8).Absurd(); {
	case len(got) == 0:
		t.Error("the absurd gradient counts")
	case len(got) > 1 || got[0].Seat != 0:
		t.Errorf("sound gradients are left out: %v", got)
	}
}

func TestAJoinerWithUnlearntDataLowersNoScale(t *testing.T) {
	s := after(withWeights(1, 1), withWeights(1, 1, 1))
	s.Seats[0].Norm, s.Seats[1].Norm = 1e-6, 1e-6
	if got := s.Scale(); got.Norm != 1 {
		t.Errorf("the scale is %v", got)
	}
}

func TestItTakesTwoToMakeAnAbsurdScaleUsual(t *testing.T) {
	for name, c := range map[string]struct {
		steps admission.Stage
		want  *pb.Scale
	}{
		"a lone norm":   {withNorms(1e8), &pb.Scale{Weight: 1, Norm: 1}},
		"a lone weight": {withWeights(1e8, 0), &pb.Scale{Weight: 1, Norm: 1}},
		"a lone rise":   {withNorms(900), &pb.Scale{Weight: 1, Norm: 900}},
		"two norms":     {withNorms(1e8, 1e8), &pb.Scale{Weight: 1, Norm: 1e8}},
	} {
		s := after(withNorms(1, 1, 1), c.steps)
		for range 40 {
			s = after(s, c.steps)
		}
		if got := s.Last.Scale; got.Weight != c.want.Weight || got.Norm != c.want.Norm {
			t.Errorf("%s leaves the scale %v", name, got)
		}
	}
}

func TestALoneMembersTrueScaleBecomesUsual(t *testing.T) {
	s := withNorms(1e-4)
	for range 30 {
		s = after(s, withNorms(1))
	}
	for range 2 {
		s = after(s, withWeights(1, 1))
	}
	s = after(s, keeping(1, pb.Drop_REASON_SILENT, withWeights(1, awaited)))
	if len(s.Absurd()) > 0 {
		t.Error("the sound gradient is left out")
	}
	if s.Seats[0].Norm = 1e8; len(s.Absurd()) == 0 {
		t.Error("an absurd gradient counts")
	}
}

// history plays steps of members with these norms, and returns the seats that the last one leaves out. Earlier ones leave theirs out too.
func history(steps ...[]float64) (absurd []int) {
	var s admission.Stage
	for i, norms := range steps {
		next := withNorms(norms...)
		for seat := range next.Seats {
			next.Seats[seat].ID = uint64(seat)
		}
		if absurd = nil; i > 0 {
			next = after(s, next)
		}
		for _, r := range next.Absurd() {
			absurd, next.Seats[r.Seat].Drop = append(absurd, r.Seat), &pb.Drop{Reason: pb.Drop_REASON_BAD_INPUT}
		}
		s = next
	}
	return absurd
}

func TestAScaleIsSetAnewOnlyUntilThreeHaveBorneItOut(t *testing.T) {
	type steps = [][]float64
	times := func(count int, norms ...float64) steps { return slices.Repeat(steps{norms}, count) }
	for name, c := range map[string]struct {
		steps steps
		want  []int
	}{
		"joiners come one by one":          {slices.Concat(times(40, 1e8), times(40, 1e8, 1), times(2, 1e8, 1, 1)), []int{0}},
		"two founders are broken":          {slices.Concat(times(40, 1e8, 1e8), times(40, 1e8, 1e8, 1, 1), times(2, 1e8, 1e8, 1, 1, 1)), []int{0, 1}},
		"a joiner is broken too":           {slices.Concat(times(40, 1e8), times(3, 1e8, 1e8, 1, 1, 1)), []int{0, 1}},
		"the founder is away at first":     {slices.Concat(times(40, 1e8), times(1, 0, 1, 1, 1), times(1, 1e8, 1, 1, 1)), []int{0}},
		"one of two is long alone":         {slices.Concat(times(5, 1, 1), times(40, 1e8), times(5, 1e8, 1)), []int{0}},
		"one wild step of two":             {slices.Concat(times(5, 1, 1), times(1, 1e8, 1e8), times(1, 1e4, 1)), []int{0}},
		"the founder has learnt by heart":  {slices.Concat(times(40, 1), times(1, 1e-6), times(3, 1), times(9, 1, 1e-6, 1e-6)), nil},
		"three have once borne it out":     {slices.Concat(times(1, 1, 1, 1), times(40, 1), times(9, 1, 1e-6, 1e-6, 1e-6)), nil},
		"zeros are no majority against it": {slices.Concat(times(40, 1), times(9, 1, 0, 0)), nil},
	} {
		if got := history(c.steps...); !slices.Equal(got, c.want) {
			t.Errorf("%s: it leaves out %v, not %v", name, got, c.want)
		}
	}
}

func TestAStoredScaleStands(t *testing.T) {
	s := withNorms(1e-6, 1e-6, 1e-6)
	if s.Last = (&pb.Receipt{Scale: &pb.Scale{Weight: 1, Norm: 1}}); s.Scale().Norm != 1 {
		t.Errorf("the scale is %v", s.Scale())
	}
}

func TestKeysBreakAFirstStepsTieBetweenTwoPersons(t *testing.T) {
	for norm, want := range map[float64]int{1e-4: 0, 1e8: 1} {
		s := withWeights(1, 1, 1, 1, 1)
		for i := range s.Seats {
			s.Seats[i].Person = 7
		}
		s.Seats[4].Person, s.Seats[4].Norm = 8, norm
		out := s.Absurd()
		if len(out) != want || (want == 0 && s.Split() != nil) || (want == 1 && out[0].Seat != 4) {
			t.Errorf("beside a norm of %g it leaves out %v, and says %v", norm, out, s.Split())
		}
		for step := 2; step < 9 && want == 0; step++ {
			if s = after(s, s); len(s.Absurd()) > 0 {
				t.Fatalf("step %d leaves out %v", step, s.Absurd())
			}
		}
	}
}
