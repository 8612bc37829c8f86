package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/ways"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/message"
)

// Every order to a peer of a pipeline has its work. That is made here, while no stage is at work: at once if it has news, and
// otherwise at each heartbeat, for the ways and the window.

type orders struct {
	ways     ways.Ways
	outlines []outline // as last sent
	madeAt   time.Time
}

// An outline is what peers without a seat must know of a passage.
type outline struct {
	key        step.Key
	isComplete bool
}

func (p *passage) outline() outline {
	if p.work == nil {
		return outline{key: p.key}
	}
	return outline{p.work.Key(), p.work.IsComplete()}
}

// instruct sends the work that has changed.
func (c *Conductor) instruct(now time.Time) {
	hasNews := map[uint64]bool{}
	for _, worker := range c.queue.News() {
		hasNews[worker.Peer] = true
	}
	var ids []uint64
	for _, p := range c.inUse() {
		for _, own := range p.crews {
			ids = append(ids, own.IDs...)
			for _, id := range own.Clear() {
				hasNews[id] = hasNews[id] || p.work != nil
			}
		}
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	outlines := each(c.passages, (*passage).outline)
	isAllNew, isDue := !slices.Equal(outlines, c.outlines), now.Sub(c.madeAt) >= heartbeatEvery
	c.outlines = outlines
	if isAllNew || isDue {
		c.madeAt = now
		c.updateWays(now, ids)
		for _, v := range c.volunteers {
			if _, isPlaced := slices.BinarySearch(ids, v.id); !isPlaced && v.work != nil {
				v.work = c.workOf(v)
			}
		}
	}
	for _, id := range ids {
		v := c.volunteers[id]
		isNews := isAllNew || hasNews[id] || v.work.GetLife() != v.last.GetLife()
		if isNews || isDue {
			v.work = c.workOf(v)
		}
		if isNews && v.hello != nil {
			c.order(v, now, &pb.Order{})
		}
	}
}

func (c *Conductor) updateWays(now time.Time, ids []uint64) {
	var peers []ways.Peer
	for _, id := range ids {
		if v := c.volunteers[id]; v.silence(now) == nil {
			peers = append(peers, ways.Peer{ID: id, Address: v.address(), Site: v.site, Link: c.linkOf(v), SealKey: v.last.GetWork().GetSealKey()})
		}
	}
	c.ways.Update(peers)
}

func (c *Conductor) workOf(v *volunteer) *pb.WorkOrder {
	order, oldest := c.queue.Order(step.Worker{Peer: v.id, Incarnation: v.last.GetLife()}), c.oldest()
	work := &pb.WorkOrder{
		Version: order.Version, Life: order.To.Incarnation, Pipeline: c.pipelineOf(oldest), Idled: v.restsUnder(oldest.plan),
		Rate: float32(oldest.roster.Rate),
	}
	var neighbours []uint64
	for _, p := range c.passages {
		a := c.assignmentOf(v, p, order)
		if a == nil {
			continue
		}
		work.Steps, work.Window = append(work.Steps, a), max(work.Window, uint32(p.roster.Window(v.id)))
		for _, link := range slices.Concat(a.Before, a.After) {
			neighbours = append(neighbours, link.Id)
		}
	}
	if work.Steps == nil { // the next step will have much the same, so their connections are kept
		neighbours = each(v.work.GetNeighbours(), (*pb.Neighbour).GetId)
	}
	slices.Sort(neighbours)
	for _, id := range slices.Compact(neighbours) {
		if way := c.ways.To(v.id, id); way != nil {
			work.Neighbours = append(work.Neighbours, way)
		}
	}
	return work
}

// assignmentOf is nil if the step is not open, or its plan does not place the volunteer.
func (c *Conductor) assignmentOf(v *volunteer, p *passage, order step.Order) *pb.Assignment {
	stage := slices.IndexFunc(c.stages, func(s *stage) bool { return p.crews[s.index].Stints[v.id] != nil })
	if p.work == nil || stage < 0 {
		return nil
	}
	own := step.Assignment{Key: p.work.Key(), Shape: p.work.Shape, Stage: stage, Advice: step.Advice{Complete: p.work.IsComplete()}}
	if i := slices.IndexFunc(order.Steps, func(a step.Assignment) bool { return a.Key == own.Key }); i >= 0 {
		own = order.Steps[i]
	}
	a, s := message.FromAssignment(own), c.stages[stage]
	a.Pipeline, a.Cleared, a.Sketched = c.pipelineOf(p), p.crews[stage].Stints[v.id].Cleared(), s.last.GetSketched()
	a.MostForward, a.MostBackward = guard.MostSizes(guard.Of(s.receivers(true).last), guard.Of(s.receivers(false).last))
	return a
}
