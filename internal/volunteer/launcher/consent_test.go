//go:build unix

package launcher

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/volunteer/sandbox"
)

func TestAConsentToConfinedCodeDoesNotCoverAGapInTheSandbox(t *testing.T) {
	r := newRun(t)
	r.Sandbox = new(sandbox.Sandbox)
	for try, c := range []struct {
		gap   string
		asked int
	}{{"", 1}, {"", 1}, {"an old kernel", 2}, {"an old kernel", 2}, {"", 2}} {
		r.Gap = c.gap
		if testkit.Check(t, r.consent(t.Context(), Offer{})); r.asked != c.asked {
			t.Errorf("after start %d, the owner has been asked %d times", try, r.asked)
		}
	}
}
