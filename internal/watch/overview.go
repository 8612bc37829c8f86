package watch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// An Overview is the whole run in one look.
type Overview struct {
	Name        string  `json:"name"`
	AtMs        int64   `json:"at_ms"`
	VectorBytes uint64  `json:"vector_bytes"`
	DeadlineS   float64 `json:"deadline_s"`
	// Step is the one that the hindmost stage is at.
	Step uint64 `json:"step"`
	Plan uint64 `json:"plan"`

	Health Health `json:"health"`
	// InTouch says that a conductor has been seen lately.
	InTouch bool `json:"in_touch"`
	// Pacing is the round that the last step waited for longest, or nil.
	Pacing *Round `json:"pacing,omitempty"`
	// WaitS and Ratio, which is the wait over the floor, are medians of the last few steps.
	WaitS float64 `json:"wait_s"`
	Ratio float64 `json:"ratio"`

	Peers        map[string]int `json:"peers"` // by state
	Coordinators []Coordinator  `json:"coordinators"`
	Stages       []Stage        `json:"stages"`
	Totals       Totals         `json:"totals"`
	Rounds       []*Round       `json:"rounds,omitempty"`
	Notes        []Note         `json:"notes,omitempty"`
}

// The states of a coordinator.
const (
	Conducting = "conducting"
	StandingBy = "standing by"
	Missing    = "missing"
)

// A Coordinator is one of the run's, as the conductor sees it.
type Coordinator struct {
	Address string `json:"address"`
	State   string `json:"state"`
}

// A Stage is one stage at its open step.
type Stage struct {
	Step uint64 `json:"step"`
	// Phase is "empty", "idle", "measuring", "microbatches", "averaging" or "repairing".
	Phase    string  `json:"phase"`
	ElapsedS float64 `json:"elapsed_s"`
	Progress float64 `json:"progress"` // from 0 to 1
	Seats    int     `json:"seats"`
	Members  int     `json:"members"`
	Owners   int     `json:"owners"`
	Slowest  *Pace   `json:"slowest,omitempty"`
	// NeedsS is the time that each member's links need, longest first. In a large stage it is a sample.
	NeedsS []float64 `json:"needs_s,omitempty"`
	Last   *Round    `json:"last,omitempty"`
}

// recentSteps are those by which the run is judged.
const recentSteps = 5

// Overview sums the record up. Coordinators are all the run's, whether or not they are up.
func (r *Record) Overview(now time.Time, coordinators []string) Overview {
	o := Overview{
		Name: Printable(r.settings.Name), AtMs: now.UnixMilli(), VectorBytes: r.glance.GetVectorBytes(), DeadlineS: inSeconds(r.settings.DeadlineMs),
		InTouch: !r.isBlind(now), Plan: r.glance.GetNewestPlan(), Peers: map[string]int{Member: 0, Out: 0, Waiting: 0, Silent: 0}, Stages: []Stage{},
		Totals: r.totals, Rounds: slices.Clone(r.rounds), Notes: slices.Clone(r.notes),
	}
	o.Totals.Drops = maps.Clone(r.totals.Drops)
	for _, p := range r.peers {
		if p.State != Departed {
			o.Peers[p.State]++
		}
	}
	for index, stage := range r.glance.GetStages() {
		o.Stages = append(o.Stages, r.stage(index, stage))
		o.Step = min(cmp.Or(o.Step, stage.Step), stage.Step)
	}
	for _, address := range coordinators {
		state := Missing
		if at := slices.Index(r.glance.GetCoordinators(), address); at == 0 && o.InTouch {
			state = Conducting
		} else if at > 0 {
			state = StandingBy
		}
		o.Coordinators = append(o.Coordinators, Coordinator{address, state})
	}
	var waits, ratios []float64
	for _, round := range r.recent() {
		if round.Aborted == "" {
			waits = append(waits, round.WaitS)
		}
		if round.FloorS > 0 {
			ratios = append(ratios, round.WaitS/round.FloorS)
		}
	}
	o.WaitS, o.Ratio, o.Pacing = median(waits), rounded(median(ratios)), r.pacing(o.Step-1)
	o.Health = r.health(now, o)
	return o
}

