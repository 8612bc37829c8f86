package observe

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	mostMachines, mostGroups, mostNamed = 20_000, 10, 3
	// A machine that works reports every five minutes. One that has failed may have gone for good, and is kept for a day.
	machineLasts = 15 * time.Minute
)

// Machines has what volunteers have said of theirs, with or without a place in the run. It is not safe for concurrent use.
type Machines struct{ byID map[uint64]machine }

type machine struct {
	Who
	gpus, release, text string
	kind                string // the text without its figures
	heardAt, failedAt   time.Time
	failures            uint32
	hasRecovered        bool
}

// A Fleet groups the volunteers' machines, the most common first. All its text is theirs.
type Fleet struct {
	GPUs     []Tally   `json:"gpus,omitempty"`
	Releases []Tally   `json:"releases,omitempty"`
	Failures []Failure `json:"failures,omitempty"`
}

// A Tally is how many machines have said one thing.
type Tally struct {
	Text     string `json:"text"`
	Machines int    `json:"machines"`
}

// A Failure is the last of some machines, in the words of the latest. Theirs differ only in figures.
type Failure struct {
	Tally
	// Failing counts those that have been in no step since, and Times all their failures, of whatever kind.
	Failing  int     `json:"failing"`
	Times    uint64  `json:"times"`
	LastAtMs int64   `json:"last_at_ms"`
	Some     []Who   `json:"some"`
	GPUs     []Tally `json:"gpus"`
	Releases []Tally `json:"releases"`
}

var figures = regexp.MustCompile(`[0-9a-f.]*[0-9][0-9a-f.]*`)

// Hear replaces what a peer has said before.
func (m *Machines) Hear(now time.Time, id uint64, name string, report *pb.MachineReport) {
	if m.byID == nil {
		m.byID = map[uint64]machine{}
	}
	if _, isKnown := m.byID[id]; !isKnown && len(m.byID) >= mostMachines {
		if m.forget(now, nil); len(m.byID) >= mostMachines {
			return
		}
	}
	text := printable(report.Error, 400)
	m.byID[id] = machine{
		Who: whoIs(id, name), gpus: cmp.Or(printable(report.Gpus, 80), "no NVIDIA GPU"), release: printable(report.Release, 40),
		text: text, kind: figures.ReplaceAllString(text, "#"), heardAt: now, failedAt: now.Add(-time.Duration(report.ErrorAgeS) * time.Second),
		failures: report.Failures, hasRecovered: report.HasRecovered,
	}
}

func (m machine) hasFailed(now time.Time) bool { return m.text != "" && now.Sub(m.failedAt) < day }

func (m *Machines) forget(now time.Time, revoked []uint64) {
	maps.DeleteFunc(m.byID, func(id uint64, one machine) bool {
		return slices.Contains(revoked, id) || now.Sub(one.heardAt) > machineLasts && !one.hasFailed(now)
	})
}

// Fleet forgets those that are revoked or long gone.
func (m *Machines) Fleet(now time.Time, revoked []uint64) (fleet Fleet) {
	m.forget(now, revoked)
	var present []machine
	byKind := map[string][]machine{}
	for _, one := range m.byID {
		if now.Sub(one.heardAt) <= machineLasts {
			present = append(present, one)
		}
		if one.hasFailed(now) {
			byKind[one.kind] = append(byKind[one.kind], one)
		}
	}
	for _, alike := range byKind {
		fleet.Failures = append(fleet.Failures, failureOf(alike))
	}
	slices.SortFunc(fleet.Failures, func(a, b Failure) int { return cmp.Or(b.Failing-a.Failing, byMachines(a.Tally, b.Tally)) })
	fleet.Failures = fleet.Failures[:min(len(fleet.Failures), mostGroups)]
	fleet.GPUs, fleet.Releases = tallies(present, mostGroups)
	return fleet
}

func failureOf(alike []machine) Failure {
	slices.SortFunc(alike, func(a, b machine) int { return cmp.Or(b.failedAt.Compare(a.failedAt), strings.Compare(a.ID, b.ID)) })
	failure := Failure{Tally: Tally{alike[0].text, len(alike)}, LastAtMs: alike[0].failedAt.UnixMilli()}
	for i, one := range alike {
		if failure.Times += uint64(one.failures); !one.hasRecovered {
			failure.Failing++
		}
		if i < mostNamed {
			failure.Some = append(failure.Some, one.Who)
		}
	}
	failure.GPUs, failure.Releases = tallies(alike, mostNamed)
	return failure
}

// tallies has so many of the commonest, and then the rest in one.
func tallies(machines []machine, most int) (gpus, releases []Tally) {
	count := func(textOf func(machine) string) (all []Tally) {
		counts, rest := map[string]int{}, 0
		for _, one := range machines {
			counts[textOf(one)]++
		}
		for text, machines := range counts {
			all = append(all, Tally{text, machines})
		}
		if slices.SortFunc(all, byMachines); len(all) <= most {
			return all
		}
		for _, tally := range all[most:] {
			rest += tally.Machines
		}
		return append(all[:most], Tally{"others", rest})
	}
	return count(func(m machine) string { return m.gpus }), count(func(m machine) string { return m.release })
}

func byMachines(a, b Tally) int {
	return cmp.Or(b.Machines-a.Machines, strings.Compare(a.Text, b.Text))
}
