package coordinator

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// retracePause keeps a peer that shows something new in every report from having the ledger read without end.
const retracePause = 20 * time.Millisecond

// sharesHistory reports whether the conductor may hear a peer. One that has seen a lost step would offer that step's
// states to others. The ledger can only go back between two terms, so a stream is checked again only when it shows something new.
func (c *Coordinator) sharesHistory(t *term, s *session, report *pb.Report) bool {
	report.Testimonies = c.atMost(report.Testimonies)
	if epoch := t.ledger.Epoch; s.tracedIn != epoch || c.showsNews(t, s, report) {
		if s.tracedIn == epoch {
			time.Sleep(retracePause)
		}
		ctx, cancel := context.WithTimeout(t.ctx, ledgerTimeout)
		defer cancel()
		sealed := c.believe(report.Testimonies)
		err := c.trace(ctx, report.Seen, sealed)
		if err == nil && c.isLostPlan(report.SeenPlan) {
			c.drive(t, func(time.Time) { t.conductor.NoteLostPlan(report.SeenPlan.Plan) })
		}
		if err == nil {
			err = c.outbid(ctx, t, sealed)
		}
		s.historyLost = errors.Is(err, history.ErrLost)
		if s.historyLost && s.tracedIn != epoch {
			c.log.Warn("a peer has seen steps that the ledger has lost; it must be restarted", "peer", identity.FormatID(s.id), "name", s.name)
		} else if err != nil && !s.historyLost {
			return false // its next report tries again
		}
		s.tracedIn = epoch
	}
	s.shown = report.Testimonies
	if s.historyLost {
		c.mu.Lock()
		defer c.mu.Unlock()
		s.send(&pb.Order{Epoch: s.tracedIn, HistoryLost: true})
	}
	return !s.historyLost
}

func (c *Coordinator) isLostPlan(seen *pb.Testimony) bool {
	record := c.credence.record.Load()
	return seen.GetEpoch() < record.GetPardonedBelow() && seen.GetPlan() > record.PardonedPlan && c.isSealed(seen)
}

// showsNews reports whether a peer shows something that its stream has not shown before, and that this term does not know.
func (c *Coordinator) showsNews(t *term, s *session, report *pb.Report) bool {
	return slices.ContainsFunc(report.Testimonies, func(now *pb.Testimony) bool {
		if now.Dealt > 0 && now.Dealt <= c.credence.dealt.Load() || now.Stamp != nil && c.credence.hasStamp(now) {
			return false
		}
		return !isAmong(s.shown, now) && now.Term != t.name && (now.Mark == nil || !c.traced.has(now.Mark))
	})
}

func isAmong(all []*pb.Testimony, t *pb.Testimony) bool {
	return slices.ContainsFunc(all, func(other *pb.Testimony) bool { return bytes.Equal(t.Seal, other.Seal) })
}

// trace returns errOldLedger if the ledger lacks what a peer can prove. It returns history.ErrLost if the peer has seen
// a step that the organiser has given up, or may have.
func (c *Coordinator) trace(ctx context.Context, seen []*pb.Mark, sealed []*pb.Testimony) error {
	if err := c.answerTo(ctx, sealed); err != nil {
		return err
	}
	seen = seen[:min(len(seen), int(c.ledger.Settings().Stages))]
	return traceSeen(seen, sealed, c.credence.record.Load().GetPardonedBelow(), func(mark *pb.Mark) error { return c.traceMark(ctx, mark) })
}

func traceSeen(seen []*pb.Mark, sealed []*pb.Testimony, pardonedBelow uint64, trace func(*pb.Mark) error) error {
	tooOld := 0
	for _, mark := range seen {
		if err := trace(mark); errors.Is(err, history.ErrTooOld) {
			tooOld++
		} else if err != nil {
			return err
		}
	}
	if tooOld > 0 && tooOld == len(seen) && !seenSince(sealed, pardonedBelow) {
		return history.ErrLost // it has been away since before a loss, and nothing is left to check it by
	}
	return nil
}

// seenSince reports whether a peer shows a step of this epoch or a later one.
func seenSince(sealed []*pb.Testimony, epoch uint64) bool {
	return epoch == 0 || slices.ContainsFunc(sealed, func(t *pb.Testimony) bool { return t.Mark != nil && t.Epoch >= epoch })
}

func (c *Coordinator) traceMark(ctx context.Context, mark *pb.Mark) error {
	if c.traced.has(mark) {
		return nil
	}
	err := c.ledger.Trace(ctx, mark)
	if err == nil {
		c.traced.note(mark)
	}
	return err
}

// traced marks spare a new conductor from reading the same receipt for each of a stage's peers.
type traced struct {
	mu      sync.Mutex
	witness history.Witness
}

func (t *traced) has(mark *pb.Mark) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	known := t.witness.Recall(mark.Stage, mark.Step)
	return known != nil && known.History == mark.History
}

func (t *traced) note(mark *pb.Mark) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.witness.Note(mark)
}
