package records

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger/wayback"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// The oracle loses the ledger's disk, and takes a way back from any earlier image. Its twin is the ledger that was lost.
// After a recovery the two must agree on all that any returning witness had seen. It names keys by itself, and never reads the table.

var (
	sequences = flag.Uint64("sequences", 150, "how many the oracle draws")
	firstSeed = flag.Uint64("first-seed", 0, "that of the oracle's first sequence")
)

// drawn plays something in a new world.
func drawn(seed uint64, story func(*world)) (failure error) {
	defer func(was uint64) { recentSteps = was }(recentSteps)
	recentSteps = 3
	w := newWorld(seed)
	defer func() {
		if found := recover(); found != nil {
			failure = fmt.Errorf("seed %d: %v, after:\n%s", seed, found, strings.Join(w.story, "\n"))
		}
	}()
	w.found()
	story(w)
	return nil
}

// play counts the ways in which the ledger went on.
func play(seed uint64, counts map[string]int) error {
	return drawn(seed, func(w *world) {
		for range 3 {
			for range w.random.IntN(40) {
				w.act()
			}
			w.bringLateReceipts()
			counts[w.goBack()]++
		}
		for range 2 * len(w.line) {
			w.step()
		}
		w.bringLateReceipts()
	})
}

// bringLateReceipts has some witnesses give all that they have ever had to a run that goes on, whose accounts may be settled.
// It draws with dice of its own, so that the other draws of a seed stay as they are.
func (w *world) bringLateReceipts() {
	dice := rand.New(rand.NewPCG(uint64(w.at), 1))
	for _, i := range dice.Perm(len(w.witnesses))[:dice.IntN(len(w.witnesses))] {
		if dice.IntN(2) == 0 {
			check(errors.Join(w.book.settleChronicle(ctx), w.book.settleAccounts(ctx)))
		}
		all := slices.Concat(w.witnesses[i].receipts, w.witnesses[i].withheld)
		err := w.book.FillHoles(ctx, all)
		require(err == nil || errors.Is(err, wayback.ErrForked) && slices.ContainsFunc(all, func(r *pb.Receipt) bool { return !w.has(r) }), "late receipts: %v", err)
		for _, r := range all {
			w.had[r] = w.had[r] || err == nil && w.has(r)
		}
		maps.DeleteFunc(w.had, func(_ *pb.Receipt, has bool) bool { return !has })
	}
	w.wantSteps()
}

func TestEveryWayBackAgreesWithTheLedgerThatWasLost(t *testing.T) {
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*sequences; seed++ {
		if err := play(seed, counts); err != nil {
			t.Fatal(err)
		}
	}
	if t.Log(counts); len(counts) < 7 {
		t.Error("some way back was never taken")
	}
}

// A row that is gone fails at the first write. So each is given another fate, and is taken out only if none can make a difference.
func TestTheOracleCatchesABreakOfEachRow(t *testing.T) {
	sound := kinds
	defer func() { kinds = sound }()
	for i, row := range sound {
		kinds = slices.Clone(sound)
		switch kinds[i].leap = nil; {
		case row.name == "settled-checkpoint/": // it is derived anew after all else
			kinds = slices.Delete(kinds, i, i+1)
		case row.name == "credence":
			kinds[i].fate = witnessed
		case row.fate == own || row.fate == derived || row.fate == proved:
			kinds[i].fate = ending
		default:
			kinds[i].fate = derived
		}
		seed := uint64(0)
		for ; seed < 1000 && play(seed, map[string]int{}) == nil; seed++ {
		}
		if seed == 1000 {
			t.Errorf("no sequence has shown the break of %q", row.name)
		}
	}
}

