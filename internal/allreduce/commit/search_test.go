package commit_test

import (
	"flag"
	"fmt"
	"math"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// Off by default, as it is slow and large. It reaches states that the small scopes lack: turn it on after a change to the
// commit core. The scopes and their sizes are in journal/46-the-search.md.
var full = flag.Bool("full", false, "search the large scopes too, which takes minutes and some gigabytes")

// A scope bounds a search.
type scope struct {
	name string
	// If hostile, the planner proposes anything, and time passes whenever it likes. Otherwise the world is fair: the
	// planner is honest, and time passes only when no sound peer has anything left to do. The round must then commit.
	hostile bool
	// begins is the first layout. A slice that has a mirror always gets another, and only a guest that serves takes part.
	begins layout
	// findings makes faults of revoking a peer, and of finding a hand-in invalid.
	findings bool
	// targeted gives the round codings, which the planner may change.
	targeted bool
	// refines has a bound on the noise change them instead, however far the round has come.
	refines bool
	// repairs has a pipeline's step replace hand-ins. Each time counts as a proposal.
	repairs bool
	// everyDueTime keeps a hostile world from jumping over the times between the deadline and the last retry.
	everyDueTime bool
	// batches lets any number of events pass between two of the leader's ticks. Otherwise it ticks after each.
	batches    bool
	mostFaults int
	// In every state a hostile planner tries every proposal. The search follows this many of them on one path.
	mostProposals int
}

const unbounded = math.MaxInt

var (
	unused = servers{nobody, nobody}

	plain        = layout{{0, nobody}, unused}
	mirrored     = layout{{0, 1}, unused}
	guestOwns    = layout{{guest, nobody}, unused}
	guestMirrors = layout{{0, guest}, unused}
	twoPlain     = layout{{0, nobody}, {1, nobody}}
	// Each of two owners is the other's mirror.
	twoMirrored = layout{{0, 1}, {1, 0}}
	// A guest owns one slice, and mirrors the other.
	twoWithGuest = layout{{0, guest}, {guest, nobody}}
)

var quickScopes = []scope{
	{name: "fair, two slices with mirrors, no fault", begins: twoMirrored},
	{name: "hostile, no fault, one proposal", hostile: true, begins: plain, mostProposals: 1, everyDueTime: true},
	{name: "fair, one fault", begins: plain, mostFaults: 1, findings: true},
	{name: "hostile, a target, no fault, one proposal", hostile: true, targeted: true, begins: plain, mostProposals: 1},
	{name: "fair, a bound on the noise, no fault, one refinement", targeted: true, refines: true, begins: plain, mostProposals: 1},
	{name: "fair, no fault, one repair", repairs: true, begins: plain, mostProposals: 1},
}

var largeScopes = []scope{
	{name: "hostile, no fault, any proposals", hostile: true, begins: plain, mostProposals: unbounded, everyDueTime: true},
	{name: "hostile, a guest owns, one fault, one proposal", hostile: true, begins: guestOwns, mostFaults: 1, findings: true, mostProposals: 1},
	{name: "fair, a guest owns, one fault", begins: guestOwns, mostFaults: 1, findings: true},
	{name: "fair with mirrors, one fault", begins: mirrored, mostFaults: 1, findings: true},
	{name: "fair, a guest mirrors, one fault", begins: guestMirrors, mostFaults: 1, findings: true},
	{name: "hostile, one fault, batched", hostile: true, begins: plain, mostFaults: 1, batches: true, everyDueTime: true},
	{name: "fair, one fault, batched", begins: plain, mostFaults: 1, batches: true},
	{name: "hostile, a target, no fault, two proposals", hostile: true, targeted: true, begins: plain, mostProposals: 2},
	{name: "hostile, a target, one fault, one proposal", hostile: true, targeted: true, begins: plain, mostFaults: 1, mostProposals: 1},
	{name: "fair, a target, one fault", targeted: true, begins: plain, mostFaults: 1},
	{name: "fair with mirrors, a target, one fault, one proposal", targeted: true, begins: mirrored, mostFaults: 1, mostProposals: 1},
	{name: "hostile, a bound on the noise, one fault, one refinement", hostile: true, targeted: true, refines: true, begins: plain, mostFaults: 1, mostProposals: 1},
	{name: "hostile, no fault, two repairs or proposals", hostile: true, repairs: true, begins: plain, mostProposals: 2, everyDueTime: true},
	{name: "fair, no fault, two repairs, batched", repairs: true, begins: plain, mostProposals: 2, batches: true},
	{name: "fair, one fault, one repair", repairs: true, begins: plain, mostFaults: 1, mostProposals: 1},
	{name: "hostile, one fault, one repair or proposal", hostile: true, repairs: true, begins: plain, mostFaults: 1, mostProposals: 1},
	{name: "fair with mirrors, one fault, one repair", repairs: true, begins: mirrored, mostFaults: 1, mostProposals: 1},
	{name: "fair, a bound on the noise, two repairs or refinements", targeted: true, refines: true, repairs: true, begins: plain, mostProposals: 2},
	{name: "fair, two faults", begins: plain, mostFaults: 2},
	{name: "hostile, two slices, no fault, one proposal", hostile: true, begins: twoPlain, mostProposals: 1},
	{name: "fair, two slices with mirrors, one fault", begins: twoMirrored, mostFaults: 1, findings: true},
	{name: "fair, two slices with a guest, one fault", begins: twoWithGuest, mostFaults: 1, findings: true},
	{name: "hostile, one fault, any proposals", hostile: true, begins: plain, mostFaults: 1, mostProposals: unbounded},
	{name: "hostile, two faults, one proposal", hostile: true, begins: plain, mostFaults: 2, mostProposals: 1},
	{name: "fair with mirrors, two faults", begins: mirrored, mostFaults: 2},
}

// TestSearch tries every order of events in each scope, and checks the promises after each. scripts/checks/search runs it in full.
func TestSearch(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(200))
	scopes := quickScopes
	if *full {
		scopes = slices.Concat(quickScopes, largeScopes)
	}
	for _, s := range scopes {
		t.Run(s.name, func(t *testing.T) {
			found := explore(&s)
			t.Logf("%d states, %d transitions, of which %d commit and %d abort, depth %d",
				found.states(), found.transitions, found.commits, found.aborts, len(found.levels))
			if found.failure.Load() != nil {
				t.Fatal(found.trace())
			}
			if found.commits == 0 {
				t.Fatal("no path commits, so the search has shown nothing")
			}
		})
	}
}

