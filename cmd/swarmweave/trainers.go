package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"

	"github.com/commonweal/swarmweave/internal/volunteer/gpus"
	"github.com/commonweal/swarmweave/internal/volunteer/team"
)

type trainersFlag struct {
	Trainers int `help:"How many trainers share this peer and the machine's GPUs. They upload one sum. The default is: one for each GPU."`
}

// A training runs one trainer against the socket in a folder, with some more variables.
type training func(ctx context.Context, dir string, env ...string) error

// onEachGPU returns what runs all of the machine's trainers.
func (f trainersFlag) onEachGPU(ctx context.Context, dir string, train training, log *slog.Logger) (func(context.Context) error, error) {
	found := gpus.Find(ctx)
	trainers := cmp.Or(f.Trainers, len(found), 1)
	if err := team.Check(trainers); err != nil {
		return nil, fmt.Errorf("%w: choose another --trainers", err)
	}
	if trainers > 1 {
		log.Info("several trainers share this peer", "trainers", trainers, "gpus", len(found))
	}
	return func(ctx context.Context) error {
		return team.Run(ctx, dir, trainers, func(ctx context.Context, index int, dir string) error {
			own := []string{fmt.Sprint("SWARMWEAVE_TRAINER_INDEX=", index), fmt.Sprint("SWARMWEAVE_TRAINER_COUNT=", trainers)}
			return train(ctx, dir, append(gpus.Env(found, index, trainers), own...)...)
		})
	}, nil
}
