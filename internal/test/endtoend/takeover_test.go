package endtoend_test

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// The successor can learn the hand-in of the member that has gone from nobody but the ledger.
func TestAfterTheCloseALeadersDeathChangesNothing(t *testing.T) {
	s := newRun(t, 8)
	log := testkit.Must(os.Create(filepath.Join(s.dir, "first-leader")))
	defer log.Close()
	first := s.founder
	first.Log = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	stopLeader := s.coordinate(first)

	ownsNothing := func(c *peer.Config) { c.Declared = new(float32(0)) }
	leaver := s.add(1, ownsNothing)[0]
	s.add(3)
	s.add(1, ownsNothing, func(c *peer.Config) { c.DownLimit = 4 * values / 6 }) // its download keeps the round open
	s.settle()

	handIns := s.handInAll(1, s.volunteers)
	testkit.Eventually(t, "the leaver's upload", func() bool { return testkit.Must(leaver.Status(s.ctx)).Progress == 1 })
	leaver.stop()
	testkit.Eventually(t, "the close", func() bool { return bytes.Contains(testkit.Must(os.ReadFile(log.Name())), []byte("msg=closed")) })
	stopLeader()
	s.coordinate(s.founder)

	last := handIns[len(handIns)-1]
	<-last.answered
	testkit.Check(t, last.err)
	receipt := last.reply.Receipt
	var counted []*handIn
	for _, member := range receipt.Members {
		counted = append(counted, handIns[slices.IndexFunc(handIns, func(h *handIn) bool { return h.by.id == member.ID })])
	}
	if len(counted) != len(handIns) {
		t.Fatalf("the membership has changed: %+v\nThe first leader logged:\n%s", receipt, testkit.Must(os.ReadFile(log.Name())))
	}
	s.wantResult(last.reply, receipt, encode(weightedMean(counted).gradient))
	if s.countLines("a schedule that no coordinator made") > 0 {
		t.Error("the successor does not believe the schedules that the peers hand back")
	}
}

func TestAReceiptNamesASeatThatNoLeaderHasHeardSinceItWasPlaced(t *testing.T) {
	s := newRun(t, oneGroup)
	stopLeader := s.coordinate(s.founder)
	all := s.add(3)
	s.settle()
	stopLeader()
	for _, v := range all {
		v.stop()
	}
	s.coordinate(s.founder)
	s.start(all[0])
	s.start(all[1])
	for _, v := range all[:2] {
		testkit.Eventually(t, "a seat", func() bool { status, err := v.Status(s.ctx); return err == nil && status.Joined })
	}
	h := s.handInAll(1, all[:2])[0]
	<-h.answered
	if testkit.Check(t, h.err); len(h.reply.Receipt.Dropped) != 1 || h.reply.Receipt.Dropped[0].Name != all[2].config.Name {
		t.Errorf("the receipt drops %+v", h.reply.Receipt.Dropped)
	}
}
