package coordinator

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator/jury"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

type probes struct {
	mu   sync.Mutex
	term *term // whose jury it is, or nil if that may not be as the ledger has it
	jury *jury.Jury
	told rate.Sometimes // the log
}

// Compare holds a trainer's answer against those of its stage's others, which the leader has.
func (c *Coordinator) Compare(ctx context.Context, probe *pb.Probe) (*pb.Finding, error) {
	if _, err := c.client(ctx, identity.Peer, identity.Coordinator); err != nil {
		return nil, err
	}
	from, err := c.newSession(ctx)
	if err != nil {
		return nil, err
	}
	switch leader, self := c.ledger.Leader(); {
	case self:
	case leader == "" || from.relayed:
		return nil, status.Error(codes.Unavailable, "the coordinators are choosing a leader")
	default:
		conn, err := c.relay.to(leader, c.credentials)
		if err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
		return pb.NewCoordinatorClient(conn).Compare(from.onBehalf(ctx), probe)
	}
	if stages := c.ledger.Settings().Stages; probe.Topic.GetStage() >= stages {
		return nil, status.Errorf(codes.FailedPrecondition, "the probe names stage %d, and the run has %d stages", probe.Topic.GetStage(), stages)
	}
	if edition := probe.Topic.GetEdition(); len(probe.Answer) > 0 && controls.EditionOf(c.controls(ctx), edition) == nil {
		return nil, status.Errorf(codes.Unavailable, "this coordinator has yet to hear of edition %d", edition)
	}
	finding, err := c.hearProbe(ctx, jury.Peer{ID: from.id, Person: from.person, Name: from.name}, probe)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if finding.Rival != "" {
		c.probes.told.Do(func() {
			c.log.Warn("a trainer does not work, as it computes other gradients than another of its stage", "peer", from.name, "other", finding.Rival)
		})
	}
	return finding, nil
}

// hearProbe lets a trainer work only once the next leader would know an answer like its own.
func (c *Coordinator) hearProbe(ctx context.Context, from jury.Peer, probe *pb.Probe) (*pb.Finding, error) {
	c.probes.mu.Lock()
	defer c.probes.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	t, now := c.term.Load(), time.Now()
	if t == nil {
		return nil, errors.New("the leader has yet to take over")
	}
	if c.probes.term != t {
		stored, err := t.ledger.Precedents(ctx)
		if err != nil {
			return nil, err
		}
		c.probes.term, c.probes.jury = t, jury.New(now, stored)
	}
	current, err := c.ledger.ControlsAtHand(ctx)
	if err != nil {
		return nil, err
	}
	c.probes.jury.Edition = current.GetEdition().GetNumber()
	c.probes.jury.Strike(now, c.isRevoked)
	finding, precedent := c.probes.jury.Hear(now, from, probe)
	seats := func() []uint64 { return c.seatedIn(ctx, probe.Topic.GetStage()) }
	if finding.Kind == pb.Finding_KIND_UNDECIDED && c.probes.jury.StopAwaiting(now, from.ID, probe, seats) {
		finding, precedent = c.probes.jury.Hear(now, from, probe)
	}
	if precedent != nil {
		if err := t.ledger.StorePrecedent(ctx, precedent); err != nil {
			c.probes.term = nil
			return nil, err
		}
		if precedent.IsRestless {
			c.log.Warn("a stage's gradients cannot be compared, as its model keeps changing with the step", "stage", probe.Topic.GetStage())
		}
	}
	return finding, nil
}

// seatedIn gives a stage's peers in the newest plan. If the ledger cannot tell it gives none, and the trainer asks again.
func (c *Coordinator) seatedIn(ctx context.Context, stage uint32) []uint64 {
	newest, err := c.ledger.NewestPlan(ctx)
	if err != nil {
		return nil
	}
	plans, err := c.ledger.Plans(ctx, newest)
	if err != nil || len(plans) == 0 || int(stage) >= len(plans[0].Stages) {
		return nil
	}
	var seated []uint64
	for _, group := range plans[0].Stages[stage].Groups {
		seated = append(seated, group.Peers...)
	}
	return seated
}
