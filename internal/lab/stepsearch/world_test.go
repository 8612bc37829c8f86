package stepsearch

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
)

// This file has the search's world: its states, and all that can happen in one.

const mostWorkers, mostLetters, mostEntries = 6, 16, 24

// A state is one of the whole world.
type state struct {
	leader, ledger id
	workers        [mostWorkers]id
	// letters are on their way, by lane.
	letters [mostLetters]id
	// These were held up, and may arrive at any later time. The write is that of a leader that has died.
	lateWrite, lateOrder, lateReport id

	sight
	dead, faults, refusals uint8
}

// A fault is one of the things that a scope can allow. Delay and reordering are always allowed, and count as none.
type fault uint16

const (
	death     fault = 1 << iota
	suspicion       // a worker is taken for gone, goes on working, and comes back
	goodbye
	freeze
	nan
	dropping // a round drops a contribution, or the guard refuses it
	takeover
	loss // of a letter. Orders and reports are whole, so to lose one is to delay it.
	repetition
	staleness // an order or a report arrives after later ones
	slowdown
	omission  // a trainer leaves a microbatch out
	badSample // the same, but before any backward pass

	ofWorkers = death | suspicion | goodbye | freeze | nan | dropping | slowdown | omission
	anyFault  = ofWorkers | takeover | loss | repetition | staleness
)

// A scope may take some kinds of event to happen at once, so as to afford more faults or more workers.
type haste uint8

const (
	orders haste = 1 << iota
	reports
	uploads
	writes
	passes
	letters
)

// An action is one thing that can happen.
type action struct {
	what string
	who  int
	id   id
	do   func(s *search, st *state, who int, id id)
	// fault is 0 for what is bound to happen in the end.
	fault fault
}

func (s *search) describe(a action) string {
	switch a.what {
	case "arrives", "is lost", "arrives, and will again":
		return fmt.Sprintf("%v %s", s.letters.at(a.id), a.what)
	case "the ledger stores", "the ledger stores a dead leader's":
		return fmt.Sprintf("%s %+v", a.what, s.entries.at(a.id))
	}
	if a.who < 0 {
		return a.what
	}
	return fmt.Sprintf("worker %d %s", a.who, a.what)
}

// actions lists what may happen next, apart from timers.
func (s *search) actions(st *state) (all []action) {
	add := func(f fault, what string, who int, about id, do func(*search, *state, int, id)) {
		if f == 0 || (s.allows&f != 0 && int(st.faults) < s.mostFaults) {
			all = append(all, action{what, who, about, do, f})
		}
	}
	leader := s.leader.view(st.leader)
	if leader.proposal != 0 {
		add(0, "the ledger stores", -1, leader.proposal, (*search).store)
	}
	if st.lateWrite != 0 {
		add(0, "the ledger stores a dead leader's", -1, st.lateWrite, (*search).store)
	}
	if st.lateOrder != 0 {
		add(0, "gets the order that was held up", int(s.orders.at(st.lateOrder).To.Peer), st.lateOrder, func(s *search, st *state, who int, order id) {
			st.lateOrder = 0
			s.obey(st, who, order)
		})
	}
	if st.lateReport != 0 {
		add(0, "the report that was held up arrives", -1, st.lateReport, func(s *search, st *state, who int, report id) {
			st.lateReport = 0
			s.hear(st, who, report)
		})
	}
	if s.batches || st.leader == s.first.leader {
		add(0, "the leader ticks", -1, 0, func(s *search, st *state, _ int, _ id) { s.tick(st) })
	}
	add(takeover, "a new leader takes over", -1, 0, (*search).takeOver)
	for i, l := range st.letters {
		if l != 0 && (i == 0 || s.lane(l) != s.lane(st.letters[i-1])) {
			add(0, "arrives", -1, l, func(s *search, st *state, _ int, l id) { st.take(l); s.receive(st, -1, l) })
			add(loss, "is lost", -1, l, func(_ *search, st *state, _ int, l id) { st.take(l) })
			add(repetition, "arrives, and will again", -1, l, (*search).receive)
		}
	}
	for i := range s.stageOf {
		s.workerActions(st, i, add)
	}
	return all
}

