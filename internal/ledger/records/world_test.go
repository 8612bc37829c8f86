package records

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/ledger/wayback"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A world is a run whose real Book is on a disk in memory. It draws what organisers and conductors do, and what witnesses see of that.

var ctx = context.Background()

// A finding ends a drawn sequence.
type finding struct{ error }

func require(holds bool, format string, arguments ...any) {
	if !holds {
		panic(finding{fmt.Errorf(format, arguments...)})
	}
}

func check(err error) { require(err == nil, "%v", err) }

func must[T any](value T, err error) T {
	check(err)
	return value
}

// A state is a ledger at some moment, with what the oracle knows of it by itself.
type state struct {
	disk *disk
	at   int // by the world's count of events
	// line has, by stage, every step that the run has had and not given up, from step 1 on.
	line [][]*pb.Receipt
	// had are those that this ledger has ever held.
	had map[*pb.Receipt]bool
}

func (s state) image() *state {
	s.disk, s.had, s.line = s.disk.image(), maps.Clone(s.had), slices.Clone(s.line)
	for stage := range s.line {
		s.line[stage] = slices.Clip(s.line[stage])
	}
	return &s
}

func (s state) has(r *pb.Receipt) bool {
	return r.Step <= uint64(len(s.line[r.Stage])) && s.line[r.Stage][r.Step-1] == r
}

type witness struct {
	isArchive, isAway bool
	receipts          []*pb.Receipt
	withheld          []*pb.Receipt // a recovery has gone on without these, and past them
	copy              *Copy
	copied            *state
}

type world struct {
	state
	random    *rand.Rand
	settings  *pb.Settings
	book      *Book
	term      *Term
	now       time.Time
	wentBack  int // the event at which it last did
	pardons   int
	images    []*state
	witnesses []*witness
	plans     map[uint64]*pb.Plan // all that any ledger has had
	proofs    map[*pb.Receipt]*pb.Proof
	rounds    uint64
	last      *Copy
	story     []string
}

const peers = 5

func newWorld(seed uint64) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 82)), now: time.UnixMilli(1e12), plans: map[uint64]*pb.Plan{}, proofs: map[*pb.Receipt]*pb.Proof{}}
	w.settings = &pb.Settings{Stages: 1 + w.random.Uint32N(3), Values: 8}
	if w.chance(3) {
		w.settings.Pipeline = &pb.Pipeline{Microbatches: 4}
	}
	w.state = state{disk: &disk{}, line: make([][]*pb.Receipt, w.settings.Stages), had: map[*pb.Receipt]bool{}}
	for i := range 4 {
		w.witnesses = append(w.witnesses, &witness{isArchive: i == 0})
	}
	return w
}

func (w *world) chance(oneIn int) bool { return w.random.IntN(oneIn) == 0 }
func (w *world) isPipeline() bool      { return w.settings.Pipeline != nil }

func (w *world) tell(format string, arguments ...any) {
	w.at, w.now = w.at+1, w.now.Add(time.Second)
	w.story = append(w.story, fmt.Sprintf(format, arguments...))
}

func (w *world) found() {
	check(Found(w.disk, w.settings))
	check(NoteFounding(w.disk))
	w.disk.revision++
	w.open()
	w.images = append(w.images, w.image())
	w.claim()
}

func bookOn(d *disk) *Book { return must(Open(ctx, d, identity.Pin{})) }

func (w *world) open() { w.book, w.last = bookOn(w.disk), nil }

func (w *world) claim() {
	w.term, w.rounds = must(w.book.Claim(ctx)), 0
	plans, _, err := w.term.Inheritance(ctx)
	check(err)
	for _, plan := range plans {
		if w.plans[plan.Version] == nil {
			w.plans[plan.Version] = plan
		}
	}
}

func (w *world) word() []byte { return binary.BigEndian.AppendUint64(nil, w.random.Uint64()) }

// act draws one event of a run that goes on.
func (w *world) act() {
	events := []func(){
		w.step, w.step, w.step, w.step, w.step, w.step, w.step, w.plan, w.plan, w.set, w.publish, w.checkpoint, w.checkpoint, w.refute,
		w.rekey, w.revoke, w.deal, w.chores, w.prune, w.backUp, w.backUp, w.churn, w.newLeader,
	}
	events[w.random.IntN(len(events))]()
	for _, v := range w.witnesses {
		if !v.isAway && w.chance(3) {
			w.copyTo(v)
		}
	}
}

func (w *world) foremost() (step uint64) {
	for _, line := range w.line {
		step = max(step, uint64(len(line)))
	}
	return step
}

