package main

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/lab/sim"
	"github.com/commonweal/swarmweave/internal/observe/view"
	"github.com/commonweal/swarmweave/internal/pb"
)

type labSimCommand struct {
	Seed     uint64      `default:"1" help:"The first seed."`
	Seeds    int         `default:"1" help:"How many seeds to run."`
	Failures int         `default:"10" help:"Stop after this many have failed."`
	Story    []sim.Story `enum:"averaging,training,long,rough,dips,archive,disks,lies,states,custody,scarcity,beginning,ties,ring,idling,overlap,hangs,churn,haste,exodus,lagging,hitches,rogues,guests,attrition,fickle,gigabytes" default:"averaging,training" help:"Each seed's stories: averaging alone, training with a pipeline and states, the same for a hundred steps, rough lines, uplinks that dip, an archive with volunteers that are wiped, the same with failed reads, restarts and NAT, the same with a key that lies about states, all that can befall checkpoints, the same with copies that are the last, stages that lose their trainers for good, a beginning from first weights, ties between two replicas, a ring of stages, idled peers, early hand-ins, trainers that hang, a pipeline that no fault may cost a step, one that hands in nothing at once, 40% that leave in mid-step, a stage that falls far behind, pauses and hung disks, a volunteer that turns bad, stages that borrow their owners, many deaths in long rounds, the same among newcomers alone, and 5 GB among 64 homes."`
	// Off by default, as a run's target is. Turn it on after a change to codings, which no other story uses. Its gain was not
	// measured (journal/77-judging-targets.md).
	Target bool `xor:"coding" help:"Give each run a target, so that its members send at several precisions. Links then fall in the attrition story."`
	// Off by default, as a run's bound is. Turn it on after a change to rates. Its gain was not measured (journal/154-the-shortest-round.md).
	Noise bool `xor:"coding" help:"Give each run a bound on its noise, and check that every commit keeps it."`
	// Off by default, as real stages of five are not large. Turn it on after a change to excerpts or levels, to reach them with
	// few peers. Its gain was not measured (journal/80-large-stages.md).
	Large bool `help:"Treat stages of five peers as large ones, whose peers get excerpts of schedules and receipts, and work out their own rates."`
	// Off by default, as the stories' states are small. Turn it on after a change to what is kept or deleted, to take the real
	// job's path. Its gain was not measured (journal/bugs/large-state-needs-two-disks.md).
	Heavy bool `help:"Treat every state as one of 128 MiB or more, of which peers keep fewer, with fewer results."`
	// Off by default, as overlap is. Turn it on after a change to the pipeline. Its gain was not measured (journal/159-overlap.md).
	Ahead bool `help:"Give each training story a pipeline, which in three seeds of four has overlap."`
	// Off by default, as it would change what each seed tells. Turn it on with --ahead (journal/1140-a-third-open-step.md).
	Deep bool `help:"Give each pipeline overlap, and trainers that ask for three steps at once."`
	// Off by default, as it would change what each seed tells. Turn it on after a change to editions or replays. There is no gain
	// to measure (journal/215-editions.md).
	Editions bool `help:"Have the organiser of each training story change its code, take that back, and rewind across it."`
	// Off by default, as it would change what each seed tells. Turn it on after a change to the guard. There is no gain to measure
	// (journal/370-stricter-judges.md).
	Guard bool `help:"Give each training story vectors like gradients, and turn the guard on."`
	// Off by default, as it would change what each seed tells. Turn it on after a change to codings or norms. There is no gain to
	// measure (journal/1030-what-must-be-exact.md).
	Extras bool `help:"Give each recipe extra values, which must travel exactly and count in no norm."`
	// Both are off by default, so that a sweep tries both terms. Turn one on to try it alone. There is no gain to measure (journal/550-two-machines.md).
	Production bool   `xor:"terms" help:"Put every run into production, where nothing may rest on one machine. By default a third are."`
	Trial      bool   `xor:"terms" help:"Make every run a trial."`
	Retake     uint64 `help:"Keep each seed's swarm and planned faults, and have all later dice fall anew, in the way that has this number."`
	// Off by default, as seeds then run one at a time. Turn it on to read a seed that fails. There is no gain to measure
	// (journal/07-the-simulator.md).
	Verbose bool `short:"v" help:"Print what happens, one seed after another."`
}

