package peer

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/round"
	"github.com/commonweal/swarmweave/internal/round/member"
	"github.com/commonweal/swarmweave/internal/shelf"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

// Results are kept as they travel. Only the last few that trainers were given are also kept decoded.
const decodedResults = 3

// coding is what a peer has in a run with a lossy codec.
type coding struct {
	encoding bool // one hand-in at a time, so that no two take the same feedback
	decoded  []*shelf.File
}

// awaitInspector waits until the feedback for the call's step is known. Call done with the lock held.
func (c *call) awaitInspector(layout vector.Layout) (inspector member.Inspector, done func(), err error) {
	encodes := layout.Codec != vector.Float32 && c.Weight > 0
	for done == nil && err == nil {
		var missed *pb.OutcomeRequest
		err = c.await(func(time.Time) (bool, error) {
			stage := c.member.Schedule().Stage
			if step := c.member.AwaitedReceipt(c.Step); encodes && (step != 0 || c.encoding) {
				missed = &pb.OutcomeRequest{Step: step, Stage: stage}
				return step != 0 && c.member.IsPast(step), nil
			}
			if c.State != nil {
				stage = uint32(c.State.Stage)
			}
			inspector, done = c.member.Inspector(c.Step, stage), func() {}
			if encodes {
				c.encoding, done = true, func() { c.encoding = false }
			}
			return true, nil
		})
		if done == nil && err == nil {
			err = c.settleFeedback(missed)
		}
	}
	return inspector, done, err
}

// settleFeedback asks the ledger whether the last hand-in counted.
func (c *call) settleFeedback(missed *pb.OutcomeRequest) error {
	receipt, err := c.askLedger(missed)
	gone := status.Code(err) == codes.OutOfRange
	if !gone && receipt.GetStep() != missed.Step {
		return c.awaitNews()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !gone {
		c.decide(receipt)
	} else if c.member.AwaitedReceipt(c.Step) == missed.Step {
		c.member.ForgetFeedback()
	}
	return nil
}

// deliver returns the path of a result as float32 values, or "" if the result must be fetched again.
func (c *call) deliver(receipt *pb.Receipt, result *member.Result, reading member.Reading) (string, error) {
	layout := round.LayoutOf(receipt, vector.ChunkValues)
	if layout.Codec == vector.Float32 {
		if !c.passes(result, audit(reading)) {
			return "", nil
		}
		return pathOf(result), nil
	}
	defer quick.Hurry()()
	file, err := c.shelf.NewScratch(layout.Plain().Bytes())
	if err != nil {
		return "", c.cannotDecode(receipt, err)
	}
	damaged, err := reading.Decode(layout, file)
	if !c.passes(result, damaged) || err != nil {
		file.Remove()
		return "", c.cannotDecode(receipt, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.decoded = append(c.decoded, file); len(c.decoded) > decodedResults {
		c.decoded[0].Remove()
		c.decoded = c.decoded[1:]
	}
	return file.Name(), nil
}

func (c *call) cannotDecode(receipt *pb.Receipt, err error) error {
	if err == nil {
		return nil
	}
	return failure(trainer.CodeUnavailable, "cannot write the result of step %d (%v): free some space in %s, and ask again", receipt.Step, err, c.shelf.Dir()).Error
}