// goBack returns which way that was.
func (w *world) goBack() string {
	twin, from := w.image(), w.images[w.random.IntN(len(w.images))]
	way := []string{"force", "force on an old disk", "restore", "restore and recover", "restore and recover", "recover", "recover"}[w.random.IntN(7)]
	if way == "force" {
		from = twin
	}
	anchor := w.witnesses[w.random.IntN(len(w.witnesses))] // a roll call finds one that knows of the last way back
	if anchor.copied == nil || anchor.copied.at < w.wentBack || w.chance(2) {
		w.copyTo(anchor)
	}
	w.tell("%s, from image %d", way, from.at)
	w.disk, w.line, w.had = from.disk.image(), from.image().line, maps.Clone(from.had)
	if strings.HasPrefix(way, "restore") {
		_, _, err := Refounding{Recovers: way != "restore", Now: w.now}.Refound(w.disk)
		check(err)
		w.disk.revision++
	}
	switch w.open(); way {
	case "force", "force on an old disk":
		check(w.book.Pardon(ctx, w.now))
		fallthrough
	case "restore":
		w.pardons++
		w.wantRecords(from, from.disk, []*disk{from.disk}, false)
	case "recover":
		w.doubt()
		fallthrough
	default:
		way = (&comeback{world: w, twin: twin, from: from, anchor: anchor, newest: from}).run(way)
	}
	if way == "fork" {
		w.disk, w.line, w.had = twin.disk, twin.line, twin.had
		w.open()
	} else {
		w.wantLeaps(twin, from)
		w.wentBack = w.at
	}
	w.claim()
	w.wantSteps()
	return way
}

func (w *world) doubt() {
	credence := must(w.book.CredenceAtHand(ctx))
	check(w.book.Discredit(ctx, &pb.Testimony{Epoch: credence.PardonedBelow + 1}, credence.RecoveredAt))
}

// A comeback is one recovery, with all its tries.
type comeback struct {
	*world
	twin, from, newest *state
	anchor             *witness
	// returned have all been heard, and present would be heard again.
	returned, present []*witness
	bans              []*disk
	// wentOnShort says that it has once gone on without some of the twin's steps, and so may have begun a plan sooner.
	wentOnShort bool
}

func (c *comeback) run(way string) string {
	isForked := slices.ContainsFunc(c.from.line, func(line []*pb.Receipt) bool { return len(line) > 0 && !c.twin.has(line[len(line)-1]) })
	c.bans = []*disk{c.from.disk}
	var recovery *Recovery
	for _, i := range c.random.Perm(len(c.witnesses)) {
		v := c.witnesses[i]
		if v != c.anchor && c.chance(4) {
			continue
		}
		if recovery != nil && !wayback.IsInDoubt(must(c.book.CredenceAtHand(ctx))) { // it has gone on without this one
			way = "recover a late witness"
			c.doubt()
		}
		c.welcome(i)
		c.wantOnlyListening()
		recovery = c.try()
		if isSound := recovery != nil && recovery.Lacking == nil && slices.Contains(c.returned, c.anchor) && !isForked; isSound && c.chance(3) {
			c.tell("all that have returned leave")
			c.present = nil
		} else if isSound && c.chance(3) {
			c.tell("finish")
			for stage, line := range c.twin.line {
				last, _ := c.book.LastReceipt(ctx, uint32(stage))
				c.wentOnShort = c.wentOnShort || last.GetStep() < uint64(len(line))
			}
			check(recovery.Finish(ctx, c.now))
		}
	}
	if isForked {
		_, err := c.book.Recover(ctx, c.evidence(), c.now)
		require(errors.Is(err, wayback.ErrForked), "an image of a branch that was given up has been recovered: %v", err)
		return "fork"
	}
	if wayback.IsInDoubt(must(c.book.CredenceAtHand(ctx))) {
		c.tell("the last try")
		recovery = must(c.book.Recover(ctx, c.evidence(), c.now))
		if c.noteSteps(recovery.Lacking); recovery.Lacking == nil {
			check(recovery.Finish(ctx, c.now))
		} else {
			way, c.pardons = "recover, and force the rest", c.pardons+1
			check(c.book.Pardon(ctx, c.now))
		}
	} else {
		c.noteSteps(nil)
	}
	c.wantRecords(c.newest, c.from.disk, c.bans, true)
	c.wantPlans()
	c.wantDeals()
	c.forgetTheRest()
	return way
}

func (c *comeback) welcome(i int) {
	v := c.witnesses[i]
	c.tell("witness %d returns", i)
	c.returned, c.present = append(c.returned, v), append(c.present, v)
	if v.copied != nil {
		if c.bans = append(c.bans, v.copied.disk); v.copied.at > c.newest.at {
			c.newest = v.copied
		}
	}
}

