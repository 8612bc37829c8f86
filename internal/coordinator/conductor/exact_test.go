package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

var someExtras = []quantize.Span{{From: 400_000, To: 401_000}}

var codedRuns = map[string]func(*Config){
	"a bound on the noise": func(*Config) {},
	"a target":             func(c *Config) { c.Settings.Noise, c.Settings.TargetMs = 0, 1 },
}

func coarsest(r *pb.Receipt) float64 {
	bits := quantize.Bits(r.GetResultBits()).Nominal()
	for _, m := range r.GetMembers() {
		for _, next := range allreduce.ReadCoding(m.Coding) {
			bits = min(bits, next.Bits.Nominal())
		}
	}
	return bits
}

func TestFromLevel11OnARoundIsCodedButForItsExtraValues(t *testing.T) {
	for name, change := range codedRuns {
		s := newNoisyScript(t, func(c *Config) {
			change(c)
			c.Extras, c.Plans[0].Controls = someExtras, controls.First(wire.Level11)
		})
		s.play(scriptedDeadline, s.coded(0.9, true))
		told := allreduce.ReadSpan(s.peers[0].schedule.GetExact())
		if r := s.outcome; !s.hasMember(0) || coarsest(r) >= 4 || allreduce.ReadSpan(r.Exact) != someExtras[0] || told != someExtras[0] {
			t.Errorf("with %s, peers are told of %v, and the outcome is %v", name, told, r)
		}
	}
}

// The first conductor stands for one of the release before, which knows of no extra values.
func TestAtLevel10ARoundWithExtraValuesHasFourBitsThoughItBeganWithFewer(t *testing.T) {
	for name, change := range codedRuns {
		for _, codedFor := range []time.Duration{0, 3 * time.Second} {
			s := newNoisyScript(t, change)
			s.play(codedFor, s.coded(0.9, false))
			s.config.Extras = someExtras
			s.takeOver()
			if s.play(scriptedDeadline, s.coded(0.9, true)); !s.hasMember(0) || coarsest(s.outcome) != 4 || s.outcome.Exact != nil {
				t.Errorf("with %s, after %v, the outcome is %v", name, codedFor, s.outcome)
			}
		}
	}
}

func TestARecipeThatComesAmidAStepHoldsForIt(t *testing.T) {
	for _, hasBegun := range []bool{false, true} {
		s := newNoisyScript(t, func(c *Config) { c.Plans[0].Controls = controls.First(wire.Level11) })
		hold := func(isIdle bool) {
			for _, p := range s.peers {
				p.idle = isIdle
			}
		}
		hold(!hasBegun)
		s.play(3*time.Second, func(int) *pb.Progress { return nil })
		if s.TakeExtras(someExtras) == hasBegun {
			t.Fatalf("the round has begun: %v, and so has the conductor gone on", hasBegun)
		}
		if hasBegun {
			s.config.Extras = someExtras
			s.takeOver()
		}
		hold(false)
		s.play(scriptedDeadline, s.coded(0.9, true))
		if !s.hasMember(0) || s.outcome.Exact == nil || s.peers[0].schedule.Exact == nil {
			t.Errorf("the round had begun: %v, and the outcome is %v", hasBegun, s.outcome)
		}
	}
}

func TestAtLevel10AMarkSurvivesAnyGradient(t *testing.T) {
	testkit.KnownBug(t, "extra-values-are-coded-at-level-10", "a mark of 0 comes back")
	values, coding := make([]float32, 4*vector.ChunkValues), quantize.Coding{Bits: leastWithExtras}
	for i := range len(values) - quantize.BlockValues {
		if i%48 < 16 {
			values[i] = float32(1 + i%7)
		}
	}
	if coding.Decode(values, coding.Encode(nil, values, 0), 0); values[len(values)-1] != 0 {
		t.Errorf("a mark of 0 comes back as %g", values[len(values)-1])
	}
}
