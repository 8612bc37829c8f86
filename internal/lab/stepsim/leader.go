package stepsim

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/step"
)

const (
	tickS, repeatOrdersS = 0.05, 2
	writeS, rewriteS     = 0.1, 0.5
	electionS            = 1.5
)

// A step may be overdue only if faults undo its work as fast as it is done: so many of its workers have really been absent, and a trainer has counted lately.
const thrashingAbsences, thrashingS = 50, 20

// A leader is the shell that the conductor would be.
type leader struct {
	*world
	queue     *step.Queue
	read      int // entries
	written   *step.Entry
	writtenAt float64
}

func (w *world) elect() {
	l := &leader{world: w, queue: step.New(w.Config, w.resume[0], w.resume[1]), read: int(w.resume[1] - 1)}
	w.leader = l
	l.catchUp()
	w.every(tickS, func() bool { return l.whileLeading(l.tick) })
	w.every(repeatOrdersS, func() bool {
		return l.whileLeading(func() {
			for _, n := range w.slots {
				l.order(n)
			}
		})
	})
}

func (l *leader) whileLeading(do func()) bool {
	if l.leader == l {
		do()
	}
	return l.leader == l
}

// timed adds up what the core takes. The clock decides nothing.
func (l *leader) timed(do func()) {
	start := time.Now()
	do()
	l.tally.LeaderTime += time.Since(start)
}

func (l *leader) catchUp() {
	for ; l.read < len(l.ledger); l.read++ {
		l.timed(func() { l.queue.Stored(l.ledger[l.read]) })
		if l.read%3 == 0 { // a new leader may have to begin further back than it need
			l.resume[0], l.resume[1] = l.queue.Oldest()
		}
	}
}

func (l *leader) tick() {
	for _, s := range l.queue.Open() {
		for stage := range l.Stages {
			l.average(s, stage)
		}
	}
	l.timed(func() { l.queue.Tick(time.Time{}.Add(time.Duration(l.now*float64(time.Second))), l.world) })
	if proposal := l.queue.Proposal(); proposal != nil && (proposal != l.written || l.now > l.writtenAt+rewriteS) {
		if proposal != l.written {
			l.judgeProposal(*proposal)
		}
		l.write(proposal)
	}
	l.announce()
}

func (l *leader) write(entry *step.Entry) {
	l.written, l.writtenAt = entry, l.now
	l.send(writeS/2, func() {
		if !l.store(*entry) {
			return
		}
		if l.leader != l {
			l.tally.LateWrites++
		}
		l.after(writeS/2, func() {
			if leading := l.leader; leading != nil {
				leading.catchUp()
				leading.announce()
			}
		})
	})
}

func (l *leader) announce() {
	var news []step.Worker
	l.timed(func() { news = l.queue.News() })
	for _, id := range news {
		l.order(l.byID[id])
	}
}

func (l *leader) order(n *node) {
	var order step.Order
	l.timed(func() { order = l.queue.Order(n.id) })
	l.tally.Orders++
	l.send(n.fromLeaderS(), func() { n.do(func() { n.obey(order) }) })
}

func (l *leader) hear(report step.Report) {
	l.tally.Reports++
	l.timed(func() { l.queue.Hear(report) })
}

func (l *leader) judgeProposal(entry step.Entry) {
	for _, r := range entry.Records {
		judgeAbsences(l.ledger, r, func(id step.Worker) bool { return l.byID[id].isListed })
		t := l.tries[r.Key]
		switch {
		case t == nil: // an entry that this leader has yet to read has ended the step
		case r.Commit != nil:
			judgeFinding(r, func(stage int) step.Round { return t.rounds[stage].Round })
		case r.Abort != nil && r.Abort.Cause == step.Overdue && t.absences >= thrashingAbsences && l.now-t.countedAt < thrashingS:
		case r.Abort != nil && (r.Abort.Cause != step.Cancelled || !t.isDoomed):
			able := make([]bool, l.Stages)
			for _, n := range l.slots {
				able[n.Stage] = able[n.Stage] || n.isAble(r.Key)
			}
			judgeAbort(r, able, t.refusals)
		}
	}
}

// Plan has a new one for every few steps.
func (w *world) Plan(number, decided uint64) (step.Key, step.Shape, bool) {
	plan := 1 + number/3
	return step.Key{Step: number, Plan: plan, Base: decided}, w.rulesOf(plan).Shape, true
}

func (w *world) IsAwaited(step.Key) bool { return true }

func (w *world) Roster(key step.Key) [][]step.Candidate {
	roster := make([][]step.Candidate, w.Stages)
	for _, n := range w.slots {
		if n.isListed {
			roster[n.Stage] = append(roster[n.Stage], n.candidate(key))
		}
	}
	return roster
}

func (w *world) Round(key step.Key, stage int) step.Round {
	if t := w.tries[key]; t != nil {
		return t.rounds[stage].Round
	}
	return step.Round{}
}

// A round stands in for commit.Round and its members. It outlasts leaders, as the owners do.
// Its result goes out once every contribution is delivered, and again if they change.
type round struct {
	step.Round
	averaging []step.ID
	attempt   int
}

func (w *world) average(s *step.Step, stage int) {
	t := w.tries[s.Key()]
	members, areAll := s.Members(stage)
	if t == nil || !areAll {
		return
	}
	r, ids := &t.rounds[stage], make([]step.ID, len(members))
	for i, member := range members {
		ids[i] = member.ID
	}
	isMissing := func(id step.ID) bool {
		return !slices.ContainsFunc(r.Delivered, func(c step.Contribution) bool { return c.ID == id })
	}
	if slices.Equal(ids, r.averaging) || slices.ContainsFunc(ids, isMissing) {
		return
	}
	r.averaging = ids
	r.attempt++
	attempt, resultS := r.attempt, w.resultS(stage)
	tookS := resultS
	var owners []*node
	for _, n := range w.slots {
		if n.Stage == stage && n.isListed {
			n.transmit(s.Key().Step, resultS*n.Up, nil, nil)
			tookS = max(tookS, resultBits*w.VectorValues/n.Down)
			if resultS*n.Up >= resultBits*w.VectorValues/2 { // a slower line's slice would not be worth having
				owners = append(owners, n)
			}
		}
	}
	var end func()
	end = func() {
		// The mirror of an owner that has died takes over only once that is noticed.
		if i := slices.IndexFunc(owners, func(n *node) bool { return n.isDead && n.isListed }); i >= 0 {
			w.after(owners[i].diedAt+w.NoticeS+roundTailS-w.now, end)
		} else if r.attempt == attempt {
			r.Averaged = ids
		}
	}
	w.after(tookS+roundTailS, end)
}