func (s *search) workerActions(st *state, i int, add func(fault, string, int, id, func(*search, *state, int, id))) {
	gets := func(e event) func(*search, *state, int, id) {
		return func(s *search, st *state, who int, _ id) {
			if _, isMishap := mishaps[e]; isMishap {
				st.refusals++
			}
			s.prod(st, who, workerInput{event: e})
		}
	}
	flip := func(s *search, st *state, who int, _ id) { st.unlisted ^= 1 << who; s.stir(st) }
	view, isDead, isListed := s.workers[i].view(st.workers[i]), st.dead>>i&1 == 1, st.unlisted>>i&1 == 0
	for _, c := range s.made.at(view.made) {
		bit := bitOf(c.ID)
		if (st.dropped|st.refused)&bit != 0 {
			continue
		}
		if st.delivered&bit == 0 && !isDead {
			add(0, "delivers a contribution", i, id(bit), func(s *search, st *state, _ int, bit id) { st.delivered |= bits(bit); s.stir(st) })
		}
		add(dropping, "has a contribution dropped", i, id(bit), func(s *search, st *state, _ int, bit id) { st.dropped |= bits(bit); s.stir(st) })
		add(dropping, "has a contribution refused", i, id(bit), func(s *search, st *state, _ int, bit id) {
			st.refused |= bits(bit)
			st.refusals++
			s.stir(st)
		})
	}
	switch {
	case isDead && isListed:
		add(0, "is found to be gone", i, 0, flip)
	case !isDead && !isListed:
		add(0, "is heard again", i, 0, flip)
	case !isDead:
		add(suspicion, "is taken for gone", i, 0, flip)
	}
	if isDead {
		return
	}
	order := s.leader.view(st.leader).orders[i]
	add(0, "gets an order", i, order, (*search).obey)
	add(0, "reports", i, view.report, (*search).hear)
	if st.lateOrder == 0 && st.lateReport == 0 && len(s.orders.at(order).Steps) > 0 {
		add(staleness, "has an order held up", i, order, func(_ *search, st *state, _ int, order id) { st.lateOrder = order })
		add(staleness, "has a report held up", i, view.report, func(_ *search, st *state, _ int, report id) { st.lateReport = report })
	}
	if view.task != nil {
		add(0, [...]string{"ends a forward pass", "ends a backward pass", "ends a loss", "contributes"}[view.task.Kind], i, 0, gets(finishes))
		add(nan, "computes a NaN", i, 0, gets(refuses))
	}
	if view.task != nil && view.task.Kind != worker.Contribute {
		add(omission, "leaves its microbatch out", i, 0, gets(leavesOut))
		add(nan, "sends a NaN on", i, 0, gets(poisons))
	}
	if view.task != nil && (view.task.Kind == worker.Forward || view.task.Kind == worker.Loss) {
		add(badSample, "leaves its microbatch out", i, 0, gets(leavesOut))
	}
	add(death, "dies", i, 0, (*search).kill)
	add(goodbye, "says goodbye", i, 0, gets(leaves))
	add(freeze, "loses its trainer", i, 0, gets(fails))
	add(repetition, "retries too early", i, 0, gets(retries))
	add(slowdown, "cannot reach its neighbours", i, 0, gets(shuns))
	add(slowdown, "is put to rest", i, 0, func(s *search, st *state, who int, _ id) { st.resting |= 1 << who; s.stir(st) })
	add(slowdown, "slows down", i, 0, func(s *search, st *state, who int, _ id) { st.slow |= 1 << who; s.stir(st) })
}

// hurry lets all happen that the scope takes to happen at once.
func (s *search) hurry(st *state) {
	for old := (state{}); *st != old; {
		old = *st
		for i := range s.stageOf {
			if st.dead>>i&1 == 1 {
				continue
			}
			if s.atOnce&orders != 0 {
				s.obey(st, i, s.leader.view(st.leader).orders[i])
			}
			if s.atOnce&passes != 0 && s.workers[i].view(st.workers[i]).task != nil {
				s.prod(st, i, workerInput{event: finishes})
			}
			if s.atOnce&reports != 0 {
				s.hear(st, i, s.workers[i].view(st.workers[i]).report)
			}
			for _, c := range s.made.at(s.workers[i].view(st.workers[i]).made) {
				if bit := bitOf(c.ID); s.atOnce&uploads != 0 && st.delivered&bit == 0 {
					st.delivered |= bit
					s.stir(st)
				}
			}
		}
		if l := cmp.Or(st.letters[:]...); s.atOnce&letters != 0 && l != 0 {
			st.take(l)
			s.receive(st, -1, l)
		}
		if proposal := s.leader.view(st.leader).proposal; s.atOnce&writes != 0 && proposal != 0 {
			s.store(st, -1, proposal)
		}
	}
}

