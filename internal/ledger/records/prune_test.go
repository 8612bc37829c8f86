package records

import "testing"

func TestTheLastReceiptIsAlwaysKept(t *testing.T) {
	if got := receiptsToKeep([]uint64{1, 100}, 5, 10); got != 1 {
		t.Errorf("kept %d", got)
	}
}
