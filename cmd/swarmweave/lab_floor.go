package main

import (
	"fmt"

	"github.com/commonweal/swarmweave/internal/lab/floor"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

type labFloorCommand struct {
	File string `arg:"" help:"The scenario."`
}

func (c labFloorCommand) Run() error {
	s, err := scenario.Load(c.File)
	if err != nil {
		return err
	}
	swarm := floor.Starting(s)
	transferS, err := swarm.TransferS()
	if err != nil {
		return err
	}
	limit := ""
	if s.Work.IsRealJob() {
		limit = fmt.Sprintf(`, "calm_limit_s": %.3f`, floor.StepS(s, floor.Throughout(swarm.Peers)))
	}
	_, err = fmt.Printf(`{"peers": %d, "transfer_s": %.3f, "floor_s": %.3f, "pipeline_floor_s": %.3f%s}`+"\n",
		len(swarm.Peers), transferS, transferS+swarm.WorstRoundTripS(), swarm.PipelineS(s.Work), limit)
	return err
}
