package station

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestALinkThatWasFullIsBelievedThoughParcelsAreTooSmallToProbeIt(t *testing.T) {
	var s Station
	s.Limit(0, 0)
	s.Measure(&pb.Estimate{Up: 50_000, UpFilled: true, Down: 60_000})
	if up, down := s.access.up(), s.access.down(); up != 50_000 || down != firstGuess {
		t.Errorf("it believes %v up and %v down, want the full uplink's 50000 and the first guess", up, down)
	}
}
