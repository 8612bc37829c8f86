package commit_test

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
)

// This file is the world that the search explores: four members and perhaps a guest, one or two slices with an owner
// and perhaps a mirror each, and their faults.
// journal/46-the-search.md says why so little state can stand for every order of messages. In short:
//
//   - Bytes move at the last moment, when a report tells of them. That is the worst case for every promise.
//   - A fault never forbids a step, since the bytes may have been on their way. It only ends the duty to take it.

const (
	size       = 4 // members
	mostSlices = 2
)

// A name is a peer's index.
type name int8

const (
	nobody name = -1
	guest  name = size // it has no seat, and may own and mirror
	// phantom is the mirror of a hostile world. It holds nothing, and may claim at any time to have every part.
	phantom name = size + 1
)

var (
	seated    = [size]name{0, 1, 2, 3}
	everybody = [size + 1]name{0, 1, 2, 3, guest}
)

func (n name) String() string {
	if n == nobody {
		return "nobody"
	}
	return string(rune('A' + n))
}

// A handIn is a peer's first contribution, or the one that it makes after a restart. In a pipeline it may also be
// one with a further contribution folded in, or a weight of 0.
type handIn uint8

const (
	none handIn = iota
	first
	second
	folded
	nothing
	handIns
)

// An average is a result, named by what went into it. The zero value is no result.
type average struct {
	attempt uint8
	of      [size]handIn
	codings
	garbled bool
	mixed   bool // its slices were made of different hand-ins, which a peer notices
}

// codings say, with a target, which members send coarsely, and whether the result is coarse. All begin finely.
type codings struct {
	targeted     bool
	coarse       [size]bool
	coarseResult bool
}

// among leaves out the codings of those that are dropped.
func (c codings) among(dropped [size]bool) codings {
	for i := range c.coarse {
		c.coarse[i] = c.coarse[i] && !dropped[i]
	}
	return c
}

func (a average) exists() bool { return a.attempt > 0 }

func (a average) isWhole() bool { return a.exists() && !a.mixed }

func (a average) String() string {
	text := fmt.Sprintf("attempt %d with", a.attempt)
	for i, h := range a.of {
		if h != none {
			text += fmt.Sprintf(" %v%d", name(i), h)
		}
		if a.coarse[i] {
			text += " (coarse)"
		}
	}
	if a.coarseResult {
		text += ", coarse"
	}
	if a.garbled {
		text += ", garbled"
	}
	return text
}

type faults uint16

const (
	silent faults = 1 << iota // dead, paused or cut off from the leader: which it was shows only if it returns
	returned
	restarted
	stalledUp // its bytes do not leave, or its trainer is slow to hand in
	stalledDown
	diskFull
	badMemory
	revoked
	invalid // its first hand-in is found to be so, or to come from a diverged state
)

type peer struct {
	faults       faults
	parts        [mostSlices][size]handIn // by slice and sender, as an owner or a mirror
	result, disk average
	wanted       handIn // by its step, in place of its own
}

func (p *peer) has(f faults) bool { return p.faults&f != 0 }

func (p *peer) handIn() handIn { return first + handIn(bit(p.has(restarted))) }

// A layout says who serves each slice.
type layout [mostSlices]servers

type servers struct{ owner, mirror name }

func (l layout) String() string {
	text := fmt.Sprintf("%v owns, and %v mirrors", l[0].owner, l[0].mirror)
	if l[1].owner != nobody {
		text += fmt.Sprintf(", and for slice 1, %v and %v", l[1].owner, l[1].mirror)
	}
	return text
}

func (l layout) owns(i name) bool     { return i == l[0].owner || i == l[1].owner }
func (l layout) employs(i name) bool  { return l[0].include(i) || l[1].include(i) }
func (s servers) include(i name) bool { return i == s.owner || i == s.mirror }

// A schedule is what a leader tells the peers.
type schedule struct {
	attempt uint8
	layout
	dropped [size]bool
	named   [size]handIn
	codings
}

// awaits reports whether a peer's parts are to travel.
func (s *schedule) awaits(i name) bool { return !s.dropped[i] && s.named[i] != nothing }

