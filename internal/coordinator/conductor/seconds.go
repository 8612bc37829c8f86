package conductor

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/computer"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// In production a step commits only once two computers agree on its weights: see warrant.Weigh. So that no step aborts for want of
// a second, its hand-ins are held and no microbatches are dealt until two have shown theirs. That is mostly before the first hand-in.

// A second is how a stage's open step stands with that.
type second struct {
	// isLacking says that just one computer has shown a sketch, and isShown that two have, or that the run is a trial.
	isLacking, isShown bool
}

// A want is a stage's want of a second. It lasts through aborted steps, or each step that is skipped for it would wait anew.
type want struct {
	since time.Time
	step  uint64 // in which it was last seen
}

// awaitsSecond is false of a round that has begun, which must end by its own clock.
func (s *stage) awaitsSecond() bool {
	return s.second.isLacking && !s.started() && !s.has((*seat).Known)
}

// seekSecond must come before hand-ins are taken in.
func (s *stage) seekSecond(now time.Time) {
	wasHeld := s.awaitsSecond()
	var shown []uint64
	if s.hearAudits(); s.isProduction() {
		shown = slices.Concat(s.ballot.Keys(), idsOf(s.seats, (*seat).showsSketch))
	}
	isShown := !s.isProduction() || s.areOnTwoComputers(slices.Compact(slices.Sorted(slices.Values(shown))))
	isMoot := !isShown && (s.goesWithoutSketches() || len(shown) == 0 && s.has((*seat).sendsNoSketch))
	s.second = second{isLacking: !isShown && !isMoot && len(shown) > 0, isShown: isShown}
	if isShown || isMoot || s.wantOfSecond.step != s.step && s.last.GetAborted() == "" {
		s.wantOfSecond = want{}
	}
	if s.second.isLacking {
		s.wantOfSecond = want{cmp.Or(s.wantOfSecond.since, now), s.step}
	}
	if wasHeld && !s.second.isLacking && s.isOpen() {
		s.release(now)
	}
}

// release takes in the hand-ins that were held, so that they wait for no tick.
func (s *stage) release(now time.Time) {
	s.awaitMachines(now)
	if s.isPipelined() {
		s.followStep(now, s.followed)
		return
	}
	for _, seat := range those(s.seats, func(seat *seat) bool { return seat.hello != nil }) {
		s.noteHandIn(now, seat)
	}
}

func (s *seat) showsSketch() bool {
	isSound := func(sketch *pb.Sketch) bool { return drift.Check(sketch) == nil }
	return !s.revoked && (isSound(s.stage.standsWith(s.last)) || slices.ContainsFunc(s.stage.askedWith(s.last), isSound))
}

func (s *seat) sendsNoSketch() bool {
	isBare := func(ask *pb.Ask) bool { return ask.Serves && ask.Sketch == nil }
	return s.offer().GetWeight() > 0 && s.offer().Sketch == nil || slices.ContainsFunc(s.last.GetWork().GetAsks(), isBare)
}

// goesWithoutSketches is as in alarm.Ballot.Count, or one key could stop a run that only averages.
func (s *stage) goesWithoutSketches() bool {
	return !s.last.GetSketched() && s.count((*seat).sendsNoSketch) > 1
}

// whyUnconfirmed is empty unless the open step has lacked a second computer's sketch for longer than a hiccup.
func (s *stage) whyUnconfirmed(now time.Time) string {
	if since := s.wantOfSecond.since; since.IsZero() || now.Sub(since) < commit.SilentAfter || controls.Halts(s.plan) {
		return ""
	}
	if !s.has(func(seat *seat) bool { return seat.isThere(now) && !seat.last.GetStanding().GetFinishing() }) {
		return "" // nobody wants the step, as at the run's end
	}
	cure := "add a volunteer, or run the script in the archive"
	isBehind := func(seat *seat) bool {
		return seat.isThere(now) && seat.last.GetHasTrainer() && !seat.rests() && !seat.showsSketch() && s.ballot.Of(seat.id) == nil
	}
	switch {
	case s.has(isBehind):
		cure = fmt.Sprintf("let %s catch up, or %s", s.nameSome(isBehind), cure)
	case s.scriptFollows():
		cure = "let the archive's script catch up, or add a volunteer"
	case len(s.ballot.Keys()) > 1 || s.audit.sketch != nil:
		cure = "all that have them share one, so add a volunteer on another"
	}
	return "a production run trains only on weights that two computers agree on, and the stage has no second: " + cure
}

// isSeconded reports whether two computers have the winning state.
func (s *stage) isSeconded() bool {
	return s.tally.Winner != nil && s.areOnTwoComputers(each(s.tally.Winner.Voters, (*pb.Volunteer).GetId))
}

// An origin is where a sketch was computed.
type origin struct {
	host   *pb.Host
	isLive bool
}

// isApartFrom allows for a reboot since the word of one that is not heard.
func (o origin) isApartFrom(other origin) bool {
	if o.isLive && other.isLive && o.host != nil && other.host != nil {
		return computer.Of(0, o.host) != computer.Of(1, other.host)
	}
	return !computer.MayBeOne(o.host, other.host)
}

// areOnTwoComputers counts an archive's script with the peers.
func (s *stage) areOnTwoComputers(ids []uint64) bool {
	var origins []origin
	if s.audit.sketch != nil {
		origins = append(origins, s.audit.origin)
	}
	for _, id := range ids {
		host, isKnown := s.hostOf(id)
		if !isKnown {
			continue
		}
		v := s.volunteers[id]
		own := origin{host, v != nil && v.hello != nil && v.silence(s.tickedAt) == nil}
		if slices.ContainsFunc(origins, own.isApartFrom) {
			return true
		}
		origins = append(origins, own)
	}
	return false
}

// hostOf goes by an earlier conductor's record until the peer is heard. One that is not known may be on any computer.
func (s *stage) hostOf(id uint64) (host *pb.Host, isKnown bool) {
	if v := s.volunteers[id]; v != nil && v.last.GetLife() != 0 {
		return v.last.Host, true
	}
	host, isKnown = s.legacy.hosts[id]
	return host, isKnown
}

// withHosts is a camp as it is recorded.
func (s *stage) withHosts(camp *pb.Camp) *pb.Camp {
	recorded := pb.ShallowCopy(camp)
	for _, voter := range camp.Voters {
		if host, isKnown := s.hostOf(voter.Id); isKnown {
			recorded.Places = append(recorded.Places, &pb.Camp_Place{Id: voter.Id, Host: host})
		}
	}
	return recorded
}
