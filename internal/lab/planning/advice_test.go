package planning

import (
	"math"
	"slices"
	"strings"
	"testing"
)

// advise takes 50 MB, which is 40 s at 10 Mbit/s.
func advise(t *testing.T, targetS float64, links ...string) *Advice {
	t.Helper()
	s := must(Sketch(links, 0, 0))
	s.Work.VectorMB = 50
	if err := s.Validate(); err != nil {
		t.Fatal(err)
	}
	p := must(NewProblem(s, nil))
	report := must(p.Plan(nil, 1))
	if err := p.Advise(report, targetS); (err != nil) != (targetS < 1) || (err != nil && !strings.Contains(err.Error(), "--target 54s")) {
		t.Fatalf("want only a target under a second refused, with the least that would do, but got %v", err)
	}
	return report.Advice
}

func TestAdviceNamesTheLinkThatMeetsATarget(t *testing.T) {
	advice := advise(t, 20, "2x10/100", "2x20/200", "12x400")
	if math.Abs(advice.RoundS-44.7) > 0.1 {
		t.Errorf("a round takes %.2f s, want 44.7", advice.RoundS)
	}
	if u := advice.Upgrade; u.Mbit != 23 || len(u.Peers) != 4 {
		t.Errorf("wrong advice:%v", advice)
	}
	if p := advice.Precisions[0]; p.Noise == 0 || p.LongerNoise >= p.Noise || !strings.Contains(advice.String(), "7.00") {
		t.Errorf("wrong precisions:%v", advice)
	}
	// The advice holds, and less would not do.
	if met, missed := advise(t, 20, "4x23/100", "12x400"), advise(t, 20, "4x22/100", "12x400"); met.Upgrade != nil || missed.Upgrade == nil {
		t.Errorf("at 23 Mbit/s:%v\nand at 22:%v", met, missed)
	}
}

func TestAdviceSaysWhatCannotBeDone(t *testing.T) {
	text := advise(t, 0.1, "4x1", "4x1000").String()
	if !strings.Contains(text, "however fast") || !strings.Contains(text, "--deadline") {
		t.Errorf("got:%s", text)
	}
}

func TestASketchRefusesWhatItCannotRead(t *testing.T) {
	if slices.ContainsFunc([]string{"", "4", "x10", "4x10/", "4x-1"}, func(links string) bool {
		_, err := Sketch([]string{links}, 0, 0)
		return err == nil
	}) {
		t.Error("one was taken")
	}
}
