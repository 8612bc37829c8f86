package step

import (
	"math"
	"slices"
	"time"
)

// A World is what the conductor knows beside the reports. The queue asks at each tick, and keeps no answer.
type World interface {
	// Plan says under which key and in which shape a step would be computed, and whether it may open now.
	// The key names no entry, and its base is no later than the last step that is decided.
	Plan(step, decided uint64) (key Key, shape Shape, ok bool)
	// Roster lists, by stage, the workers that may have a part in a step. Whoever has a seat and is not listed is fenced,
	// so a new leader must list those that it has yet to hear. A worker has the same stage throughout a step.
	//
	// Each stage's microbatches are dealt in runs, in this order. So workers become neighbours if they stand abreast.
	Roster(key Key) [][]Candidate
	// Round is the state of a stage's averaging.
	Round(key Key, stage int) Round
	// IsAwaited is false of a step that trainers may have begun only because they work ahead, and have had their last.
	// Such a step is repaired, but does not end.
	IsAwaited(key Key) bool
	// Deadline is for how long a step may get no further.
	Deadline(key Key) time.Duration
}

// A Candidate is a worker that is present.
type Candidate struct {
	Worker
	// Rate is the microbatches a second that its trainer and its link can carry. It is 0 while its trainer takes no tasks.
	// It is then given nothing and sheds what it has, but a stage that has nobody else waits for it.
	Rate float64
	// IsUnready says that its trainer has yet to come for the step, or may not begin.
	IsUnready bool
	// IsSilent is a worker with a seat that may be dead, or only paused. It has no rate, and is fenced once its stage has another.
	IsSilent bool
	// IsExcused says that it takes none in the whole step, so nobody waits: it rests, leaves, or will not have the step's base state.
	IsExcused bool
	// OnlyWaits says of an excused one that nothing can change that. It sheds what it has even if nobody else can take it, which ends the step.
	OnlyWaits bool
	// IsReserve says that it is given cells only if the stage has nobody else who is fit for them.
	IsReserve bool
	// CannotRepeat says that its trainer must give its sum up if a neighbour needs a pass again.
	CannotRepeat bool
	// UploadS is how long a contribution takes its uplink. A repair is done only once that has arrived.
	UploadS float64
	// Unarrived counts the chunks of its contributions that sound owners still lack.
	Unarrived int
}

func (c Candidate) works() bool { return !c.IsExcused && c.Rate > 0 && c.Rate <= math.MaxFloat32 }

// A Round is what a stage's commit.Round has come to. It reports, and decides nothing about the step.
type Round struct {
	// Delivered no longer need their senders.
	Delivered []Contribution
	// Dropped are lost or late, and Refused are those that the guard has left out.
	Dropped, Refused []ID
	// Averaged has the members of a result that enough disks hold, if there is one.
	Averaged []ID
	// Failure says why there can be no result.
	Failure string
}

func (r Round) averages(members []Contribution) bool {
	isLeftOut := func(member Contribution) bool { return !slices.Contains(r.Averaged, member.ID) }
	return len(r.Averaged) == len(members) && !slices.ContainsFunc(members, isLeftOut)
}