func (c *comeback) wantOnlyListening() {
	before := c.disk.revision
	c.prune()
	_, err := c.book.Claim(ctx)
	require(errors.Is(err, ErrInDoubt) && c.disk.revision == before, "a ledger in doubt has been written to: %v", err)
	if c.chance(4) {
		c.revoke()
		c.bans = append(c.bans, c.disk.image())
	}
}

func (c *comeback) evidence() (evidence Evidence) {
	isGiven := map[*pb.Receipt]bool{}
	for _, v := range c.present {
		if v.copy != nil {
			evidence.Copies, evidence.Testimonies = append(evidence.Copies, v.copy), append(evidence.Testimonies, v.copy.Testimony)
		}
		for _, r := range v.receipts {
			proved := pb.ShallowCopy(r)
			if proved.Proof = c.proofs[r]; !isGiven[r] {
				read := func() (*pb.Receipt, error) { return proved, nil }
				isGiven[r], evidence.Receipts = true, append(evidence.Receipts, wayback.Given{Stage: r.Stage, Step: r.Step, Epoch: r.Epoch, History: r.History, Read: read})
			}
		}
	}
	return evidence
}

// try gives nil if there was none, or it was killed, or it has met two branches that nobody can yet tell apart.
func (c *comeback) try() *Recovery {
	if c.chance(3) {
		return nil
	}
	if c.chance(3) {
		c.disk.writesLeft = 1 + c.random.IntN(7)
	}
	c.tell("try, with %d writes left", c.disk.writesLeft)
	recovery, err := c.book.Recover(ctx, c.evidence(), c.now)
	c.disk.writesLeft = 0
	if errors.Is(err, ErrUnknown) || errors.Is(err, wayback.ErrForked) && c.pardons > 0 {
		c.open()
		return nil
	}
	check(err)
	return recovery
}

// noteSteps has the oracle's own account of which steps must be back, and of whether anything may be lacking.
func (c *comeback) noteSteps(lacking *pb.Testimony) {
	controls, mayLack := must(bookOn(c.newest.disk).ControlsAtHand(ctx)), false
	seen, stagesAt := []*pb.Receipt{}, map[uint64]int{}
	for _, v := range c.returned {
		for _, r := range v.receipts {
			if c.twin.has(r) && !slices.Contains(seen, r) && r.Step > uint64(len(c.from.line[r.Stage])) {
				if r.Edition.GetNumber() <= uint64(len(controls.Editions)) {
					seen, stagesAt[r.Step] = append(seen, r), stagesAt[r.Step]+1
				} else {
					mayLack = true
				}
			}
		}
	}
	common := uint64(0)
	for step, stages := range stagesAt {
		if stages == len(c.line) {
			common = max(common, step)
		}
	}
	for _, r := range seen {
		if c.isPipeline() && r.Step > common {
			mayLack = true
		} else if c.had[r] = true; r.Step > uint64(len(c.line[r.Stage])) {
			c.line[r.Stage] = slices.Clip(c.twin.line[r.Stage][:r.Step])
		}
	}
	for _, record := range must(bookOn(c.newest.disk).Checkpoints(ctx, 0)) {
		mayLack = mayLack || record.Step > uint64(len(c.line[record.Files[0].Stage]))
	}
	isShort := slices.ContainsFunc(c.twin.line, func(line []*pb.Receipt) bool { return len(line) > 0 && len(line) > len(c.line[line[0].Stage]) })
	require(lacking != nil || !mayLack, "it has succeeded without all that it has heard of")
	require(lacking == nil || mayLack || c.pardons > 0 && isShort, "it waits for %v, which nobody has seen", lacking)
	for _, r := range seen {
		stored, err := c.book.Receipt(ctx, r.Stage, r.Step)
		require(!c.had[r] || stored.GetHistory() == r.History, "step %d of stage %d has not come back: %v", r.Step, r.Stage, err)
	}
}

func isSame(a, b map[string][]byte) bool { return maps.EqualFunc(a, b, bytes.Equal) }

