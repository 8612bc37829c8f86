package peer

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/trainer"
)

// checkModel has a coordinator compare the trainer's model with its stage's.
func (c *call) checkModel() error {
	model := &pb.Model{Stage: c.Model.Stage, Start: c.Model.Start}
	for _, tensor := range c.Model.Tensors {
		model.Tensors = append(model.Tensors, &pb.Model_Tensor{Name: tensor.Name, Shape: tensor.Shape})
	}
	for {
		switch answer := status.Convert(c.askAbout(model)); {
		case answer.Code() == codes.OK:
			return nil
		case answer.Code() == codes.FailedPrecondition:
			return c.sitOut(failure(trainer.CodeWrongModel, "%s", answer.Message()))
		case time.Since(c.began) > conductorPatience:
			return failure(trainer.CodeUnavailable, "no coordinator could check the model (%s); check the connection, and ask again", answer.Message())
		case !sleep(c.ctx, retryAfter):
			return c.ctx.Err()
		}
	}
}

func (c *call) askAbout(model *pb.Model) error {
	client := c.lines.Client()
	if client == nil {
		return status.Error(codes.Unavailable, "none answers")
	}
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	_, err := client.CheckModel(ctx, model)
	return err
}

// sitOut spares the stage the wait for this peer, and has its receipt say why.
func (c *call) sitOut(why error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.member.Schedule(); s != nil {
		c.member.Refuse(time.Now(), s.Step, why)
		ring(c.reportBell)
	}
	return why
}
