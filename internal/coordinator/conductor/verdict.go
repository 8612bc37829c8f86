package conductor

import (
	"cmp"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// This file makes a stage's receipt, and has it stored.

func (s *stage) abort(now time.Time, why string) { s.store(now, s.abortion(now, why)) }

func (s *stage) abortion(now time.Time, why string) *pb.Receipt {
	receipt := s.receipt(now)
	receipt.Aborted, receipt.Members, receipt.Slices = why+s.describeFullDisks(now), nil, nil
	return receipt
}

// store makes a receipt the verdict, unless no step may end just now. A pipeline's waits for its step: see outcome.go.
func (s *stage) store(now time.Time, receipt *pb.Receipt) {
	if (controls.Halts(s.plan) && !s.rollsBack) || s.awaitsPlan() {
		return
	}
	s.settle(now, receipt)
	if !s.isPipelined() {
		s.share(func(all *shared) { all.out.Receipts = append(all.out.Receipts, receipt) })
	}
}

// settle completes a receipt as the verdict. A pipeline's abort may replace a commit.
func (s *stage) settle(now time.Time, receipt *pb.Receipt) {
	receipt.AbortsBefore, receipt.InheritedStep = s.last.Aborts(), new(s.last.LastInherited())
	s.admission().NoteVoters(receipt)
	s.noteSketches(receipt)
	s.noteConducts(receipt)
	receipt.Stateful = s.hasState()
	receipt.StateNamed = s.last.GetStateNamed() || s.has(func(seat *seat) bool { return seat.isMember() && seat.handIn().GetTrains() })
	s.noteGuard(receipt)
	s.noteIntake(receipt)
	receipt.History = history.Extend(s.last.GetHistory(), receipt)
	s.took, s.verdict = s.elapsed(now), receipt
	s.phase = decided
}

func (s *stage) receipt(now time.Time) *pb.Receipt {
	pipeline := s.pipelineAt(s.step)
	receipt := &pb.Receipt{
		Stage: uint32(s.index), Step: s.step, Plan: s.plan.Version, Attempt: s.round.Attempt(), Epoch: s.epoch,
		Values: uint64(s.layout.Values), ResultBits: uint32(cmp.Or(s.round.ResultBits(), s.layout.Bits)), Exact: allreduce.SpanMessage(s.exact()),
		Slices: s.messages(s.slices), FirstSlices: s.firstSlices, CalledOffMs: s.calledOffMs,
		Rollbacks: s.last.GetRollbacks(), Scale: s.last.GetScale(), LearningRateFactor: s.plan.Controls.GetLearningRateFactor(),
		FactorAnnounced: s.plan.Controls.GetLearningRateFactor() != 0,
		Edition:         s.plan.Controls.GetEdition(), Microbatches: pipeline.GetMicrobatches(), MicrobatchesBefore: controls.MicrobatchesBefore(pipeline, s.step),
	}
	if s.started() {
		receipt.ElapsedMs, receipt.ForecastMs = uint32(s.elapsed(now).Milliseconds()), uint32(s.foretold.Milliseconds())
	}
	for _, seat := range s.seats {
		if seat.drop.GetReason() == pb.Drop_REASON_RESTING && seat.finalDrop() == seat.drop {
			continue
		}
		if !seat.isMember() {
			receipt.Dropped = append(receipt.Dropped, seat.finalDrop())
			continue
		}
		holds, onDisk := seat.Confirms()
		member := &pb.Receipt_Member{
			Id: seat.id, Name: seat.name, Group: uint32(seat.group), HandIn: seat.Contribution().HandIn, Weight: seat.Weight(),
			Coding: seat.Coding().Message(), Unconfirmed: !holds, OnDisk: onDisk, Loss: seat.loss, Contributions: seat.makeup(),
			Unasked: seat.hasYetToAsk(),
		}
		receipt.Members = append(receipt.Members, member)
	}
	receipt.Guests = s.namedGuests(receipt)
	return receipt
}
