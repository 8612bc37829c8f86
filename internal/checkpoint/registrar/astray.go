package registrar

import "github.com/commonweal/swarmweave/internal/pb"

// Astray returns the finding of two machines that a stage's steps, from one on, were computed on wrong weights. It is nil
// if there is none but the last harm, which may be nil. A trial has none, as it believes a lone member.
func (r *Registrar) Astray(last *pb.Harm) *pb.Harm {
	var toldUpTo uint64 // a pause for the guard's sake has told of no wrong weights
	if last != nil && last.AstrayStage != nil {
		toldUpTo = last.Step
	}
	for _, s := range r.stages {
		for _, record := range s.present {
			if from := s.fileIn(record).Sketch.GetAstrayStep(); from > toldUpTo && record.Step > last.GetStep() {
				return &pb.Harm{Step: record.Step, GoodStep: from - 1, AstrayStage: new(s.index)}
			}
		}
	}
	return nil
}

// agreedSketch is a file's, with the first step that both of its computations have found astray. One key's word would let it pause the run.
func (s *stage) agreedSketch(authors, checkers *pb.Sketch) *pb.Sketch {
	sketch := &pb.Sketch{Parts: authors.Parts}
	if from := min(authors.AstrayStep, checkers.AstrayStep); s.view.IsProduction && !s.isLone() && from <= s.step {
		sketch.AstrayStep = from
	}
	return sketch
}
