package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/lab/reference"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// A Promise is something that must hold in every seed.
type Promise string

const (
	rightAverage Promise = "the right average"
	oneOutcome   Promise = "one outcome a step"
	slicesCover  Promise = "slices cover the vector"
	deadlines    Promise = "no wait past the deadline"
	hardEnds     Promise = "every round ends by its hard end"
	commits      Promise = "deaths abort no round"
	plansInOrder Promise = "plans never go back or mix"
	durable      Promise = "a committed result is kept"
	allOrNone    Promise = "every stage applies a step, or none"
	countedOnce  Promise = "a stage counts a microbatch once"
	sameBatch    Promise = "all stages count the same microbatches"
	rightState   Promise = "gradients come from the stage's state"
	nobodyLeft   Promise = "nobody is dropped without cause"
	recordKept   Promise = "what is recorded outlives its leader"
	nothingTwice Promise = "a takeover costs no bytes"
	progress     Promise = "progress once the faults stop"
	noPanic      Promise = "no panic"
)

// A Violation is a broken promise.
type Violation struct {
	Promise Promise
	At      time.Duration
	Detail  string
}

func (v *Violation) String() string {
	return fmt.Sprintf("at %.3f s, against %q: %s", v.At.Seconds(), v.Promise, v.Detail)
}

// A judge sees everything, and believes nothing that the product computes.
type judge struct {
	askedStep uint64 // the last that a trainer has asked for
	askedAt   time.Duration
	stepClock *stepClock
	extraWork []work
	// With goesOn, the first violation that costs only time is kept in lostTime, for the story's end.
	goesOn   bool
	lostTime *Violation

	w            *world
	handIns      map[handInKey]handIn
	averages     map[stepKey][]byte  // as they travel
	results      map[stepKey][]byte  // as trainers get them
	finestResult map[stepKey]float64 // in bits, of all that were announced
	acknowledged map[acknowledgement]bool
	sentParts    map[sentPart][]uint64 // to whom
	firstEpochs  map[uint64]uint64     // by step, the earliest under which a part was sent
	synced       []copyOnDisk
	rotted       map[*file]bool
	origins      map[handInKey]origin
	finished     map[pass]bool
	summoned     map[summons]bool
	woken        map[stepKey][]uint64
	silences     map[[2]uint64]silence  // by peer and step
	deliveries   map[[2]uint64]delivery // likewise
	wasWhole     map[stepKey]bool       // on some peer

	archiveOf  [mostStages]uint64 // the archive that last said that it has a copy of the stage, or 0
	archivedBy map[stepKey]uint64 // the same, when a round ended
	stalls     map[stepKey]span

	casebook
	admissions
	logbook
	weighbook
	endedIn map[stepKey]uint64 // the last epoch that has sent a receipt to the ledger

	clocks          map[stepKey]*roundClock
	disturbances    []span
	throttles       []span            // in which every uplink is a trickle
	outages         []span            // of the conductor or the ledger, when nothing can be decided
	leaderless      []span            // in which the conductor in office, if any, heard nobody
	unreached       map[uint32][]span // by stage: in which a new conductor had yet to hear any of its peers
	inOffice        *term
	ledAt           time.Duration // when it last heard somebody
	darkUntil       time.Duration // the end of the last time in which no peer had power
	lastStormyRound uint64
	answered        map[uint64]int           // by step: the members that got its result
	waitedUntil     map[uint64]time.Duration // by step
	satisfied       bool
}

type stepKey struct {
	stage uint32
	step  uint64
}

type sentPart struct {
	id, plan, step, to, coding uint64
	chunk                      uint32
}

type acknowledgement struct{ id, plan, step uint64 }

func newJudge(w *world) judge {
	return judge{
		w: w, handIns: map[handInKey]handIn{}, averages: map[stepKey][]byte{}, acknowledged: map[acknowledgement]bool{},
		sentParts: map[sentPart][]uint64{}, firstEpochs: map[uint64]uint64{},
		rotted: map[*file]bool{}, clocks: map[stepKey]*roundClock{}, answered: map[uint64]int{},
		admissions: admissions{heldAt: map[heldKey]time.Duration{}, offers: map[[2]uint64][]offer{}, schedules: map[[2]uint64]*pb.Schedule{}},
		origins:    map[handInKey]origin{}, finished: map[pass]bool{},
		unreached: map[uint32][]span{}, endedIn: map[stepKey]uint64{}, logbook: logbook{tries: map[uint64]*try{}},
		summoned: map[summons]bool{}, woken: map[stepKey][]uint64{}, silences: map[[2]uint64]silence{},
		results: map[stepKey][]byte{}, finestResult: map[stepKey]float64{},
		archivedBy: map[stepKey]uint64{}, stalls: map[stepKey]span{},
		waitedUntil: map[uint64]time.Duration{}, deliveries: map[[2]uint64]delivery{}, wasWhole: map[stepKey]bool{},
		weighbook: weighbook{runs: map[tryKey][]run{}, witnesses: map[stepKey][]witness{}, sketchers: map[stepKey][]*machine{}, weighedIn: map[stepKey]uint64{}},
		casebook:  casebook{updated: map[update]uint64{}, appointments: map[appointment]bool{}, votes: map[stepKey][]vote{}},
	}
}