// fits reports whether a peer that follows the schedule keeps a result.
func (s *schedule) fits(a average) bool {
	for i, h := range a.of {
		if s.dropped[i] != (h == none) {
			return false
		}
	}
	return a.attempt == s.attempt && a.codings == s.among(s.dropped)
}

// A world is one state of the search. It is copied by value.
type world struct {
	*scope
	peers    [len(everybody)]peer
	schedule schedule // the acting leader's latest
	leader
	takeover          takeover
	ledger            ledger
	faults, proposals int // so far

	// These are about the latest move, and no part of the state.
	coins
	optional bool   // nothing obliged it to happen
	broken   string // the promise that it broke
	story    *[]string
}

func newWorld(s *scope) *world {
	w := &world{scope: s, ledger: ledger{epoch: 1}}
	w.elect(s.begins)
	w.chooseCodings()
	w.announce()
	return w
}

func (w *world) copyFrom(other *world) {
	round := cmp.Or(w.round, new(commit.Round))
	round.CopyFrom(other.round)
	*w = *other
	w.round = round
}

// slices counts those of the scope.
func (s *scope) slices() int { return 1 + int(bit(s.begins[1].owner != nobody)) }

func (w *world) say(format string, args ...any) {
	if w.story != nil {
		*w.story = append(*w.story, fmt.Sprintf(format, args...))
	}
}

// An event is something that can happen next. Whatever else is open about it is settled by tossing coins.
type event struct {
	// possible is asked for each peer. An event that concerns no peer is possible for the first alone.
	possible func(*world, name) bool
	happen   func(*world, name)
}

// The passing of time is the last, since it may have to wait for all the others.
var events = []event{
	{(*world).canReport, (*world).report},
	{(*world).canFail, (*world).fail},
	{(*world).canReturn, (*world).comeBack},
	{(*world).canSuspect, (*world).suspect},
	{(*world).canPropose, (*world).propose},
	{(*world).canRecode, (*world).recode},
	{(*world).canRepair, (*world).repair},
	{(*world).canTakeOver, (*world).takeOver},
	{func(_ *world, i name) bool { return i == 0 }, func(*world, name) {}}, // only the leader's tick
	{(*world).canWait, (*world).wait},
}

// play makes a move. The leader then ticks, unless the scope lets news pile up and it does.
func (w *world) play(m move) {
	w.coins, w.optional = coins{sides: m.sides}, false
	events[m.event].happen(w, m.peer)
	if !w.decided && (!w.batches || !w.toss()) {
		w.tick()
	}
	if w.decided && w.takeover.pending {
		w.succeed() // the first leader has had its last word
	}
	w.forget()
}

func (w *world) canReport(i name) bool {
	if i == guest {
		return w.begins.employs(guest) && !w.peers[i].has(silent|revoked)
	}
	return !w.peers[i].has(silent|revoked) && !w.schedule.dropped[i]
}

// report has a peer follow the latest schedule, make any progress that it can, and be heard by the leader.
func (w *world) report(i name) {
	p := &w.peers[i]
	w.follow(i)
	for slice := range w.slices() {
		for _, from := range seated {
			if w.wants(i, slice, from) && w.toss() {
				w.receivePart(i, slice, from)
			}
		}
	}
	if !p.result.exists() && (i != guest || w.schedule.owns(i)) && w.toss() {
		w.download(i)
	}
	if p.result.isWhole() && p.disk != p.result && !p.has(diskFull) && w.toss() {
		w.write(i)
	}
	w.hear(i)
}

func (w *world) follow(i name) {
	p := &w.peers[i]
	if !w.schedule.fits(p.result) {
		p.result = average{}
	}
	if !w.schedule.fits(p.disk) {
		p.disk = average{}
	}
	for slice := range p.parts {
		for from, named := range w.schedule.named {
			if named != none && p.parts[slice][from] != named {
				p.parts[slice][from] = none
			}
		}
	}
}

// wants reports whether a peer waits for another's part.
func (w *world) wants(i name, slice int, from name) bool {
	s, p := w.schedule.layout[slice], &w.peers[i]
	return i != from && w.schedule.awaits(from) && p.parts[slice][from] == none && !p.result.isWhole() &&
		(i == s.owner || (i == s.mirror && (from == s.owner || w.isCopied(from))))
}

