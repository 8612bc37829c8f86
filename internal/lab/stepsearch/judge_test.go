package stepsearch

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/step"
)

// Rules are what a step must keep to.
type Rules struct {
	step.Shape
	step.Config
}

// A story is what the ledger says of one step. The judge takes only the fences and the outcome from it. What is in a sum,
// it has from the trainers.
type story struct {
	key   step.Key
	seats []step.Seating
	// spared has each fenced seat, with the serials that still count.
	spared  map[int][]uint64
	receipt *step.Receipt
}

func storyOf(ledger []step.Entry, key step.Key) story {
	s := story{key: key, spared: map[int][]uint64{}}
	for _, entry := range ledger[key.Entry-1:] {
		for _, r := range entry.Records {
			if r.Key != key {
				continue
			}
			s.seats = append(s.seats, r.Seats...)
			for _, fence := range r.Fences {
				s.noteFence(fence)
			}
			if r.Commit != nil {
				s.receipt = r.Commit
			}
		}
	}
	return s
}

func (s *story) noteFence(fence step.Fence) {
	if fence.Fault == step.Contradiction {
		violate("seat %d of step %d is honest, and was fenced as a liar", fence.Seat, s.key.Step)
	}
	var serials []uint64
	for _, c := range fence.Spared {
		if before, isFenced := s.spared[fence.Seat]; isFenced && !slices.Contains(before, c.Serial) {
			violate("a fenced sum of seat %d counts again", fence.Seat)
		}
		serials = append(serials, c.Serial)
	}
	s.spared[fence.Seat] = serials
}

func (s story) isVoid(sum *sum) bool {
	spared, isFenced := s.spared[sum.seat]
	return isFenced && !slices.Contains(spared, sum.serial)
}

// judge checks one step, at any moment, against the sums that all trainers have ever made.
func judge(config Rules, s story, sums []*sum) {
	sums = slices.DeleteFunc(slices.Clone(sums), func(sum *sum) bool { return sum.key != s.key })
	tally(config, slices.DeleteFunc(slices.Clone(sums), s.isVoid), "is in two sums that are not fenced")
	if s.receipt == nil {
		return
	}
	var members []*sum
	for stage, contributions := range s.receipt.Members {
		for _, c := range contributions {
			i := slices.IndexFunc(sums, func(sum *sum) bool { return sum.worker == c.Worker && sum.serial == c.Serial })
			switch {
			case i < 0 || sums[i].places[0].position%config.Stages != stage:
				violate("step %d commits a contribution that no trainer of stage %d made under its plan and base", s.key.Step, stage)
			case s.isVoid(sums[i]):
				violate("step %d commits a fenced sum of seat %d", s.key.Step, sums[i].seat)
			case c.Weight != sums[i].weight || !describes(config, c.Cells, sums[i]):
				violate("step %d commits a contribution with other cells or another weight than its trainer summed", s.key.Step)
			}
			members = append(members, sums[i])
		}
	}
	judgeBatch(config, s, tally(config, members, "counts twice"))
}

// cellOf is the number by which a receipt names a place in its stage.
func cellOf(config Rules, p place) (stage, cell int) {
	if p.position == config.Stages {
		return 0, config.Microbatches + p.microbatch
	}
	return p.position, p.microbatch
}

func describes(config Rules, cells step.Set, sum *sum) bool {
	return cells.CountWithout() == len(sum.places) && !slices.ContainsFunc(sum.places, func(p place) bool {
		_, cell := cellOf(config, p)
		return !cells.Has(cell)
	})
}

// tally says, by position and microbatch, which cells are in the sums.
func tally(config Rules, sums []*sum, twice string) [][]bool {
	has := make([][]bool, config.Stages, config.Stages+1)
	if config.Ring {
		has = append(has, nil)
	}
	for position := range has {
		has[position] = make([]bool, config.Microbatches)
	}
	for _, sum := range sums {
		for _, p := range sum.places {
			if has[p.position][p.microbatch] {
				violate("microbatch %d of step %d %s, in position %d", p.microbatch, sum.key.Step, twice, p.position)
			}
			has[p.position][p.microbatch] = true
		}
	}
	return has
}

