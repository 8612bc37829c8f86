package observe

import (
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAnAbortIsShownWithItsAdvice(t *testing.T) {
	why := strings.Repeat("a long reason, ", 30) + "so start an archive"
	if shown := newRound(&pb.Receipt{Aborted: why}).Aborted; shown != why {
		t.Errorf("it is shown as %q", shown)
	}
	if shown := newRound(&pb.Receipt{Aborted: strings.Repeat("\x1b", 1<<20)}).Aborted; len(shown) > 1<<12 || strings.Contains(shown, "\x1b") {
		t.Errorf("a hostile one is shown in %d bytes", len(shown))
	}
}
