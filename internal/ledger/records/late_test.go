package records

import (
	"bytes"
	"cmp"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// begun is a run of one stage after its first step, with an image of that moment.
func begun() (*world, *state) {
	w := newWorld(0)
	w.settings, w.line = &pb.Settings{Stages: 1, Values: 8}, make([][]*pb.Receipt, 1)
	w.found()
	w.step()
	return w, w.image()
}

func (w *world) putBack(old *state) {
	w.state = *old.image()
	w.open()
}

// recoverWith goes on, and returns what was lacking.
func (w *world) recoverWith(present ...*witness) *pb.Testimony {
	w.doubt()
	back := comeback{world: w, present: present}
	recovery := must(w.book.Recover(ctx, back.evidence(), w.now))
	check(recovery.Finish(ctx, w.now))
	return recovery.Lacking
}

// forcedByAnEarlierRelease has kept three steps, and given up a fourth, which all witnesses have.
func forcedByAnEarlierRelease() (w *world, backup *state) {
	w, backup = begun()
	w.step()
	w.step()
	kept := w.image()
	w.step()
	w.putBack(kept)
	w.disk.Put(credenceKey, must(encode(&pb.Credence{PardonedBelow: 100, PardonedPlan: 1, DoubtfulFrom: 100})))
	w.disk.Put(epochKey, number(100))
	w.disk.revision++
	w.copyTo(w.witnesses[0])
	return w, backup
}

func TestStepsBeforeAnEarlierReleasesForceComeBack(t *testing.T) {
	w, backup := forcedByAnEarlierRelease()
	w.claim()
	archive, stale := w.witnesses[0], *w.witnesses[0]
	w.copyTo(archive)
	w.putBack(backup)
	if lacking, last := w.recoverWith(&stale, archive), must(w.book.LastReceipt(ctx, 0)).Step; lacking != nil || last != 3 {
		t.Errorf("the ledger ends at step %d of 3, and lacks %v", last, lacking)
	}

	archive.receipts = nil
	w.putBack(backup)
	if lacking := w.recoverWith(archive); lacking.GetMark().GetStep() != 3 {
		t.Errorf("without any receipt, it lacks %v", lacking)
	}
}

func TestStepsThatAnEarlierReleasesForceMayHaveKeptAreNotLeftOutUnsaid(t *testing.T) {
	w, backup := forcedByAnEarlierRelease()
	w.putBack(backup)
	if lacking, last := w.recoverWith(w.witnesses[0]), must(w.book.LastReceipt(ctx, 0)).Step; lacking == nil && last != 3 {
		t.Errorf("it has succeeded at step %d of 3", last)
	}
}

func TestStepsBeforeAnEarlierReleasesForceComeBackWithoutAnUpgradedTerm(t *testing.T) {
	testkit.KnownBug(t, "steps-before-an-older-force-do-not-come-back", "ends at step 1 of 3")
	w, backup := forcedByAnEarlierRelease()
	w.putBack(backup)
	w.recoverWith(w.witnesses[0])
	if last := must(w.book.LastReceipt(ctx, 0)).Step; last != 3 {
		t.Errorf("the ledger ends at step %d of 3", last)
	}
}

func TestALateWitnessLeavesTheCheckpointsThatWereMadeSince(t *testing.T) {
	w, old := begun()
	for range 20 {
		w.change(func(c *pb.Controls) { c.DeadlineMs++ })
	}
	late := &witness{}
	w.copyTo(late)
	w.putBack(old)
	w.claim()
	w.step()
	check(w.term.StoreCheckpoint(ctx, &pb.Checkpoint{Step: 2, Settled: true, Files: []*pb.Checkpoint_File{{Digest: w.word()}}}))
	w.recoverWith(late)
	if len(must(w.book.Checkpoints(ctx, 2))) == 0 {
		t.Error("the checkpoint of step 2 is gone")
	}
}

func TestAnEditionThatHasTrainedKeepsItsCodeThoughItsDiskIsLostBeforeAnyCheckpoint(t *testing.T) {
	w, old := begun()
	for range 20 {
		w.change(func(c *pb.Controls) { c.DeadlineMs++ })
	}
	w.publish()
	late, volunteer := &witness{}, w.witnesses[0]
	w.copyTo(late)
	w.putBack(old)
	w.claim()
	w.publish()
	w.copyTo(volunteer)
	for range 3 {
		w.step()
		w.copyTo(volunteer)
	}
	trained := must(w.book.ControlsAtHand(ctx)).Editions
	w.putBack(old)
	w.recoverWith(late, volunteer)
	got := must(w.book.ControlsAtHand(ctx)).Editions
	if last := len(trained) - 1; len(got) <= last || !bytes.Equal(got[last].Code, trained[last].Code) {
		t.Errorf("the editions %v have become %v", trained, got)
	}
}

func TestStepsChangeAnInventoryOnlyOnceUnderAStamp(t *testing.T) {
	w, _ := begun()
	c := must(w.book.Copy(ctx, nil))
	want := c.Inventory.Reached + 1
	for range 4 {
		w.step()
		if c = must(w.book.Copy(ctx, c)); c.Inventory.Reached != want {
			t.Fatalf("it says %d, and not %d", c.Inventory.Reached, want)
		}
	}
}

func TestTheHistoryWaitsForEveryStagesReceipts(t *testing.T) {
	const steps = 6
	for _, lacks := range [][2]bool{{true, true}, {false, true}} { // by stage, after the recovery
		w := newWorld(0)
		w.settings, w.line = &pb.Settings{Stages: 2, Values: 8, Pipeline: &pb.Pipeline{Microbatches: 2}}, make([][]*pb.Receipt, 2)
		w.found()
		give := func(stage uint32, from, to uint64) {
			for step := from; step <= to; step++ {
				r := &pb.Receipt{Stage: stage, Step: step, Members: []*pb.Receipt_Member{{Weight: 1}}}
				w.disk.Put(receiptKey(stage, step), must(encode(r)))
			}
			w.disk.revision++
		}
		for stage := range uint32(2) {
			if give(stage, steps, steps); !lacks[stage] {
				give(stage, 1, steps)
			}
		}
		for stage := range uint32(2) {
			check(w.book.settleChronicle(ctx))
			give(stage, 1, steps)
		}
		for range 2 { // before it is settled, and after
			all := must(w.book.Chronicle(ctx, 0)).Steps
			if len(all) != steps || slices.ContainsFunc(all, func(f *pb.Figures) bool { return f.Workers != 2 }) {
				t.Errorf("having lacked %v, the history is %v", lacks, all)
			}
			check(w.book.settleChronicle(ctx))
		}
		if open := must(atHand[pb.Chronicle](ctx, w.book, chronicledKey)).Holes; len(open) > 0 {
			t.Errorf("%v stay open", open)
		}
	}
}

// An old disk passes its roll call without the one witness of some commands, and trains on. It may then be lost too.
func TestTheBranchThatHasTrainedOnIsTheNewerInAnyOrderOfWitnesses(t *testing.T) {
	for seed := range *sequences {
		if err := drawn(seed, (*world).partAndRecover); err != nil {
			t.Fatal(err)
		}
	}
}

func (w *world) partAndRecover() {
	command := func() {
		commands := []func(){w.set, w.set, w.publish, w.checkpoint, w.refute, w.chores}
		commands[w.random.IntN(len(commands))]()
	}
	for range 2 * len(w.line) {
		w.step()
	}
	old, late, archive := w.image(), &witness{}, &witness{isArchive: true}
	for range w.random.IntN(40) {
		command()
	}
	w.copyTo(late)
	lost := must(w.book.ControlsAtHand(ctx))
	w.putBack(old)
	w.witnesses = []*witness{archive}
	for w.claim(); w.foremost() < 2*uint64(len(w.line))+2 || !w.chance(4); w.step() {
		command()
	}
	w.checkpoint()
	w.copyTo(archive)
	twin, own := w.image(), must(w.book.ControlsAtHand(ctx))
	if w.chance(2) {
		w.putBack(old)
	}

	w.doubt()
	var recovery *Recovery
	for _, i := range w.random.Perm(2) {
		back := comeback{world: w, present: [][]*witness{{late}, {archive}}[i]}
		recovery = must(w.book.Recover(ctx, back.evidence(), w.now))
	}
	require(recovery.Lacking == nil, "it waits for %v", recovery.Lacking)
	check(recovery.Finish(ctx, w.now))
	for _, prefix := range []string{"checkpoint/", "edition/"} {
		require(isSame(w.disk.under(prefix), twin.disk.under(prefix)), "%s is not that of the branch with the steps", prefix)
	}
	got := must(w.book.ControlsAtHand(ctx))
	for i, edition := range own.Editions {
		require(len(got.Editions) > i && bytes.Equal(got.Editions[i].Code, edition.Code), "edition %d names other code", edition.Number)
	}
	want := cmp.Or(own.LearningRateFactor, lost.LearningRateFactor)
	require(got.LearningRateFactor == want, "the factor is %v, and not %v", got.LearningRateFactor, want)
}

func TestReceiptsThatComeBackLateEarnCredit(t *testing.T) {
	w, old := begun()
	for range 4 {
		w.step()
	}
	archive := w.witnesses[0]
	w.copyTo(archive)
	w.putBack(old)
	w.recoverWith(&witness{copy: archive.copy, receipts: archive.receipts[4:]})
	w.claim()
	w.prune()
	w.recoverWith(archive)
	if credited, rows := must(w.book.Contributions(ctx))[0].Steps, len(must(w.book.Chronicle(ctx, 0)).Steps); credited != 5 || rows != 5 {
		t.Errorf("the credit has %d, and the history %d, of 5 steps", credited, rows)
	}
}

// A rewind is stored as a step's receipt, and this world's receipts stand for any.
func TestARewindThatOnlyALateWitnessHasComesBack(t *testing.T) {
	testkit.KnownBug(t, "a-rewind-that-comes-back-late-is-lost", "decided twice")
	w, old := begun()
	w.step()
	late := *w.witnesses[0]
	w.putBack(old)
	w.recoverWith()
	w.claim()
	w.step()
	w.doubt()
	back := comeback{world: w, present: []*witness{&late}}
	if _, err := w.book.Recover(ctx, back.evidence(), w.now); err != nil {
		t.Error(err)
	}
}
