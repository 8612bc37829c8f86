package trainer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
)

// SocketName is the local API's socket in a peer's folder.
const SocketName = "peer.sock"

// A Client talks to the peer that listens on Socket. Each call has a connection of its own.
type Client struct {
	Socket string
	// OnEvent, if set, sees the events that precede a final reply.
	OnEvent func(Reply)
	// State, if set, is the one that the trainer has. Hand-ins then count only in its stage.
	State *State
	// Stage, if set, is the one that the hand-ins of a trainer without a State are for. A run of several needs it.
	Stage *uint32
	// History, if set, is that of the reply or receipt which led to State. A State of a lost step is then refused.
	History string
	// Sketch, if set, is of State. A hand-in that was computed on other weights than the stage's is then refused.
	Sketch []SketchPart
	// Loss, if set, goes with a hand-in, unless it is not finite.
	Loss *float32
	// Repeats says that every Pass heeds a task's Repeat. Only then are a dead peer's microbatches dealt again.
	Repeats bool
	// Contributes says that too, and that the trainer calls Contribute whenever OnEvent sees an EventContribute.
	// A Pipeline then lasts until its step is decided, and Result gives the average.
	Contributes bool
	// Device, if set, is held during each Pass of a Pipeline. Tasks are then coded and copied beside the passes, which
	// never wait for that. Calls that run side by side must share it.
	Device sync.Locker
	// Output, if set, is as in a Request. After a call that got no reply, the peer may still write to it, so take a new file.
	Output string
	// Folder, if set, is as in a Request. A trainer in a container needs it.
	Folder string
	// Since, if set, goes with a recipe, as in a Request.
	Since *uint64
	// Onlooker is for a program that watches a peer, and is not its trainer. The first hand-in stands, so it may make none.
	Onlooker bool
	// Names, if set, go with a hand-in, as in a Request.
	Names []string
	// Checks says that the trainer calls Holds on whatever it reads from a reply's files, which spares it a copy.
	Checks bool
}

// Status asks the peer about itself.
func (c Client) Status(ctx context.Context) (Status, error) {
	reply, err := c.call(ctx, Request{Op: OpStatus}, nil)
	if err != nil {
		return Status{}, err
	}
	if reply.Status == nil {
		return Status{}, fmt.Errorf("%s answered without a status: is it a peer's socket?", c.Socket)
	}
	return *reply.Status, nil
}

// Average hands in the vector in the file input and waits for the step's outcome.
// The peer's refusals are of type *Error; the reply may hold a receipt even then.
// If ctx ends first, the hand-in stands only if the peer had read all of it by then.
func (c Client) Average(ctx context.Context, step uint64, input string, weight float64) (Reply, error) {
	return c.handIn(ctx, Request{Op: OpAverage, Step: step, Input: input, Weight: weight})
}

// Contribute hands in the vector that an EventContribute has asked for. The client's State must be that after the step before,
// and the file must not change until the step is decided. After an error, the step's sum must be thrown away.
func (c Client) Contribute(ctx context.Context, step, serial uint64, input string, weight float64) (Reply, error) {
	c.Output = ""
	return c.handIn(ctx, Request{Op: OpContribute, Step: step, Serial: serial, Input: input, Weight: weight})
}

func (c Client) handIn(ctx context.Context, request Request) (Reply, error) {
	if c.Onlooker {
		return Reply{}, errors.New("an onlooker hands nothing in: use a Client without Onlooker")
	}
	if c.Loss != nil && (math.IsNaN(float64(*c.Loss)) || math.IsInf(float64(*c.Loss), 0)) {
		c.Loss = nil // JSON has no such number
	}
	request.Loss, request.Stage, request.Names = c.Loss, c.Stage, c.Names
	return c.call(ctx, request, nil)
}

// Result waits for a step's outcome without handing anything in, and fetches the average if need be.
func (c Client) Result(ctx context.Context, step uint64) (Reply, error) {
	return c.call(ctx, Request{Op: OpResult, Step: step}, nil)
}

// CheckRecipe returns an *Error with CodeWrongRecipe unless the stages' recipes are the run's.
func (c Client) CheckRecipe(ctx context.Context, stages ...Recipe) (*Run, error) {
	reply, err := c.call(ctx, Request{Op: OpRecipe, Recipe: stages, Code: os.Getenv(CodeVariable), Since: c.Since}, nil)
	return reply.Run, err
}

// Deal returns the first of count places in a dataset, which no other trainer is given.
func (c Client) Deal(ctx context.Context, count uint32, dataset, description string) (uint64, error) {
	reply, err := c.call(ctx, Request{Op: OpDeal, Count: count, Dataset: dataset, Description: description}, nil)
	if err != nil {
		return 0, err
	}
	return reply.Dealt - uint64(count), nil
}

// Save gives the peer the client's State as the file input, and returns once it is on disk.
func (c Client) Save(ctx context.Context, input string) error {
	_, err := c.call(ctx, Request{Op: OpSave, Input: input}, nil)
	return err
}

// SavePrivately is Save for a trainer that `swarmweave volunteer` has interrupted. Its next start need then fetch no state.
func (c Client) SavePrivately(ctx context.Context, input string) error {
	_, err := c.call(ctx, Request{Op: OpSave, Input: input, Private: true}, nil)
	return err
}

// CatchUp returns what brings the client's State, which may be nil, nearer to its stage's: a State to load,
// or the next step's Receipt with the Result to apply (none if it aborted). Call it until the reply is Current.
func (c Client) CatchUp(ctx context.Context) (Reply, error) {
	return c.call(ctx, Request{Op: OpCatchUp}, nil)
}

// Finish is CatchUp for a trainer that has done its last step. Call it until the reply is Current without Save, so that
// a checkpoint of that step can be made. It never gives a later step.
func (c Client) Finish(ctx context.Context) (Reply, error) {
	return c.call(ctx, Request{Op: OpCatchUp, Last: true}, nil)
}

// A Pass does a task of the given event. The input is good only during the call, and the output until the next.
type Pass func(event string, task Task, input []byte) (output []byte)

// Trial has the peer time pass. A trainer that will take no microbatches gives nil.
func (c Client) Trial(ctx context.Context, pass Pass) error {
	_, err := c.call(ctx, Request{Op: OpTrial, Idle: pass == nil}, pass)
	return err
}

// Pipeline calls pass for each task of a step, and returns when the step's microbatches are over. A trainer that
// takes none gives a nil pass. After an error, whatever the passes have summed must be thrown away.
// With overlap, call it for up to the Run's Depth steps side by side, each with the State that it is to be computed on.
func (c Client) Pipeline(ctx context.Context, step uint64, pass Pass) (Tally, error) {
	reply, err := c.call(ctx, Request{Op: OpPipeline, Step: step, Idle: pass == nil, Repeats: c.Repeats, Contributes: c.Contributes}, pass)
	if err != nil || reply.Tally == nil {
		return Tally{}, err
	}
	return *reply.Tally, nil
}
