package crew

import (
	"cmp"
	"fmt"
	"time"

	"github.com/commonweal/swarmweave/internal/step"
)

const (
	// A repair costs a step seconds. So a peer's second fence benches it for two steps, and each further one for twice as many,
	// up to this many strikes. It then works only if its stage has nobody else.
	mostStrikes = 5
	// To bench one that does so much of its stage's work costs about as much as its fault. So that takes more strikes.
	mainShare, mainsStrikes = 0.4, 4
	// So many steps at work take a strike off.
	soundSteps = 4
	// A peer is between two steps, or about to be fenced, for less than this.
	idleShownAfter = 3 * time.Second
)

// A Form is how a peer has done in its last steps. The next leader begins it anew.
type Form struct {
	// In one life and stage, its trainer has come in time for all steps from the first to the last.
	life        uint64
	stage       int
	first, last uint64

	strikes, soundFor int
	benchedThrough    uint64 // a step
	forgivenThrough   uint64 // likewise
	benchedFor        string

	whyIdle string
	idleAt  time.Time
}

// noteArrival is for a trainer that serves a step. The first step of a life or a stage is half over when it comes, so that is excused.
func (f *Form) noteArrival(life uint64, stage int, number uint64, isLate bool) {
	switch {
	case f.life != life || f.stage != stage || (!isLate && number > f.last+1):
		f.life, f.stage, f.first, f.last = life, stage, number, number
	case !isLate:
		f.last = max(f.last, number)
	}
}

func (f *Form) wasInTime(life uint64, stage int, number uint64) bool {
	return f.life == life && f.stage == stage && f.first <= number && number <= f.last
}

var faults = map[step.Fault]string{
	step.Absence:       "it fell silent or restarted",
	step.Failure:       "its trainer froze, ended or passed nothing on",
	step.Undelivered:   "its gradient did not arrive",
	step.Refusal:       "its numbers were refused",
	step.Contradiction: "it named microbatches that were not its own",
}

// Judge takes the worst fault of the peer's seats in a step, or 0.
func (f *Form) Judge(number uint64, fault step.Fault) {
	if fault == 0 {
		f.soundFor++
		if f.soundFor >= soundSteps {
			f.strikes, f.soundFor = max(0, f.strikes-1), 0
		}
		return
	}
	if number <= f.forgivenThrough {
		return
	}
	f.strikes, f.soundFor = min(f.strikes+1, mostStrikes), 0
	if f.strikes > 1 {
		f.benchedThrough = number + 1<<(f.strikes-1)
		f.benchedFor = fmt.Sprintf("%s in step %d, and not for the first time. It works again from step %d", faults[fault], number, f.benchedThrough+1)
	}
}

// Forgive is for a later step in which the peer is fenced already. One fault fences it in all that are open.
func (f *Form) Forgive(number uint64) { f.forgivenThrough = max(f.forgivenThrough, number) }

// isBenched takes the peer's share of its stage's rate.
func (f *Form) isBenched(number uint64, share float64) bool {
	return number <= f.benchedThrough && (share < mainShare || f.strikes >= mainsStrikes)
}

func (f *Form) noteIdle(now time.Time, why string) {
	f.whyIdle, f.idleAt = why, cmp.Or(f.idleAt, now)
	if why == "" {
		f.idleAt = time.Time{}
	}
}

// WhyIdle says why the peer gets no microbatches, if that has lasted and is not what the plan wants. Otherwise it is empty.
func (f *Form) WhyIdle(now time.Time) string {
	if now.Sub(f.idleAt) < idleShownAfter {
		return ""
	}
	return f.whyIdle
}
