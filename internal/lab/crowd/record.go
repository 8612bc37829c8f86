package crowd

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A Record is what one process saw: of volunteers, or of a coordinator.
type Record struct {
	Script   *Script   `json:",omitempty"`
	Outcomes []Outcome `json:",omitempty"`
	Usage    []Usage   `json:",omitempty"`
	Machine  Machine
	KilledAt time.Time `json:",omitzero"`
}

// merge joins the records of one crowd's processes. Of their machines it keeps the worst figures.
func merge(records []Record) (whole Record) {
	all := outcomes{}
	for _, r := range records {
		whole.Script = cmp.Or(r.Script, whole.Script)
		for _, o := range r.Outcomes {
			all.add(o)
		}
		whole.Usage = append(whole.Usage, r.Usage...)
		whole.Machine.BusyPercent = max(whole.Machine.BusyPercent, r.Machine.BusyPercent)
		whole.Machine.StolenPercent = max(whole.Machine.StolenPercent, r.Machine.StolenPercent)
		whole.KilledAt = later(whole.KilledAt, r.KilledAt)
	}
	whole.Outcomes = all.sorted()
	return whole
}

// An Outcome is a stage's step, as some of its volunteers saw it.
type Outcome struct {
	Stage            uint32
	Step             uint64
	Aborted, Retried bool
	// Told counts the members that got the receipt, and DroppedAlive those that lived to read that they were dropped.
	Told, DroppedAlive int
	// The last member's digest was due at FinishedAt, and the last member had the receipt at ToldAt.
	FinishedAt, ToldAt time.Time
}

// outcomes are by step and stage.
type outcomes map[[2]uint64]Outcome

func (all outcomes) add(o Outcome) {
	key := [2]uint64{o.Step, uint64(o.Stage)}
	was := all[key]
	o.Told, o.DroppedAlive = o.Told+was.Told, o.DroppedAlive+was.DroppedAlive
	o.FinishedAt, o.ToldAt = later(o.FinishedAt, was.FinishedAt), later(o.ToldAt, was.ToldAt)
	all[key] = o
}

func (all outcomes) sorted() []Outcome {
	return slices.SortedFunc(maps.Values(all), func(a, b Outcome) int {
		return cmp.Or(cmp.Compare(a.Step, b.Step), cmp.Compare(a.Stage, b.Stage))
	})
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
