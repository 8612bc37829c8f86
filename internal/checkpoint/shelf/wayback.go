package shelf

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A wayBack is this disk's answer to a rewind, which gives nothing up until some disk has pinned and read what replaces it.
type wayBack struct {
	asked            *pb.Way
	isProved, lacks  bool
	reading, wasRead *ReadBack
}

// A ReadBack is for the files of a way back.
type ReadBack struct{ Files []*member.Result }

// EndReadBack takes whether all the files have passed their audits.
func (s *Shelf) EndReadBack(r *ReadBack, passed bool) {
	if s.back.reading != r {
		return
	}
	s.back.reading = nil
	if passed {
		s.back.wasRead = r
	}
}

// wayBackAfter is the step after which a rewind needs the results.
func (s *Shelf) wayBackAfter() uint64 {
	if way := s.advice.GetWayBack(); way.GetFrom().GetStep() < way.GetToStep() {
		return way.From.GetStep()
	}
	return math.MaxUint64
}

// proveWayBack must come before each sweep.
func (s *Shelf) proveWayBack(now time.Time) {
	b := &s.back
	if !proto.Equal(b.asked, s.advice.WayBack) {
		*b = wayBack{asked: s.advice.WayBack}
	}
	if b.asked == nil {
		return
	}
	files, isWhole := s.pinWay(now, b.asked)
	b.isProved, b.lacks = isWhole && b.wasRead != nil && slices.Equal(files, b.wasRead.Files), !isWhole
	if b.lacks {
		b.wasRead = nil
	} else if !b.isProved && b.reading == nil {
		b.reading = &ReadBack{files}
		s.chores.ReadBack = b.reading
	}
}

// pinWay returns a way's files, and whether all are here and synced.
func (s *Shelf) pinWay(now time.Time, way *pb.Way) (files []*member.Result, isWhole bool) {
	if way.From != nil {
		item := s.State(way.From)
		if item == nil {
			return nil, false
		}
		item.wantedAt, files = now, append(files, item.Result())
	}
	step := way.From.GetStep()
	for step < way.ToStep {
		receipt := s.receiptAfter(now, step)
		if receipt == nil || !s.passes(receipt) {
			return nil, false
		}
		step = receipt.Step
		if receipt.Aborted == "" {
			files = append(files, s.Result(receipt))
		}
	}
	return files, step == way.ToStep && !slices.ContainsFunc(files, func(r *member.Result) bool { return !r.OnDisk })
}

func (b *wayBack) report(standing *pb.Standing) {
	if b.isProved {
		standing.ProvedWay = b.asked
	} else if b.lacks {
		standing.LackedWay = b.asked
	}
}
