package peer

import (
	"errors"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/observe/view"
	"github.com/commonweal/swarmweave/trainer"
)

// catchUp returns the next thing that brings the trainer nearer its stage: a state to load, a result to apply,
// or word that it is there.
func (c *call) catchUp() (trainer.Reply, error) {
	if err := c.await(func(time.Time) (bool, error) { return c.held.checked, nil }); err != nil {
		return trainer.Reply{}, err
	}
	c.lendState(nil)
	if c.archivist == nil {
		c.meetTrainer()
	}
	for {
		leg, reading, err := c.awaitLeg()
		if err != nil {
			return trainer.Reply{}, err
		}
		if reply, err := c.follow(leg, reading); reply != nil {
			return *reply, nil
		} else if err != nil {
			return trainer.Reply{}, err
		}
	}
}

// follow does a leg, and returns the reply if that ends the call.
func (c *call) follow(leg replica.Leg, reading member.Reading) (*trainer.Reply, error) {
	if slices.ContainsFunc(leg.Then, c.failsAudit) {
		return nil, nil
	}
	switch leg.Move {
	case replica.Wait:
		c.emit(trainer.Reply{Event: trainer.EventNotice, Notice: c.notice})
		return nil, nil
	case replica.Ask:
		return nil, c.askAboutFirst(leg.Request)
	case replica.Initialise:
		return c.initialise(leg)
	case replica.Load:
		return c.load(leg, reading)
	case replica.Apply:
		return c.apply(leg, reading)
	case replica.Keep:
		return &trainer.Reply{Save: true}, nil
	case replica.GiveWay:
		return nil, errChanged
	default:
		return &trainer.Reply{Current: true, Save: leg.Save}, nil
	}
}

func (c *call) failsAudit(result *member.Result) bool {
	c.mu.Lock()
	reading := result.Reading()
	c.mu.Unlock()
	return !c.passes(result, audit(reading))
}

func (c *call) apply(leg replica.Leg, reading member.Reading) (_ *trainer.Reply, err error) {
	reply := &trainer.Reply{Receipt: view.Receipt(leg.Receipt)}
	if leg.Result != nil {
		if reply.Result, err = c.deliver(leg.Receipt, leg.Result, reading); reply.Result == "" {
			return nil, err
		}
	}
	c.askForSave(reply, leg.Receipt)
	return reply, nil
}

func (c *call) load(leg replica.Leg, reading member.Reading) (*trainer.Reply, error) {
	s, file := leg.File.Snapshot, leg.File.File.(stateFile)
	path, err := "", error(nil)
	if file.IsDeleted() || file.IsReplaced() {
		c.passes(leg.Result, []int{0})
	} else if path, err = c.deliverState(file.Name(), leg, reading); err != nil {
		return nil, err
	}
	if path == "" {
		return nil, c.await(func(now time.Time) (bool, error) { return !c.isRereading(now), nil })
	}
	if may, err := c.mayLoad(leg.File); !may {
		return nil, err
	}
	c.noteLoad(leg)
	reply := &trainer.Reply{State: &trainer.State{Stage: int(s.Stage), Step: s.Step, Path: path, Sum: formatSum(c.sum)}, History: history.Format(s.History), Again: leg.Again}
	if s.Step == 0 {
		reply.History, reply.State.Checked = history.Format(replica.StartOf(s)), c.checked()
	}
	return reply, nil
}

// isRereading reports whether a state that has failed a read is being tried once more. It may be the only way.
func (c *call) isRereading(now time.Time) bool {
	c.held.tend(now) // which lets such a state go
	return c.held.doubted > 0
}

// awaitLeg waits out any fetch, unless there is a new notice for the trainer.
// If the leg has a result, it also returns its reading.
func (c *call) awaitLeg() (leg replica.Leg, reading member.Reading, err error) {
	isNews := true
	err = c.await(func(now time.Time) (done bool, err error) {
		if c.State == nil && c.isRereading(now) {
			return false, nil
		}
		if err := c.checkRunIsOn(); err != nil {
			return false, err
		}
		leg, err = c.held.Next(now, c.trainer())
		if c.rest.GetSleeps() && leg.Move == replica.Wait {
			return c.sleep(now)
		}
		if errors.Is(err, replica.ErrNoFirst) && c.askedAt.IsZero() { // A revocation may have undone them since.
			leg.Move, err = replica.Ask, nil
		}
		if leg.Result != nil {
			reading = leg.Result.Reading()
			c.member.Lend(now, leg.Result)
		}
		if c.held.tend(now); isNews {
			isNews = false
			ring(c.reportBell)
		}
		return leg.Move != replica.Wait || c.takeNotice(), c.explain(err)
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

// noteLoad tells the replica that a leg replaces the trainer's state.
func (c *call) noteLoad(leg replica.Leg) {
	c.held.conclude(func(time.Time) { c.held.Loaded(leg) })
}

// explain gives an error of the replica its code.
func (c *call) explain(err error) error {
	switch {
	case errors.Is(err, shelf.ErrNoRoom):
		return failure(trainer.CodeNotSaved, "%v: free some space in %s", err, c.config.Dir)
	case err != nil:
		return failure(trainer.CodeUnavailable, "%v", err)
	}
	return nil
}
