package estimator_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth/estimator"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAPeersPathsAreBoundedOverAllItsLives(t *testing.T) {
	now := time.Unix(1e9, 0)
	e := estimator.New(now)
	for life := range uint64(10) {
		was := &pb.Estimate{}
		for i := range uint64(256) {
			was.Paths = append(was.Paths, &pb.Estimate_Path{To: 1000 + 256*life + i, Limit: 1e6})
		}
		e.Introduce(now, 1, &pb.Hello{Estimate: was})
	}
	if kept := len(e.Remember(1).Paths); kept != 256 {
		t.Errorf("it keeps %d paths for one peer", kept)
	}
}