// wantRecords takes the newest state that anybody has brought, the old disk, and all whose bans count.
func (w *world) wantRecords(newest *state, old *disk, bans []*disk, isRecovered bool) {
	for _, prefix := range []string{"recipe", "edition/", "first-weights/"} {
		require(isSame(w.disk.under(prefix), newest.disk.under(prefix)), "%s is not the newest", prefix)
	}
	got, want := must(w.book.ControlsAtHand(ctx)), must(bookOn(newest.disk).ControlsAtHand(ctx))
	require(got.Version >= want.Version && got.LearningRateFactor == want.LearningRateFactor && bytes.Equal(got.Edition.GetCode(), want.Edition.GetCode()),
		"the controls are %v, and not %v", got, want)
	keysIn := func(d *disk) []byte { return d.under("code-keys")["code-keys"] }
	require(bytes.HasPrefix(keysIn(w.disk), keysIn(newest.disk)), "the key for code is not the newest")
	for _, d := range bans {
		require(len(keysIn(d)) <= len(keysIn(w.disk)) || !bytes.HasPrefix(keysIn(d), keysIn(w.disk)) || w.pardons > 0, "a replaced key for code is back")
		w.wantKeysOf(d, "revoked/", "withdrawn/")
	}
	w.wantKeysOf(old, "settings", "council", "founded", "stamp", "clocks", "account/", "chronicle/", "chronicled", "held-out", "volunteer/", "uses/", "invite/", "bundle/", "dealt")
	wanted, hasLost := newest.disk.under("checkpoint/"), false
	for _, record := range must(bookOn(newest.disk).Checkpoints(ctx, 0)) {
		if record.Step > uint64(len(w.line[record.Files[0].Stage])) {
			hasLost = true
			delete(wanted, checkpointKey(record))
		}
	}
	stored := w.disk.under("checkpoint/")
	for _, record := range must(w.book.Checkpoints(ctx, 0)) {
		key := checkpointKey(record)
		require(record.Step <= uint64(len(w.line[record.Files[0].Stage])), "%s is of no step", key)
		require(record.Settled == (len(w.disk.under("settled-"+key)) > 0), "%s is wrongly marked", key)
		if hasLost && isRecovered && wanted[key] == nil { // an older one may stand in
			delete(stored, key)
		}
	}
	require(isSame(stored, wanted), "the checkpoints are %v, and not %v", slices.Sorted(maps.Keys(stored)), slices.Sorted(maps.Keys(wanted)))
}

func (w *world) wantKeysOf(d *disk, prefixes ...string) {
	for _, prefix := range prefixes {
		for key := range d.under(prefix) {
			_, err := w.disk.Get(key)
			require(err == nil, "%s is lost", key)
		}
	}
}

// wantPlans also checks what only archives keep.
func (c *comeback) wantPlans() {
	if archive := c.witnesses[0]; slices.Contains(c.returned, archive) && archive.copied != nil {
		if c.wantKeysOf(archive.copied.disk, "bundle/"); archive.copied.at > c.wentBack {
			c.wantKeysOf(archive.copied.disk, "precedent/")
		}
	}
	then, fresh := bookOn(c.newest.disk), must(c.book.PlanFor(ctx, never))
	hindmost := slices.MinFunc(c.newest.line, func(a, b []*pb.Receipt) int { return len(a) - len(b) })
	// Otherwise steps are lost, and the newest copy has other plans than they need.
	isCovered := !c.wentOnShort && must(then.PlanFor(ctx, never)).FirstStep <= c.foremost()+2 &&
		!slices.ContainsFunc(c.line, func(line []*pb.Receipt) bool { return len(line)+int(recentSteps) < len(hindmost) })
	for stage, line := range c.line {
		for step := uint64(len(line)) + 1; step <= fresh.FirstStep && len(line) > 0; step++ {
			got, want := must(c.book.PlanFor(ctx, step)), must(then.PlanFor(ctx, step))
			require(got.Controls.GetVersion() >= want.Controls.GetVersion(), "step %d is under plan %d, which %d has replaced", step, got.Version, want.Version)
			got, want = planIn(c.book, stage, step), planIn(then, stage, step)
			isFresh := step > c.foremost() && c.plans[got.GetVersion()] == nil
			require(!isCovered || isFresh || got.GetVersion() == want.GetVersion(), "step %d of stage %d is under plan %d, and not %d", step, stage, got.GetVersion(), want.GetVersion())
		}
	}
}

