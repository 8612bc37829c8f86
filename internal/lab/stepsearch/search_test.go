package stepsearch

import (
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
)

// Off by default, as it is slow and large. It reaches states that the small scopes lack: turn it on after a change to either
// core of the step. The scopes and their sizes are in journal/531-searching-the-step.md.
var full = flag.Bool("full", false, "search the large scopes too, which takes minutes and some gigabytes")

// A scope bounds a search.
type scope struct {
	name string
	// crew has a word for each stage, with a letter for each worker: see kinds.
	crew          string
	microbatches  int
	ring          bool
	steps, window int // 1 unless they say more. All steps may be open at once.
	forgo         float64
	allows        fault
	mostFaults    int
	atOnce        haste
	// inOrder keeps the letters from one worker to another from overtaking each other.
	inOrder bool
	// alwaysCommits is for faults that excuse no abort, though the judge alone would let one pass.
	alwaysCommits bool
	// batches lets any number of events pass between two of the leader's ticks. Otherwise it ticks after each.
	batches bool
}

type kind struct {
	worker.Config
	hasMasks bool
}

var kinds = map[rune]kind{
	'k': {worker.Config{KeptBytes: 1 << 20}, false}, // keeps all its parcels
	'h': {worker.Config{KeptBytes: parcelBytes}, false},
	'f': {worker.Config{}, false}, // forgets them
	'm': {worker.Config{KeptBytes: 1 << 20}, true},
	'w': {worker.Config{}, true}, // every repair is a whole trip
	'o': {worker.Config{Once: true}, true},
}

// Only what passes between workers has an order of its own in most scopes, or only what passes between them and the leader.
const (
	betweenWorkers = reports | writes | uploads
	withLeader     = passes | letters
	lost           = death | suspicion | goodbye | nan
)

var quickScopes = []scope{
	{name: "two stages, any fault", crew: "kk kk", microbatches: 1, allows: anyFault, mostFaults: 1, atOnce: uploads},
	{name: "two microbatches, a worker's fault", crew: "kk k", microbatches: 2, allows: ofWorkers, mostFaults: 1, atOnce: betweenWorkers | passes},
	{name: "whole trips, any fault", crew: "ww ww", microbatches: 1, allows: anyFault, mostFaults: 1, atOnce: betweenWorkers},
	{name: "a ring, a worker's fault", crew: "kk mm", microbatches: 1, ring: true, allows: ofWorkers, mostFaults: 1, atOnce: betweenWorkers, inOrder: true},
	{name: "trainers that contribute once, any fault", crew: "oo ko", microbatches: 1, allows: anyFault, mostFaults: 1, atOnce: writes | uploads | passes},
	{name: "a bad sample", crew: "k k k", microbatches: 2, allows: badSample, mostFaults: 2, atOnce: uploads | writes, inOrder: true, alwaysCommits: true},
	{name: "the only microbatch is left out", crew: "kk", microbatches: 1, allows: omission, mostFaults: 3, atOnce: uploads},
	{name: "one stage, any two faults", crew: "kk", microbatches: 2, allows: anyFault, mostFaults: 2, atOnce: uploads | passes},
}

