package checkpoint_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestACopyIsReplacedOnTheWordOfTwoThatStayOrOfEveryHeir(t *testing.T) {
	type claims = []checkpoint.Proof
	has, behind := checkpoint.WayTo(5), checkpoint.WayTo(4)
	unsynced := checkpoint.SyncedPart(&pb.Span{ToStep: 9, UnsyncedStep: 5})
	for name, c := range map[string]struct {
		staying, heirs claims
		isReplaced     bool
	}{
		"nobody":                   {},
		"one that is no heir":      {staying: claims{has}},
		"the only heir":            {claims{has}, claims{has}, true},
		"one of two heirs":         {claims{has, behind}, claims{has, behind}, false},
		"one, beside a silent one": {claims{has}, claims{has, 0}, false},
		"two, beside a silent one": {claims{has, behind, has}, claims{0}, true},
		"two that have not synced": {claims{unsynced, unsynced}, claims{unsynced, unsynced}, false},
	} {
		if checkpoint.Agreed(c.staying, c.heirs).Replaces(5) != c.isReplaced {
			t.Errorf("on the word of %s, that it may go is %v", name, !c.isReplaced)
		}
	}
	if checkpoint.Agreed(nil, nil).Replaces(0) {
		t.Error("the first weights may go for nothing")
	}
}
