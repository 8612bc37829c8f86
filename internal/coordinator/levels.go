package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// checkOwnLevel keeps a release from serving a run whose steps it cannot speak.
func (c *Coordinator) checkOwnLevel(ctx context.Context) error {
	latest, err := c.ledger.ControlsAtHand(ctx)
	if err != nil {
		return err
	}
	if level := controls.Level(latest); level < wire.Spoken.Oldest {
		return fmt.Errorf("the run speaks protocol %d, and this release nothing before %d: go through the release between, "+
			"until `swarmweave status` no longer speaks of the protocol", level, wire.Spoken.Oldest)
	}
	c.noteControls(latest) // before any peer is let in
	return controls.CheckLevel(latest, wire.Spoken.Newest)
}

func (c *Coordinator) toldControls() *pb.Controls {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.told
}

// tendLevel raises the run's while this coordinator conducts, until ctx ends.
func (c *Coordinator) tendLevel(ctx context.Context) {
	for tick := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if c.term.Load() == nil {
			continue
		}
		if latest := c.controls(ctx); latest != nil && controls.Level(latest) < wire.Spoken.Newest {
			c.raiseLevel(ctx, latest)
		}
	}
}

func (c *Coordinator) raiseLevel(ctx context.Context, latest *pb.Controls) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	plan, err := c.ledger.PlanFor(ctx, math.MaxUint64)
	last, unread := c.lastCommits(ctx)
	// The sessions are checked against what this coordinator has been told.
	if change, isDue := c.census(latest, plan, last...).Raise(latest); isDue && err == nil && unread == nil && c.toldControls().GetLeastLevel() >= latest.LeastLevel {
		if stored, err := c.ledger.ChangeControls(ctx, change.After); err == nil { // or else the next try may do better
			c.log.Info("raising the protocol", "least", stored.LeastLevel, "in_force", controls.Level(stored))
		}
	}
}

// lastCommits has the receipt of each stage's last step that has committed, as far as the ledger still has one.
func (c *Coordinator) lastCommits(ctx context.Context) (all []*pb.Receipt, _ error) {
	for stage := range c.ledger.Settings().Stages {
		last, err := c.ledger.LastReceipt(ctx, stage)
		if err == nil && last.Aborted != "" && last.Step > last.Aborts() {
			last, err = c.ledger.ReceiptAtHand(ctx, stage, last.Step-last.Aborts())
		}
		if err == nil {
			all = append(all, last)
		} else if !errors.Is(err, records.ErrUndecided) && !errors.Is(err, records.ErrPruned) {
			return nil, err
		}
	}
	return all, nil
}

// census counts the peers of a plan, which may be nil, by their stages, and the members of some steps.
func (c *Coordinator) census(latest *pb.Controls, plan *pb.Plan, steps ...*pb.Receipt) controls.Census {
	census := controls.Census{Level: controls.Level(latest), Stages: map[int][]controls.Speaker{}}
	for address, condition := range c.ledger.Conditions() {
		census.Organisers = append(census.Organisers, controls.Speaker{Name: "the coordinator " + address, Level: condition.Level})
	}
	connected := map[identity.ID]controls.Speaker{}
	c.mu.Lock()
	for s := range c.sessions {
		if other, has := connected[s.id]; !has || s.level < other.Level {
			connected[s.id] = controls.Speaker{Name: s.name, Level: s.level}
		}
	}
	c.mu.Unlock()
	for _, receipt := range steps {
		var holders []controls.Speaker
		for _, member := range receipt.Members {
			if !c.isRevoked(member.Id) {
				holders = append(holders, connected[member.Id])
			}
		}
		census.Holders = append(census.Holders, holders)
	}
	for _, id := range c.credence.record.Load().GetArchives() {
		if !c.isRevoked(id) {
			census.Organisers = append(census.Organisers, connected[id])
			delete(connected, id)
		}
	}
	for id, stage := range plan.StagesByPeer() {
		census.Stages[stage] = append(census.Stages[stage], connected[id])
		delete(connected, id)
	}
	for _, speaker := range connected {
		census.Others = append(census.Others, speaker)
	}
	return census
}
