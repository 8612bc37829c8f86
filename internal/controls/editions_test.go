package controls

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAnEditionThatNeverRanAndHasNoCodeIsRefused(t *testing.T) {
	for publishedFrom, isRefused := range map[uint64]bool{1: true, 9: false} {
		now := &pb.Edition{Number: 1, Code: []byte{1}, PublishedFrom: publishedFrom}
		if err := (Change{BackTo: new(uint64)}).fitEdition(&pb.Controls{Edition: now, Editions: []*pb.Edition{now}}); (err != nil) != isRefused {
			t.Errorf("with code from step %d: %v", publishedFrom, err)
		}
	}
}