func (w *world) plan() {
	newest := must(w.book.PlanFor(ctx, never))
	plan := &pb.Plan{Version: newest.Version + 1, FirstStep: max(newest.FirstStep, w.foremost()+1), Controls: must(w.book.ControlsAtHand(ctx))}
	if newest.Version > 0 && w.chance(2) {
		plan.FirstStep = max(plan.FirstStep, w.foremost()+2) // the open step has begun
	}
	for range w.settings.Stages {
		plan.Stages = append(plan.Stages, &pb.Plan_Stage{Groups: []*pb.Plan_Group{{}}})
	}
	for id := range uint64(peers) {
		group := plan.Stages[w.random.IntN(len(plan.Stages))].Groups[0]
		group.Peers = append(group.Peers, 1+id)
	}
	if open := uint64(len(w.line[0])) + 1; !w.isPipeline() && open < plan.FirstStep && newest.Version > 0 && w.chance(4) {
		plan.StageFirstSteps = slices.Repeat([]uint64{plan.FirstStep}, len(plan.Stages))
		plan.StageFirstSteps[0], plan.Stages[0].Groups[0].Peers = open, []uint64{peers + 1}
	}
	w.tell("plan %d from step %d %v", plan.Version, plan.FirstStep, plan.StageFirstSteps)
	check(w.term.StorePlan(ctx, plan))
	w.plans[plan.Version] = plan
}

// planIn is the conductor's rule.
func planIn(b *Book, stage int, step uint64) *pb.Plan {
	for _, plan := range slices.Backward(must(b.Plans(ctx, 0))) {
		if plan.FirstStepIn(stage) <= step {
			return plan
		}
	}
	return nil
}

func (w *world) step() {
	if must(w.book.NewestPlan(ctx)) == 0 {
		w.plan()
	}
	stages := []int{max(w.random.IntN(len(w.line)), w.random.IntN(len(w.line)))} // so that the first lags
	if w.isPipeline() {
		stages = []int{0, 1, 2}[:len(w.line)]
	}
	var receipts []*pb.Receipt
	for _, stage := range stages {
		step, before := uint64(len(w.line[stage]))+1, uint64(0)
		plan := planIn(w.book, stage, step)
		if plan == nil && step == 1 { // it begins with the first that is kept
			return
		}
		require(plan != nil, "step %d of stage %d has no plan", step, stage)
		if step > 1 {
			before = w.line[stage][step-2].History
		}
		r := &pb.Receipt{Stage: uint32(stage), Step: step, Plan: plan.Version, Epoch: w.term.Epoch, Digest: w.word(), Edition: plan.Controls.GetEdition()}
		for id, seat := range plan.StagesByPeer() {
			if seat == stage {
				r.Members = append(r.Members, &pb.Receipt_Member{Id: id, Weight: 1})
			}
		}
		r.History, receipts = history.Extend(before, r), append(receipts, r)
	}
	w.tell("step %d of stages %v, under plan %d", receipts[0].Step, stages, receipts[0].Plan)
	if w.isPipeline() {
		next := lastEntry(w.disk) + 1
		check(w.term.Enter(ctx, &pb.Entry{Number: next}, next, receipts...))
	} else {
		check(w.term.Commit(ctx, receipts...))
	}
	dealt, controls := w.book.Progress()
	for _, r := range receipts {
		w.line[r.Stage], w.had[r], w.proofs[r] = append(w.line[r.Stage], r), true, &pb.Proof{Dealt: dealt, ControlsVersion: controls.Version}
		for i, v := range w.witnesses {
			if !v.isAway && (v.isArchive || i%len(w.line) == int(r.Stage)) {
				v.receipts = append(v.receipts, r)
			}
		}
	}
}

func lastEntry(d *disk) (number uint64) {
	for key := range d.under("entry/") {
		number = max(number, numberIn([]byte(key)))
	}
	return number
}

func (w *world) change(edit func(*pb.Controls)) {
	must(w.book.ChangeControls(ctx, func(kept *pb.Controls) *pb.Controls {
		changed := proto.CloneOf(kept)
		changed.Version++
		edit(changed)
		return changed
	}))
}

func (w *world) set() {
	w.tell("set")
	w.change(func(c *pb.Controls) { c.LearningRateFactor = w.random.Float64() })
	if w.chance(2) {
		w.plan()
	}
}

func (w *world) publish() {
	w.tell("publish")
	code, number := w.word(), uint64(0)
	check(w.book.StoreBundle(ctx, fmt.Sprintf("%x", code), code))
	w.change(func(c *pb.Controls) {
		number = uint64(len(c.Editions)) + 1
		c.Edition = &pb.Edition{Number: number, Code: code}
		c.Editions = append(c.Editions, c.Edition)
	})
	must(w.book.ChangeEditionRecipe(ctx, number, func(*pb.Recipe) *pb.Recipe { return &pb.Recipe{Edition: w.random.Uint64()} }))
	w.plan()
}