var largeScopes = []scope{
	{name: "two stages, any fault, nothing at once", crew: "kk kk", microbatches: 1, allows: anyFault, mostFaults: 1},
	{name: "two stages, any fault, batched", crew: "kk km", microbatches: 1, allows: anyFault, mostFaults: 1, batches: true, atOnce: withLeader},
	{name: "two stages, any two faults among workers", crew: "kk kk", microbatches: 1, allows: anyFault, mostFaults: 2, atOnce: betweenWorkers, inOrder: true},
	{name: "two stages, any two faults with the leader", crew: "kk kk", microbatches: 1, allows: anyFault, mostFaults: 2, atOnce: withLeader | uploads},
	{name: "masks, two lost workers", crew: "mm mm", microbatches: 1, allows: lost, mostFaults: 2, atOnce: betweenWorkers},
	{name: "three stages that forget, a worker's fault", crew: "ff ff ff", microbatches: 1, allows: ofWorkers, mostFaults: 1, atOnce: betweenWorkers, inOrder: true},
	{name: "three stages, two deaths", crew: "kk kk kk", microbatches: 1, allows: death, mostFaults: 2, atOnce: betweenWorkers},
	{name: "three stages of three kinds, three deaths", crew: "mm hh ww", microbatches: 1, allows: death, mostFaults: 3, atOnce: betweenWorkers | orders | passes},
	{name: "a whole trip from the middle, any fault", crew: "w ww w", microbatches: 1, allows: anyFault, mostFaults: 1, atOnce: betweenWorkers},
	{name: "a ring, two lost workers", crew: "kk mm", microbatches: 1, ring: true, allows: lost, mostFaults: 2, atOnce: betweenWorkers | passes},
	{name: "two microbatches at once, a worker's fault", crew: "kk kk", microbatches: 2, window: 2, allows: ofWorkers, mostFaults: 1, atOnce: betweenWorkers | passes},
	{name: "one stage of three, three faults", crew: "kkk", microbatches: 2, allows: death | suspicion | dropping | takeover, mostFaults: 3, atOnce: uploads | passes},
	{name: "one stage, any two faults, nothing at once", crew: "kk", microbatches: 2, allows: anyFault, mostFaults: 2},
	{name: "four microbatches, left out and shed", crew: "kk", microbatches: 4, allows: omission | slowdown | takeover | staleness | death, mostFaults: 2, atOnce: uploads},
	{name: "left out in mid-trip", crew: "kk k", microbatches: 2, window: 2, allows: omission | death, mostFaults: 2, atOnce: uploads | writes | letters},
	{name: "a spared contribution is lost too", crew: "ff ff", microbatches: 1, allows: death | dropping, mostFaults: 3, atOnce: betweenWorkers, inOrder: true},
	{name: "a goodbye and a death", crew: "ff ff", microbatches: 1, allows: goodbye | death, mostFaults: 2, atOnce: betweenWorkers, inOrder: true},
	{name: "two open steps, any fault with the leader", crew: "kk k", microbatches: 1, steps: 2, allows: anyFault, mostFaults: 1, atOnce: uploads | letters},
	{name: "two open steps, any fault among workers", crew: "kk k", microbatches: 1, steps: 2, window: 2, allows: anyFault, mostFaults: 1, atOnce: betweenWorkers | passes},
	{name: "two open steps of one stage, any two faults", crew: "ko", microbatches: 1, steps: 2, allows: anyFault, mostFaults: 2, atOnce: uploads | writes},
	{name: "trainers that contribute once, any two faults", crew: "oo ko", microbatches: 1, allows: anyFault, mostFaults: 2, atOnce: betweenWorkers | passes, inOrder: true},
	{name: "the rival, two faults", crew: "kk kk", microbatches: 2, forgo: 0.5, allows: death | takeover | dropping, mostFaults: 2, atOnce: withLeader | reports},
}

// TestSearch tries every order of events in each scope, and has the judge look at every state. Without further faults,
// every path must end with all steps decided. scripts/checks/search runs it in full.
func TestSearch(t *testing.T) {
	scopes := quickScopes
	if *full {
		scopes = slices.Concat(quickScopes, largeScopes)
	}
	for _, scope := range scopes {
		t.Run(scope.name, func(t *testing.T) {
			t.Parallel()
			s := newSearch(scope)
			if err := catch(func() { s.visit(s.first) }); err != nil {
				t.Fatalf("%v, after:\n%s", err, s.trace())
			}
			t.Logf("%d states, %d transitions, %d ends with every step committed and %d others; %d states of the leader",
				len(s.visited), s.transitions, s.commits, s.others, len(s.leader.states.values))
			if scope.alwaysCommits && s.others > 0 {
				t.Fatal(Violation("a step aborts though repair could help"))
			}
			if s.commits == 0 {
				t.Fatal("no path commits, so the search has shown nothing")
			}
		})
	}
}

