package registrar

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A rewind takes two words of the organiser's. The first has the holders pin and read the way to its step, and is answered
// with an offer. The second names that offer, and gives the steps up at once or never.

const (
	// An offer ends well before the command stops waiting, so one that has failed gives nothing up afterwards.
	offerLasts = 15 * time.Second
	// A command that was killed pins files for no longer than this.
	wishLasts = 30 * time.Minute
)

// A rewind is how a line's last one stands.
type rewind struct {
	wish *pb.Waiver
	// possibleAt is when every stage last had somebody who might prove it.
	wishedAt, possibleAt, provedAt time.Time
	refusal                        string
	isConfirmed                    bool
	waysBack                       map[uint32]*pb.Way // by stage
}

func (l *line) tendRewind(now time.Time) {
	words := slices.DeleteFunc(l.waivers(), func(w *pb.Waiver) bool { return !w.Rewinds || w.Id == 0 || !l.isOpen(w) })
	r := &l.rewind
	if len(words) == 0 {
		*r = rewind{}
		return
	}
	if words[0].Id != r.wish.GetId() {
		*r = rewind{wishedAt: now, possibleAt: now}
	}
	r.wish, r.waysBack = words[0], map[uint32]*pb.Way{}
	if r.refusal == "" {
		r.refusal = cmp.Or(l.whyLapsed(now), l.whyUnfit(), l.weighWaysBack(now))
	}
	if r.refusal != "" {
		r.waysBack, r.provedAt = nil, time.Time{}
	}
	r.isConfirmed = r.wish.StalledAtMs != 0 && !r.provedAt.IsZero()
}

func (l *line) whyLapsed(now time.Time) string {
	r := &l.rewind
	offeredAt := time.UnixMilli(int64(r.wish.StalledAtMs))
	stands := !r.provedAt.IsZero() && r.provedAt.UnixMilli() <= offeredAt.UnixMilli() && !offeredAt.After(now) && now.Sub(offeredAt) < offerLasts
	switch {
	case r.wish.StalledAtMs != 0 && !stands:
		return "the leader or the holder of that step has changed meanwhile, or was too slow: repeat this"
	case now.Sub(r.wishedAt) > wishLasts:
		return "no holder has read that step's files back in time: check the archive's disk, and repeat this"
	}
	return ""
}

func (l *line) whyUnfit() string {
	switch to := l.rewind.wish.ToStep; {
	case l.rollbacks().Undid(to):
		return fmt.Sprintf("step %d has been given up", to)
	case to > 0 && l.at(to) == nil && to+1 < l.view.Controls.GetEdition().GetFirstStep():
		return fmt.Sprintf("step %d is of an earlier edition, and has no checkpoint: choose one that `swarmweave checkpoints` lists", to)
	}
	return ""
}

// weighWaysBack names each stage's way back, notes whether all are proved, and says why if they cannot be.
func (l *line) weighWaysBack(now time.Time) (refusal string) {
	r, isProved := &l.rewind, true
	for _, s := range l.members {
		way := s.wayTo(r.wish)
		r.waysBack[s.index] = way
		if way != nil && way.From == nil && way.ToStep == 0 {
			continue // there is nothing to read
		}
		able := those(s.peers, func(p *Peer) bool {
			return way != nil && !p.Parting && (way.From == nil || Holds(p.Standing, way.From)) && !proto.Equal(p.LackedWay, way)
		})
		isProved = isProved && slices.ContainsFunc(able, func(p *Peer) bool { return proto.Equal(p.ProvedWay, way) })
		if len(able) == 0 && !l.view.Incomplete {
			refusal = fmt.Sprintf("nobody who answers, and is staying, has an undamaged way to stage %d's state of step %d: "+
				"start the archive and let it read its disk, or choose a step that `swarmweave checkpoints` lists", s.index, r.wish.ToStep)
		}
	}
	r.provedAt = cmp.Or(r.provedAt, now)
	if !isProved {
		r.provedAt = time.Time{}
	}
	if refusal == "" {
		r.possibleAt = now
	} else if now.Sub(r.possibleAt) < countingTakes { // a holder may be reading receipts, or syncing the last result
		return ""
	}
	return refusal
}

// wayTo begins with the last checkpoint, up to a rewind's step, that somebody has and that anybody would be allowed to load. It may be nil.
// It passes no checkpoint of an earlier edition, as the present script cannot replay the steps before that.
func (s *stage) wayTo(w *pb.Waiver) *pb.Way {
	least := s.lastBefore(min(w.ToStep+1, s.view.Controls.GetEdition().GetFirstStep()))
	for _, step := range slices.Backward(s.heldSteps()) {
		if least <= step && step <= w.ToStep && (step == 0 || s.at(step).GetSettled() || w.Accepts && step == w.ToStep) {
			return &pb.Way{Id: w.Id, From: s.fileAt(step), ToStep: w.ToStep}
		}
	}
	return nil
}

// rewindIsDue waits for a record that is being written, as that may be the one which the word accepts.
func (l *line) rewindIsDue(w *pb.Waiver) bool {
	return l.rewind.isConfirmed && w.Id == l.rewind.wish.Id && l.writing == nil && (!w.Accepts || l.at(w.ToStep).GetSettled())
}

func (l *line) glanceAtRewind() *pb.ArchiveGlance_Rewind {
	r := &l.rewind
	if r.wish == nil {
		return nil
	}
	glance := &pb.ArchiveGlance_Rewind{Id: r.wish.Id, Refusal: r.refusal}
	if !r.provedAt.IsZero() {
		glance.OfferedAtMs = uint64(l.viewedAt.UnixMilli())
	}
	return glance
}
