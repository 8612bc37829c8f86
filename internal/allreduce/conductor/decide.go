package conductor

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A retry is given time, so a peer that always disagrees would otherwise keep the round open for ever.
const mostDisagreements = 16

// decide commits the step if it can, and aborts it if it never could.
func (s *stage) decide(now time.Time) {
	if s.retry || s.changed || (!s.started() && !s.isDeserted()) || s.screen(now) || s.awaitsVerdict(now) {
		return
	}
	if s.refuseDiverged(now) {
		return
	}
	members, known, weight := 0, 0, 0.0
	for _, seat := range s.seats {
		if seat.isMember() {
			members++
			if seat.Known() {
				known, weight = known+1, weight+seat.Weight
			}
		}
	}
	switch {
	case members == 0:
		s.abort(now, "every peer was dropped: see each one's reason")
	case known == members && weight == 0:
		s.abort(now, "every weight was 0, so there is nothing to average: at least one trainer must hand in a weight above 0")
	case !s.ownerlessAt.IsZero():
		// An owner may yet come back, but not be admitted after the deadline.
		hopeless := now.Sub(s.startedAt) > s.deadline && !slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.isMember() && seat.aggregates() })
		if hopeless || (now.Sub(latest(s.ownerlessAt, s.startedAt)) > silentAfter && !s.awaitsOwner(now)) {
			s.abort(now, "no peer can aggregate: the stage needs one that others can dial (open its port) and that does not declare 0 Mbit/s")
		}
	case known == members && !s.awaitsSketch() && s.hasQuorum(now):
		s.commit(now, members)
	}
	switch {
	case s.decided || s.retry:
	case now.After(s.giveUpAt()):
		s.abort(now, fmt.Sprintf("the result was not on %d disks within the deadline of %v: check the peers' links and free space", copiesOnDisk, s.deadline))
	case now.After(s.overtimeEndsAt()):
		s.abort(now, fmt.Sprintf("one peer after another missed the deadline of %v: check the network, or set a longer one", s.deadline))
	}
}

// isDeserted reports whether trainers have waited a while for a step that has no member to start it,
// as when every input was refused.
func (s *stage) isDeserted() bool {
	waits := func(seat *seat) bool { return time.Duration(seat.handIn().GetAgeMs())*time.Millisecond > silentAfter }
	return !slices.ContainsFunc(s.seats, (*seat).isMember) && slices.ContainsFunc(s.seats, waits)
}

// tag names the current membership.
func (s *stage) tag() uint64 {
	groups := make([]*allreduce.Tag, s.groups)
	for _, seat := range s.seats {
		if seat.isMember() {
			if groups[seat.group] == nil {
				groups[seat.group] = allreduce.NewTag(s.plan.Version, s.step, s.number)
			}
			groups[seat.group].Member(seat.id, seat.Contribution)
		}
	}
	tag := allreduce.NewTag(s.plan.Version, s.step, s.number)
	for _, group := range groups {
		if group != nil {
			tag.Group(group.Sum())
		}
	}
	return tag.Sum()
}

// commit needs every member that can be heard to hold one and the same result, and enough of them on disk.
func (s *stage) commit(now time.Time, members int) {
	var digest []byte
	tag, waiting := s.tag(), false
	active, disks, holders, onDisk := 0, 0, 0, 0
	for _, seat := range s.seats {
		if !seat.isActive() {
			continue
		}
		active++
		p := seat.progress
		if !p.GetDiskFailed() {
			disks++
		}
		holds := len(p.GetDigest()) == len(vector.Digest{})
		if p.GetConflict() || (p.GetTag() != 0 && p.Tag != tag) || (holds && digest != nil && !bytes.Equal(digest, p.Digest)) {
			s.log.Warn("results disagree; reducing again", "stage", s.index, "step", s.step, "peer", seat.name)
			if s.disagreements++; s.disagreements < mostDisagreements {
				s.retry = true
			} else {
				s.abort(now, fmt.Sprintf("the results disagreed %d times, the last at %s: check the peers' memory and versions", s.disagreements, seat.name))
			}
			return
		}
		switch {
		case holds && p.Tag == tag:
			digest, holders = p.Digest, holders+1
			if p.OnDisk {
				onDisk++
			}
		case !seat.isQuiet(now):
			waiting = true
		}
	}
	if copies := min(copiesOnDisk, members); disks < copies {
		// Neither the gone nor the full can keep a copy. Without them, fewer are needed.
		for _, seat := range s.seats {
			if seat.gone != nil {
				s.dropSeat(now, seat, seat.gone)
			} else if seat.isMember() && seat.progress.GetDiskFailed() {
				s.dropSeat(now, seat, seat.dropped(pb.Drop_REASON_DISK_FULL, "too few peers have room for the result, and it has none: free some space on its disk"))
			}
		}
	} else if !waiting && 2*holders > active && onDisk >= copies && s.isWithinBounds(now) {
		receipt := s.receipt(now)
		receipt.Digest, receipt.Tag, receipt.Scale = digest, tag, s.admission().Scale()
		s.store(receipt)
	}
}

func (s *stage) abort(now time.Time, why string) {
	receipt := s.receipt(now)
	receipt.Aborted, receipt.Members, receipt.Slices, receipt.Scale = why, nil, nil, s.last.GetScale()
	s.store(receipt)
}

func (s *stage) store(receipt *pb.Receipt) {
	if s.proposal != nil && s.step >= s.proposal.FirstStep {
		return // the step may be about to change plans
	}
	receipt.History = history.Extend(s.last.GetHistory(), receipt)
	s.decided = true
	s.share(func(all *shared) { all.out.Receipts = append(all.out.Receipts, receipt) })
}

func (s *stage) receipt(now time.Time) *pb.Receipt {
	receipt := &pb.Receipt{
		Stage: uint32(s.index), Step: s.step, Plan: s.plan.Version, Attempt: s.number, Epoch: s.epoch,
		Values: s.settings.Values, Codec: s.settings.Codec, Slices: s.sliceMessages(), FirstSlices: s.firstSlices,
		Sketch: s.reference(), Rollbacks: s.last.GetRollbacks(),
	}
	if s.started() {
		receipt.ElapsedMs = uint32(now.Sub(s.startedAt).Milliseconds())
	}
	for _, seat := range s.seats {
		if !seat.isMember() {
			receipt.Dropped = append(receipt.Dropped, seat.drop)
			continue
		}
		holds := seat.isActive() && len(seat.progress.GetDigest()) > 0
		receipt.Members = append(receipt.Members, &pb.Receipt_Member{
			Id: seat.id, Name: seat.name, Group: uint32(seat.group), HandIn: seat.HandIn, Weight: seat.Weight,
			Unconfirmed: !holds, OnDisk: holds && seat.progress.OnDisk,
		})
	}
	return receipt
}