type search struct {
	scope
	config  Rules
	stageOf []int
	leader  *leaderMachine
	workers []*workerMachine
	first   state

	orders   pool[step.Order]
	reports  pool[step.Report]
	letters  pool[letter]
	entries  pool[step.Entry]
	ledgers  pool[[]step.Entry]
	sums     pool[[]*sum]
	made     pool[[]contribution]
	appended map[[2]id]id
	graves   map[[3]id]id
	judged   map[[mostWorkers + 1]id]standing

	// visited has a hash of each state, and says whether that is on the path.
	visited                      map[uint64]bool
	seed                         maphash.Seed
	path                         []action
	transitions, commits, others int
}

func newSearch(scope scope) *search {
	stages := strings.Fields(scope.crew)
	s := &search{
		scope: scope, appended: map[[2]id]id{}, graves: map[[3]id]id{},
		judged: map[[mostWorkers + 1]id]standing{}, visited: map[uint64]bool{}, seed: maphash.MakeSeed(),
		config: Rules{step.Shape{Stages: len(stages), Microbatches: scope.microbatches, Ring: scope.ring}, step.Config{Depth: max(1, scope.steps), Forgo: scope.forgo}},
	}
	for stage, word := range stages {
		for _, kind := range word {
			i := len(s.stageOf)
			s.stageOf = append(s.stageOf, stage)
			s.workers = append(s.workers, s.newWorker(i, kinds[kind]))
			s.first.workers[i] = s.workers[i].start()
		}
	}
	s.leader = s.newLeader()
	s.first.leader, s.first.ledger = s.leader.start(), s.ledgers.id(nil)
	return s
}

// visit goes depth first. Each fault uses up some of the scope's, so a path that meets itself has none, and is a livelock.
func (s *search) visit(st state) {
	hash := maphash.Comparable(s.seed, st)
	if isOnPath, isVisited := s.visited[hash]; isOnPath {
		violate("the step goes round in circles")
	} else if isVisited {
		return
	}
	s.visited[hash] = true
	defer func() { s.visited[hash] = false }()
	if standing := s.check(&st); standing.decided < max(1, s.steps) {
		s.goOn(st)
	} else if standing.commits == standing.decided {
		s.commits++
	} else {
		s.others++
	}
}

func (s *search) goOn(st state) {
	moves := false
	for _, a := range s.actions(&st) {
		moves = (s.try(st, a) && a.fault == 0) || moves
	}
	if moves || s.try(st, timer) {
		return
	}
	if !s.leader.view(st.leader).isIdle || !slices.Contains(s.able(&st, step.Key{}), false) {
		violate("the step stands still")
	}
	s.others++ // no step opens while a stage has no worker
}

// try follows an action, and reports whether it changes anything.
func (s *search) try(st state, a action) (changes bool) {
	if *seek != "" {
		defer s.passOver(len(s.path), &changes)
	}
	s.path = append(s.path, a)
	next := st
	a.do(s, &next, a.who, a.id)
	if changes = next != st; changes {
		if a.fault != 0 {
			next.faults++
		}
		s.hurry(&next)
		s.transitions++
		s.visit(next)
	}
	s.path = s.path[:len(s.path)-1]
	return changes
}

// passOver ends a path at a broken promise that is not the one sought.
func (s *search) passOver(depth int, changes *bool) {
	if cause := recover(); cause != nil && passesOver(fmt.Errorf("%v", cause)) {
		s.path, *changes = s.path[:depth], true
	} else if cause != nil {
		panic(cause)
	}
}

func (s *search) trace() string {
	var lines strings.Builder
	for i, a := range s.path {
		fmt.Fprintf(&lines, "%d. %s\n", i+1, s.describe(a))
	}
	return lines.String()
}
