package observe

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/pipeline/outcome"
)

// The verdicts on a run.
const (
	Healthy  = "healthy"
	Idle     = "idle"     // nothing is wrong, but nobody trains
	Paused   = "paused"   // by the organiser
	Stopped  = "stopped"  // likewise
	Finished = "finished" // the trainers have ended of their own accord
	Strained = "strained" // steps commit, but something needs a look
	Stalled  = "stalled"  // steps do not commit
)

// manyOut is the part of the peers whose absence needs a look.
const manyOut = 0.05

// Health is a verdict and its reasons, the gravest first.
type Health struct {
	Verdict  string   `json:"verdict"`
	Concerns []string `json:"concerns"`
}

// AwaitingRecipe is the health of a run that does not know yet what it trains.
func AwaitingRecipe() Health {
	return Health{Idle, []string{"The run waits for its first trainer, whose recipe becomes the run's. Peers are placed after that."}}
}

// AwaitingPeers is the health of a run whose leader has just started, and has not yet heard enough of them.
func AwaitingPeers() Health {
	return Health{Idle, []string{"No peer is here yet. The coordinator has started, and first hears from its peers whether its ledger is up to date."}}
}

// isBlind reports whether the conductor has not been seen for longer than a takeover takes.
func (r *Record) isBlind(now time.Time) bool {
	const takeover = 8 * time.Second
	return now.Sub(r.seenAt) > takeover+2*Every(r.glance)
}

func (r *Record) health(now time.Time, o Overview) Health {
	if !o.InTouch {
		return Health{Stalled, []string{"No conductor answers this coordinator. " +
			"Rounds need a majority of the coordinators: check that they run, and reach each other."}}
	}
	var archives []string // no step suffers for it, so the verdict stands
	if o.Archive != nil && o.Archive.Warning != "" {
		archives = []string{o.Archive.Warning}
	}
	accusations, remarks := r.accusations(o.Suspects)
	if halt := cmp.Or(r.halt(now, o.Step), r.finish(o)); halt != nil {
		halt.Concerns = slices.Concat(r.objections(), r.harms(), halt.Concerns, accusations, r.losses(), r.checkpointStrains(), r.archiveStrains(), archives)
		return *halt
	}
	stalls, idleness := append(r.losses(), stallsOf(o)...), r.idleness(now, o)
	manySidelined, fewSidelined := r.sidelined(o)
	strains := slices.Concat(r.objections(), r.harms(), r.setbacks(), accusations, manySidelined, r.checkpointStrains(), r.archiveStrains(), r.missedDeadlines(), r.missedTarget(), r.shutOut(), r.relayStrains(), r.strains(o))
	health := Health{Healthy, append([]string{}, slices.Concat(stalls, idleness, strains, r.relayNotes(), remarks, fewSidelined, r.editionsLoss(), archives)...)}
	switch {
	case len(stalls) > 0:
		health.Verdict = Stalled
	case len(idleness) > 0:
		health.Verdict = Idle
	case len(strains) > 0:
		health.Verdict = Strained
	}
	return health
}

// finish is the health of a run that nobody trains any more as it is done, or nil.
func (r *Record) finish(o Overview) *Health {
	switch {
	case !r.glance.GetAllFinished() && slices.ContainsFunc(o.Stages, func(stage Stage) bool { return stage.Members > 0 }):
		return nil
	case r.glance.GetStopped():
		return stoppedBefore(o.Step)
	case !r.isFinished || len(r.losses()) > 0:
		return nil
	}
	last := o.Step - 1
	for _, round := range slices.Backward(r.rounds) {
		if round.Step == last && round.Aborted != "" { // for a latecomer
			last--
		}
	}
	return &Health{Finished, []string{fmt.Sprintf("The trainers ended their scripts after step %d. If that is the run's end, say so with `swarmweave stop`.", last)}}
}