func (r *Record) recent() []*Round {
	return slices.DeleteFunc(slices.Clone(r.rounds), func(round *Round) bool { return round.Step+recentSteps <= r.lastStep(round.Stage) })
}

func median(figures []float64) float64 {
	if slices.Sort(figures); len(figures) == 0 {
		return 0
	}
	return figures[len(figures)/2]
}

func (r *Record) stage(index int, glance *pb.Glance_Stage) Stage {
	const mostNeeds = 96
	links := newLinks(glance, r.glance.VectorBytes)
	stage := Stage{
		Step: glance.Step, Phase: "idle", Seats: len(glance.Seats), Members: len(links.seats), Owners: len(sharesOf(glance.Slices)),
		Slowest: links.slowest(), Last: r.latest[index],
	}
	var needs []float64
	var bytes, left float64
	for _, seat := range links.seats {
		needs = append(needs, rounded(max(needS(seat.Up), needS(seat.Down))))
		bytes, left = bytes+float64(seat.Down.GetBytes()), left+float64(seat.Down.GetBytesLeft())
	}
	slices.Sort(needs)
	slices.Reverse(needs)
	for i := range min(len(needs), mostNeeds) {
		stage.NeedsS = append(stage.NeedsS, needs[i*len(needs)/min(len(needs), mostNeeds)])
	}
	switch {
	case glance.ElapsedMs != nil:
		stage.Phase, stage.ElapsedS, stage.Progress = "averaging", inSeconds(*glance.ElapsedMs), rounded(max(0, 1-left/max(1, bytes)))
		if glance.Attempt > 1 {
			stage.Phase = "repairing"
		}
	case glance.PipingMs != nil:
		done := float64(r.glance.MicrobatchesDone) / max(1, float64(r.settings.Pipeline.GetMicrobatches()))
		stage.Phase, stage.ElapsedS, stage.Progress = "microbatches", inSeconds(*glance.PipingMs), rounded(min(1, done))
	case glance.Rehearsing:
		stage.Phase = "measuring"
	case len(glance.Seats) == 0:
		stage.Phase = "empty"
	}
	return stage
}

// pacing returns the slowest round of the last step, up to a given one, that the record saw.
func (r *Record) pacing(step uint64) (slowest *Round) {
	for _, round := range r.rounds {
		if round.Step <= step && round.Pace != nil && (slowest == nil || cmp.Or(cmp.Compare(round.Step, slowest.Step), cmp.Compare(round.WaitS, slowest.WaitS)) > 0) {
			slowest = round
		}
	}
	if slowest == nil || slowest.PipingS <= slowest.WaitS {
		return slowest
	}
	return r.narrowest(*slowest)
}

// narrowest blames a step that was mostly microbatches on the stage that could carry the fewest.
func (r *Record) narrowest(averaging Round) *Round {
	narrowest := new(averaging)
	for _, round := range r.rounds {
		if round.Step == averaging.Step && round.MicrobatchesPerS > 0 && (narrowest.MicrobatchesPerS == 0 || round.MicrobatchesPerS < narrowest.MicrobatchesPerS) {
			narrowest = new(*round)
		}
	}
	narrowest.Pace = &Pace{
		Kind: "microbatches", Text: fmt.Sprintf("the microbatches, of which the stage can carry only %s a second", Figure(narrowest.MicrobatchesPerS)),
		Advice: fmt.Sprintf("They took %s, so more or faster peers there would help. Averaging then took %s, and waited for %s.",
			Duration(averaging.PipingS), Duration(averaging.WaitS), averaging.Pace.Text),
	}
	return narrowest
}