func (c *comeback) wantDeals() {
	endIn := func(d *disk) uint64 { return must(bookOn(d).Dealt(ctx, 0)) }
	end := endIn(c.disk)
	for r := range c.had {
		require(end >= c.proofs[r].Dealt.End, "samples of step %d would be dealt again", r.Step)
	}
	require(end >= endIn(c.from.disk) && end <= max(endIn(c.twin.disk), endIn(c.from.disk)), "the deals end at %d, and the twin's at %d", end, endIn(c.twin.disk))
}

// forgetTheRest takes away whatever has more than has come back. If that returned, steps would have been decided twice.
func (c *comeback) forgetTheRest() {
	isBeyond := func(s *state) bool {
		return s != nil && (s.at > c.newest.at || slices.ContainsFunc(slices.Concat(s.line...), func(r *pb.Receipt) bool { return c.twin.has(r) && !c.has(r) }))
	}
	c.images = slices.DeleteFunc(c.images, isBeyond)
	for _, v := range c.witnesses {
		for _, r := range v.receipts {
			if c.has(r) && !c.had[r] {
				v.withheld = append(v.withheld, r)
			}
		}
		v.receipts = slices.DeleteFunc(slices.Clone(v.receipts), func(r *pb.Receipt) bool { return c.twin.has(r) && !c.had[r] })
		if isBeyond(v.copied) {
			v.copy, v.copied = nil, nil
		}
	}
}

func (w *world) wantLeaps(twin, from *state) {
	lost := bookOn(twin.disk)
	require(must(w.book.LastEpoch(ctx)) > must(lost.LastEpoch(ctx)), "an epoch may be used again")
	require(lastEntry(w.disk) > lastEntry(twin.disk), "an entry's number may be used again")
	newest := must(w.book.NewestPlan(ctx))
	require(newest > must(lost.NewestPlan(ctx)) || newest == 0, "a plan's number may be used again")
	require(len(w.disk.under("membership/"))+len(w.disk.under("recorded")) == 0, "an old round goes on")
	made := time.UnixMilli(1e12).Add(time.Duration(twin.at) * time.Second)
	require(must(w.book.lapseOf(ctx, identity.Ticket{MaxUses: 1, Made: made})) != "", "an invite from before image %d may be used again", from.at)
	if newest == 0 { // the numbers begin again
		clear(w.plans)
	}
}

// wantSteps holds the receipts, and all that follows from them, against the oracle's own line.
func (w *world) wantSteps() {
	var weight, credited float64
	var lines int
	for r := range w.had {
		if weight += float64(len(r.Members)); r.Stage == 0 {
			lines++
		}
	}
	for _, line := range must(w.book.Contributions(ctx)) {
		credited += line.Weight
	}
	require(credited == weight, "the credit is %v of %v", credited, weight)
	require(len(must(w.book.Chronicle(ctx, 0)).Steps) == lines, "the history does not have %d lines", lines)
	for stage, line := range w.line {
		stored := must(w.book.Receipts(ctx, uint32(stage), 0))
		require(len(stored) == 0 && len(line) == 0 || len(stored) > 0 && stored[len(stored)-1].Step == uint64(len(line)), "stage %d does not end at step %d", stage, len(line))
		require(len(must(w.book.readSizes(ctx, uint32(stage)))) == len(stored), "some receipts would never be pruned")
		for _, r := range stored {
			require(r.History == line[r.Step-1].History, "step %d of stage %d has been given up", r.Step, stage)
			for _, member := range r.Members {
				w.wantSeat(r, member.Id)
			}
		}
	}
}

// wantSeat is for a member, which must never be given another stage's result.
func (w *world) wantSeat(r *pb.Receipt, id uint64) {
	stage, isSeated, err := w.book.StageOf(ctx, id, r.Step)
	given, _ := w.book.Receipt(ctx, stage, r.Step) // a plan that has begun sooner may have had it in two
	isMember := slices.ContainsFunc(given.GetMembers(), func(m *pb.Receipt_Member) bool { return m.Id == id })
	require(len(w.line) == 1 || err == nil && isSeated && isMember, "peer %d is given stage %d (%v, %v) for step %d of stage %d", id, stage, isSeated, err, r.Step, r.Stage)
}
