package records

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestTheUnnamedDatasetKeepsAnOlderReleasesCountWhicheverDrawsFirst(t *testing.T) {
	for _, olderEnd := range []uint64{0, 50} {
		dealt := &pb.Dealt{End: olderEnd}
		for _, name := range []string{"second", ""} {
			datasets, err := with(dealt, &pb.Dataset{Name: name, Description: "of " + name})
			if dealt.Datasets = datasets; err != nil || EndOf(dealt, name) != olderEnd {
				t.Errorf("after %d places, %q begins at %d (%v)", olderEnd, name, EndOf(dealt, name), err)
			}
			for _, other := range datasets {
				if other.Name != name {
					other.Others += 10
				}
			}
			dealt.End += 10
		}
	}
}