// coins are the choices within an event. The search plays the event again for every way in which they can fall.
type coins struct {
	sides  uint32
	tossed int
}

func (c *coins) toss() bool {
	c.tossed++
	return c.sides>>(c.tossed-1)&1 == 1
}

// next is the way to try after this one: the last coin that fell false falls true, and the later ones are tossed anew.
func (c coins) next() (sides uint32, ok bool) {
	for i := c.tossed - 1; i >= 0; i-- {
		if c.sides>>i&1 == 0 {
			return c.sides&(1<<i-1) | 1<<i, true
		}
	}
	return 0, false
}

type move struct {
	sides uint32
	event uint8
	peer  name
}

// A node is a state, kept as the move that first led to it from a node of the level above. Replaying costs less than
// the memory for whole worlds would.
type node struct {
	parent uint32
	move
}

// A search goes breadth first, so the first failure has a shortest trace.
type search struct {
	root   *world
	levels [][]node
	seen   keySet
	tally
	failure atomic.Pointer[node] // below the last level
	broken  sync.Map             // every promise that breaks at that depth: which is found first is a race
}

type tally struct{ transitions, commits, aborts int }

func explore(scope *scope) *search {
	const batch = 256
	s := &search{root: newWorld(scope), levels: [][]node{{{}}}}
	s.seen.add(s.root.key())
	for {
		var (
			level   = s.levels[len(s.levels)-1]
			next    []node
			taken   atomic.Int64
			mu      sync.Mutex
			workers sync.WaitGroup
		)
		for range runtime.GOMAXPROCS(0) {
			workers.Go(func() {
				w := s.newWalker()
				for from := int(taken.Add(batch) - batch); from < len(level); from = int(taken.Add(batch) - batch) {
					for i := from; i < min(from+batch, len(level)); i++ {
						w.expand(uint32(i))
					}
				}
				mu.Lock()
				defer mu.Unlock()
				next = append(next, w.found...)
				s.tally = tally{s.transitions + w.own.transitions, s.commits + w.own.commits, s.aborts + w.own.aborts}
			})
		}
		if workers.Wait(); len(next) == 0 || s.failure.Load() != nil {
			return s
		}
		s.levels = append(s.levels, next)
	}
}

