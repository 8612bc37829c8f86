package commit_test

import (
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/vector"
)

// This file drives the real commit.Round as package conductor does: see its tick, review, decide and recover.

const (
	// With this deadline, there is time for two rounds of sending again, and so there are few times to tell apart.
	// With a shorter one, the core's margin would hide a hard end that grows too fast with the deadline.
	searchDeadline = 2200 * time.Millisecond
	// An honest planner allows this long for sending parts again.
	resendTakes = commit.RoundTrips
)

// The core may keep what margins it likes, but not beyond the promise.
var hardEnd, lastCall = func() (end, call time.Duration) {
	r := commit.New(plan, step, searchDeadline, make([]commit.Seat, 1))
	r.Start(origin)
	end = min(r.HardEnd().Sub(origin), searchDeadline*3/2+5*time.Second)
	return end, min(r.LastCall().Sub(origin), end-time.Second)
}()

type leader struct {
	round  *commit.Round
	seats  [len(everybody)]seat
	epoch  int
	now    time.Duration // since the first hand-in, less any time without a leader
	paused time.Duration

	planned          layout
	codings          codings // as the core has allowed them
	changed          bool
	decided, aborted bool
	mustRetry        bool // the membership has changed or the results are in doubt, since the last schedule
	closure          closure
}

// A seat is what a leader knows of a peer, apart from the core. The promises are checked against it.
type seat struct {
	presence          commit.Presence
	lagging, relieved bool
	reported          bool // as an owner or a mirror, under the current schedule
	owing             bool // as an owner, when it last reported
	reduced           bool // it is a guest, and may have reduced some of the result until this leader revoked it
	// By slice: what the reports of its owner and its mirror say of this peer's parts.
	lacked, copied, copyLacked [mostSlices]bool
	arrived                    bool // the owners' last word was that they have its parts
	holds                      bool
	due, allowance             time.Duration
}

func (w *world) elect(planned layout) {
	w.leader = leader{epoch: w.ledger.epoch, planned: planned, changed: true}
	var seats [size]commit.Seat
	for i := range seats {
		seats[i].ID, w.seats[i].due = id(i), searchDeadline
	}
	w.round = commit.New(plan, step, searchDeadline, seats[:])
	w.round.Enlist(id(int(guest)), 0)
	w.seats[guest].reduced = true
	w.round.Enlist(id(int(phantom)), 0)
}

func id(i int) uint64 { return uint64(i + 1) }

func (h handIn) contribution() allreduce.Contribution {
	switch h {
	case none:
		return allreduce.Contribution{}
	case nothing:
		return allreduce.Contribution{HandIn: allreduce.NoData}
	default:
		return allreduce.Contribution{HandIn: allreduce.NoData + uint64(h), Weight: 1}
	}
}

// tag is worked out as a peer does, from the parts that it has added up.
func (a average) tag() uint64 {
	known := &tags[a.attempt][a.of[0]][a.of[1]][a.of[2]][a.of[3]][a.number()]
	if known.Load() == 0 {
		known.Store(a.hash())
	}
	return known.Load()
}

var tags [256][handIns][handIns][handIns][handIns][1 << (size + 2)]atomic.Uint64

func (a average) hash() uint64 {
	group, stage := allreduce.NewTag(plan, step, uint32(a.attempt)), allreduce.NewTag(plan, step, uint32(a.attempt))
	var members []allreduce.Coding
	for i, h := range a.of {
		if h != none {
			group.Member(id(i), h.contribution())
			members = append(members, a.coding(i))
		}
	}
	stage.Group(group.Sum())
	return allreduce.CodedTag(stage.Sum(), allreduce.Codings(a.resultBits(), members))
}

// digest spells the average out, so that a commit's digest says what was committed.
func (a average) digest() vector.Digest {
	return vector.Digest{byte(a.of[0]), byte(a.of[1]), byte(a.of[2]), byte(a.of[3]), a.attempt, byte(bit(a.garbled)), a.number()}
}

