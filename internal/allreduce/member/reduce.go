package member

import (
	"bytes"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// An owner computes each chunk twice, from parts that it reads anew. All members get the same bytes from it, so none of them could
// notice a bit that has flipped in its memory. A chunk that comes out otherwise goes nowhere, and the conflict retries the attempt.

// work takes tasks until one makes progress.
func (s *step) work() bool {
	for len(s.tasks) > 0 {
		t := s.tasks[0]
		s.tasks = s.tasks[1:]
		if !s.duty[t.group].Has(t.chunk) || s.finished().Has(t.chunk) {
			continue
		}
		reduced := !s.means[t.group].chunks.Has(t.chunk) && s.isReady(t.group, t.chunk) && s.reduce(t.group, t.chunk)
		if combined := s.combine(t.chunk); reduced || combined {
			return true
		}
	}
	return false
}

// isReady reports whether every member's part of a chunk is here, and no more are to come.
func (s *step) isReady(group, chunk int) bool {
	for _, seat := range s.Members[group] {
		if !s.parts[seat].has(chunk) && (seat != s.me || s.input == nil) {
			return false
		}
	}
	return !s.AwaitsMore
}

// reduce makes one chunk of a group's mean.
func (s *step) reduce(group, chunk int) (ok bool) {
	tag, total := allreduce.NewTag(s.Plan, s.Step, s.Attempt), 0.0
	for _, seat := range s.Members[group] {
		tag.Member(s.Seats[seat].Id, s.parts[seat].Contribution)
		total += s.parts[seat].Weight
	}
	s.scratch, ok = s.meanOfParts(s.scratch, group, chunk, func(seat int) {
		if s.boundsNorms() {
			s.parts[seat].squares.note(chunk, s.mean.LastSquares())
		}
		s.measurePart(seat)
	})
	if !ok {
		return false
	}
	if s.again, ok = s.meanOfParts(s.again, group, chunk, func(int) {}); !ok {
		return false
	}
	if !s.keepMean(group, chunk, allreduce.Contribution{HandIn: tag.Sum(), Weight: total}, s.scratch) {
		return false
	}
	if !bytes.Equal(s.scratch, s.again) { // only now, as its checksum guards it from here on
		s.means[group].chunks.Remove(chunk)
		s.conflict = true
		return false
	}
	if !s.boundsNorms() && !s.mean.IsFinite() {
		s.measureParts(group, chunk)
	}
	s.offerToCoOwners(task{group, chunk})
	s.sampleParts(group, chunk)
	return true
}

// meanOfParts adds the members' parts in their order, and codes their mean in room. It is empty if none has weight.
func (s *step) meanOfParts(room []byte, group, chunk int, added func(seat int)) ([]byte, bool) {
	s.mean.Reset(s.Layout.Start(chunk), s.Layout.Length(chunk))
	hasWeight := false
	room = slices.Grow(room[:0], s.Layout.Length(chunk)*vector.ValueBytes)
	for _, seat := range s.Members[group] {
		if s.parts[seat].Weight == 0 {
			continue
		}
		part, ok := s.part(seat, chunk, room)
		if !ok || !s.mean.Add(s.PartCoder(seat, chunk), part, s.parts[seat].Weight) {
			return room, false
		}
		added(seat)
		hasWeight = true
	}
	if !hasWeight {
		return room, true
	}
	return s.mean.Append(room, s.MeanCoder(group)), true
}

// part needs room for this peer's own.
func (s *step) part(seat, chunk int, room []byte) ([]byte, bool) {
	if seat == s.me {
		return s.ownPart(chunk, room[:0])
	}
	part, ok := s.store.Get(Key{seat, chunk})
	if !ok {
		s.parts[seat].chunks.Remove(chunk)
		s.tell(seat, wire.Lost)
	}
	return part, ok
}

func meanKey(group, chunk int) Key { return Key{-1 - group, chunk} }

func (s *step) keepMean(group, chunk int, named allreduce.Contribution, data []byte) bool {
	held := &s.means[group]
	if !held.Known() {
		held.Contribution = named
	}
	if held.Contribution != named {
		s.conflict = true
		return false
	}
	if held.chunks.Has(chunk) || !s.put(meanKey(group, chunk), data, vector.Checksum(data)) {
		return false
	}
	held.chunks.Add(chunk)
	return true
}

// groupMean reads a chunk of a group's mean. If the part store has lost it, it is made or sent again.
func (s *step) groupMean(group, chunk int) ([]byte, bool) {
	mean, ok := s.store.Get(meanKey(group, chunk))
	if ok {
		return mean, true
	}
	s.means[group].chunks.Remove(chunk)
	if owner := s.Owner(group, chunk); owner == s.me {
		s.lostTasks = append(s.lostTasks, task{group, chunk})
	} else if owner >= 0 {
		s.tell(owner, wire.Lost)
	}
	return nil, false
}

// combine finishes a chunk once every group's mean is here. The owners in all groups get the same bits.
func (s *step) combine(chunk int) bool {
	tag := allreduce.NewTag(s.Plan, s.Step, s.Attempt)
	var weighty []int
	for group, held := range s.means {
		if !s.HasMembers(group) {
			continue
		}
		if !held.chunks.Has(chunk) {
			return false
		}
		tag.Group(held.HandIn)
		if held.Weight > 0 {
			weighty = append(weighty, group)
		}
	}
	if len(weighty) == 0 {
		return false // there is no average; the conductor will say so
	}
	var ok bool
	if s.scratch, ok = s.meanOfGroups(s.scratch[:0], weighty, chunk); !ok {
		return false
	}
	s.again, ok = s.meanOfGroups(s.again[:0], weighty, chunk)
	return ok && s.finish(chunk, tag.Sum(), s.scratch, s.again)
}

// meanOfGroups appends a chunk of the result to room.
func (s *step) meanOfGroups(room []byte, weighty []int, chunk int) ([]byte, bool) {
	s.mean.Reset(s.Layout.Start(chunk), s.Layout.Length(chunk))
	for _, group := range weighty {
		mean, ok := s.groupMean(group, chunk)
		if !ok {
			return room, false
		}
		if len(weighty) == 1 && s.MeanCoder(group) == allreduce.ResultCoder(s) {
			return append(room, mean...), true
		}
		if !s.mean.Add(s.MeanCoder(group), mean, s.means[group].Weight) {
			return room, false
		}
	}
	return s.mean.Append(room, allreduce.ResultCoder(s)), true
}

// finish adds a chunk to the result, and passes it on if this peer owns it. One that was made here comes with its second computation.
func (s *step) finish(chunk int, tag uint64, data, again []byte) bool {
	if s.result == nil {
		result, err := newResult(s.member.storage, s.Layout, s.Step, allreduce.CodedTag(tag, s.CodingsTag()))
		if s.failed(err) {
			s.dropDrafts(anyDraft) // they may be in its way
			return false
		}
		if s.result, result.membership = result, tag; s.isQuantized() && !s.Layout.IsPlain() && s.IsMember(s.me) && !s.member.cache.decodesLate {
			result.beginDecoding(s.member.storage, allreduce.ResultCoder(s))
		}
	}
	if s.result.membership != tag {
		s.conflict = true
		return false
	}
	if s.result.have.Has(chunk) || s.failed(s.result.add(chunk, data)) {
		return false
	}
	if again != nil && !bytes.Equal(data, again) { // only now, as the fingerprint guards it from here on
		s.result.Forget(chunk)
		s.conflict = true
		return false
	}
	delete(s.resultSquares, chunk) // it may have been here before, with other bytes
	if s.measuresResult() || !allreduce.ResultCoder(s).IsFinite(data) {
		s.measureResult(chunk, data)
	}
	s.sampleResult(chunk, data)
	s.conflict = s.conflict || !s.bearsOut(chunk)
	for group, duty := range s.duty {
		if duty.Has(chunk) {
			s.member.stirred = true
			s.offerToGroup(task{group, chunk})
			if !s.means[group].chunks.Has(chunk) {
				s.offerToCoOwners(task{group, chunk})
			}
		}
	}
	return true
}

// bearsOut has a step's only member make a chunk of the result once more, from its trainer's file, and hash it anew.
// No other machine may be there to notice a bit that has flipped on the way.
func (s *step) bearsOut(chunk int) bool {
	if !s.IsAlone(s.me) || s.input == nil || s.input.Weight == 0 {
		return true
	}
	part, ok := s.ownPart(chunk, s.scratch[:0])
	if s.mean.Reset(s.Layout.Start(chunk), s.Layout.Length(chunk)); !ok || !s.mean.Add(s.PartCoder(s.me, chunk), part, s.input.Weight) {
		return true // the input has changed, for which it is dropped
	}
	s.scratch = s.mean.Append(s.scratch[:0], allreduce.ResultCoder(s))
	return s.result.fingerprint.Has(chunk, s.scratch) && (!s.result.whole() || s.result.fingerprint.Digest() == s.result.digest)
}
