package archive

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A backup may be restored long after all volunteers have gone. A tie may have taken one replica's word back by then,
// and nobody is left to show that one key's bytes were forged. So it counts only on a way that begins with a firm state.

// firmSteps is the longest such way that is kept for a backup.
const firmSteps = checkpoint.RecomputedSteps + mostResults

// isFirm reports whether two replicas have computed a snapshot's state, and two keys have shown such bytes.
func isFirm(s *pb.Snapshot) bool { return checkpoint.IsAgreed(s) && !isUnchecked(s) }

// isUnchecked reports whether others have a snapshot's sketch too, but nothing shows that its bytes are like theirs.
func isUnchecked(s *pb.Snapshot) bool {
	return s.Step > 0 && (s.Agreed || s.Compare) && !s.Twice && !s.Alike
}

// NoteAlike records that a probe has borne a snapshot's bytes out.
func (a *Archive) NoteAlike(item *Item) {
	if slices.Contains(a.stages[item.Stage].items, item) {
		item.Snapshot = proto.CloneOf(item.Snapshot)
		item.Alike = true
		a.host.Vouch(item.File, item.Snapshot)
	}
}

// firmSpans lists the ways from firm states. Each ends before any unchecked one, as a newcomer would begin with that.
// Without sketches there are no ties and no probes, so all ways count.
func (s *stage) firmSpans(index uint32) (spans []*pb.Span) {
	states := slices.DeleteFunc(slices.Clone(s.items), func(item *Item) bool { return item.Kind != Snapshot || s.voids(item) })
	if s.advice.GetMakesFirst() {
		states = append(states, &Item{Snapshot: &pb.Snapshot{Stage: index}})
	}
	for _, from := range states {
		span := s.span(from)
		if s.advice.GetAdvice().GetSketched() {
			if !isFirm(from.Snapshot) {
				continue
			}
			span.ToStep = min(span.ToStep, from.Step+firmSteps)
			for _, later := range states {
				if later.Step > from.Step && isUnchecked(later.Snapshot) {
					span.ToStep = min(span.ToStep, later.Step-1)
				}
			}
		}
		spans = append(spans, span)
	}
	return spans
}
