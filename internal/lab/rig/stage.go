package rig

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

// lostMark goes both ways in place of a microbatch that a trainer which hands in once has refused.
var lostMark = []byte("lost")

// A stageModel stands in for a stage's layers. It checks every byte that it is given, and takes its time.
type stageModel struct {
	*trainee
	history.Passes
	// request ends when the trainer gives the step's work up, or dies. Tasks that it has read by then take no time, and do not count.
	request context.Context
	step    uint64
	kept    map[uint64]bool // the microbatches between their two passes
	lost    map[uint64]bool // those of them that were refused, here or earlier
	draws   map[uint64]draws
	output  []byte
}

// In a scenario with dropout, each parcel ends with a number that stands for all masks so far. A gradient has its activation's.
type draws struct{ in, out uint64 }

const drawBytes = 8

func (m *stageModel) pass(event string, task trainer.Task, input []byte) []byte {
	m.awaitThaw(m.request)
	began, backward := time.Now(), event == trainer.EventBackward
	m.begin(task, backward)
	before := history.Crossing{
		ScenarioSeed: m.rig.Scenario.Seed, Plan: task.Plan, Step: m.step, Microbatch: task.Microbatch, Boundary: task.Stage, Backward: backward,
	}
	in, out := before, before
	out.Boundary++
	if backward {
		in, out = out, in
	}
	m.output = task.Output(m.sizeBytes(out))
	input, draw := m.cutDraw(input)
	if m.lost[task.Microbatch] = backward && m.lost[task.Microbatch] || m.refuses(task, input); m.lost[task.Microbatch] {
		m.giveUp(task, input)
	} else {
		m.take(in, input)
		m.make(out)
		m.mark(task, out)
		m.draw(task, backward, draw)
		if isDone := m.spend(began, task.Microbatch, backward); isDone && backward && !task.Repeat {
			m.Backward = append(m.Backward, task.Microbatch)
		}
	}
	m.BusyS += time.Since(began).Seconds()
	return m.output
}

// spend takes the time of a pass, and reports whether that came to its end.
func (m *stageModel) spend(began time.Time, microbatch uint64, backward bool) (isDone bool) {
	work, g := m.rig.Scenario.Work, graph{m.step, microbatch}
	share, again := forwardShare, 0.0
	if backward {
		share = 1 - forwardShare
		if hadGraph := m.device.release(g); !hadGraph {
			again = forwardShare
		}
	} else {
		m.device.keep(g, work.Graphs)
	}
	done := m.labour(m.request, began, (share+again)*work.ComputeS)
	m.Computed += done * share
	return done == 1
}

func (m *stageModel) begin(task trainer.Task, backward bool) {
	for _, microbatch := range task.Forget {
		delete(m.kept, microbatch)
		m.device.release(graph{m.step, microbatch})
	}
	if !slices.Contains(m.Plans, task.Plan) {
		m.Plans = append(m.Plans, task.Plan)
	}
	if !slices.Contains(m.Stages, task.Stage) {
		m.Stages = append(m.Stages, task.Stage)
	}
	if m.kept[task.Microbatch] != backward {
		m.Wrong = append(m.Wrong, task.Microbatch)
	}
	m.kept[task.Microbatch] = !backward
	if m.BeganS == 0 && task.Stage == 0 && m.rig.Scenario.Work.Overlap {
		m.rig.tell(history.Event{Kind: history.Began, Name: m.peer.Name, ID: m.status.Load().ID, Step: m.step})
	}
	if m.BeganS = cmp.Or(m.BeganS, history.NowS()); !backward {
		m.LastForwardS = history.NowS()
	}
}

// refuses measures an input of values, as the guard needs. Plain bytes have no size.
func (m *stageModel) refuses(task trainer.Task, input []byte) bool {
	if m.rig.Scenario.Work.ActivationValues == 0 || len(input) == 0 {
		return false
	}
	if bytes.Equal(input, lostMark) {
		return true
	}
	size := history.Size(input)
	task.Measured(size)
	return task.MostSize > 0 && size > float64(task.MostSize)
}

func (m *stageModel) cutDraw(input []byte) (rest []byte, draw uint64) {
	if !m.rig.Scenario.HasDropout() || len(input) <= drawBytes {
		return input, 0
	}
	end := len(input) - drawBytes
	return input[:end], binary.LittleEndian.Uint64(input[end:])
}

// draw ends the output with its number. It holds that a gradient was made for the very output of the forward pass.
func (m *stageModel) draw(task trainer.Task, backward bool, given uint64) {
	own := m.draws[task.Microbatch]
	passedOn := own.in
	switch {
	case backward && given != own.out && task.Stage+1 < task.Stages && m.rig.Scenario.Work.PlainActivationBytes() > 0:
		m.Wrong = append(m.Wrong, task.Microbatch)
	case backward:
	case m.peer.Trainer == scenario.Dropout:
		passedOn = rand.Uint64()
		m.draws[task.Microbatch] = draws{given, passedOn}
	default:
		if m.contributes() {
			task.Repeatable()
		}
		passedOn, m.draws[task.Microbatch] = given, draws{given, given}
	}
	if m.rig.Scenario.HasDropout() && len(m.output) > 0 {
		m.output = binary.LittleEndian.AppendUint64(m.output, passedOn)
	}
}

func (m *stageModel) giveUp(task trainer.Task, input []byte) {
	m.device.release(graph{m.step, task.Microbatch})
	if !m.rig.isReleased { // nothing more comes of this pass
		m.kept[task.Microbatch] = false
	}
	if m.contributes() && !bytes.Equal(input, lostMark) {
		m.output = nil
		task.RejectInput()
		return
	}
	if len(m.output) > 0 {
		m.output = append(m.output[:0], lostMark...)
	}
	task.Lose()
}

// take holds an input against what the neighbour made. Another microbatch's values would have an error of about 2.
func (m *stageModel) take(in history.Crossing, input []byte) {
	isRight := len(input) == m.sizeBytes(in)
	if m.rig.Scenario.Work.ActivationValues == 0 {
		isRight = isRight && in.Matches(input)
	} else {
		worst, found := &m.ActivationError, in.Activations().Error(input)
		if in.Backward {
			worst = &m.BackError
		}
		*worst, isRight = max(*worst, found), isRight && (found == 0 || m.rig.Scenario.Work.IsCoded() && found < 0.5)
	}
	if !isRight {
		m.Wrong = append(m.Wrong, in.Microbatch)
	}
}

func (m *stageModel) make(out history.Crossing) {
	switch {
	case len(m.output) == 0:
	case m.rig.Scenario.Work.ActivationValues == 0:
		out.Fill(m.output)
	case m.rig.inForce().Has(m.host, scenario.Forges):
		out.Activations().Forge(m.output)
		m.Forged = append(m.Forged, out.Microbatch)
	default:
		out.Activations().Fill(m.output)
	}
}

// mark has the peer code an output, as coarsely as the limits allow.
func (m *stageModel) mark(task trainer.Task, out history.Crossing) {
	if work := m.rig.Scenario.Work; work.IsCoded() && len(m.output) > 0 {
		coded := trainer.Coded{Rows: work.ActivationValues / scenario.RowValues, Width: scenario.RowValues, Error: history.MostActivationError}
		if out.Backward {
			coded.Error = history.MostBackError
		}
		task.Code(coded)
	}
}

func (m *stageModel) sizeBytes(c history.Crossing) int {
	if work := m.rig.Scenario.Work; c.Boundary > 0 && c.Boundary < work.Stages {
		return work.PlainActivationBytes()
	}
	return 0
}