func stallsOf(o Overview) (stalls []string) {
	const mostStalls = 3
	// In a pipeline the stages wait and abort together, so only the one that is at fault is named.
	isOpen := slices.ContainsFunc(o.Stages, func(stage Stage) bool { return !stage.decided })
	for index, stage := range o.Stages {
		switch {
		case stage.awaits != "":
			stalls = append(stalls, fmt.Sprintf("Stage %d waits before step %d, as %s.", index, stage.Step, stage.awaits))
		case stage.holdsUp:
			stalls = append(stalls, fmt.Sprintf("Stage %d holds up step %d, as none of its trainers answers: check their scripts, or find more volunteers.", index, stage.Step))
		case stage.Last != nil && (outcome.IsForAnotherStage(stage.Last.Aborted) || stage.Last.rollsBack):
		case stage.Last != nil && stage.Last.Aborted != "":
			stalls = append(stalls, fmt.Sprintf("Stage %d aborted step %d%s: %s.", index, stage.Last.Step, stage.Last.kindOfAbort(), stage.Last.Aborted))
		case stage.Last != nil && stage.Members == 0:
			stalls = append(stalls, fmt.Sprintf("Stage %d has no peer that can work: the run needs more volunteers.", index))
		case !stage.isPiping && (!stage.decided || !isOpen) && stage.ElapsedS > 2*o.DeadlineS:
			stalls = append(stalls, fmt.Sprintf("Stage %d has been at step %d for %s, over twice its deadline: see its timeline.", index, stage.Step, Duration(stage.ElapsedS)))
		}
	}
	return stalls[:min(len(stalls), mostStalls)]
}

func (r *Record) idleness(now time.Time, o Overview) []string {
	switch quietS := now.Sub(r.activeAt).Seconds(); {
	case o.Peers[Member]+o.Peers[Out]+o.Peers[Waiting] == 0:
		return []string{"No peer is here. Hand out an invite: `swarmweave invite` prints one."}
	case slices.ContainsFunc(o.Stages, func(stage Stage) bool { return stage.awaits != "" }): // that is why its trainers wait
	case r.activeAt.IsZero() && len(r.rounds) == 0:
		return []string{"No trainer has handed anything in yet."}
	case !r.activeAt.IsZero() && quietS > max(o.DeadlineS, 3*r.longestPauseS()):
		return []string{fmt.Sprintf("No trainer has handed anything in for %s.", Duration(quietS)) + r.describeAwaited(o.Step)}
	}
	return nil
}

// describeAwaited says who could begin the hindmost step. Nothing tells a hung trainer from one that computes.
func (r *Record) describeAwaited(step uint64) string {
	for index, stage := range r.glance.GetStages() {
		var names []string
		for _, seat := range stage.Seats {
			if seat.Drop == nil && !seat.Guest {
				names = append(names, Printable(seat.Name))
			}
		}
		if stage.Step == step && len(names) > 0 {
			return fmt.Sprintf(" Stage %d waits for %s, such as %s: unless they are computing, have their scripts restarted.", index, counted(len(names), "peer"), names[0])
		}
	}
	return ""
}

// longestPauseS is the longest that the first stage's trainers have lately computed between two rounds.
func (r *Record) longestPauseS() (longest float64) {
	var last *Round
	for _, round := range r.recent() {
		if round.Stage == 0 && round.EndedAtMs > 0 {
			if last != nil {
				longest = max(longest, float64(round.EndedAtMs-last.EndedAtMs)/1000-round.WaitS)
			}
			last = round
		}
	}
	return longest
}

func (r *Record) strains(o Overview) (strains []string) {
	// A short round is mostly round trips, which the floor leaves out.
	const farRatio, farS = 1.5, 2
	var missing []string
	for _, c := range o.Coordinators {
		if c.State == Missing {
			missing = append(missing, c.Address)
		}
	}
	if len(missing) > 0 {
		strains = append(strains, fmt.Sprintf("%s of %d missing (%s). Rounds stop without a majority: restart or replace what is lost.",
			counted(len(missing), "coordinator"), len(o.Coordinators), strings.Join(missing, ", ")))
	}
	strains = append(strains, r.divergences()...)
	aborted, causes := 0, []string(nil)
	for _, round := range r.recent() {
		if round.Aborted != "" && !round.rollsBack && round != r.latest[round.Stage] {
			if aborted++; round.Cause != "" && round.Stage == 0 {
				causes = append(causes, fmt.Sprintf(" Step %d: %s.", round.Step, round.Cause))
			}
		}
	}
	if aborted > 0 {
		strains = append(strains, fmt.Sprintf("%s aborted in the last %d steps.%s", counted(aborted, "round"), recentSteps, strings.Join(causes, "")))
	}
	if out, in := o.Peers[Out]+o.Peers[Silent]-int(r.glance.GetWithoutTrainers()), o.Peers[Member]; float64(out) > manyOut*float64(in+out) {
		strains = append(strains, fmt.Sprintf("The open rounds go without %d of %s: the list of peers says why.", out, counted(in+out, "peer")))
	}
	if o.Ratio > farRatio && o.WaitS-o.WaitS/o.Ratio > farS {
		strains = append(strains, fmt.Sprintf("Rounds take %.1f times what the links allow.", o.Ratio))
	}
	return strains
}
