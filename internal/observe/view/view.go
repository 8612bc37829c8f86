// Package view turns the ledger's records into what trainers and people are shown.
package view

import (
	"cmp"
	"encoding/hex"
	"strings"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step/message"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

// Receipt is a stored receipt as trainers see it.
func Receipt(r *pb.Receipt) *trainer.Receipt {
	totals := r.Totals()
	receipt := &trainer.Receipt{
		Stage: int(r.Stage), Step: r.Step, Plan: r.Plan, Attempt: int(r.Attempt), Epoch: r.Epoch, Values: r.Values,
		ResultBits: WholeBits(r.ResultBits), ResultRate: rateOf(r.ResultBits), Slices: slicesOf(r, r.Slices), FirstSlices: slicesOf(r, r.FirstSlices),
		Digest: hex.EncodeToString(r.Digest), Aborted: r.Aborted, ElapsedS: float64(r.ElapsedMs) / 1000, ForecastS: float64(r.ForecastMs) / 1000,
		Norm: r.Norm, History: history.Format(r.History), LearningRateFactor: cmp.Or(r.LearningRateFactor, 1), Edition: r.Edition.GetNumber(),
		Microbatches: int(r.Microbatches), MicrobatchesBefore: r.MicrobatchesBefore, Inherited: r.InheritedStep == nil, FactorAnnounced: r.FactorAnnounced,
		Count: int(totals.Members), Weight: totals.Weight, Loss: totals.Loss, Excerpt: r.Whole != nil, LostMicrobatches: int(r.LostMicrobatches),
		Deposited: r.Deposited, Cause: r.Cause, Place: placeOf(r),
	}
	if r.Exact != nil {
		receipt.Exact = &trainer.Span{From: r.Exact.From, To: r.Exact.To}
	}
	for _, repair := range r.Repairs {
		receipt.Repairs = append(receipt.Repairs, trainer.Repair{
			ID: identity.FormatID(repair.Id), Name: repair.Name, Fault: Fault(repair.Fault), Microbatches: int(repair.Cells),
		})
	}
	for _, ms := range r.CalledOffMs {
		receipt.CalledOffS = append(receipt.CalledOffS, float64(ms)/1000)
	}
	for _, g := range r.Guests {
		receipt.Guests = append(receipt.Guests, trainer.Guest{ID: identity.FormatID(g.Id), Name: g.Name})
	}
	for _, m := range r.Members {
		receipt.Members = append(receipt.Members, trainer.Member{
			ID: identity.FormatID(m.Id), Name: m.Name, Group: int(m.Group), HandIn: identity.FormatID(m.HandIn),
			Weight: m.Weight, ClaimedWeight: m.ClaimedWeight, Size: m.Size, Agreement: m.Agreement, Unconfirmed: m.Unconfirmed, OnDisk: m.OnDisk,
			Coding: rangesOf(m.Coding), Bits: allreduce.ReadCoding(m.Coding).MeanBits(), Contributions: contributionsOf(m),
		})
	}
	for _, b := range r.Rollbacks {
		receipt.Rollbacks = append(receipt.Rollbacks, trainer.Rollback{ToStep: b.ToStep, AtStep: b.AtStep})
	}
	for _, d := range r.Dropped {
		receipt.Dropped = append(receipt.Dropped, trainer.Drop{ID: identity.FormatID(d.Id), Name: d.Name, Reason: Reason(d.Reason), Detail: d.Detail, Reserve: d.Reserve, OnDisk: d.OnDisk})
	}
	for _, s := range r.Guard.GetSuspensions() {
		if s.Step == r.Step {
			receipt.Suspended = append(receipt.Suspended, trainer.Drop{ID: identity.FormatID(s.Id), Name: s.Name, Reason: Offence(s.Offence), Detail: guard.Explain(s)})
		}
	}
	return receipt
}

// Offence is the word for what is held against a peer.
func Offence(offence pb.Offence) string {
	return strings.ToLower(strings.TrimPrefix(offence.String(), "OFFENCE_"))
}

// Fault is the word for why others have taken a peer's microbatches over.
func Fault(fault pb.Fault) string {
	return strings.ToLower(strings.TrimPrefix(fault.String(), "FAULT_"))
}

// Reason is the word for why a peer was dropped.
func Reason(reason pb.Drop_Reason) string {
	return strings.ToLower(strings.TrimPrefix(reason.String(), "REASON_"))
}

func contributionsOf(m *pb.Receipt_Member) (contributions []trainer.Contribution) {
	for _, c := range m.Contributions {
		contributions = append(contributions, trainer.Contribution{Serial: c.Serial, Weight: c.Weight, Microbatches: message.CountCells(c.Cells)})
	}
	return contributions
}

func rangesOf(stored []*pb.Range) (ranges []trainer.Range) {
	for _, r := range stored {
		ranges = append(ranges, trainer.Range{FromTurn: r.GetFromTurn(), Bits: WholeBits(r.GetBits()), Rate: rateOf(r.GetBits())})
	}
	return ranges
}

// slicesOf counts in values, where the ledger counts in chunks.
func slicesOf(r *pb.Receipt, stored []*pb.Slice) []trainer.Slice {
	layout := allreduce.LayoutOf(r, vector.ChunkValues)
	slices := make([]trainer.Slice, len(stored))
	for i, s := range stored {
		slices[i] = trainer.Slice{
			Group: int(s.Group), Owner: identity.FormatID(s.Owner),
			From: uint64(layout.Start(int(s.From))), To: uint64(layout.Start(int(s.To))),
		}
	}
	return slices
}

// Plan is a stored plan as trainers see it.
func Plan(p *pb.Plan) trainer.Plan {
	plan := trainer.Plan{Version: p.Version, FirstStep: p.FirstStep, Stages: make([][][]string, len(p.Stages))}
	for i, stage := range p.Stages {
		for _, group := range stage.Groups {
			ids := make([]string, len(group.Peers))
			for j, id := range group.Peers {
				ids[j] = identity.FormatID(id)
			}
			plan.Stages[i] = append(plan.Stages[i], ids)
		}
	}
	for _, id := range p.Idled {
		plan.Idled = append(plan.Idled, identity.FormatID(id))
	}
	plan.StageFirstSteps = p.StageFirstSteps
	return plan
}