// violate ends the run, unless only time was lost. Then the story goes on, as something worse may follow.
func (j *judge) violate(promise Promise, format string, args ...any) {
	costsOnlyTime := slices.Contains([]Promise{deadlines, hardEnds, commits, nobodyLeft, nothingTwice}, promise)
	if costsOnlyTime && j.lostTime != nil {
		return
	}
	v := &Violation{promise, j.w.now, fmt.Sprintf(format, args...)}
	if j.w.say("BROKEN", "%s: %s", promise, v.Detail); !costsOnlyTime || !j.goesOn {
		panic(v)
	}
	j.lostTime = v
}

// announced checks a conductor's new schedule.
func (j *judge) announced(t *term, s *pb.Schedule) {
	j.w.say(t.name, "announces %s", j.w.describeSchedule(s))
	last := j.schedules[[2]uint64{s.Epoch, uint64(s.Stage)}]
	j.checkReserves(last, s)
	j.schedules[[2]uint64{s.Epoch, uint64(s.Stage)}] = s
	j.finestResult[stepKey{s.Stage, s.Step}] = max(reference.Nominal(int(s.ResultBits)), j.finestResult[stepKey{s.Stage, s.Step}])
	j.checkRecordIsKept(s)
	j.summonSeats(s)
	groups, guests := map[uint64]uint32{}, []uint64(nil)
	for _, seat := range s.Seats {
		if (seat.Drop == nil && seat.Guest) || mayOwnThoughDropped(seat) || j.hasOnlyKeptSlices(last, s, seat) {
			guests = append(guests, seat.Id)
		} else if seat.Drop == nil {
			groups[seat.Id] = seat.Group
		}
		if seat.Guest && s.Plan == j.w.ledger.planIn(s.Stage, s.Step).Version && slices.Contains(j.w.ledger.placed(int(s.Stage), s.Step), seat.Id) {
			j.violate(plansInOrder, "%s is a guest in its own stage", j.w.nameOf(seat.Id))
		}
	}
	if len(s.Slices) > 0 {
		j.checkSlices(s.Stage, s.Slices, groups, guests)
	}
	if s.Plan > uint64(len(j.w.ledger.plans)) {
		j.violate(plansInOrder, "plan %d is announced before it is stored", s.Plan)
	}
}

// checkRecordIsKept holds a successor's schedule against the ledger. It may not go back to an earlier attempt,
// forget a hand-in, or give the recorded attempt other members.
func (j *judge) checkRecordIsKept(s *pb.Schedule) {
	for _, m := range j.w.ledger.record.GetMemberships() {
		was := m.Schedule
		if was.Stage != s.Stage || was.Step != s.Step || was.Plan != s.Plan || was.Epoch >= s.Epoch {
			continue
		}
		for i, seat := range slices.DeleteFunc(slices.Clone(was.Seats), (*pb.Seat).GetGuest) {
			is := s.Seats[i]
			mayBeRepaired := j.w.isPipelined() && (s.Attempt > was.Attempt || seat.Weight == 0 || seat.Drop != nil)
			if s.Attempt < was.Attempt || (seat.HandIn != 0 && seat.HandIn != is.HandIn && !mayBeRepaired) || (s.Attempt == was.Attempt && (seat.Drop == nil) != (is.Drop == nil)) {
				j.violate(recordKept, "attempt %d of step %d was recorded with %v, and attempt %d has %v", was.Attempt, s.Step, seat, s.Attempt, is)
			}
		}
	}
}

// mayOwnThoughDropped reports whether a seat attends, and is out only for what its trainer has or has not done.
func mayOwnThoughDropped(seat *pb.Seat) bool {
	switch seat.Drop.GetReason() {
	case pb.Drop_REASON_NO_HAND_IN, pb.Drop_REASON_CATCHING_UP, pb.Drop_REASON_DIVERGED, pb.Drop_REASON_RESTING:
		return seat.Attends
	case pb.Drop_REASON_BAD_INPUT:
		return seat.Attends && seat.HandIn == 0 // or it was not its own peer that refused it
	default:
		return false
	}
}

