package records

import "testing"

func TestALedgerCoversOneWhoseAbortsItHasAbridged(t *testing.T) {
	older := map[string]uint64{receiptKey(0, 1): 1, receiptKey(0, 2): 2, receiptKey(1, 1): 3}
	for name, c := range map[string]struct {
		newer  map[string]uint64
		covers bool
	}{
		"abridged":                 {map[string]uint64{receiptKey(0, 1): 9, receiptKey(0, 2): 2, receiptKey(1, 1): 3}, true},
		"decided otherwise":        {map[string]uint64{receiptKey(0, 1): 1, receiptKey(0, 2): 9, receiptKey(0, 3): 4, receiptKey(1, 1): 3}, false},
		"another stage's, as well": {map[string]uint64{receiptKey(0, 1): 1, receiptKey(0, 2): 2, receiptKey(1, 1): 9}, false},
		"behind":                   {map[string]uint64{receiptKey(0, 1): 1, receiptKey(1, 1): 3}, false},
	} {
		if Covers(c.newer, older) != c.covers {
			t.Errorf("%s: want %v", name, c.covers)
		}
	}
}