func averageOf(d vector.Digest) average {
	return average{of: [size]handIn{handIn(d[0]), handIn(d[1]), handIn(d[2]), handIn(d[3])}, attempt: d[4], garbled: d[5] == 1, codings: numbered(d[6])}
}

func (w *world) clock() time.Time     { return origin.Add(w.now + w.paused) }
func (w *world) isMember(i name) bool { return w.round.Peer(int(i)).State() != commit.Dropped }
func (w *world) isLate(i name) bool   { return w.now > w.seats[i].due }
func (w *world) isGone(i name) bool   { return w.seats[i].presence == commit.Gone }
func (w *world) isStale() bool        { return w.changed || w.round.IsRetrying() }

func (w *world) takesPart(i name) bool {
	return w.isMember(i) || (i == guest && w.begins.employs(guest) && !w.peers[i].has(revoked))
}

func (w *world) known(i name) handIn {
	if w.round.Peer(int(i)).Contribution().HandIn == allreduce.NoData {
		return nothing
	}
	return handIn(max(w.round.Peer(int(i)).Contribution().HandIn, allreduce.NoData) - allreduce.NoData)
}

func (w *world) mayOwn(i name) bool {
	return i != nobody && w.takesPart(i) && !w.isGone(i) && !w.seats[i].relieved
}

// isCopied reports whether mirrors are told to have a peer's parts, because it might not be able to send them again.
func (w *world) isCopied(i name) bool { return w.seats[i].presence != commit.Present }

// pause stops the leader for longer than the whole round, which must make no difference.
func (w *world) pause() {
	from := w.clock()
	w.paused += time.Minute
	w.round.Pause(from, w.clock())
}

// notice takes a peer's hand-in. One that has restarted counts as gone, and whatever is found of its new hand-in is void.
func (w *world) notice(i name) {
	h := w.peers[i].handIn()
	if i != guest {
		w.optional = w.optional || (w.known(i) == none && w.peers[i].has(stalledUp))
		if w.round.HandIn(int(i), h.contribution()); w.isMember(i) {
			w.round.Start(origin)
		}
	}
	if h == second && w.known(i) != h && w.known(i) != nothing {
		w.seats[i].presence = commit.Gone
		if w.round.Reject(int(i), h.contribution()) {
			w.breaks("%v is dropped for a hand-in that is not in the round", i)
		}
	}
	w.screen()
}

// screen passes on the findings. Every leader makes them again.
func (w *world) screen() {
	for _, i := range everybody {
		wasIn := w.isMember(i) || w.seats[i].reduced
		switch p := &w.peers[i]; {
		case p.has(revoked):
			w.round.Revoke(int(i))
		case p.has(invalid) && w.known(i) == first:
			w.round.Reject(int(i), first.contribution())
		default:
			continue
		}
		if wasIn {
			w.dropped(i)
		}
	}
}

// sets has every set of seats, so that a report need not make any.
var sets = func() (all [1 << size]vector.Set) {
	for bits := range all {
		all[bits] = vector.Set{uint64(bits)}
	}
	return all
}()

func (w *world) hear(i name) {
	p := &w.peers[i]
	if i != guest && w.known(i) == none && w.schedule.employs(i) && !p.result.exists() && w.toss() {
		w.say("%v reports, but has yet to hand in", i)
	} else {
		w.say("%v reports", i)
		w.notice(i)
	}
	report := w.holdings(i)
	if p.result.exists() {
		onDisk := p.disk == p.result
		report.Result = commit.Result{
			Tag: p.result.tag(), Whole: !p.result.mixed, Conflict: p.result.mixed,
			Digest: p.result.digest(), OnDisk: onDisk, DiskFailed: !onDisk && p.has(diskFull),
		}
	}
	w.round.Report(int(i), report)
	w.seats[i].reported, w.seats[i].holds = w.schedule.employs(i), w.isMember(i) && p.result.isWhole() && !w.round.IsRetrying()
	if p.result.exists() {
		w.decide()
	}
}