// hasOnlyKeptSlices reports whether a reserve has gone after the result was whole, and is still named in the very layout
// and attempt that it served in.
func (j *judge) hasOnlyKeptSlices(last, s *pb.Schedule, seat *pb.Seat) bool {
	wasReserve := func(was *pb.Seat) bool { return was.Id == seat.Id && was.Drop != nil }
	isSame := func(a, b *pb.Slice) bool { return proto.Equal(a, b) }
	return seat.Attends && seat.Drop.GetReason() == pb.Drop_REASON_SILENT && last.GetStep() == s.Step && last.Attempt == s.Attempt &&
		slices.EqualFunc(last.Slices, s.Slices, isSame) && slices.ContainsFunc(last.Seats, wasReserve) && j.wasWhole[stepKey{s.Stage, s.Step}]
}

// checkReserves sees that a dropped seat begins to own only if no member that faults have spared could.
func (j *judge) checkReserves(last, s *pb.Schedule) {
	if j.w.climate == stormy || last.GetStep() != s.Step {
		return
	}
	isAble := func(seat *pb.Seat) bool {
		m := j.w.byID[seat.Id]
		return seat.Drop == nil && !seat.Guest && seat.Address != "" && m.mayOwn() && !m.struck
	}
	for i, seat := range s.Seats {
		owns := slices.ContainsFunc(s.Slices, func(slice *pb.Slice) bool { return slice.Owner == seat.Id })
		isNew := last.Plan != s.Plan || i >= len(last.Seats) || !last.Seats[i].Attends
		if able := slices.IndexFunc(s.Seats, isAble); owns && seat.Drop != nil && isNew && able >= 0 {
			j.violate(slicesCover, "%s is dropped and owns, though %s could", j.w.nameOf(seat.Id), j.w.nameOf(s.Seats[able].Id))
		}
	}
}

// checkSlices takes the members, each with its group, and the others that may own.
func (j *judge) checkSlices(stage uint32, cut []*pb.Slice, groups map[uint64]uint32, guests []uint64) {
	var owners [mostMachines * 4][]int // by group and chunk; lost IDs keep their groups for a while
	for _, group := range groups {
		owners[group] = make([]int, j.w.layoutOf(stage).Chunks())
	}
	for _, slice := range cut {
		_, member := groups[slice.Owner]
		if (!member && !slices.Contains(guests, slice.Owner)) || !j.w.byID[slice.Owner].mayOwn() || int(slice.To) > len(owners[slice.Group]) {
			j.violate(slicesCover, "%s must not own [%d, %d) of group %d", j.w.nameOf(slice.Owner), slice.From, slice.To, slice.Group)
		}
		for chunk := slice.From; chunk < slice.To; chunk++ {
			owners[slice.Group][chunk]++
		}
	}
	for group, counts := range owners {
		if chunk := slices.IndexFunc(counts, func(n int) bool { return n != 1 }); chunk >= 0 {
			j.violate(slicesCover, "chunk %d of group %d has %d owners", chunk, group, counts[chunk])
		}
	}
}

func (j *judge) paced(flow *pb.Pace_Flow) {
	if sum := float64(flow.Rate) + float64(flow.Ceiling); !(sum >= 0) || math.IsInf(sum, 0) {
		j.violate(progress, "a flow has the rate %v and the ceiling %v", flow.Rate, flow.Ceiling)
	}
}

// followed checks a peer's move to a new schedule.
func (j *judge) followed(p *peer, before *allreduce.Schedule) {
	s := p.member.Schedule()
	if before != nil && (s.Plan < before.Plan || s.Step < before.Step || s.Epoch < before.Epoch) {
		j.violate(plansInOrder, "%s goes from plan %d, step %d, epoch %d back to plan %d, step %d, epoch %d",
			p.name, before.Plan, before.Step, before.Epoch, s.Plan, s.Step, s.Epoch)
	}
	j.acknowledged[acknowledgement{p.id, s.Plan, s.Step}] = true
	if before != nil && before.Stage != s.Stage && s.Step > 1 {
		j.w.tally.Moves++
	}
}

