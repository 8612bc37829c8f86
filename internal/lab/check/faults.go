package check

import (
	"errors"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// A fault is one that fired, with whom it hit.
type fault struct {
	scenario.Fault
	span
	id  int
	hit []string
	// from is the other side of a cut, or empty for everyone else.
	from []string
	// hitSurplus is by how many processes the hit side of a cut is the larger.
	hitSurplus int
}

// side is 1 for the hit side of a cut, -1 for the other side, and 0 for a bystander.
func (f *fault) side(name string) int {
	switch {
	case slices.Contains(f.hit, name):
		return 1
	case f.From == "" || slices.Contains(f.from, name):
		return -1
	}
	return 0
}

func (r *run) addFault(e history.Event) error {
	if e.Fault == nil {
		return errors.New("it has no fault")
	}
	f := &fault{Fault: *e.Fault, span: span{e.AtS, never}, id: e.FaultID, hit: e.Hit, from: e.From}
	if f.Do == scenario.Renumber {
		f.toS = f.fromS // the address stays, but excuses nothing in later rounds
	}
	r.faults = append(r.faults, f)
	for _, name := range f.hit {
		r.faultsOn[name] = append(r.faultsOn[name], f)
	}
	return nil
}

func (r *run) endFault(e history.Event) {
	for _, f := range r.faults {
		if f.id == e.FaultID {
			f.toS = min(f.toS, e.AtS)
		}
	}
}

// takeSides weighs the sides of a cut by the processes that ran when it fired.
func (r *run) takeSides(f *fault) {
	if f.Do != scenario.Cut {
		return
	}
	for name := range r.firstStartS {
		if r.runsThrough(name, span{f.fromS, f.fromS}) {
			f.hitSurplus += f.side(name)
		}
	}
}

// runsThrough reports whether the scenario had a process running for all of a span.
func (r *run) runsThrough(name string, during span) bool {
	startS, started := r.firstStartS[name]
	return started && startS <= during.fromS &&
		!slices.ContainsFunc(r.faultsOn[name], func(f *fault) bool { return f.Stops() && f.overlaps(during) })
}

// away reports whether a process was stopped, paused, frozen or not on the larger side of a cut during a span.
func (r *run) away(name string, during span) bool {
	return slices.ContainsFunc(r.faults, func(f *fault) bool {
		if !f.overlaps(during) {
			return false
		}
		if f.Do == scenario.Cut {
			side := f.side(name)
			return side != 0 && side*f.hitSurplus <= 0
		}
		return (f.Stops() || f.Do == scenario.Pause || f.Do == scenario.Freeze) && slices.Contains(f.hit, name)
	})
}

func spansOf(faults []*fault) []span {
	spans := make([]span, len(faults))
	for i, f := range faults {
		spans[i] = f.span
	}
	return spans
}

// missedFaults lists those of the real job that found nobody. Its scores would pass for those of a harder run.
func (r *run) missedFaults() (missed []scenario.Fault) {
	for _, f := range r.faults {
		if r.Work.IsRealJob() && (len(f.hit) == 0 || f.From != "" && len(f.from) == 0) {
			missed = append(missed, f.Fault)
		}
	}
	return missed
}
