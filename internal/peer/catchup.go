package peer

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/control"
	"github.com/commonweal/swarmweave/internal/local"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/round/member"
	"github.com/commonweal/swarmweave/internal/state"
	"github.com/commonweal/swarmweave/internal/vault"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

// A result that nobody gives for this long is passed over, if there is a snapshot that contains it.
const stuckAfter = 3 * time.Second

// catchUp returns the next thing that brings the trainer nearer its stage: a state to load, a result to apply,
// or word that it is there. Each leg ends without a reply if another way has become cheaper meanwhile.
func (c *call) catchUp() (trainer.Reply, error) {
	select {
	case <-c.state.checked:
	case <-c.ctx.Done():
		return trainer.Reply{}, c.ctx.Err()
	}
	c.mu.Lock()
	c.member.MeetTrainer()
	c.noteTrainer(c.State)
	c.mu.Unlock()
	ring(c.reportBell)
	for {
		var leg func() (*trainer.Reply, error)
		err := c.await(func(now time.Time) (bool, error) {
			leg = c.nextLeg(now)
			return leg != nil, nil
		})
		var reply *trainer.Reply
		if err == nil {
			reply, err = leg()
		}
		if err != nil {
			return trainer.Reply{}, err
		}
		if reply != nil {
			return *reply, nil
		}
	}
}

// nextLeg is called with the lock held, and the leg without. It is nil while the goal is not known.
func (c *call) nextLeg(now time.Time) func() (*trainer.Reply, error) {
	if c.state.advice == nil {
		return nil
	}
	at := func(reply trainer.Reply) func() (*trainer.Reply, error) {
		return func() (*trainer.Reply, error) { return &reply, nil }
	}
	way, goal := c.way(now), c.state.advice.Goal
	if way.Start != state.Holders && c.state.fetching != nil && way.Bytes == 0 {
		c.abandonFetch()
	}
	switch s := c.member.Schedule(); {
	case way.Start == state.Scratch:
		return at(trainer.Reply{State: &trainer.State{Stage: int(goal.Stage)}})
	case way.Start == state.Holders:
		return func() (*trainer.Reply, error) { return nil, c.fetchSnapshot(way.Source.Snapshot) }
	case way.Start == state.Disk:
		i := slices.IndexFunc(c.state.saved, func(s *snapshot) bool { return s.Snapshot == way.Source.Snapshot })
		return c.load(c.state.saved[i])
	case way.Step < goal.Step:
		return func() (*trainer.Reply, error) { return c.replay(goal.Stage, way.Step+1) }
	case s != nil && s.Stage == goal.Stage && s.Step == way.Step+1 && !c.member.IsPast(s.Step):
		return at(trainer.Reply{Current: true})
	}
	return nil
}

func (c *call) way(now time.Time) state.Way {
	standing := c.standing(now)
	if standing.Trainer = nil; c.State != nil {
		standing.Trainer = position(c.State) // another call may have spoken since
	}
	return state.Cheapest(standing, c.state.advice)
}

// load hands over a snapshot, if it reads back as it was written.
func (c *call) load(s *snapshot) func() (*trainer.Reply, error) {
	result := s.Result()
	audit := result.Audit()
	return func() (*trainer.Reply, error) {
		if !c.passes(result, audit) {
			return nil, nil
		}
		return &trainer.Reply{State: &trainer.State{Stage: int(s.Snapshot.Stage), Step: s.Snapshot.Step, Path: s.Name()}}, nil
	}
}

func (c *call) abandonFetch() {
	c.member.DropCopy(c.state.fetching.Copy)
	c.state.fetching = nil
}

// fetchSnapshot returns when the snapshot is saved, or is no longer the way to go.
func (c *call) fetchSnapshot(wanted *pb.Snapshot) error {
	var whole *snapshot
	err := c.await(func(now time.Time) (bool, error) {
		h, way := &c.state, c.way(now)
		if h.fetching != nil && h.fetching.Result() != nil {
			whole, h.fetching = h.fetching, nil
			return true, nil
		}
		if way.Start != state.Holders || !state.Same(way.Source.Snapshot, wanted) {
			return true, nil
		}
		if h.fetching != nil && !state.Same(h.fetching.Snapshot, wanted) {
			c.abandonFetch()
		}
		if h.fetching == nil {
			file, err := h.vault.Create(wanted)
			if err != nil {
				return false, failure(trainer.CodeNotSaved, "cannot store the stage's state (%v): free some space in %s", err, h.vault).Error
			}
			c.log.Info("fetching a state", "stage", wanted.Stage, "step", wanted.Step, "bytes", wanted.SizeBytes, "holders", len(way.Source.Holders))
			h.fetching = c.hold(file, vault.Contents{Fingerprint: vector.NewFingerprint(file.Layout)})
			ring(c.reportBell) // so that its holders keep it
		}
		if c.fetchCopy(now, h.fetching.Copy, c.learnHolders(way.Source)) > fetchPatience {
			return false, failure(trainer.CodeUnavailable, "no holder of the stage's state answers, or this disk is full; check both, and ask again").Error
		}
		return false, nil
	})
	if whole == nil {
		return err
	}
	err = whole.Seal()
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		c.member.DropCopy(whole.Copy)
		return failure(trainer.CodeNotSaved, "cannot store the stage's state (%v): check the disk of %s", err, c.state.vault).Error
	}
	c.log.Info("fetched a state", "stage", whole.Snapshot.Stage, "step", whole.Snapshot.Step, "after", time.Since(c.began))
	c.addSaved(whole)
	return nil
}

