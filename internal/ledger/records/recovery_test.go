package records

import (
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/ledger/wayback"
	"github.com/commonweal/swarmweave/internal/pb"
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
