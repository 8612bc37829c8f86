package registrar_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAnArchiveIsTakenToHaveTheBackupsOnlyOnEvidence(t *testing.T) {
	span := func(from, to uint64) *pb.Span { return &pb.Span{FromStep: from, ToStep: to} }
	has := func(spans ...*pb.Span) *pb.Standing { return &pb.Standing{Spans: spans} }
	s := newSwarm(t, 3)
	s.train(50)
	s.decide(func(r *pb.Receipt) { r.Aborted, r.Rollbacks = "so", []*pb.Rollback{{ToStep: 36, AtStep: 51}} })
	s.pass(beat)
	early, late, rewound, both := span(16, 20), span(32, 34), span(32, 40), has(span(16, 20), span(32, 36))
	for name, c := range map[string]struct {
		before, last  *pb.Span
		inheritedStep uint64
		all           []*pb.Standing // its own comes first
		lacks         bool
	}{
		"no backup":                        {all: []*pb.Standing{has(), has()}},
		"it has both":                      {before: early, last: late, all: []*pb.Standing{both, both}},
		"it lacks the last":                {last: late, all: []*pb.Standing{has(span(32, 33))}, lacks: true},
		"another has the one before":       {before: early, last: late, all: []*pb.Standing{has(late), both}, lacks: true},
		"nobody has the one before":        {before: early, last: late, all: []*pb.Standing{has(late), has(late)}},
		"rewound into, alone":              {last: rewound, all: []*pb.Standing{both}},
		"rewound into, beside another":     {last: rewound, all: []*pb.Standing{both, both}, lacks: true},
		"rewound past, beside another":     {last: span(48, 49), all: []*pb.Standing{both, both}, lacks: true},
		"the one before was rewound into":  {before: rewound, last: early, all: []*pb.Standing{has(early), both}, lacks: true},
		"and what is left of it is copied": {before: rewound, last: early, all: []*pb.Standing{both, both}},
		"an older release's, alone":        {last: early, inheritedStep: 20, all: []*pb.Standing{has()}},
		"an older release's, beside one":   {last: span(17, 20), inheritedStep: 20, all: []*pb.Standing{both, both}, lacks: true},
	} {
		pins := &pb.ArchiveAdvice{BackedUp: c.last, BackedUpBefore: c.before, InheritedStep: c.inheritedStep}
		if s.LacksBackups(c.all[0], c.all, 0, pins) != c.lacks {
			t.Errorf("%s: it should be %v that it lacks them", name, c.lacks)
		}
	}
}
