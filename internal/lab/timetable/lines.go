package timetable

import (
	"cmp"
	"maps"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// A Line sums up the workers that have one speed of uplink, over the steps in which they worked.
type Line struct {
	UpMbit float64
	// Workers is their mean number, and Work their share of the microbatches.
	Workers, Work float64
	// Computing, Sending and Receiving are the shares of the time for which the device and the link were needed.
	Computing, Sending, Receiving float64
	// Cores are those that a peer's process took.
	Cores float64
	// Last counts the steps in which one of them was the last to pass a mark.
	Last [marks]int
}

type presence struct {
	name string
	step uint64
}

func linesOf(s *scenario.Scenario, events []history.Event, steps []step) []Line {
	const bytesPerMbit = 1e6 / 8
	entries, lengthsS := map[string]scenario.Entry{}, map[uint64]float64{}
	for _, e := range events {
		switch e.Kind {
		case history.Started:
			entries[e.Name], _ = s.Entry(e.Entry) // only peers have one, and only they work
		case history.RoundStarted:
			lengthsS[e.Step] = -e.AtS
		case history.RoundEnded:
			lengthsS[e.Step] += e.AtS
		}
	}
	lines, lineOf, timesS, microbatches := map[float64]*Line{}, map[presence]*Line{}, map[*Line]float64{}, 0.0
	for _, step := range steps {
		if lengthsS[step.number] < 0 { // the run was cut short
			continue
		}
		for _, shift := range step.shifts {
			upMbit := entries[shift.name].UpMbit
			line := cmp.Or(lines[upMbit], &Line{UpMbit: upMbit})
			lines[upMbit], lineOf[presence{shift.name, step.number}] = line, line
			line.Workers += 1 / float64(len(steps))
			line.Work += float64(shift.microbatches)
			line.Computing += shift.busyS
			timesS[line] += lengthsS[step.number]
			microbatches += float64(shift.microbatches)
		}
		for mark := range marks {
			last := slices.MaxFunc(step.shifts, func(a, b shift) int { return cmp.Compare(a.atS[mark], b.atS[mark]) })
			lineOf[presence{last.name, step.number}].Last[mark]++
		}
	}
	for _, e := range events {
		switch line := lineOf[presence{e.Name, e.Step}]; {
		case line == nil:
		case e.Kind == history.Sent:
			line.Sending += float64(e.Bytes) / bytesPerMbit / entries[e.Name].UpMbit
			line.Receiving += float64(e.ReceivedBytes) / bytesPerMbit / entries[e.Name].DownMbit
		case e.Kind == history.Used && !e.Usage.Idle:
			line.Cores += e.Usage.CPUS
		}
	}
	var sorted []Line
	for _, upMbit := range slices.Sorted(maps.Keys(lines)) {
		line := lines[upMbit]
		for _, seconds := range []*float64{&line.Computing, &line.Sending, &line.Receiving, &line.Cores} {
			*seconds /= timesS[line]
		}
		line.Work /= microbatches
		sorted = append(sorted, *line)
	}
	return sorted
}
