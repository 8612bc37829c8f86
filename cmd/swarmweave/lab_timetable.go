package main

import (
	"fmt"
	"path/filepath"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/timetable"
)

type labTimetableCommand struct {
	Dir string `arg:"" help:"The --out folder of a lab run that had microbatches."`
}

func (c labTimetableCommand) Run() error {
	s, err := scenario.Load(filepath.Join(c.Dir, scenario.FileName))
	if err != nil {
		return fmt.Errorf("is %s the --out folder of a `lab run`? %w", c.Dir, err)
	}
	events, err := history.Read(filepath.Join(c.Dir, history.FileName))
	if err != nil {
		return err
	}
	table := timetable.Of(s, events)
	if len(table.Lines) == 0 {
		return fmt.Errorf("the run in %s committed no microbatches after its third step: give a longer run of a pipeline", c.Dir)
	}
	_, err = fmt.Print(table)
	return err
}
