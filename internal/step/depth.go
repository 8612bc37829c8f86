package step

// A step's work is done on an older state the earlier it opens, and that costs learning. So a third step opens only when
// workers would otherwise idle (journal/1140-a-third-open-step.md).

// MostDepth is how many steps any run may have open.
const MostDepth = 3

const (
	// A step's first pass comes about so long after the leader has decided to open it.
	openingS = 1
	// It opens for this share of the first stage's rate.
	idleShare = 0.25
)

// hasRoom reports whether a step may open after some, of which the last is the queue's last.
func (q *Queue) hasRoom(open int, world World) bool {
	if open < 2 || open >= q.config.Depth {
		return open < q.config.Depth
	}
	last := q.open[len(q.open)-1]
	return last.isRunningOut(world.Roster(last.key)[0])
}

// isRunningOut reports whether the first stage's workers, who feed all others, are about to begin their last cells.
func (s *Step) isRunningOut(first []Candidate) bool {
	var rate, idle float64
	for _, candidate := range first {
		seat := s.seatOf(candidate.Worker)
		if seat == nil || !candidate.works() {
			continue
		}
		rate += candidate.Rate
		if seat.isHeard && float64(seat.left()-seat.begun) <= openingS*candidate.Rate {
			idle += candidate.Rate
		}
	}
	return idle > idleShare*rate
}
