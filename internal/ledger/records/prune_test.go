package records

import "testing"

func TestTheLastReceiptIsAlwaysKept(t *testing.T) {
	if _, got := receiptsToKeep([]size{{bytes: 1}, {bytes: 100}}, 5, 10); got != 1 {
		t.Errorf("kept %d", got)
	}
}