func (c labSimCommand) Run(ctx context.Context) error {
	if !slices.Contains(c.Story, sim.Attrition) && !slices.Contains(c.Story, sim.Gigabytes) {
		debug.SetGCPercent(2000) // the heap is tiny, and nearly all garbage
	}
	for i := range c.Story {
		if c.Target {
			c.Story[i] = c.Story[i].WithTarget()
		}
		if c.Noise {
			c.Story[i] = c.Story[i].WithNoise()
		}
		if c.Large {
			c.Story[i] = c.Story[i].AsLarge()
		}
		if c.Heavy {
			c.Story[i] = c.Story[i].AsHeavy()
		}
		if c.Ahead {
			c.Story[i] = c.Story[i].LookingAhead()
		}
		if c.Deep {
			c.Story[i] = c.Story[i].GoingDeep()
		}
		if c.Editions {
			c.Story[i] = c.Story[i].WithEditions()
		}
		if c.Guard {
			c.Story[i] = c.Story[i].WithGuard()
		}
		if c.Extras {
			c.Story[i] = c.Story[i].WithExtras()
		}
		if c.Production {
			c.Story[i] = c.Story[i].InProduction()
		} else if !c.Trial {
			c.Story[i] = c.Story[i].OnDrawnTerms()
		}
		c.Story[i] = c.Story[i].Retake(c.Retake)
	}
	var s sim.Summary
	if c.Verbose {
		for s.Seeds < c.Seeds && len(s.Failures) < c.Failures && ctx.Err() == nil {
			s.Add(sim.Run(c.Seed+uint64(s.Seeds), os.Stdout, c.Story...))
		}
	} else {
		s = sim.RunMany(ctx, c.Seed, c.Seeds, c.Failures, c.Story...)
	}
	for _, failure := range s.Failures {
		fmt.Printf("seed %d fails in %s %v\n", failure.Seed, failure.Story, failure.Violation)
	}
	fmt.Printf("%d of %d seeds passed: %.1f simulated hours, %d faults, %d takeovers, %d plans, %d commits (%d after a retry), %d aborts, %d results (%d fetched), %d guests\n",
		s.Seeds-len(s.Failures), s.Seeds, s.Simulated.Hours(), s.Faults, s.Takeovers, s.Plans, s.Commits, s.Retried, s.Aborts, s.Results, s.Fetched, s.Guests)
	fmt.Printf("%d microbatches, %d loads of a state, %d steps replayed, %d moves, %d pauses across a plan, %d plans that lost their conductor, %d stages left with no checkpoint\n",
		s.Microbatches, s.Loads, s.Replays, s.Moves, s.Overslept, s.Orphaned, s.Ruined)
	fmt.Printf("%d checkpoints, whose files rest on two keys (%d), an archive (%d), one machine twice (%d) or once (%d), or were accepted (%d)\n", s.Checkpoints,
		s.Bases[pb.Checkpoint_BASIS_TWO_KEYS], s.Bases[pb.Checkpoint_BASIS_ARCHIVE], s.Bases[pb.Checkpoint_BASIS_SINGLE], s.Bases[pb.Checkpoint_BASIS_ONCE], s.Bases[pb.Checkpoint_BASIS_ACCEPTED])
	fmt.Printf("%d mishaps, %d disagreements, %d hand-ins refused as diverged, %d ties, %d reloads for rounding, %d wrong states of a lone machine that were settled\n",
		s.Mishaps, s.Disagreements, s.Refusals, s.Tied, s.Reloads, s.Adopted)
	fmt.Printf("%d objections of an archive, %d peers revoked, %d rewinds, %d runs that ended with their last step\n", s.Objections, s.Revoked, s.Rewinds, s.Endings)
	fmt.Printf("%d absurd hand-ins left out, %d steps aborted with too little of their stage, %d for another stage's sake, %d rollbacks\n",
		s.Absurd, s.Shortfalls, s.Vetoed, s.Rollbacks)
	if s.PipelineTally != (sim.PipelineTally{}) {
		printPipelines(s)
	}
	if s.RogueTally != (sim.RogueTally{}) {
		fmt.Printf("%d wild hand-ins left out, %d suspensions\n", s.LeftOut, s.Suspended)
	}
	if s.StormSteps > 0 {
		fmt.Printf("%d steps of averaging in seeds with storms: %d of %d drops and %d of %d aborts were avoidable (not judged)\n",
			s.StormSteps, s.AvoidableDrops, s.StormDrops, s.AvoidableAborts, s.StormAborts)
	}
	if s.Deaths > 0 {
		fmt.Printf("%d deaths by attrition; wait / floor in their rounds: median %.2f, p99 %.2f, worst %.2f\n",
			s.Deaths, s.WaitRatio(0.5), s.WaitRatio(0.99), s.WaitRatio(1))
	}
	if s.MostNoise > 0 {
		fmt.Printf("seconds for 5 GB: median %d, p90 %d, worst %d; the most noise was %.3f\n", s.Within(0.5), s.Within(0.9), s.Within(1), s.MostNoise)
	}
	if c.Target {
		fmt.Printf("%d commits at mixed precisions, %d members that changed theirs in mid-round, %d results made coarser, %d chunks corrected, %d links fell\n",
			s.Mixed, s.Recoded, s.Coarsened, s.Corrections, s.Falls)
	}
	if len(s.Failures) > 0 {
		return fmt.Errorf("a promise was broken: see how with `swarmweave lab sim --seed %d %s -v`", s.Failures[0].Seed, s.Failures[0].Story.Flags())
	}
	return ctx.Err()
}

func printPipelines(s sim.Summary) {
	fmt.Printf("%d steps of pipelines committed, %d after a repair; %d rounds called off, %d further contributions, "+
		"%d microbatches computed ahead, %d of them three steps, %d passes repeated\n",
		s.Steps, s.Repaired, s.CalledOff, s.Folded, s.Ahead, s.Deep, s.Repeats)
	var fences, aborts []string
	for fault, count := range s.Fences[1:] {
		fences = append(fences, fmt.Sprintf("%d %s", count, view.Fault(pb.Fault(fault+1))))
	}
	for cause, count := range s.Aborted {
		aborts = append(aborts, fmt.Sprintf("%d %s", count, sim.Causes[cause]))
	}
	fmt.Printf("their fences: %s\ntheir aborts: %s\n", strings.Join(fences, ", "), strings.Join(aborts, ", "))
}
