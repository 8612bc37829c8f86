package records

import (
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

func TestStepsBeforeAnEarlierReleasesForceComeBackWithoutAnUpgradedTerm(t *testing.T) {
	testkit.KnownBug(t, "steps-before-an-older-force-do-not-come-back", "has succeeded at step 1 of 3")
	w, backup := forcedByAnEarlierRelease()
	w.putBack(backup)
	if lacking, last := w.recoverWith(w.witnesses[0]), must(w.book.LastReceipt(ctx, 0)).Step; lacking == nil && last != 3 {
		t.Errorf("it has succeeded at step %d of 3", last)
	}
}

func TestALateWitnessLeavesTheCheckpointsThatWereMadeSince(t *testing.T) {
	testkit.KnownBug(t, "a-late-witness-displaces-newer-checkpoints", "the checkpoint of step 2 is gone")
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

func TestReceiptsThatComeBackLateEarnCredit(t *testing.T) {
	testkit.KnownBug(t, "late-receipts-earn-no-credit", "of 5 steps")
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
