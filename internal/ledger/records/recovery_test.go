package records

import (
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/ledger/wayback"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// etcd holds a thousand transactions in memory, and a decoded receipt takes four times its size.
func TestARecoveryAndItsAccountsHandleFewReceiptsAtOnce(t *testing.T) {
	const steps, receiptBytes = 2000, 4000
	w := newWorld(0)
	w.settings = &pb.Settings{Stages: 1, Values: 8}
	w.found()
	w.doubt()
	var evidence Evidence
	for step := uint64(1); step <= steps; step++ {
		evidence.Receipts = append(evidence.Receipts, wayback.Given{Step: step, Read: func() (*pb.Receipt, error) {
			return &pb.Receipt{Step: step, Members: []*pb.Receipt_Member{{Id: 1, Weight: 1, Name: strings.Repeat("a", receiptBytes)}}}, nil
		}})
	}
	check(must(w.book.Recover(ctx, evidence, w.now)).Finish(ctx, w.now))
	if lines := must(w.book.Contributions(ctx)); len(lines) != 1 || lines[0].Steps != steps || len(must(w.book.Chronicle(ctx, 0)).Steps) != steps {
		t.Errorf("the accounts or the history do not have %d steps", steps)
	}
	if w.disk.mostWrittenBytes > 16*receiptBytes || w.disk.mostRead > steps/4 {
		t.Errorf("one transaction has written %d bytes, and one has read %d records", w.disk.mostWrittenBytes, w.disk.mostRead)
	}
}

// The run has gone on from an image, by a recovery or by a roll call, before the only witness of three commands returns.
func TestALateWitnessesCommandsComeBackBesideThoseGivenSince(t *testing.T) {
	for _, isRecovered := range []bool{false, true} {
		w := newWorld(0)
		w.settings, w.line = &pb.Settings{Stages: 1, Values: 8}, make([][]*pb.Receipt, 1)
		w.found()
		w.step()
		old, late := w.image(), w.witnesses[0]
		w.change(func(c *pb.Controls) { c.LearningRateFactor, c.DeadlineMs = 0.1, 1000 })
		w.publish()
		w.rekey()
		w.copyTo(late)

		w.disk = old.disk
		if w.open(); isRecovered {
			w.doubt()
			check(must(w.book.Recover(ctx, Evidence{}, w.now)).Finish(ctx, w.now))
		}
		w.claim()
		for range 10 {
			w.change(func(c *pb.Controls) { c.DeadlineMs, c.BackedUp = 2000, []*pb.Span{{}} })
			w.step()
		}
		if !wayback.HasLater(late.copy.Testimony.Dates, must(w.book.Stamp(ctx)).Dates) {
			t.Error("the witness does not show the ledger to be old")
		}
		w.doubt()
		recovery := must(w.book.Recover(ctx, Evidence{Copies: []*Copy{late.copy}, Testimonies: []*pb.Testimony{late.copy.Testimony}}, w.now))
		check(recovery.Finish(ctx, w.now))
		c := must(w.book.ControlsAtHand(ctx))
		if c.LearningRateFactor != 0.1 || c.DeadlineMs != 2000 || c.Edition != nil || c.Coming.GetNumber() != 1 || len(must(w.book.Handovers(ctx))) != 1 || recovery.Lacking != nil {
			t.Errorf("the controls are %v, and it lacks %v", c, recovery.Lacking)
		}
	}
}

func TestAPipelinesStepThatOnlyOneStageHasHeardOfComesBack(t *testing.T) {
	testkit.KnownBug(t, "a-pipelines-half-heard-step-needs-force", "which the second stage has applied")
	w := newWorld(0)
	w.settings, w.line = &pb.Settings{Stages: 2, Values: 8, Pipeline: &pb.Pipeline{Microbatches: 4}}, make([][]*pb.Receipt, 2)
	w.found()
	old := w.image()
	w.step()
	w.disk = old.disk
	w.open()
	w.doubt()
	back := comeback{world: w, present: w.witnesses[1:2]}
	if lacking := must(w.book.Recover(ctx, back.evidence(), w.now)).Lacking; lacking != nil {
		t.Errorf("it lacks %v, which the second stage has applied", lacking)
	}
}
