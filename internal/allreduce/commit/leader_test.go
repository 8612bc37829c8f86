package commit_test

import (
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/vector"
)

// This file drives the real commit.Round as package conductor does: see its tick, uploads, decide and recover.

// An honest planner allows this long for sending parts again.
const resendTakes = 10 * time.Second

// The core may keep what margins it likes, but not beyond the promise.
var hardEnd, lastCall = func() (end, call time.Duration) {
	r := commit.New(plan, step, deadline, make([]commit.Member, 1))
	r.Start(origin)
	r.Extend(0, time.Hour)
	end = min(r.HardEnd().Sub(origin), deadline*3/2+5*time.Second)
	return end, min(r.Due(0).Sub(origin), end-time.Second)
}()

type leader struct {
	round   commit.Round
	members [size]commit.Member // the round's own
	seats   [size]seat
	epoch   int
	now     time.Duration // since the first hand-in, less any time without a leader

	owner, mirror    name
	changed          bool
	decided, aborted bool
	mustRetry        bool // the membership has changed or the results have disagreed, since the last schedule
	closure          closure
}

// A seat is what a leader knows of a peer, apart from the core. The promises are checked against it.
type seat struct {
	presence          commit.Presence
	lagging, relieved bool
	reported          bool // as an owner or a mirror, under the current schedule
	atOwner, atMirror bool // its part, by those reports
	arrived           bool // the owners' last word was that they have its parts
	holds             bool
	due               time.Duration
}

func (w *world) elect(owner, mirror name) {
	w.leader = leader{epoch: w.ledger.epoch, owner: owner, mirror: mirror, changed: true}
	for i := range w.members {
		w.members[i].ID, w.seats[i].due = id(i), deadline
	}
	w.round = *commit.New(plan, step, deadline, w.members[:])
}

func id(i int) uint64 { return uint64(i + 1) }

func (h handIn) contribution() allreduce.Contribution {
	if h == none {
		return allreduce.Contribution{}
	}
	return allreduce.Contribution{HandIn: allreduce.NoData + uint64(h), Weight: 1}
}

// tag is worked out as a peer does, from the parts that it has added up.
func (a average) tag() uint64 {
	known := &tags[a.attempt][a.of[0]][a.of[1]][a.of[2]][a.of[3]]
	if known.Load() == 0 {
		known.Store(a.hash())
	}
	return known.Load()
}

var tags [256][3][3][3][3]atomic.Uint64

func (a average) hash() uint64 {
	group, stage := allreduce.NewTag(plan, step, uint32(a.attempt)), allreduce.NewTag(plan, step, uint32(a.attempt))
	for i, h := range a.of {
		if h != none {
			group.Member(id(i), h.contribution())
		}
	}
	stage.Group(group.Sum())
	return stage.Sum()
}

// digest spells the average out, so that a commit's digest says what was committed.
func (a average) digest() vector.Digest {
	return vector.Digest{byte(a.of[0]), byte(a.of[1]), byte(a.of[2]), byte(a.of[3]), a.attempt, byte(bit(a.garbled))}
}

func averageOf(d vector.Digest) average {
	return average{of: [size]handIn{handIn(d[0]), handIn(d[1]), handIn(d[2]), handIn(d[3])}, attempt: d[4], garbled: d[5] == 1}
}

func (w *world) clock() time.Time     { return origin.Add(w.now) }
func (w *world) isMember(i name) bool { return w.members[i].State != commit.Dropped }
func (w *world) isLate(i name) bool   { return w.now > w.seats[i].due }
func (w *world) isGone(i name) bool   { return w.seats[i].presence == commit.Gone }
func (w *world) isStale() bool        { return w.changed || w.round.IsRetrying() }

func (w *world) known(i name) handIn {
	return handIn(max(w.members[i].HandIn, allreduce.NoData) - allreduce.NoData)
}

func (w *world) mayOwn(i name) bool {
	return i != nobody && w.isMember(i) && !w.isGone(i) && !w.seats[i].relieved
}

// isCopied reports whether the mirror is to have a peer's part, because the peer might not be able to send it again.
func (w *world) isCopied(i name) bool {
	return i == w.schedule.owner || w.seats[i].presence != commit.Present
}

// notice takes a peer's hand-in. One that has restarted with another counts as gone.
func (w *world) notice(i name) {
	h := w.peers[i].handIn()
	w.optional = w.optional || (w.known(i) == none && w.peers[i].has(stalledUp))
	if w.round.HandIn(int(i), h.contribution()); w.isMember(i) {
		w.round.Start(origin)
	}
	if w.known(i) != h {
		w.seats[i].presence = commit.Gone
	}
}

