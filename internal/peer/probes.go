package peer

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/trainer"
)

var findings = map[pb.Finding_Kind]string{
	pb.Finding_KIND_UNSPECIFIED: trainer.FindingUnanswered,
	pb.Finding_KIND_AGREED:      trainer.FindingAgreed,
	pb.Finding_KIND_UNDECIDED:   trainer.FindingUndecided,
	pb.Finding_KIND_OUTVOTED:    trainer.FindingOutvoted,
}

// compare has the leader hold a trainer's answer against those of its stage's others.
func (c *call) compare() (trainer.Reply, error) {
	p := c.Probe
	message := &pb.Probe{
		Topic:   &pb.Probe_Topic{Edition: p.Edition, Stage: p.Stage, IsEnd: p.End},
		Trainer: p.Trainer, Question: p.Question, Step: c.Step, SinceMs: p.SinceMs,
	}
	for _, row := range p.Answer {
		message.Answer = append(message.Answer, &pb.Probe_Row{Values: row.Values, Margins: row.Margins})
	}
	found, err := askCoordinator(c, compareIfKnown, message)
	if err != nil {
		return trainer.Reply{}, err
	}
	if found == nil {
		return trainer.Reply{Finding: &trainer.Finding{Kind: trainer.FindingUnjudged}}, nil
	}
	return trainer.Reply{Finding: &trainer.Finding{
		Kind: findings[found.Kind], Question: found.Question, SinceMs: found.SinceMs, Rival: found.Rival, Again: found.Again,
	}}, nil
}

// compareIfKnown gives nil for a coordinator of protocol 10 that has no jury. That is no outage to wait out.
func compareIfKnown(client pb.CoordinatorClient, ctx context.Context, probe *pb.Probe, options ...grpc.CallOption) (*pb.Finding, error) { //nolint:revive // a method's order
	found, err := client.Compare(ctx, probe, options...)
	if status.Code(err) == codes.Unimplemented {
		err = nil
	}
	return found, err
}
