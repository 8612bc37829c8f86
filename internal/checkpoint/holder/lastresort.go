package holder

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A lastResort is a snapshot that nothing vouches for, offered because the trainer is stuck.
type lastResort struct {
	snapshot  *pb.Snapshot
	offeredAt time.Time
}

// withhold returns the advice without a last resort that has only just been offered. Such an offer often means that
// a peer is back, and it may have the missing result too. So the fetch of that result must first stall once more.
func (l *lastResort) withhold(now time.Time, advice *pb.Advice) *pb.Advice {
	isUnvouched := func(s *pb.Source) bool { return s.Snapshot != nil && !checkpoint.IsVouched(s.Snapshot) }
	i := slices.IndexFunc(advice.Sources, isUnvouched)
	if i < 0 {
		*l = lastResort{}
		return advice
	}
	if offered := advice.Sources[i].Snapshot; !checkpoint.Same(offered, l.snapshot) {
		*l = lastResort{offered, now}
	}
	if now.Sub(l.offeredAt) > member.StuckAfter {
		return advice
	}
	advice = proto.CloneOf(advice)
	advice.Sources = slices.DeleteFunc(advice.Sources, isUnvouched)
	return advice
}
