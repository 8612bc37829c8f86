package endtoend_test

import (
	"math"
	"net"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/trainer"
)

func poisoned(at int, with float64) []float32 {
	poisoned := gradient()
	poisoned[at] = float32(with)
	return poisoned
}

func TestABadHandInCostsOnlyThatContribution(t *testing.T) {
	s := newSwarm(t, oneGroup)
	careless, others := s.add(1)[0], s.add(2)
	s.settle()
	step := uint64(1)
	for i, c := range []struct {
		gradient      []float32
		weight        float64
		wrong, remedy string
	}{
		{gradient()[1:], 1, "has 199996 bytes, but this run averages 50000", "check that the model"},
		{append(gradient(), 1), 1, "has 200004 bytes", "check that the model"},
		{poisoned(0, math.NaN()), 1, "value 0 is NaN", "weight 0"},
		{poisoned(values-1, math.Inf(-1)), 1, "value 49999 is NaN or infinite", "weight 0"},
		{gradient(), -1, "the weight is -1", "give one from 0"},
		{gradient(), 1e300, "the weight is 1e+300", "give one from 0"},
		{nil, 1, "cannot read the input", "give the absolute path"},
	} {
		// It comes before the round has begun, or in the middle of it.
		handIns := s.handInAll(step, others[:i%2])
		s.wantRefusal(s.handIn(careless, step, c.gradient, c.weight), trainer.CodeBadInput, c.wrong, c.remedy)
		receipt, average := s.wantAverage(append(handIns, s.handInAll(step, others[i%2:])...)...)
		if len(receipt.Dropped) != 1 || receipt.Dropped[0].ID != careless.id || receipt.Dropped[0].Reason != "bad_input" {
			t.Errorf("%s: dropped %+v", c.wrong, receipt.Dropped)
		}
		s.wantToFetch(careless, receipt, average)
		step++
	}
	s.wantAverage(s.handInAll(step, s.volunteers)...)
}

func TestAStepOfZeroWeightsAbortsAndTheNextCommits(t *testing.T) {
	s := newSwarm(t, oneGroup)
	all := s.add(2)
	s.settle()
	for _, h := range []*handIn{s.handIn(all[0], 1, nil, 0), s.handIn(all[1], 1, gradient(), 0)} {
		s.wantRefusal(h, trainer.CodeAborted, "every weight was 0", "must hand in a weight above 0")
	}
	s.wantAverage(s.handInAll(2, all)...)
}

func TestStepsAbortUntilSomePeerCanAggregate(t *testing.T) {
	s := newSwarm(t, oneGroup)
	senders := s.add(2, declareZero)
	s.settle()
	for _, h := range s.handInAll(1, senders) {
		s.wantRefusal(h, trainer.CodeAborted, "no peer can aggregate", "open its port")
	}
	owner := s.add(1)[0]
	s.settle()
	first := s.handIn(owner, 2, gradient(), 1)
	testkit.Eventually(t, "the newcomer own the vector", func() bool { return testkit.Must(owner.Status(s.ctx)).Share > 0 })
	s.wantAverage(append(s.handInAll(2, senders), first)...)
}

func TestAStepOutOfTurnIsRefused(t *testing.T) {
	s := newSwarm(t, oneGroup)
	all := s.add(1)
	s.settle()
	s.wantRefusal(s.handIn(all[0], 0, gradient(), 1), trainer.CodeBadRequest, "steps count from 1", "docs/local-api.md")
	s.wantRefusal(s.handIn(all[0], 9, gradient(), 1), trainer.CodeWrongStep, "at step 1, not 9", "status names the next")
	s.wantAverage(s.handInAll(1, all)...)
}

func TestAPeerThatCannotStartSaysWhyAndDisturbsNobody(t *testing.T) {
	s := newSwarm(t, oneGroup)
	authority, anotherRun := s.token.Authority, identity.NewAuthority()
	withTicket := func(ticket []byte) func(*peer.Config) { return func(c *peer.Config) { c.Invite.Ticket = ticket } }
	spend := withTicket(authority.SignTicket(time.Time{}, 1))
	first := s.add(1, spend)[0]
	s.add(1)
	s.settle()
	squatter := testkit.Must(net.Listen("tcp", ":0"))
	defer squatter.Close()

	for name, c := range map[string]struct {
		change        func(*peer.Config)
		wrong, remedy string
	}{
		"forged":    {withTicket(anotherRun.SignTicket(time.Time{}, 0)), "not made by this run", "ask its organiser"},
		"expired":   {withTicket(authority.SignTicket(time.Unix(1e9, 0), 0)), "expired at 2001", "for a new one"},
		"spent":     {spend, "uses are spent", "for a new one"},
		"misplaced": {func(c *peer.Config) { c.Invite.Pin = anotherRun.Pin() }, "not a coordinator of the invite's run", "for a new invite"},
		"port":      {func(c *peer.Config) { c.Port = squatter.Addr().(*net.TCPAddr).Port }, "cannot listen on port", "--port"},
		"folder":    {func(c *peer.Config) { c.Dir = first.config.Dir }, "a peer already runs", "--dir"},
	} {
		config := s.peerConfig(name)
		c.change(&config)
		s.wantAdvice(peer.Run(s.ctx, config), c.wrong, c.remedy)
	}
	s.wantAverage(s.handInAll(1, s.volunteers)...)
}