// carry notes that bytes go from one peer to another, which is optional if either is in trouble.
func (w *world) carry(from, to name) {
	w.optional = w.optional || w.peers[from].has(silent|stalledUp|revoked) || w.peers[to].has(silent|stalledDown|revoked)
}

// receivePart brings a part to the owner, or by way of the owner to the mirror.
func (w *world) receivePart(i name, slice int, from name) {
	owner, part := w.schedule.layout[slice].owner, &w.peers[i].parts[slice][from]
	if i != owner && from != owner {
		if w.follow(owner); w.peers[owner].parts[slice][from] == none {
			w.receivePart(owner, slice, from)
		}
		w.carry(owner, i)
		*part = w.peers[owner].parts[slice][from]
		w.say("%v gets a copy of %v's part %d", i, from, slice)
		return
	}
	w.carry(from, i)
	*part = w.partOf(from)
	w.say("%v gets %v's part %d", i, from, slice)
}

// partOf is of a peer's latest hand-in, unless the earlier one was still on its way.
func (w *world) partOf(i name) handIn {
	named := w.schedule.named[i]
	if named >= folded {
		w.optional = w.optional || (named == folded && w.peers[i].has(restarted))
		return named
	}
	if w.peers[i].has(restarted) && named != first && (named == second || w.toss()) {
		w.say("%v uses its second hand-in", i)
		return second
	}
	w.optional = w.optional || w.peers[i].has(restarted)
	return first
}

// download brings the result from any peer that holds it, or from the owners, which make it first.
func (w *world) download(i name) {
	source := nobody
	for _, from := range everybody {
		if w.canServe(from) && (source == nobody || w.prefers(from, source)) {
			source = from
		}
	}
	canReduce := slices.ContainsFunc(w.schedule.layout[:], func(s servers) bool { return s.owner != nobody && !w.canServe(s.owner) })
	if source != nobody && (!w.peers[source].has(silent|stalledUp|revoked) || !canReduce || w.toss()) {
		w.receiveResult(i, source, w.peers[source].result)
	} else if canReduce {
		w.assemble(i)
	}
}

func (w *world) canServe(i name) bool {
	return w.schedule.fits(w.peers[i].result) && !w.peers[i].result.mixed
}

// prefers chooses between two holders. If they hold the same, one that is bound to send it stands for both.
func (w *world) prefers(holder, other name) bool {
	if w.peers[holder].result.of != w.peers[other].result.of {
		return w.toss()
	}
	return !w.peers[holder].has(silent | stalledUp | revoked)
}

// assemble has a peer get every slice's result from its owner. All come at once: to hold only some makes nobody safer.
// An owner of everything holds the whole result itself.
func (w *world) assemble(i name) {
	result, owner := w.reduce(0), w.schedule.layout[0].owner
	other := owner
	if w.slices() > 1 {
		result.mixed, other = w.reduce(1).of != result.of, w.schedule.layout[1].owner
	}
	if other == owner {
		if w.peers[owner].result = result; i == owner {
			return
		}
	}
	w.carry(other, i)
	w.receiveResult(i, owner, result)
}

func (w *world) reduce(slice int) average {
	owner := w.schedule.layout[slice].owner
	p, result := &w.peers[owner], average{attempt: w.schedule.attempt, codings: w.schedule.among(w.schedule.dropped)}
	if w.follow(owner); p.result.isWhole() {
		return p.result
	}
	for _, from := range seated {
		if w.wants(owner, slice, from) {
			w.receivePart(owner, slice, from)
		}
		if from == owner || (w.schedule.named[from] == nothing && !w.schedule.dropped[from]) {
			result.of[from] = w.partOf(from)
		} else if !w.schedule.dropped[from] {
			result.of[from] = p.parts[slice][from]
		}
	}
	w.say("%v reduces slice %d", owner, slice)
	return result
}

func (w *world) receiveResult(i, from name, result average) {
	w.carry(from, i)
	w.peers[i].result = result
	w.say("%v gets the result from %v", i, from)
	// Nothing can show that the memory of a guest's lone member is bad.
	hasWitness := !w.begins.employs(guest) || w.count(func(name) bool { return true }) > 1
	if w.peers[i].result.garbled = hasWitness && w.strikes(i, badMemory); w.peers[i].result.garbled {
		w.say("FAULT: %v gets its digest wrong", i)
	}
}

