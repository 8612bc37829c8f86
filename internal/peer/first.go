package peer

import (
	"context"
	"errors"
	"os"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/trainer"
)

// askAboutFirst puts a request about a stage's first weights to the ledger, and tells the replica the answer.
func (c *call) askAboutFirst(request *pb.FirstWeightsRequest) error {
	if request.Offer == nil && request.Fix == nil && !request.Checks {
		sleep(c.ctx, retryAfter-time.Since(c.askedAt)) // a request that only reads is repeated while the peer waits
	}
	c.askedAt = time.Now()
	reply, err := askCoordinator(c, pb.CoordinatorClient.AgreeOnFirstWeights, request)
	c.expected = nil
	if err == nil && len(reply.PackedExpected) > 0 {
		c.expected, err = recipe.UnpackTensors(reply.PackedExpected, recipe.Trusting)
	}
	if status.Code(err) == codes.FailedPrecondition {
		return failure(trainer.CodeUnavailable, "%s; ask again, and if this lasts, have the organiser read the archive's log", status.Convert(err).Message())
	}
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held.LearnFirst(request, reply)
	c.first, c.held.fromOrganiser = reply, reply.FromOrganiser && !reply.Unrecorded
	ring(c.reportBell)
	return nil
}

// resign lets others replace first weights on which no step has committed. If it fails, the organiser can revoke this peer.
func (p *Peer) resign(request *pb.FirstWeightsRequest) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	if client := p.lines.Client(); client != nil && request != nil {
		_, _ = client.AgreeOnFirstWeights(ctx, request)
	}
}

// mayLoad checks first weights against the organiser's file, as any seat may have made them. It is false if they have
// been replaced. Once they are found false, so is every later state of their stage.
func (c *call) mayLoad(s *shelf.Item) (bool, error) {
	c.mu.Lock()
	forged, checks := c.held.forged[s.Stage], c.held.fromOrganiser && s.Step == 0
	c.mu.Unlock()
	if forged.snapshot == nil && !checks {
		return true, nil
	}
	if err := c.askAboutFirst(&pb.FirstWeightsRequest{Stage: s.Stage, Checks: true}); err != nil {
		return false, err
	}
	first := c.first.First
	if !checkpoint.Same(forged.snapshot, first.GetSnapshot()) {
		if s.Step > 0 {
			return true, nil
		}
		forged = forgery{s.Snapshot, firstweights.Verify(s.File, int64(s.SizeBytes), c.expected)}
		if forged.why == nil {
			return true, nil
		}
		if !checkpoint.Same(s.Snapshot, first.GetSnapshot()) {
			return false, c.awaitNews()
		}
		if !errors.Is(forged.why, firstweights.ErrFalse) || !s.File.(stateFile).Inspect().Sound {
			return false, failure(trainer.CodeUnavailable, "cannot read the first weights: check the disk of %s, and ask again", c.config.Dir)
		}
		c.mu.Lock()
		c.held.forged[s.Stage] = forged
		c.mu.Unlock()
	}
	return false, failure(trainer.CodeUnavailable, "%s has made the first weights of stage %d, and %v. Ask the organiser to `swarmweave revoke` "+
		"that peer, and ask again. If a step has committed, it takes a new run", first.Author, s.Stage, forged.why)
}

// checked follows mayLoad, and tells the trainer how much of first weights it may believe.
func (c *call) checked() *trainer.Checked {
	if c.first.GetOptimizerState() == "" {
		return nil
	}
	checked := &trainer.Checked{Author: c.first.First.GetAuthor(), Tensors: []string{}, OptimizerState: []byte(c.first.OptimizerState)}
	for _, tensor := range c.expected {
		checked.Tensors = append(checked.Tensors, tensor.Name)
	}
	return checked
}

// A forgery is first weights that are not the organiser's.
type forgery struct {
	snapshot *pb.Snapshot
	why      error
}

// initialise has the trainer make a stage's state of step 0, unless the way must be sought again.
func (c *call) initialise(leg replica.Leg) error {
	state := &trainer.State{Stage: int(leg.At.Stage)}
	if leg.FromOrganiser {
		if read, err := c.readWeights(leg.At.Stage); err != nil {
			return err
		} else if !read {
			return c.askAboutFirst(&pb.FirstWeightsRequest{Stage: leg.At.Stage})
		}
		path, err := c.deliverWeights()
		if err != nil {
			return err
		}
		state.Path, state.Sum = path, formatSum(c.sum)
	}
	c.reply = trainer.Reply{State: state, Again: leg.Again}
	c.tell(func(time.Time) { c.flow.Loaded() })
	return nil
}

// offerFirst proposes a state of step 0 that has just been saved, and reports whether the stage starts from it.
func (c *call) offerFirst(made *pb.Snapshot) (taken bool, err error) {
	_ = os.Remove(c.held.weightsPath) // there is none unless the organiser gave them
	c.mu.Lock()
	request := c.held.Offer(made)
	c.mu.Unlock()
	err = c.askAboutFirst(request)
	c.mu.Lock()
	defer c.mu.Unlock()
	return err != nil || c.held.Begins(made), err // an offer that was not answered may have been taken
}

// start is the history that the trainer names, or 0.
func (c *call) start() uint64 {
	history, _ := strconv.ParseUint(c.History, 16, 64)
	return history
}
