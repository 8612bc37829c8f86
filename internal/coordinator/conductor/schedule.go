package conductor

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/assert"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// announce tells the stage's peers the current schedule.
func (s *stage) announce(now time.Time) {
	assert.That(!s.isDecided(), "a step with a verdict gets no new schedule")
	if s.round.IsRetrying() && s.started() {
		s.beginRetry(now)
	}
	s.round.Announce(now, s.slices, s.mirrors)
	s.changed, s.announcedAt = false, now
	cut := s.messages(s.slices)
	s.schedule = &pb.Schedule{
		Bounds: s.settings.Bounds, Intake: s.progress(), MovedChunks: s.moved(cut), Mirrors: s.messages(s.mirrors),
		Epoch: s.epoch, Plan: s.plan.Version, Stage: uint32(s.index), Step: s.step, HasSiblings: s.settings.Stages > 1,
		Attempt: s.round.Attempt(), Values: uint64(s.layout.Values), Slices: cut, Pipelined: s.isPipelined(), AwaitsMore: s.holdsMeansBack(),
		Edition: s.plan.Controls.GetEdition(), Changing: controls.IsChanging(s.plan.Controls),
		LearningRateFactor: s.plan.Controls.GetLearningRateFactor(), NeedsLoss: s.needsLoss(), Protocol: uint32(controls.Level(s.plan.Controls)),
		Exact:    allreduce.SpanMessage(s.exact()),
		RunState: s.plan.Controls.GetState(), ResultBits: uint32(s.round.ResultBits()), Guarded: s.last.GetGuard() != nil && !s.isGuardOff(),
	}
	s.share(func(all *shared) {
		all.serial++
		s.schedule.Serial, all.out.Schedules = all.serial, append(all.out.Schedules, s.schedule)
	})
	for _, seat := range s.peers {
		seat.progress = nil
		s.schedule.Seats = append(s.schedule.Seats, seat.message())
		if !seat.guest && (seat.onlyAggregates() || seat.isOutFor(pb.Drop_REASON_LEFT, pb.Drop_REASON_SILENT, pb.Drop_REASON_REVOKED)) {
			s.schedule.NotTraining++
		}
	}
	s.excerptSchedule()
}

// beginRetry forgets the last attempt's results.
func (s *stage) beginRetry(now time.Time) {
	s.retriedAt, s.ripeAt, s.oneShortAt, s.disturbedAt = now, time.Time{}, time.Time{}, now
	s.pacer.Retry()
	for _, seat := range s.seats {
		seat.download, seat.syncingAt = download{}, time.Time{}
	}
}

func (s *stage) messages(list []allreduce.Slice) []*pb.Slice {
	return each(list, func(slice allreduce.Slice) *pb.Slice {
		return &pb.Slice{Group: uint32(slice.Group), Owner: s.peers[slice.Owner].id, From: uint32(slice.From), To: uint32(slice.To)}
	})
}

// moved lists the chunks that have changed hands since the attempt's bytes began to move, as a schedule carries them.
func (s *stage) moved(next []*pb.Slice) []byte {
	if !s.started() || s.isInDispute() || (s.schedule != nil && s.schedule.Attempt != s.round.Attempt()) {
		return nil
	}
	chunks, _, _ := vector.ParseSet(s.schedule.GetMovedChunks())
	if s.schedule == nil { // an earlier conductor may have moved any
		chunks.AddRange(0, s.layout.Chunks())
	}
	for _, was := range s.schedule.GetSlices() {
		for _, is := range next {
			if was.Group == is.Group && was.Owner != is.Owner {
				chunks.AddRange(int(max(was.From, is.From)), int(min(was.To, is.To)))
			}
		}
	}
	return chunks.Append(nil)
}