func (w *world) checkpoint() {
	stage := w.random.Uint32N(w.settings.Stages)
	record := &pb.Checkpoint{Step: uint64(len(w.line[stage])), Settled: w.chance(2), Files: []*pb.Checkpoint_File{{Stage: stage, Digest: w.word()}}}
	if record.Step > 0 && len(w.disk.under("settled-"+checkpointKey(record))) == 0 {
		w.tell("checkpoint %d of stage %d", record.Step, stage)
		check(w.term.StoreCheckpoint(ctx, record))
	}
}

func (w *world) refute() {
	if all := must(w.book.Checkpoints(ctx, 0)); len(all) > 0 {
		w.tell("refute the last checkpoint")
		before := must(w.book.Stamp(ctx)).Stamp
		check(w.term.ForgetCheckpoint(ctx, all[len(all)-1]))
		require(must(w.book.Stamp(ctx)).Stamp.Compare(before) > 0, "a deletion has not raised the stamp")
	}
}

func (w *world) rekey() {
	w.tell("rekey")
	check(w.book.ExtendHandovers(ctx, append(must(w.book.Handovers(ctx)), w.word())))
}

func (w *world) revoke() {
	w.tell("revoke")
	check(w.book.Revoke(ctx, w.random.Uint64()))
	before := must(w.book.Stamp(ctx))
	check(w.book.Withdraw(ctx, w.random.Uint64()))
	require(wayback.HasLater(must(w.book.Stamp(ctx)).Dates, before.Dates), "no witness could show that a disk lacks a withdrawal")
}

func (w *world) deal() {
	w.tell("deal")
	must(w.book.Deal(ctx, 1+w.random.Uint32N(9), nil))
}

// chores write every other kind of record.
func (w *world) chores() {
	w.tell("chores")
	stage, n := w.random.Uint32N(w.settings.Stages), w.random.Uint64()
	w.rounds++
	check(w.term.RecordRounds(ctx, &pb.RoundRecord{Number: w.rounds, Memberships: []*pb.Membership{{Schedule: &pb.Schedule{Stage: stage}}}}))
	check(w.term.StorePrecedent(ctx, &pb.Precedent{Peer: n}))
	check(w.book.Remember(ctx, &pb.Volunteer{Id: n, Serial: n}))
	check(w.book.NoteHeldOut(ctx, []*pb.Exports_Loss{{Step: n}}))
	_ = w.book.turnAway(ctx, &pb.InviteUse{Serial: n}) // it is a refusal
	must(w.book.ChangeCouncil(ctx, func(*pb.Council) *pb.Council { return &pb.Council{Formed: 1, Wanted: 3} }))
	must(w.book.ChangeRecipe(ctx, func(*pb.Recipe) *pb.Recipe { return &pb.Recipe{Edition: n} }))
	must(w.book.ChangeFirstWeights(ctx, stage, func(*pb.FirstWeights) *pb.FirstWeights { return &pb.FirstWeights{Snapshot: &pb.Snapshot{Step: n}} }))
}

func (w *world) prune() {
	w.tell("prune")
	check(w.book.Prune(ctx, Retention{ReceiptsPerStage: 6, ReceiptBytes: 1 << 20, NewestPlans: 2, Volunteers: 1000}))
}

func (w *world) backUp() {
	w.tell("image %d", w.at+1)
	w.images = append(w.images, w.image())
}

func (w *world) churn() {
	i := w.random.IntN(len(w.witnesses))
	v := w.witnesses[i]
	if v.isAway = !v.isAway; w.chance(3) {
		v.receipts = v.receipts[len(v.receipts)/2:] // its room is bounded
	}
	w.tell("witness %d is away: %v", i, v.isAway)
}

func (w *world) newLeader() {
	w.tell("new leader")
	w.claim()
}

func (w *world) copyTo(v *witness) {
	w.tell("witness %d copies", slices.Index(w.witnesses, v))
	w.last = must(w.book.Copy(ctx, w.last))
	require(v.copy == nil || w.last.Inventory.Stamp.Compare(v.copy.Inventory.Stamp) >= 0, "the stamp has fallen")
	v.copied, v.copy = w.image(), &Copy{Inventory: w.last.Inventory, Testimony: w.last.Testimony, Pieces: map[[sha256.Size]byte][]byte{}}
	for _, bunch := range w.last.Inventory.Bunches {
		for _, digest := range bunch.Pieces {
			if v.isArchive || !bunch.IsBulky {
				v.copy.Pieces[[sha256.Size]byte(digest)] = w.last.Pieces[[sha256.Size]byte(digest)]
			}
		}
	}
}