// holdings is what a peer says of parts, which the leader notes. As in a real report, it does not say of which slice.
func (w *world) holdings(i name) commit.Report {
	var parts, told, copies uint64
	p := &w.peers[i]
	for slice, s := range w.schedule.layout {
		for _, from := range seated {
			hasOwn := from == i && (w.known(i) == p.handIn() || (w.known(i) >= folded && !p.has(restarted)))
			has := !w.schedule.awaits(from) || p.result.isWhole() || p.parts[slice][from] != none || hasOwn
			parts |= bit(i == s.owner && !has) << from
			told |= bit(i == s.mirror && w.isCopied(from)) << from
			copies |= bit(i == s.mirror && !has && (from == s.owner || w.isCopied(from))) << from
		}
	}
	for slice, s := range w.schedule.layout {
		for _, from := range seated {
			if seat := &w.seats[from]; i == s.owner {
				seat.lacked[slice] = sets[parts].Has(int(from))
			} else if i == s.mirror {
				seat.copied[slice], seat.copyLacked[slice] = sets[told].Has(int(from)), sets[copies].Has(int(from))
			}
		}
	}
	w.seats[i].owing = parts != 0
	return commit.Report{LacksParts: sets[parts], Copies: sets[told], LacksCopies: sets[copies]}
}

func (w *world) canSuspect(i name) bool {
	if p := &w.peers[i]; !p.has(silent) {
		return p.has(stalledDown) && !w.seats[i].lagging && w.isMember(i)
	}
	return !w.isGone(i) && w.takesPart(i)
}

// suspect is the failure detector, and the watch on downloads.
func (w *world) suspect(i name) {
	switch seat := &w.seats[i]; {
	case !w.peers[i].has(silent):
		seat.lagging = true
		w.say("the leader finds that %v's download lags", i)
	case seat.presence == commit.Present && w.toss():
		seat.presence = commit.Quiet
		w.say("the leader finds %v quiet", i)
	default:
		seat.presence = commit.Gone
		w.say("the leader finds %v gone", i)
	}
}

func (w *world) dropped(i name) {
	w.seats[i].arrived, w.seats[i].owing, w.seats[i].reduced, w.closure = false, false, false, closure{}
	w.retried()
}

func (w *world) retried() {
	w.mustRetry = true
	for i := range w.seats {
		w.seats[i].holds = false
	}
}

func (w *world) tick() {
	for _, s := range w.planned {
		if !w.hostile && w.now > searchDeadline && w.mayOwn(s.owner) && w.peers[s.owner].has(stalledUp|stalledDown) {
			w.relieve(s.owner)
		}
	}
	w.review()
	w.reslice()
	retrying := w.round.IsRetrying()
	if w.decide(); !w.decided && w.round.IsRetrying() == retrying && w.isStale() {
		w.announce()
	}
	w.checkEnd()
}

func (w *world) review() {
	var verdicts [size]verdict
	copied := w.hostile && w.couldUseCopies() && w.toss()
	for _, i := range everybody {
		w.round.Observe(int(i), w.seats[i].presence)
		w.proposeTerms(i)
	}
	if copied {
		w.round.Report(int(phantom), commit.Report{Copies: sets[len(sets)-1]})
	}
	w.round.Propose(int(phantom), commit.Terms{Relieved: !copied})
	for _, i := range seated {
		lacking, arrived := w.upload(i, copied)
		if (lacking || arrived) && w.isMember(i) && w.known(i) != none {
			w.seats[i].arrived = arrived
		}
		// An earlier extension would have made no difference until now.
		if verdicts[i] = w.judge(i, lacking); verdicts[i].mustGo && w.now <= lastCall && w.meddles() {
			w.extend(i)
			verdicts[i] = w.judge(i, lacking)
		}
	}
	mayClose := !w.round.IsFixed() && (copied || w.count(func(i name) bool { return w.seats[i].holds }) > 1)
	for _, drop := range w.round.Review(w.clock(), mayClose && w.meddles()) {
		w.say("the core drops %v (%s)", name(drop.Member), causes[drop.Cause])
	}
	w.round.Propose(int(phantom), commit.Terms{Relieved: true})
	w.noteCoarsening(verdicts)
	w.checkReview(verdicts)
	w.checkClockIsSealed()
}