// timer is what happens when nothing else can.
var timer = action{what: "all retry", who: -1, do: func(s *search, st *state, _ int, _ id) {
	for i := range s.stageOf {
		s.prod(st, i, workerInput{event: retries})
	}
}}

func (st *state) take(l id) {
	i := slices.Index(st.letters[:], l)
	copy(st.letters[1:], st.letters[:i])
	st.letters[0] = 0
}

func (s *search) post(st *state, l id) {
	if st.dead>>s.letters.at(l).route().To.Peer&1 == 1 || slices.Contains(st.letters[:], l) {
		return
	}
	if st.letters[0] != 0 {
		violate("more than %d letters are on their way", mostLetters)
	}
	copy(st.letters[:], st.letters[1:])
	st.letters[mostLetters-1] = l
	slices.SortStableFunc(st.letters[:], func(a, b id) int { return cmp.Compare(s.lane(a), s.lane(b)) })
}

// lane is the same for letters that cannot overtake each other.
func (s *search) lane(l id) int {
	if l == 0 || !s.inOrder {
		return int(l)
	}
	route := s.letters.at(l).route()
	return int(1 + route.From.Peer*mostWorkers + route.To.Peer)
}

func (s *search) prod(st *state, who int, input workerInput) (output workerOutput) {
	if st.dead>>who&1 == 1 {
		return output
	}
	st.workers[who], output = s.workers[who].give(st.workers[who], input)
	for _, l := range output.letters {
		s.post(st, l)
	}
	return output
}

// obey leaves out the empty orders of a worker that has nothing to give up.
func (s *search) obey(st *state, who int, order id) {
	if len(s.orders.at(order).Steps)+len(s.reports.at(s.workers[who].view(st.workers[who]).report).Steps) > 0 {
		s.prod(st, who, workerInput{obeys, order})
	}
}

func (s *search) receive(st *state, _ int, l id) {
	route := s.letters.at(l).route()
	who := int(route.To.Peer)
	if s.prod(st, who, workerInput{receives, l}).isTaken {
		judgeSender(s.ledgers.at(st.ledger), s.workers[who].view(st.workers[who]).version, route.Key, route.From)
	}
}

// kill leaves of a worker only its trainer's record, so that all deaths with the same record are one.
func (s *search) kill(st *state, who int, _ id) {
	view := s.workers[who].view(st.workers[who])
	record := [3]id{id(who), view.sums, view.made}
	s.graves[record] = cmp.Or(s.graves[record], st.workers[who])
	st.workers[who] = s.graves[record]
	st.dead |= 1 << who
	for _, l := range st.letters {
		if l != 0 && int(s.letters.at(l).route().To.Peer) == who {
			st.take(l)
		}
	}
}

func (s *search) hear(st *state, _ int, report id) { s.tell(st, leaderInput{event: hears, id: report}) }

func (s *search) tell(st *state, input leaderInput) {
	old := st.leader
	if s.lead(st, input); st.leader != old {
		s.stir(st)
	}
}

// lead gives the leader an input, and checks that it names every worker whose order has changed.
func (s *search) lead(st *state, input leaderInput) {
	moves, old := len(s.leader.moves), st.leader
	var news []step.Worker
	if st.leader, news = s.leader.give(old, input); len(s.leader.moves) == moves {
		return
	}
	for i := range s.stageOf {
		was, is := s.orders.at(s.leader.view(old).orders[i]), s.orders.at(s.leader.view(st.leader).orders[i])
		if digestOf(was.Steps) != digestOf(is.Steps) && !slices.Contains(news, nameOf(i)) {
			violate("the order of worker %d has changed, and the conductor is not told", i)
		}
	}
}

// stir follows whatever the leader may notice.
func (s *search) stir(st *state) {
	if !s.batches {
		s.tick(st)
	}
}

