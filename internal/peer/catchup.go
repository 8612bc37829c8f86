package peer

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/checkpoint/holder"
	"github.com/commonweal/swarmweave/internal/observe/view"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
	"github.com/commonweal/swarmweave/trainer"
)

// catchUp returns the next thing that brings the trainer nearer its stage: a state to load, a result to apply,
// or word that it is there.
func (c *call) catchUp() (trainer.Reply, error) {
	if err := c.await(func(time.Time) (bool, error) { return c.state.checked, nil }); err != nil {
		return trainer.Reply{}, err
	}
	c.mu.Lock()
	c.member.MeetTrainer()
	c.state.CheckOrigin(position(c.State))
	c.state.NoteTrainer(position(c.State))
	c.mu.Unlock()
	ring(c.reportBell)
	for {
		leg, reading, err := c.awaitLeg()
		switch {
		case err != nil:
		case leg.Move <= holder.Fetch:
			c.emit(trainer.Reply{Event: trainer.EventNotice, Notice: c.notice})
		case leg.Move == holder.Seal:
			err = c.seal(leg.Snapshot)
		case leg.Move == holder.Read:
			err = c.readSteps(leg.At, leg.UpTo)
		case leg.Move == holder.Ask:
			err = c.askAboutFirst(leg.Request)
		case leg.Move == holder.Initialise:
			if reply, err := c.initialise(leg); err != nil || reply.State != nil {
				return reply, err
			}
		case leg.Move == holder.Apply && leg.Result != nil:
			reply := trainer.Reply{Receipt: view.Receipt(leg.Receipt), Save: leg.Save}
			c.askForSave(&reply, leg.Receipt)
			if reply.Result, err = c.deliver(leg.Receipt, leg.Result, reading); reply.Result != "" {
				return reply, nil
			}
		case leg.Result == nil || c.canLoad(leg, reading):
			var may bool
			if may, err = c.mayLoad(leg); may {
				c.noteLoad(leg)
				return c.withChecked(replyWith(leg)), nil
			}
		default:
			err = c.await(func(now time.Time) (bool, error) { return !c.isRereading(now), nil })
		}
		if err != nil {
			return trainer.Reply{}, err
		}
	}
}

// isRereading reports whether a state that has failed a read is being tried once more. It may be the only way.
func (c *call) isRereading(now time.Time) bool {
	c.state.Standing(now) // which lets such a state go
	return c.state.doubted > 0
}

// canLoad reports whether the file of a Load is still there, and reads back as it was written.
func (c *call) canLoad(leg holder.Leg, reading member.Reading) bool {
	if file := leg.Snapshot.File.(*checkpointstore.File); file.IsDeleted() || file.IsReplaced() {
		return c.passes(leg.Result, []int{0})
	}
	return c.passes(leg.Result, audit(reading))
}

// awaitLeg waits out any fetch, unless there is a new notice for the trainer.
// If the leg has a result, it also returns its reading.
func (c *call) awaitLeg() (leg holder.Leg, reading member.Reading, err error) {
	err = c.await(func(now time.Time) (done bool, err error) {
		if c.State == nil && c.isRereading(now) {
			return false, nil
		}
		c.state.NoteStart(c.start())
		if leg, err = c.state.Next(now, position(c.State)); leg.Move == holder.Fetch {
			c.connect(now, leg.Asked)
		}
		if errors.Is(err, holder.ErrNoFirst) && c.askedAt.IsZero() { // A revocation may have undone them since.
			leg.Move, err = holder.Ask, nil
		}
		if leg.Result != nil {
			reading = leg.Result.Reading()
		}
		return leg.Move > holder.Fetch || c.takeNotice(), c.explain(err)
	})
	return leg, reading, err
}

// takeNotice reports whether the peer has just learnt that it cannot catch up within the run's deadline.
func (c *call) takeNotice() bool {
	s := c.member.Schedule()
	if s == nil || c.notice != "" {
		return false
	}
	if seat, ok := s.Seat(c.credentials.ID); ok && s.Seats[seat].Drop.GetDeadlineNeededMs() > 0 {
		c.notice = "this peer is left out: " + s.Seats[seat].Drop.Detail
	}
	return c.notice != ""
}

// noteLoad tells the holder if a leg replaces the trainer's state.
func (c *call) noteLoad(leg holder.Leg) {
	if leg.Move == holder.Load || leg.Move == holder.Initialise {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.state.Loaded(leg.Snapshot)
	}
}

// explain gives an error of the holder its code.
func (c *call) explain(err error) error {
	switch {
	case errors.Is(err, holder.ErrNoRoom):
		return failure(trainer.CodeNotSaved, "%v: free some space in %s", err, c.config.Dir)
	case err != nil:
		return failure(trainer.CodeUnavailable, "%v", err)
	}
	return nil
}

func replyWith(leg holder.Leg) trainer.Reply {
	switch s := leg.Snapshot; leg.Move {
	case holder.Load:
		loaded := &trainer.State{Stage: int(s.Stage), Step: s.Step, Path: s.File.(*checkpointstore.File).Name()}
		if s.Step == 0 {
			return trainer.Reply{State: loaded, History: history.Format(holder.StartOf(s.Snapshot))}
		}
		return trainer.Reply{State: loaded, History: history.Format(s.History)}
	case holder.Apply:
		return trainer.Reply{Receipt: view.Receipt(leg.Receipt), Save: leg.Save} // of an aborted step
	default:
		return trainer.Reply{Current: true, Save: leg.Save}
	}
}

func (c *call) seal(whole *holder.Snapshot) error {
	if err := c.checkFetched(whole); err != nil {
		return err
	}
	file := whole.File.(*checkpointstore.File)
	if forged, err := c.isForged(file); forged || err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		if err != nil {
			c.state.Postpone(whole)
		} else {
			c.state.Reject(whole)
		}
		return err
	}
	err := file.Seal()
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		c.member.DropCopy(whole.Copy)
		return failure(trainer.CodeNotSaved, "cannot store the stage's state (%v): check the disk of %s", err, c.config.Dir)
	}
	c.log.Info("fetched a state", "stage", whole.Stage, "step", whole.Step, "after", time.Since(c.began))
	c.state.Add(whole)
	ring(c.reportBell)
	return nil
}

// readSteps tells the holder what the ledger has of some steps. If it has nothing of the first, it waits a moment.
func (c *call) readSteps(from *pb.Position, upTo uint64) error {
	receipts, errs := make([]*pb.Receipt, upTo-from.Step+1), make([]error, upTo-from.Step+1)
	var asking sync.WaitGroup
	for i := range receipts {
		asking.Go(func() {
			receipts[i], errs[i] = c.askLedger(&pb.OutcomeRequest{Stage: from.Stage, Step: from.Step + uint64(i), Exact: true})
		})
	}
	asking.Wait()
	found := receipts[0].GetStep() == from.Step && receipts[0].GetStage() == from.Stage
	var lost error
	c.mu.Lock()
	if c.state.Learn(slices.DeleteFunc(receipts, func(r *pb.Receipt) bool { return r == nil })...); isTooOld(errs[0]) {
		lost = c.state.Miss(from.Step)
	}
	c.mu.Unlock()
	if lost != nil || found {
		return c.explain(lost)
	}
	return c.awaitNews()
}
