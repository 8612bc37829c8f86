package guard_test

import (
	"maps"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/pb"
)

// names has what each suspect's seat is named for.
type names = map[uint64]pb.Offence

func (s *stage) names() names {
	named := names{}
	for _, record := range s.last.Records {
		if offence, _ := guard.Suspicion(record); guard.IsSuspect(record) {
			named[record.Id-1] = offence
		}
	}
	return named
}

func (s *stage) wantNamed(want names) func() {
	return func() {
		if s.t.Helper(); !maps.Equal(s.names(), want) {
			s.t.Fatalf("after step %d it names %v, not %v", s.step, s.names(), want)
		}
	}
}

func TestAFaultIsNamedForAsLongAsItGoesOn(t *testing.T) {
	const direction, zeros, size = pb.Offence_OFFENCE_DIRECTION, pb.Offence_OFFENCE_ZEROS, pb.Offence_OFFENCE_SIZE
	for name, c := range map[string]struct {
		factors []float32
		want    names
	}{
		"a flipped sign among three":  {[]float32{-1, 1, 1}, names{0: direction}},
		"two among five":              {[]float32{-1, -1, 1, 1, 1}, names{0: direction, 1: direction}},
		"zeros":                       {[]float32{0, 1, 1}, names{0: zeros}},
		"zeros from most":             {[]float32{0, 0, 1}, names{0: zeros, 1: zeros}},
		"zeros from all":              {[]float32{0, 0, 0}, names{}},
		"a flipped sign beside zeros": {[]float32{-1, 0, 1, 1}, names{0: direction, 1: zeros}},
		"either of two may be wrong":  {[]float32{-1, 0, 1}, names{0: direction, 1: zeros, 2: direction}},
		"half are large":              {[]float32{10, 10, 1, 1}, names{0: size, 1: size}},
	} {
		for _, isPipelined := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				s := newStage(t, []float64{4, 4, 4, 4, 4}[:len(c.factors)]...)
				s.isPipelined = isPipelined
				s.run(30, s.wantNamed(names{}))
				for seat, factor := range c.factors {
					s.volunteers[seat].gradient = times(factor)
				}
				s.run(50, s.allCount)
				s.run(100, s.wantNamed(c.want))
				for _, v := range s.volunteers {
					v.gradient = nil
				}
				s.run(50, s.allCount)
				s.run(20, s.wantNamed(names{}))
			})
		}
	}
}

func TestANameOutlastsAnAbsenceAndStepsThatShowNothing(t *testing.T) {
	s := newStage(t, 4, 4, 4, 4)
	s.volunteers[3].gradient = times(-1)
	s.run(30, nil)
	isNamed := s.wantNamed(names{3: pb.Offence_OFFENCE_DIRECTION})
	s.signal = 0
	s.run(40, isNamed)
	flipped := s.volunteers[3]
	s.volunteers = s.volunteers[:3]
	s.run(30, isNamed)
	s.volunteers = append(s.volunteers, flipped)
	s.run(3, isNamed)
}

func TestADoubledWeightIsNamedAndADoubledBatchIsNot(t *testing.T) {
	for samples, want := range map[float64]names{4: {0: pb.Offence_OFFENCE_WEIGHT}, 8: {}} {
		s := newStage(t, samples, 4, 4)
		s.volunteers[0].claims = 8
		s.run(30, nil)
		s.run(100, s.wantNamed(want))
	}
}

func TestABlamedWeightSuspendsItsKeyUnlessAnotherMayBeTheCause(t *testing.T) {
	for want, others := range [][]uint64{{2}, nil} {
		var g *pb.Guard
		for step := range uint64(3) {
			peers := []guard.Peer{{ID: 1, IsMember: true, Weight: 2, Norm: 1, IsPipelined: true}}
			g, _ = guard.New(step+1, g).Close(peers, guard.Outcome{Misweighed: map[int][]uint64{0: others}, Lifted: func(*pb.Suspension) bool { return false }})
		}
		if len(g.Suspensions) != want || (want == 0 && !guard.IsSuspect(g.Records[0])) {
			t.Errorf("beside %v, the guard is %v", others, g)
		}
	}
}