func (w *world) write(i name) {
	if w.strikes(i, diskFull) {
		w.say("FAULT: %v's disk is full", i)
		return
	}
	w.peers[i].disk = w.peers[i].result
	w.say("%v writes the result to disk", i)
}

// strikes tosses for a fault, if the scope has one left.
func (w *world) strikes(i name, f faults) bool {
	if w.faults == w.mostFaults || w.peers[i].faults&f == f || !w.toss() {
		return false
	}
	w.faults, w.optional = w.faults+1, true
	w.peers[i].faults |= f
	return true
}

func (w *world) canFail(i name) bool { return w.faults < w.mostFaults && w.canReport(i) }

// fail has the leader notice at once what it is bound to notice, since until then a peer is only slow. For the same
// reason a hostile world needs no stalled uploads: any transfer may take for ever in it.
func (w *world) fail(i name) {
	switch p := &w.peers[i]; {
	case w.strikes(i, silent):
		w.say("FAULT: %v falls silent", i)
		w.suspect(i)
	case w.strikes(i, restarted):
		w.say("FAULT: %v restarts, and hands in again", i)
		p.parts, p.result = [mostSlices][size]handIn{}, average{}
	case w.strikes(i, stalledDown):
		w.say("FAULT: %v's downloads stall", i)
		if w.suspect(i); !w.hostile && w.toss() {
			w.say("its uploads stall too: it is cut off from the other peers")
			p.faults |= stalledUp
		}
	case !w.hostile && w.strikes(i, stalledUp):
		w.say("FAULT: %v's uploads stall", i)
	case w.findings && w.strikes(i, revoked):
		w.say("FAULT: %v is revoked", i)
		w.screen()
	case w.findings && w.known(i) == first && w.strikes(i, invalid):
		w.say("FAULT: %v's hand-in is found to be invalid", i)
		w.screen()
	}
}

func (w *world) canReturn(i name) bool { return w.peers[i].has(silent) }

func (w *world) comeBack(i name) {
	w.say("%v is back", i)
	w.peers[i].faults, w.optional = w.peers[i].faults&^silent|returned, true
	w.seats[i].presence = commit.Present
	w.round.Observe(int(i), commit.Present) // package warrant asks for its disk from now on, and not from the next tick
	if w.notice(i); !w.hostile && i != guest && !w.isMember(i) && !w.isGone(i) && w.toss() {
		w.admit(i)
	}
}

func (w *world) canWait(i name) bool { return i == 0 && w.round.IsStarted() && w.now < hardEnd }

// wait jumps to just after the next due time, or to the hard end. Nothing tells the times in between apart.
func (w *world) wait(name) {
	w.pause()
	next := hardEnd
	for _, i := range seated {
		if due := w.seats[i].due; due >= w.now {
			next = min(next, due+time.Millisecond)
		}
	}
	if w.now <= searchDeadline {
		next = searchDeadline + time.Millisecond
		if w.hostile && !w.everyDueTime {
			next = lastCall - commit.RoundTrips // or each retry would add a due time to tell apart
		}
	}
	w.now = next
	w.say("the time is %v", next)
}

// forget clears what can no longer matter, so that more states are the same.
func (w *world) forget() {
	if w.mostProposals == unbounded {
		w.proposals = 0
	}
	old, pending := &w.takeover.schedule, w.takeover.pending
	for _, i := range everybody {
		p := &w.peers[i]
		for _, a := range [...]*average{&p.result, &p.disk} {
			if !w.schedule.fits(*a) && (!pending || !old.fits(*a)) {
				*a = average{}
			}
		}
		for slice := range p.parts {
			is, was := w.schedule.layout[slice], old.layout[slice]
			for from := range p.parts[slice] {
				if (!is.include(i) || w.schedule.dropped[from]) && (!pending || !was.include(i)) {
					p.parts[slice][from] = none
				}
			}
		}
		if w.hostile {
			p.faults &^= returned | badMemory // they only excuse what a fair world must not do
		}
		if i != guest && w.faults == w.mostFaults && !p.has(restarted|invalid) && p.wanted == none {
			w.schedule.named[i] = none
		}
	}
}
