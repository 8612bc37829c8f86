package conductor

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/pipeline/crew"
	"github.com/commonweal/swarmweave/internal/pipeline/dealer"
)

// With overlap, a step is computed ahead: on the state of two steps before, so that its microbatches can run while the step
// before is open. An edition's first step is not, as its trainers have loaded only the last state, nor is one that follows an abort.
// So the ledger alone says on which state a step is computed, and an abort, for whatever cause, voids all that was done for the next.

// A passage is one step's microbatches under one key.
type passage struct {
	pipeline.Key
	dealer *dealer.Dealer // nil until its first tick
	crews  []*crew.Crew   // by stage
}

// lacksACrew reports whether the plan has left a stage empty. The step then does not begin, so the plan that fills it can still hold for it.
func (p *passage) lacksACrew() bool {
	return slices.ContainsFunc(p.crews, func(c *crew.Crew) bool { return len(c.IDs) == 0 })
}

// turnPassages has the passages follow a stage that opens a step. All of a pipeline's stages open the same.
func (s *stage) turnPassages() {
	if !s.isPipelined() || s.plan == nil {
		return
	}
	overlaps := s.settings.Pipeline.Overlap
	goesOn := s.last != nil && s.last.Aborted == "" && proto.Equal(s.last.Edition, s.edition())
	keys := []pipeline.Key{{Plan: s.plan.Version, Step: s.step, Ahead: overlaps && goesOn}}
	if overlaps {
		keys = append(keys, pipeline.Key{Plan: s.plans.For(s.index, s.step+1).Version, Step: s.step + 1, Ahead: true})
	}
	passages := make([]*passage, len(keys))
	for i, key := range keys {
		if passages[i] = s.passageOf(key); passages[i] == nil {
			passages[i] = s.newPassage(key)
		}
	}
	s.passages, s.passage = passages, passages[0]
	if d := s.passage.dealer; d != nil {
		d.Before = nil
	}
}

func (c *commons) passageOf(key pipeline.Key) *passage {
	if i := slices.IndexFunc(c.passages, func(p *passage) bool { return p.Key == key }); i >= 0 {
		return c.passages[i]
	}
	return nil
}

func (c *commons) newPassage(key pipeline.Key) *passage {
	p := &passage{Key: key}
	for _, s := range c.stages {
		p.crews = append(p.crews, crew.New(key, plans.PeersIn(s.plans.For(s.index, key.Step), s.index), recordedCamps))
	}
	return p
}

func (c *Conductor) noteWorkings(id uint64, report *pb.Report) {
	for _, p := range c.passages {
		for _, crew := range p.crews {
			crew.Hear(id, report.Life, p.In(report))
		}
	}
}

// dealer is that of the open step, or nil.
func (c *commons) dealer() *dealer.Dealer {
	if len(c.passages) == 0 {
		return nil
	}
	return c.passages[0].dealer
}

// stint is that of the open step. Without a pipeline it is blank.
func (s *seat) stint() *crew.Stint {
	if p := s.stage.passage; p != nil && !s.guest {
		return p.crews[s.stage.index].Stints[s.id]
	}
	return &crew.Stint{}
}

// shift is the peer's account of the open step, or nil.
func (s *seat) shift() *pb.Shift {
	if s.stage.passage == nil {
		return nil
	}
	return s.stage.passage.In(s.last)
}

// passagesToRecord returns the stage's part in each.
func (s *stage) passagesToRecord() (passages []*pb.Passage) {
	for _, p := range s.passages {
		passages = append(passages, p.crews[s.index].ToRecord())
	}
	return passages
}

// awaitsRecord reports whether microbatches wait for a record of the stage, and one can be made.
func (s *stage) awaitsRecord() bool {
	return !s.isStale() && slices.ContainsFunc(s.passages, func(p *passage) bool { return !p.crews[s.index].IsStored() })
}

func (s *stage) noteStored(passages []*pb.Passage) {
	for _, stored := range passages {
		if p := s.passageOf(pipeline.KeyOf(stored)); p != nil {
			p.crews[s.index].Stored = stored
		}
	}
}

// inheritPassages takes a record of any step, as that of the last has the open one's passage too.
func (s *stage) inheritPassages(passages []*pb.Passage) {
	for _, stored := range passages {
		if p := s.passageOf(pipeline.KeyOf(stored)); p != nil {
			p.crews[s.index].Inherit(stored)
		}
	}
}

// isDoneWithout reports whether a step that is computed ahead has others' microbatches, and none of a seat's.
// To catch up would not give it the state that they need, so the round would wait only for a weight of 0.
func (s *stage) isDoneWithout(late *seat) bool {
	return s.passage != nil && s.passage.Ahead && !late.didMicrobatches() && s.count((*seat).didMicrobatches) > 0
}