func (c *call) learnHolders(sources ...*pb.Source) (ids []uint64) {
	for _, source := range sources {
		for _, holder := range source.Holders {
			c.addresses[holder.Id], ids = holder.Address, append(ids, holder.Id)
		}
	}
	return ids
}

// fetchCopy keeps a fetch going, and says how long it has been stalled.
func (c *call) fetchCopy(now time.Time, wanted *member.Copy, holders []uint64) time.Duration {
	unreachable := func(id uint64) bool { return c.addresses[id] == "" && !c.mesh.CanSend(id) }
	asked, stalled := c.member.FetchCopy(now, wanted, slices.DeleteFunc(holders, unreachable))
	c.connect(now, asked)
	return stalled
}

// replay hands over the outcome of one of the stage's steps.
func (c *call) replay(stage uint32, step uint64) (*trainer.Reply, error) {
	receipt, err := c.receiptOf(stage, step)
	if receipt == nil {
		return nil, err
	}
	reply := &trainer.Reply{Receipt: local.Receipt(receipt)}
	if receipt.Aborted != "" {
		return reply, nil
	}
	if len(receipt.Digest) != len(vector.Digest{}) {
		return nil, lost(step)
	}
	var result *member.Result
	var audit func() []int
	err = c.await(func(now time.Time) (bool, error) {
		if result = c.member.Find(step, receipt.Digest); result != nil {
			audit = result.Audit()
			return true, nil
		}
		if c.way(now).Start != state.Trainer {
			return true, nil
		}
		return false, c.fetchResult(now, receipt)
	})
	if result == nil || !c.passes(result, audit) {
		return nil, err
	}
	reply.Result, reply.Save = fileOf(result).Name(), state.WantsSave(receipt, c.credentials.ID)
	return reply, nil
}

func (c *call) fetchResult(now time.Time, receipt *pb.Receipt) error {
	h := &c.state
	if h.replay != nil && (h.replay.Receipt.Step != receipt.Step || !slices.Equal(h.replay.Receipt.Digest, receipt.Digest)) {
		c.member.DropCopy(h.replay)
		h.replay = nil
	}
	if h.replay == nil {
		layout := vector.Layout{Values: int(receipt.Values), ChunkValues: vector.ChunkValues}
		file, err := c.shelf.New(receipt.Step, layout.Bytes())
		if err != nil {
			return failure(trainer.CodeNotSaved, "cannot store a result (%v): free some space in %s", err, c.shelf.Dir()).Error
		}
		h.replay = c.member.AddCopy(receipt.Step, vector.Digest(receipt.Digest), file, layout, vector.NewFingerprint(layout), nil)
	}
	c.learnHolders(h.advice.Sources...)
	stalled := c.fetchCopy(now, h.replay, c.member.Holders(receipt))
	h.stuck = stalled > stuckAfter
	if stalled > fetchPatience {
		return lost(receipt.Step)
	}
	return nil
}

func lost(step uint64) error {
	return failure(trainer.CodeUnavailable,
		"no peer that answers has the result of step %d, or a state that contains it; bring back the stage's peers with their disks, and ask again", step).Error
}

// receiptOf returns nil, and no error, if the way should be looked at again.
func (c *call) receiptOf(stage uint32, step uint64) (*pb.Receipt, error) {
	c.mu.Lock()
	o := c.member.Outcome(step)
	c.mu.Unlock()
	if o != nil && o.Receipt.Stage == stage {
		return o.Receipt, nil
	}
	receipt, err := c.askLedger(&pb.OutcomeRequest{Stage: stage, Step: step, Exact: true})
	if err == nil {
		return receipt, nil
	}
	if status.Code(err) == codes.OutOfRange {
		c.mu.Lock()
		wasStuck := c.state.stuck
		c.state.stuck = true
		c.mu.Unlock()
		if wasStuck {
			return nil, lost(step)
		}
	}
	return nil, c.awaitNews()
}

func (c *call) askLedger(request *pb.OutcomeRequest) (*pb.Receipt, error) {
	client := c.lines.Client()
	if client == nil {
		return nil, status.Error(codes.Unavailable, "no coordinator answers")
	}
	ctx, cancel := context.WithTimeout(c.ctx, control.RedialAfter)
	defer cancel()
	return client.Outcome(ctx, request)
}