func judgeBatch(config Rules, s story, has [][]bool) {
	missing, forgone := 0, make([]int, len(has))
	for microbatch := range config.Microbatches {
		isMissing := s.receipt.Missing.Has(microbatch)
		if isMissing {
			missing++
		}
		for position := range has {
			stage, cell := cellOf(config, place{position, microbatch})
			switch isForgone := s.receipt.Forgone[stage].Has(cell); {
			case has[position][microbatch] == (isMissing || isForgone):
				violate("step %d commits with a gap, or says that it has one: microbatch %d in position %d", s.key.Step, microbatch, position)
			case isForgone:
				forgone[stage]++
			}
		}
	}
	if 2*missing > config.Microbatches {
		violate("step %d commits with under half of its batch", s.key.Step)
	}
	for stage, count := range forgone {
		cells := config.Microbatches
		if config.Ring && stage == 0 {
			cells *= 2
		}
		if float64(count) > config.Forgo*float64(cells) {
			violate("stage %d commits step %d without %d of its cells", stage, s.key.Step, count)
		}
	}
}

// judgeOrder checks that the ledger's last entry opens and decides steps in order, and on bases that exist.
func judgeOrder(config Rules, decided uint64, entry step.Entry) (nowDecided uint64) {
	for _, r := range entry.Records {
		switch {
		case r.Commit != nil || r.Abort != nil:
			if decided++; r.Step != decided {
				violate("step %d is decided when step %d should be", r.Step, decided)
			}
		case r.Entry == entry.Number && (r.Base > decided || r.Base >= r.Step || r.Step-r.Base > uint64(config.Depth)):
			violate("step %d opens on the state after step %d, when %d is decided", r.Step, r.Base, decided)
		}
	}
	return decided
}

// judgeAbort checks that no repair could have helped. Able says, by stage, whether a worker could still compute for the step,
// and refusals counts the times that one has refused a pass or had a contribution refused.
func judgeAbort(r step.Record, able []bool, refusals int) {
	switch {
	case r.Abort.Cause == step.NoWorker && slices.Contains(able, false):
	case r.Abort.Cause == step.RefusedTwice && refusals >= 2:
	default:
		violate("step %d aborts though repair could help: %s", r.Step, r.Abort.Detail)
	}
}

// judgeAbsences checks that whoever a proposal fences as absent is off the roster.
func judgeAbsences(ledger []step.Entry, r step.Record, isListed func(step.Worker) bool) {
	if len(r.Fences) == 0 {
		return
	}
	seats := storyOf(ledger, r.Key).seats
	for _, fence := range r.Fences {
		if fence.Fault == step.Absence && isListed(seats[fence.Seat-1].Worker) {
			violate("seat %d of step %d is there, and is fenced as absent", fence.Seat, r.Step)
		}
	}
}

// judgeFinding checks that a receipt has no contribution that its round has dropped or refused, and is the round's own result.
func judgeFinding(r step.Record, round func(stage int) step.Round) {
	for stage, members := range r.Commit.Members {
		round := round(stage)
		for _, c := range members {
			if slices.Contains(round.Dropped, c.ID) || slices.Contains(round.Refused, c.ID) {
				violate("step %d commits a contribution that its round has put out", r.Step)
			}
			if !slices.Contains(round.Averaged, c.ID) || len(round.Averaged) != len(members) {
				violate("step %d commits other members than stage %d has averaged", r.Step, stage)
			}
		}
	}
}

// judgeSender checks that a worker takes no parcel from a seat whose fence is in the order that it follows.
func judgeSender(ledger []step.Entry, version uint64, key step.Key, from step.Seat) {
	for _, entry := range ledger[key.Entry-1 : max(version, key.Entry-1)] {
		for _, r := range entry.Records {
			if r.Key == key && slices.ContainsFunc(r.Fences, func(f step.Fence) bool { return f.Seat == from.Number }) {
				violate("a parcel of seat %d is taken though its fence is known", from.Number)
			}
		}
	}
}
