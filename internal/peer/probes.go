package peer

import (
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
	found, err := askCoordinator(c, pb.CoordinatorClient.Compare, message)
	if err != nil {
		return trainer.Reply{}, err
	}
	return trainer.Reply{Finding: &trainer.Finding{
		Kind: findings[found.Kind], Question: found.Question, SinceMs: found.SinceMs, Rival: found.Rival, Again: found.Again,
	}}, nil
}