// couldUseCopies reports whether a mirror with every part would make a difference.
func (w *world) couldUseCopies() bool {
	done, lost := !w.round.IsFixed(), false
	for _, s := range w.schedule.layout[:w.slices()] {
		if s.owner == nobody {
			return false
		}
		seat := &w.seats[s.owner]
		done, lost = done && seat.reported && !seat.owing, lost || w.isGone(s.owner)
	}
	return done || lost
}

// upload says whether a member's parts are lacking, or have all arrived. It may be that the owners have yet to say.
// Whether they are safe is not worked out here: that shows in what a failure does to a closed round.
func (w *world) upload(i name, copied bool) (lacking, arrived bool) {
	arrived = !w.round.IsRetrying()
	for slice, s := range w.schedule.layout[:w.slices()] {
		if s.owner == nobody {
			return false, false
		}
		owner, lacked := &w.seats[s.owner], w.seats[i].lacked[slice]
		diedWithThem := i == s.owner && w.known(i) != none && w.isGone(i) && owner.owing && !w.mayOwn(s.mirror) && !copied
		lacking = lacking || diedWithThem || (lacked && w.mayOwn(s.owner) && owner.presence == commit.Present)
		arrived = arrived && owner.reported && w.mayOwn(s.owner) && !lacked
	}
	return lacking, arrived && !lacking
}

// count counts among the members.
func (w *world) count(counts func(name) bool) (count int) {
	for _, i := range seated {
		if w.isMember(i) && counts(i) {
			count++
		}
	}
	return count
}

func (w *world) announce() {
	retrying := w.round.IsRetrying()
	w.checkRetry()
	var owners, mirrors []allreduce.Slice
	for chunk, s := range w.planned {
		if s.owner != nobody {
			owners = append(owners, allreduce.Slice{Owner: int(s.owner), From: chunk, To: chunk + 1})
		}
		if w.hostile {
			s.mirror = phantom
		}
		if s.mirror != nobody {
			mirrors = append(mirrors, allreduce.Slice{Owner: int(s.mirror), From: chunk, To: chunk + 1})
		}
	}
	w.round.Announce(w.clock(), owners, mirrors)
	w.forgetRecodedParts()
	w.mustRetry, w.changed, w.schedule = false, false, schedule{attempt: uint8(w.round.Attempt()), layout: w.planned, codings: w.codings}
	for _, i := range everybody {
		if w.hostile {
			w.peers[i] = peer{faults: w.peers[i].faults, wanted: w.peers[i].wanted} // nothing is owed, and it may all arrive again at once
		}
		s := &w.seats[i]
		s.reported, s.lacked, s.copied, s.copyLacked = false, [mostSlices]bool{}, [mostSlices]bool{}, [mostSlices]bool{}
		s.owing = s.owing && w.planned.owns(i)
		s.lagging = s.lagging && !retrying
		w.proposeTerms(i)
		if retrying && s.arrived {
			w.expectUntil(i, w.now+commit.RoundTrips) // a result may have spared it the sending
		}
		if i != guest {
			w.schedule.dropped[i], w.schedule.named[i] = !w.isMember(i), w.known(i)
		}
	}
	w.say("the leader announces attempt %d: %v", w.schedule.attempt, w.planned)
}

func (w *world) decide() {
	retrying := w.round.IsRetrying()
	decision := w.round.Decide(w.clock(), w.isStale())
	if decision.Tag != 0 && w.meddles() {
		w.say("the planner vetoes a commit")
		decision = w.round.Decide(w.clock(), true)
	}
	if w.round.IsRetrying() != retrying {
		w.say("the core finds that the results disagree")
		w.retried()
		w.closure = closure{}
	}
	if decision != (commit.Decision{}) {
		w.checkDecision(decision)
		if w.decided, w.aborted = true, decision.Abort != ""; !w.ledger.store(w.epoch) {
			w.say("the ledger refuses the receipt of epoch %d", w.epoch)
		}
	}
}
