package steptime

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/crew"
	"github.com/commonweal/swarmweave/internal/step"
)

// A leader stands for the conductor.
type leader struct {
	*world
	queue   *step.Queue
	read    int // entries
	written *step.Entry
	// rosters are by step, and made anew at each tick.
	rosters map[uint64]*crew.Roster
	crews   map[uint64][]*crew.Crew
}

func (w *world) elect() {
	config := step.Config{Depth: w.Depth}
	l := &leader{
		world: w, queue: step.New(config, w.resume[0], w.resume[1]), read: int(w.resume[1] - 1),
		rosters: map[uint64]*crew.Roster{}, crews: map[uint64][]*crew.Crew{},
	}
	w.leader = l
	l.catchUp()
	w.every(tickS, func() bool {
		if w.leader == l {
			l.tick()
		}
		return w.leader == l
	})
}

func (l *leader) catchUp() {
	for ; l.read < len(l.ledger); l.read++ {
		l.queue.Stored(l.ledger[l.read])
		l.resume[0], l.resume[1] = l.queue.Oldest()
	}
	l.announce()
}

func (l *leader) tick() {
	clear(l.rosters)
	delete(l.crews, l.decided)
	if open := l.queue.Open(); len(open) > 0 {
		for stage := range l.Work.Stages {
			l.average(open[0], stage)
		}
	}
	l.queue.Tick(l.clock(), l)
	if proposal := l.queue.Proposal(); proposal != nil && proposal != l.written {
		l.written = proposal
		l.after(writeS, func() {
			if l.leader == l {
				l.store(*proposal)
				l.catchUp()
			}
		})
	}
	l.announce()
}

func (l *leader) announce() {
	for _, id := range l.queue.News() {
		n, order, window := l.byID[id], l.queue.Order(id), 1
		if len(order.Steps) > 0 {
			window = l.muster(order.Steps[len(order.Steps)-1].Key).Window(id.Peer)
		}
		l.after(n.toLeaderS(), func() { n.do(func() { n.obey(order, window) }) })
	}
}

// Plan opens a step once trainers have its base.
func (l *leader) Plan(number, _ uint64) (step.Key, step.Shape, bool) {
	key := step.Key{Step: number, Plan: 1, Base: number - min(number, uint64(l.Depth))}
	return key, step.Shape{Stages: l.Work.Stages, Microbatches: l.Work.Microbatches}, key.Base <= l.applied
}

func (l *leader) IsAwaited(step.Key) bool { return true }

func (l *leader) Deadline(step.Key) time.Duration { return scenario.Seconds(l.Work.DeadlineS) }

func (l *leader) Roster(key step.Key) [][]step.Candidate { return l.muster(key).Stages }

func (l *leader) muster(key step.Key) *crew.Roster {
	if r := l.rosters[key.Step]; r != nil {
		return r
	}
	key.Entry = 0
	for stage := len(l.crews[key.Step]); stage < l.Work.Stages; stage++ {
		l.crews[key.Step] = append(l.crews[key.Step], crew.New(key, stage, nil))
	}
	crews, peers := l.crews[key.Step], make([][]crew.Peer, l.Work.Stages)
	serves := &pb.WorkReport{Asks: []*pb.Ask{{Step: key.Step, Serves: true}}}
	for _, n := range l.slots {
		if !n.isListed {
			continue
		}
		if own := crews[n.stage]; own.Stints[n.id.Peer] == nil {
			own.Stints[n.id.Peer] = &crew.Stint{}
			own.Hear(n.id.Peer, serves)
		}
		peers[n.stage] = append(peers[n.stage], crew.Peer{
			Worker: n.id, Form: &n.form, Work: n.work, IsReachable: n.Reachable, Rank: n.site, Link: float64(n.work.Link),
			IsOff: n.isOff || key.Step < n.firstStep,
		})
	}
	settings := &pb.Pipeline{ActivationBytes: uint32(l.parcelBytes(false))}
	r := crew.Muster(l.clock(), crews, peers, crew.Terms{Pipeline: settings, Stages: l.Work.Stages, Grace: time.Minute, LongestGrace: time.Minute})
	for _, candidates := range r.Stages {
		for i, c := range candidates {
			candidates[i].UploadS = l.vectorBytes(1) / l.byID[c.Worker].believed.up
		}
	}
	l.rosters[key.Step] = &r
	return &r
}

func (l *leader) Round(key step.Key, stage int) step.Round {
	if t := l.tries[key]; t != nil {
		return t.rounds[stage].Round
	}
	return step.Round{}
}

// A round outlasts leaders, as its owners do. Its result goes out once all contributions are delivered, and again if they change.
type round struct {
	step.Round
	averaging []step.ID
	attempt   int
}

func (l *leader) average(s *step.Step, stage int) {
	t := l.tries[s.Key()]
	if t == nil {
		return
	}
	r := &t.rounds[stage]
	members, areAll := s.Members(stage)
	var ids []step.ID
	for _, member := range members {
		ids = append(ids, member.ID)
		areAll = areAll && slices.ContainsFunc(r.Delivered, func(c step.Contribution) bool { return c.ID == member.ID })
	}
	if !areAll || slices.Equal(ids, r.averaging) {
		return
	}
	r.averaging, r.attempt = ids, r.attempt+1
	attempt := r.attempt
	l.after(l.resultS(stage)+roundTailS, func() {
		if r.attempt == attempt {
			r.Averaged = ids
		}
	})
}

// resultS is how long a stage's uplinks take to give the result to all, if they share that by rate, or its slowest downlink.
func (w *world) resultS(stage int) float64 {
	var count, up, slowestS float64
	for _, n := range w.slots {
		if n.stage == stage && n.isListed {
			count, up, slowestS = count+1, up+n.up, max(slowestS, w.resultBytes()/n.down)
		}
	}
	if count < 2 {
		return 0
	}
	return max(slowestS, (count-1)*w.resultBytes()/up)
}