func (j *judge) sent(p *peer, to uint64, f wire.Frame) {
	j.served(p, f)
	followed := p.member.Schedule()
	switch f.Kind { // the same rules hold for what stands in for a part or a result
	case wire.Preview:
		f.Kind = wire.Part
	case wire.Correction:
		f.Kind = wire.Result
	}
	for _, s := range p.member.Schedules() {
		if f.Kind <= wire.Result && f.Stage == s.Stage && (followed == nil || followed.Stage != s.Stage || f.Plan == s.Plan) {
			followed = s // a guest is bound by the plan of the stage that it serves
		}
	}
	isOwnParcel := f.Kind.IsPipeline() && f.Kind != wire.Note && f.From == p.id // a note is of no one step
	isAhead := isOwnParcel && f.Step > followed.Step && f.Plan > followed.Plan &&
		(j.w.settings.Pipeline.GetOverlap() || f.Plan == j.w.ledger.planFor(f.Step).Version) // as its tasks may overtake its schedule
	if (f.Kind <= wire.Result || isOwnParcel) && f.Plan != followed.Plan && !isAhead {
		j.violate(plansInOrder, "%s acts under plan %d, having acknowledged %d", p.name, f.Plan, followed.Plan)
	}
	if j.w.climate != elections || f.Kind != wire.Part {
		return
	}
	part := sentPart{id: p.id, plan: f.Plan, step: f.Step, chunk: f.Chunk}
	if j.w.hasTarget { // its rounds are long enough for slices and codings to change for speed's sake
		part.to, part.coding = to, f.Coding
	}
	j.firstEpochs[f.Step] = min(cmp.Or(j.firstEpochs[f.Step], followed.Epoch), followed.Epoch)
	owners := j.sentParts[part]
	isResliced := j.firstEpochs[f.Step] == followed.Epoch && !slices.Contains(owners, to) // by the only leader that this round has had
	if len(owners) > 0 && !isResliced && j.w.tally.Takeovers > 0 {
		j.violate(nothingTwice, "%s sends chunk %d of step %d again", p.name, f.Chunk, f.Step)
	}
	j.sentParts[part] = append(owners, to)
}

// told checks the receipt that a trainer is shown.
func (j *judge) told(p *peer, step uint64, receipt *pb.Receipt) {
	l := &j.w.ledger
	stage := l.stageOf(p.id, step, int(receipt.Stage))
	if stored := l.receipt(stage, step); stored != receipt && !proto.Equal(stored, receipt) && (receipt.Whole == nil || !isExcerpt(receipt, stored, p.id)) {
		j.violate(oneOutcome, "%s, of stage %d, is shown a receipt for step %d of stage %d that is not its stage's stored one",
			p.name, stage, receipt.Step, receipt.Stage)
	}
}

// decided checks a receipt as it is stored.
func (j *judge) decided(r *pb.Receipt) {
	w := j.w
	w.say("ledger", "stores %s", w.describeReceipt(r))
	j.noteWoken(r)
	j.checkTime(r)
	j.checkDrops(r)
	j.countAvoidable(r)
	j.checkAdmission(r)
	j.checkGuard(r)
	j.checkRollback(r)
	j.checkRollbacksAreKept(r)
	if w.hasState() {
		j.checkAlarm(r)
	}
	if r.Aborted != "" {
		w.tally.Aborts++
		w.findOwner()
		w.endTie(r)
		return
	}
	if w.tally.Commits++; r.Attempt > 1 {
		w.tally.Retried++
	}
	var guests []uint64
	for _, guest := range r.Guests {
		guests, w.tally.Guests = append(guests, guest.Id), w.tally.Guests+1
	}
	for _, seat := range j.schedules[[2]uint64{r.Epoch, uint64(r.Stage)}].GetSeats() {
		if mayOwnThoughDropped(seat) && slices.ContainsFunc(r.Dropped, func(d *pb.Drop) bool { return d.Id == seat.Id && d.Reserve }) {
			guests = append(guests, seat.Id)
		}
	}
	j.checkSlices(r.Stage, r.Slices, j.checkMembers(r), guests)
	j.checkAverage(r)
	j.checkOrigins(r)
	j.checkCopies(r)
	j.noteGigabytes(r)
}

// checkMembers holds a receipt against its plan, and returns each member's group.
func (j *judge) checkMembers(r *pb.Receipt) map[uint64]uint32 {
	w, groups := j.w, map[uint64]uint32{}
	if r.Plan != w.ledger.planFor(r.Step).Version {
		w.tally.Sooner++
	}
	planned := w.ledger.planIn(r.Stage, r.Step).Stages[r.Stage].Groups
	for _, m := range r.Members {
		if _, twice := groups[m.Id]; twice || !slices.Contains(planned[m.Group].Peers, m.Id) {
			j.violate(plansInOrder, "%s is counted twice, or where plan %d did not put it", w.nameOf(m.Id), r.Plan)
		}
		if !m.Unconfirmed && !j.acknowledged[acknowledgement{m.Id, r.Plan, r.Step}] {
			j.violate(plansInOrder, "%s confirms step %d without having acknowledged plan %d", w.nameOf(m.Id), r.Step, r.Plan)
		}
		groups[m.Id] = m.Group
	}
	j.checkNamed(r)
	return groups
}
