package holder

import (
	"cmp"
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
	arrivedAt time.Time // zero until it is here
}

// heededAdvice is the advice without a last resort that may not be needed. If one arrives, its holder can be reached now,
// and may have the missing result too. So the fetch of that result must then stall once more.
func (h *Holder) heededAdvice(now time.Time, stuck bool) *pb.Advice {
	l := &h.lastResort
	isUnvouched := func(s *pb.Source) bool { return s.Snapshot != nil && !checkpoint.IsVouched(s.Snapshot) }
	i := slices.IndexFunc(h.advice.Sources, isUnvouched)
	if i < 0 {
		*l = lastResort{}
		return h.advice
	}
	offered := h.advice.Sources[i].Snapshot
	if !checkpoint.Same(offered, l.snapshot) || !stuck {
		*l = lastResort{snapshot: offered}
	}
	if whole := h.wholeFetch(); h.find(offered) != nil || (whole != nil && checkpoint.Same(whole.Snapshot, offered)) {
		l.arrivedAt = cmp.Or(l.arrivedAt, now)
	}
	if stuck && (l.arrivedAt.IsZero() || now.Sub(l.arrivedAt) > member.StuckAfter) {
		return h.advice
	}
	advice := proto.CloneOf(h.advice)
	advice.Sources = slices.DeleteFunc(advice.Sources, isUnvouched)
	return advice
}

// mayKeep reports whether a snapshot that has arrived is to be sealed. A copy of a last resort counts as a second vote for it.
func mayKeep(whole *Snapshot, advice *pb.Advice) bool {
	return checkpoint.IsVouched(whole.Snapshot) ||
		slices.ContainsFunc(advice.Sources, func(s *pb.Source) bool { return checkpoint.Same(s.Snapshot, whole.Snapshot) })
}
