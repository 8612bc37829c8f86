package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/observe/series"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

type historyCommand struct {
	Dir         string `required:"" type:"path" help:"A coordinator's folder."`
	Tensorboard string `type:"path" placeholder:"FOLDER" help:"Write an event file there, in place of the one from last time. The default is: print CSV."`
}

func (c historyCommand) Run(ctx context.Context) error {
	var history coordinator.History
	if err := askCoordinator(ctx, c.Dir, coordinator.HistoryPath, &history); err != nil {
		return err
	}
	all := &pb.Chronicle{}
	if err := proto.Unmarshal(history.Chronicle, all); err != nil {
		return fmt.Errorf("cannot read the coordinator's answer (see that it runs this release): %w", err)
	}
	if c.Tensorboard == "" {
		return series.CSV(os.Stdout, all, history.Unit)
	}
	var events bytes.Buffer
	if err := errors.Join(os.MkdirAll(c.Tensorboard, 0o755), series.Events(&events, all, history.Unit)); err != nil {
		return fmt.Errorf("give --tensorboard a folder that you can write to: %w", err)
	}
	return atomicfile.Write(filepath.Join(c.Tensorboard, series.EventsName), &events)
}