func (w *world) hear(i name) {
	p := &w.peers[i]
	if w.known(i) == none && w.schedule.employs(i) && !p.result.exists() && w.toss() {
		w.say("%v reports, but has yet to hand in", i)
	} else {
		w.say("%v reports", i)
		w.notice(i)
	}
	for _, from := range everybody {
		has := !w.schedule.dropped[from] && (p.result.exists() || p.parts[from] != none || (from == i && w.known(i) == p.handIn()))
		switch i {
		case w.schedule.owner:
			w.seats[from].atOwner = has
		case w.schedule.mirror:
			w.seats[from].atMirror = has
		}
	}
	w.seats[i].reported = w.schedule.employs(i)
	if !w.isMember(i) {
		return
	}
	w.seats[i].holds = p.result.exists() && !w.round.IsRetrying()
	if !p.result.exists() {
		w.round.Report(int(i), commit.Result{})
		return
	}
	onDisk := p.disk == p.result
	w.round.Report(int(i), commit.Result{
		Tag: p.result.tag(), Whole: true, Digest: p.result.digest(), OnDisk: onDisk, DiskFailed: !onDisk && p.has(diskFull),
	})
	w.decide()
}

func (w *world) canSuspect(i name) bool {
	if p := &w.peers[i]; !p.has(silent) {
		return p.has(stalledDown) && !w.seats[i].lagging && w.isMember(i)
	}
	return !w.isGone(i) && w.isMember(i)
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
	w.seats[i].arrived, w.closure = false, closure{}
	w.retried()
}

func (w *world) retried() {
	w.mustRetry = true
	for i := range w.seats {
		w.seats[i].holds = false
	}
}

func (w *world) tick() {
	if !w.hostile && w.now > deadline && w.mayOwn(w.owner) && w.peers[w.owner].has(stalledUp|stalledDown) {
		w.relieve()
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
	// A hostile world keeps no mirror, but may claim at any time to have one with every part.
	copied := w.hostile && w.owner != nobody && w.seats[w.owner].reported && (w.isGone(w.owner) || !w.isOwing() && !w.round.IsFixed()) && w.toss()
	for _, i := range everybody {
		seat, upload := &w.seats[i], w.upload(i, copied)
		w.round.Observe(int(i), commit.Status{Presence: seat.presence, Upload: upload, Lagging: seat.lagging})
		if upload != commit.Expected && w.isMember(i) && w.known(i) != none {
			seat.arrived = upload != commit.Uploading
		}
		// An earlier extension would have made no difference until now.
		if verdicts[i] = w.judge(i, upload); verdicts[i].mustGo && w.now <= lastCall && w.meddles() {
			w.extend(i)
			verdicts[i] = w.judge(i, upload)
		}
	}
	mayClose := !w.round.IsFixed() && (copied || w.count(func(i name) bool { return w.seats[i].holds }) > 1)
	for _, drop := range w.round.Review(w.clock(), mayClose && w.meddles()) {
		w.say("the core drops %v (%s)", name(drop.Member), causes[drop.Cause])
	}
	w.checkReview(verdicts)
}

// upload says how far a contribution has come by the owner's and the mirror's word, or Expected if they have yet to say.
func (w *world) upload(i name, copied bool) commit.State {
	owner, mirror := w.owner, w.mirror
	if owner == nobody || !w.seats[owner].reported || !w.isMember(i) {
		return commit.Expected
	}
	mirrored := w.mayOwn(mirror) && w.seats[mirror].reported
	switch seat := &w.seats[i]; {
	case !seat.atOwner && w.mayOwn(owner) && w.seats[owner].presence == commit.Present:
		return commit.Uploading
	case i == owner && w.isGone(i) && w.isOwing() && !w.mayOwn(mirror) && !copied:
		return commit.Uploading
	case !seat.atOwner || w.isStale() || !w.mayOwn(owner):
		return commit.Expected
	case copied:
	case mirrored && w.isCopied(i) && !seat.atMirror, !mirrored && (i == owner || w.isGone(i)):
		return commit.Delivered
	}
	return commit.Safe
}

func (w *world) isOwing() bool { return w.count(func(i name) bool { return !w.seats[i].atOwner }) > 0 }

func (w *world) count(counts func(name) bool) (count int) {
	for _, i := range everybody {
		if w.isMember(i) && counts(i) {
			count++
		}
	}
	return count
}

func (w *world) announce() {
	retrying := w.round.IsRetrying()
	w.checkRetry()
	w.round.Announce()
	w.mustRetry = false
	w.changed, w.schedule = false, schedule{attempt: uint8(w.round.Attempt), owner: w.owner, mirror: w.mirror}
	for _, i := range everybody {
		w.schedule.dropped[i], w.schedule.named[i] = !w.isMember(i), w.known(i)
		if w.hostile {
			w.peers[i] = peer{faults: w.peers[i].faults} // nothing is owed, and it may all arrive again at once
		}
		seat := &w.seats[i]
		seat.reported, seat.atOwner, seat.atMirror = false, false, false
		seat.lagging = seat.lagging && !retrying
		if !w.hostile && retrying && seat.arrived && w.owner != nobody && w.peers[w.owner].parts[i] == none {
			w.excuse(i) // a result had spared it the sending
		}
	}
	w.say("the leader announces attempt %d: %v owns, %v mirrors", w.schedule.attempt, w.owner, w.mirror)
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
