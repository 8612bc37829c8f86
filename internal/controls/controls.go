// Package controls is what the organiser may change while a run goes on: whether it runs, its code and recipe, its
// settings, its learning rate, and whom it keeps out. It is pure.
//
// A change is stored in the ledger, and the conductor puts it into its next plan. So it begins, as a plan does, at one
// step that no stage has started, whoever leads by then. Each receipt has its step's learning rate, for those who replay it.
package controls

import (
	"cmp"
	"errors"
	"math"
	"reflect"
	"slices"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A Change leaves alone what is nil.
type Change struct {
	State              *pb.Controls_State `json:"state,omitempty"`
	Deadline           *time.Duration     `json:"deadline_ns,omitempty"`
	LearningRateFactor *float64           `json:"learning_rate_factor,omitempty"`
	Unguarded          *bool              `json:"unguarded,omitempty"`
	Reinstates         []Suspension       `json:"reinstates,omitempty"`
	Microbatches       *uint32            `json:"microbatches,omitempty"`
	Target             *time.Duration     `json:"target_ns,omitempty"`
	Noise              *float64           `json:"noise,omitempty"`
	LeastVersion       *string            `json:"least_version,omitempty"`
	Terms              *pb.Terms          `json:"terms,omitempty"`
	// Coordinators is the number with which the organiser means to go into production.
	Coordinators *uint32 `json:"coordinators,omitempty"`
	// Edition is a new one, and BackTo the number of an earlier one, to come into force.
	Edition *Edition `json:"edition,omitempty"`
	BackTo  *uint64  `json:"back_to,omitempty"`
	// Begins is the leader's word that the edition which is coming has its checkpoint.
	Begins *pb.Edition `json:"-"`
	// Waivers let stages roll back. The next change withdraws any that has not been used.
	Waivers []Waiver `json:"waivers,omitempty"`
	// Withdraws takes back the waivers of a command that has failed, and no other's.
	Withdraws []Waiver `json:"withdraws,omitempty"`
	// Objection is an archive's, and pauses a run that is running.
	Objection *pb.Verdict `json:"-"`
	// Harm is the guard's finding, and does so too.
	Harm *pb.Harm `json:"-"`
	// Level and LeastLevel are the leader's, and only rise.
	Level      uint32 `json:"-"`
	LeastLevel uint32 `json:"-"`
	// BackedUp has, by stage, its last step before a backup was made and its last step after.
	BackedUp map[uint32][2]uint64 `json:"backed_up,omitempty"`
	// BackingUp reserves the steps between which a backup that is about to be made will end. Releases takes that back.
	BackingUp map[uint32][2]uint64 `json:"backing_up,omitempty"`
	Releases  map[uint32][2]uint64 `json:"releases,omitempty"`
}

// A Suspension names one by its key and its step, so that lifting it excuses no later one.
type Suspension struct {
	ID   uint64 `json:"id"`
	Step uint64 `json:"step"`
}

// A Waiver gives up a stage's steps after ToStep, of which LastStep is the last that has committed.
type Waiver struct {
	Stage    uint32 `json:"stage"`
	ToStep   uint64 `json:"to_step"`
	LastStep uint64 `json:"last_step"`
	// StalledAtMs names the stall, or the offer of a rewind. The word lapses with it.
	StalledAtMs uint64 `json:"stalled_at_ms"`
	// One that Rewinds needs no stall, but an offer, and asks for one if it names none. One that Accepts settles the checkpoint of ToStep.
	Rewinds bool `json:"rewinds,omitempty"`
	Accepts bool `json:"accepts,omitempty"`
	// ID is random, and the same in all the words of one rewind.
	ID uint64 `json:"id,omitempty"`
}

func (c Change) withdraws(given *pb.Waiver) bool {
	return slices.ContainsFunc(c.Withdraws, func(w Waiver) bool { return w.ID == given.Id && w.Stage == given.Stage && w.ToStep == given.ToStep })
}

// Check says what is wrong with a change, in the words of `swarmweave set`.
func (c Change) Check() error {
	switch deadline, factor := c.Deadline, c.LearningRateFactor; {
	case reflect.ValueOf(c).IsZero():
		return errors.New("say what to set, such as --deadline or --learning-rate-factor: --help lists all")
	case deadline != nil && (deadline.Milliseconds() < 1 || deadline.Milliseconds() >= math.MaxUint32):
		return errors.New("--deadline must be from 1ms to 49 days")
	case factor != nil && !(*factor > 0 && *factor <= math.MaxFloat32):
		return errors.New("--learning-rate-factor must be a number above 0: to hold the model still, pause the run")
	}
	return c.checkSettings()
}

// Named lists the fields of the controls that the change sets, be it to the values that they have.
func (c Change) Named() (fields []protoreflect.Name) {
	for field, isNamed := range map[protoreflect.Name]bool{
		"state": c.State != nil, "deadline_ms": c.Deadline != nil, "learning_rate_factor": c.LearningRateFactor != nil,
		"unguarded": c.Unguarded != nil, "microbatches": c.Microbatches != nil, "target_ms": c.Target != nil || c.Noise != nil,
		"least_version": c.LeastVersion != nil, "terms": c.Terms != nil, "edition": c.BackTo != nil,
	} {
		if isNamed {
			fields = append(fields, field)
		}
	}
	return fields
}

// After returns the next version of the controls, which may be nil.
func (c Change) After(old *pb.Controls) *pb.Controls {
	next := pb.ShallowCopy(cmp.Or(old, &pb.Controls{}))
	next.Version, next.Waivers = next.Version+1, nil
	c.changeSettings(next)
	c.changeEdition(next)
	next.Level, next.LeastLevel = max(next.Level, c.Level), max(next.LeastLevel, c.LeastLevel)
	if c.State != nil {
		next.State = *c.State
	}
	if c.Deadline != nil {
		next.DeadlineMs = uint32(c.Deadline.Milliseconds())
	}
	if c.LearningRateFactor != nil {
		next.LearningRateFactor = *c.LearningRateFactor
	}
	if c.Unguarded != nil {
		next.Unguarded = *c.Unguarded
	}
	next.Reinstated = slices.Clone(old.GetReinstated()[max(0, len(old.GetReinstated())-mostReinstated):])
	for _, s := range c.Reinstates {
		next.Reinstated = append(next.Reinstated, &pb.Suspension{Id: s.ID, Step: s.Step})
	}
	for _, w := range c.Waivers {
		next.Waivers = append(next.Waivers, &pb.Waiver{Id: w.ID, Stage: w.Stage, ToStep: w.ToStep, LastStep: w.LastStep, StalledAtMs: w.StalledAtMs, Rewinds: w.Rewinds, Accepts: w.Accepts})
	}
	if c.State != nil && *c.State == pb.Controls_STATE_RUNNING {
		next.Objections, next.IsHarmUnanswered = nil, false
		for _, v := range old.GetObjections() {
			next.Objections = append(next.Objections, marked(v, false))
		}
	}
	if c.Objection != nil {
		isReplaced := func(v *pb.Verdict) bool { return v.Compared.GetStage() == c.Objection.Compared.GetStage() }
		next.Objections = append(slices.DeleteFunc(slices.Clone(next.Objections), isReplaced), marked(c.Objection, true))
		next.State = cmp.Or(next.State, pb.Controls_STATE_PAUSED)
	}
	if c.Harm.GetStep() > next.Harm.GetStep() {
		next.Harm, next.IsHarmUnanswered, next.State = c.Harm, true, cmp.Or(next.State, pb.Controls_STATE_PAUSED)
	}
	next.BackedUp, next.BackingUp = c.pinned(old), c.reserved(old)
	if c.isOfABackup() || c.Objection != nil || c.Harm != nil || c.Begins != nil || c.Level+c.LeastLevel > 0 {
		next.Waivers = old.GetWaivers() // these are not the organiser's doing, and withdraw nothing
	} else if len(c.Withdraws) > 0 {
		next.Waivers = slices.DeleteFunc(slices.Clone(old.GetWaivers()), c.withdraws)
	}
	next.BackedUpBefore = pinnedBefore(old, next.BackedUp)
	return next
}

func marked(objection *pb.Verdict, unanswered bool) *pb.Verdict {
	objection = pb.ShallowCopy(objection)
	objection.Unanswered = unanswered
	return objection
}

// Objection returns the last of a stage for which the run has been paused, or nil. The controls may be nil.
func Objection(of *pb.Controls, stage uint32) *pb.Verdict {
	for _, v := range of.GetObjections() {
		if v.Compared.GetStage() == stage {
			return v
		}
	}
	return nil
}

// A stage's next receipt drops a suspension that is lifted, so only the latest words are needed.
const mostReinstated = 256

// Lifts reports whether a suspension no longer holds under the controls, which may be nil.
func Lifts(controls *pb.Controls, s *pb.Suspension) bool {
	return controls.GetUnguarded() || slices.ContainsFunc(controls.GetReinstated(), func(r *pb.Suspension) bool { return r.Id == s.Id && r.Step == s.Step })
}

// Lacks reports whether a plan, which may be nil, is older than the controls.
func Lacks(plan *pb.Plan, controls *pb.Controls) bool {
	return plan.GetControls().GetVersion() < controls.GetVersion()
}

// Halts reports whether no step may begin or be decided under a plan.
func Halts(plan *pb.Plan) bool { return Halt(plan.GetControls()) }

// Halt is the same for the controls themselves, which may be nil.
func Halt(controls *pb.Controls) bool {
	return controls.GetState() != pb.Controls_STATE_RUNNING || IsChanging(controls)
}

// Deadline is that of the steps under a plan.
func Deadline(settings *pb.Settings, plan *pb.Plan) time.Duration {
	return time.Duration(cmp.Or(plan.GetControls().GetDeadlineMs(), settings.DeadlineMs)) * time.Millisecond
}