func (s *search) states() (count int) {
	for _, level := range s.levels {
		count += len(level)
	}
	return count
}

// A walker expands nodes of the last level. It keeps the worlds on its latest path, most of which the next node shares.
type walker struct {
	*search
	path    []world
	at      []int
	scratch world
	found   []node
	own     tally
}

func (s *search) newWalker() *walker {
	w := &walker{search: s, path: make([]world, len(s.levels)), at: make([]int, len(s.levels))}
	for depth := range w.at {
		w.at[depth] = -1
	}
	w.path[0].copyFrom(s.root)
	return w
}

func (w *walker) visit(depth int, index uint32) *world {
	here := &w.path[depth]
	if depth > 0 && w.at[depth] != int(index) {
		n := w.levels[depth][index]
		here.copyFrom(w.visit(depth-1, n.parent))
		here.play(n.move)
		w.at[depth] = int(index)
	}
	return here
}

func (w *walker) expand(index uint32) {
	from, to := w.visit(len(w.levels)-1, index), &w.scratch
	key, busy := from.key(), false
	for e, event := range events {
		if e == len(events)-1 && busy && !from.hostile {
			break
		}
		for _, i := range everybody {
			for m, more := (move{event: uint8(e), peer: i}), event.possible(from, i); more; m.sides, more = to.next() {
				to.copyFrom(from)
				to.play(m)
				changed := w.record(to, node{index, m}, key)
				busy = busy || (changed && !to.optional)
			}
		}
	}
}

// record takes the world that a move has led to, and reports whether it differs from the one before.
func (w *walker) record(to *world, n node, before uint64) (changed bool) {
	switch w.own.transitions++; {
	case to.broken != "":
		w.failure.CompareAndSwap(nil, &node{n.parent, n.move})
		w.broken.Store(to.broken, true)
	case to.decided && to.aborted:
		w.own.aborts++
	case to.decided:
		w.own.commits++
	default:
		key := to.key()
		if key != before && to.proposals <= to.mostProposals && w.seen.add(key) {
			w.found = append(w.found, n)
		}
		return key != before
	}
	return true
}

// trace tells the story of the failure, one move a line.
func (s *search) trace() string {
	n := *s.failure.Load()
	moves := make([]move, len(s.levels))
	for depth := len(s.levels) - 1; depth >= 0; depth-- {
		moves[depth], n = n.move, s.levels[depth][n.parent]
	}
	w, lines := newWorld(s.root.scope), ""
	for i, m := range moves {
		w.story = new([]string)
		if w.play(m); len(*w.story) == 0 {
			w.say("the leader ticks")
		}
		lines += fmt.Sprintf("\n%2d. %s", i+1, strings.Join(*w.story, "; "))
	}
	for other := range s.broken.Range {
		if other != w.broken {
			lines += fmt.Sprintf("\nAs soon, another broken promise: %s", other)
		}
	}
	return fmt.Sprintf("broken promise: %s. At first %v.%s", w.broken, s.root.planned, lines)
}

// A keySet is safe for concurrent use.
type keySet [1 << 10]struct {
	sync.Mutex
	keys map[uint64]struct{}
}

// add reports whether the key is new.
func (s *keySet) add(key uint64) bool {
	shard := &s[key%uint64(len(s))]
	shard.Lock()
	defer shard.Unlock()
	if shard.keys == nil {
		shard.keys = map[uint64]struct{}{}
	}
	before := len(shard.keys)
	shard.keys[key] = struct{}{}
	return len(shard.keys) > before
}