// tick also has each round average its members, once all are delivered. The result stands until there is another.
func (s *search) tick(st *state) {
	for i := range s.stageOf {
		st.made[i] = 0
		// Only what a round has heard of is in sight, so that a trainer's progress makes no new input for the leader.
		view := s.workers[i].view(st.workers[i])
		if own := bits(1<<mostSerials-1) << (i * mostSerials); own&(st.delivered|st.dropped|st.refused) != 0 {
			st.made[i] = view.made
		}
	}
	old := s.leader.view(st.leader).proposal
	for again := true; again; {
		s.lead(st, leaderInput{event: ticks, sight: st.sight})
		averaged := st.averaged
		for _, round := range s.leader.view(st.leader).complete {
			if round.members&^st.delivered == 0 {
				st.averaged = st.averaged&^bitsOf(seenWorld{s, st.sight}.contributions(round.key, round.stage)) | round.members
			}
		}
		again = st.averaged != averaged
	}
	if proposal := s.leader.view(st.leader).proposal; proposal != old {
		s.judgeProposal(st, s.entries.at(proposal))
	}
	st.made = [mostWorkers]id{}
}

func (s *search) judgeProposal(st *state, entry step.Entry) {
	for _, r := range entry.Records {
		judgeAbsences(s.ledgers.at(st.ledger), r, func(w step.Worker) bool { return st.unlisted>>w.Peer&1 == 0 })
		if r.Abort != nil {
			judgeAbort(r, s.able(st, r.Key), int(st.refusals))
		}
		if r.Commit != nil {
			judgeFinding(r, func(stage int) step.Round { return seenWorld{s, st.sight}.Round(r.Key, stage) })
		}
	}
}

// able says which stages have a worker left for a step.
func (s *search) able(st *state, key step.Key) []bool {
	able := make([]bool, s.config.Stages)
	for i, stage := range s.stageOf {
		view := s.workers[i].view(st.workers[i])
		isRefused := func(c contribution) bool { return c.Key == key && st.refused&bitOf(c.ID) != 0 }
		isOut := (st.dead|st.unlisted|st.resting)>>i&1 == 1 || view.cannot(key) || slices.ContainsFunc(s.made.at(view.made), isRefused)
		able[stage] = able[stage] || !isOut
	}
	return able
}

// store has the ledger take an entry as its next. Any other of that number can then no longer land.
func (s *search) store(st *state, _ int, entry id) {
	if len(s.ledgers.at(st.ledger)) == mostEntries {
		violate("the ledger grows without end")
	}
	key := [2]id{st.ledger, entry}
	if s.appended[key] == 0 {
		s.appended[key] = s.ledgers.id(append(slices.Clip(s.ledgers.at(st.ledger)), s.entries.at(entry)))
	}
	st.ledger, st.lateWrite = s.appended[key], 0
	s.tell(st, leaderInput{event: learns, id: entry})
}

func (s *search) takeOver(st *state, _ int, _ id) {
	if proposal := s.leader.view(st.leader).proposal; proposal != 0 {
		st.lateWrite = proposal
	}
	st.leader = s.first.leader
	for _, entry := range s.ledgers.at(st.ledger) {
		s.lead(st, leaderInput{event: learns, id: s.entries.id(entry)})
	}
	s.stir(st)
}

// A standing is what a ledger has come to.
type standing struct{ decided, commits int }

// check has the judge look at a state, unless it has seen the same ledger and sums before.
func (s *search) check(st *state) standing {
	key := [mostWorkers + 1]id{mostWorkers: st.ledger}
	for i := range s.stageOf {
		key[i] = s.workers[i].view(st.workers[i]).sums
	}
	if known, isKnown := s.judged[key]; isKnown {
		return known
	}
	var sums []*sum
	for i := range s.stageOf {
		sums = append(sums, s.sums.at(key[i])...)
	}
	ledger, decided, commits := s.ledgers.at(st.ledger), uint64(0), 0
	for _, entry := range ledger {
		decided = judgeOrder(s.config, decided, entry)
		for _, r := range entry.Records {
			if r.Entry == entry.Number {
				judge(s.config, storyOf(ledger, r.Key), sums)
			}
			if r.Commit != nil {
				commits++
			}
		}
	}
	s.judged[key] = standing{int(decided), commits}
	return s.judged[key]
}
