package member

import (
	"bytes"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// work takes tasks until one makes progress.
func (s *step) work() bool {
	for len(s.tasks) > 0 && !s.delegates {
		t, isDue := s.nextTask()
		if !isDue {
			continue
		}
		b, progressed := &s.blend, false
		if s.planReduction(b, t) {
			s.computeNow(b)
			progressed = s.keepReduced(b)
		}
		if s.planCombination(b, t) {
			s.computeNow(b)
			progressed = (b.ok && s.finish(t.chunk, b.tag, b.made[0], b.made[1], nil)) || progressed
		}
		if progressed {
			return true
		}
	}
	return false
}

func (s *step) nextTask() (t task, isDue bool) {
	queue := &s.reduced
	if len(*queue) == 0 {
		queue = &s.tasks
	}
	t, *queue = (*queue)[0], (*queue)[1:]
	return t, s.duty[t.group].Has(t.chunk) && !s.finished().Has(t.chunk)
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

// tagOf names the hand-ins of a group's members, and adds up their weights.
func (s *step) tagOf(group int) (name uint64, total float64) {
	tag := allreduce.NewTag(s.Plan, s.Step, s.Attempt)
	for _, seat := range s.Members[group] {
		tag.Member(s.Seats[seat].Id, s.parts[seat].Contribution)
		total += s.parts[seat].Weight
	}
	return tag.Sum(), total
}

// planReduction reports whether a chunk of a group's mean can be made, and is still to be. That is empty if no member has weight.
func (s *step) planReduction(b *blend, t task) bool {
	if s.means[t.group].chunks.Has(t.chunk) || !s.isReady(t.group, t.chunk) {
		return false
	}
	*b = blend{origin: s.originOf(t.chunk), group: t.group, terms: b.terms[:0], made: b.made, coder: s.MeanCoder(t.group), measures: s.boundsNorms() || s.Guarded}
	b.tag, b.weight = s.tagOf(t.group)
	for _, seat := range s.Members[t.group] {
		if s.parts[seat].Weight == 0 {
			continue
		}
		part := term{key: Key{seat, t.chunk}, coder: s.PartCoder(seat, t.chunk), weight: s.parts[seat].Weight}
		if seat == s.me {
			part.own = s.ownChunk(t.chunk)
		}
		b.terms = append(b.terms, part)
	}
	return true
}

// keepReduced reports whether the chunk was made, and is sound.
func (s *step) keepReduced(b *blend) bool {
	if !b.ok {
		return false
	}
	for _, part := range b.terms {
		if s.boundsNorms() {
			s.parts[part.key.Source].squares.note(b.chunk, part.squares)
		}
		if s.Guarded {
			s.sample.AddSquares(part.key.Source, part.squares)
		}
	}
	if !s.keepMean(b.group, b.chunk, allreduce.Contribution{HandIn: b.tag, Weight: b.weight}, b.made[0]) {
		return false
	}
	if !bytes.Equal(b.made[0], b.made[1]) { // only now, as its checksum guards it from here on
		s.means[b.group].chunks.Remove(b.chunk)
		s.conflict = true
		return false
	}
	if !s.boundsNorms() && !b.isFinite {
		s.measureParts(b.group, b.chunk)
	}
	s.offerToCoOwners(task{b.group, b.chunk})
	s.sampleParts(b.group, b.chunk)
	return true
}

// part needs room for this peer's own.
func (s *step) part(seat, chunk int, room []byte) ([]byte, bool) {
	if seat == s.me {
		return s.ownPart(chunk, room[:0])
	}
	return s.stored(Key{seat, chunk})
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

// planCombination reports whether every group's mean of a chunk is here. The owners in all groups get the same bits from them.
func (s *step) planCombination(b *blend, t task) bool {
	*b = blend{origin: s.originOf(t.chunk), group: t.group, terms: b.terms[:0], made: b.made, coder: allreduce.ResultCoder(s)}
	tag := allreduce.NewTag(s.Plan, s.Step, s.Attempt)
	for group, held := range s.means {
		if !s.HasMembers(group) {
			continue
		}
		if !held.chunks.Has(t.chunk) {
			return false
		}
		tag.Group(held.HandIn)
		if held.Weight > 0 {
			b.terms = append(b.terms, term{key: meanKey(group, t.chunk), coder: s.MeanCoder(group), weight: held.Weight})
		}
	}
	b.tag, b.isCopy = tag.Sum(), len(b.terms) == 1 && b.terms[0].coder == b.coder
	return len(b.terms) > 0 // or there is no average, and the conductor will say so
}

// finish adds a chunk to the result, and passes it on if this peer owns it. One that was made here comes with its second computation,
// and one from a job with its unpacking.
func (s *step) finish(chunk int, tag uint64, data, again []byte, u *unpacking) bool {
	if s.result == nil {
		result, err := newResult(s.member.storage, s.Layout, s.Step, allreduce.CodedTag(tag, s.CodingsTag()))
		if s.failed(err) {
			s.dropDrafts(anyDraft) // they may be in its way
			return false
		}
		s.result, result.membership = result, tag
		if s.decodesEarly() {
			result.beginDecoding(s.member.storage, allreduce.ResultCoder(s))
		}
	}
	if s.result.membership != tag {
		s.conflict = true
		return false
	}
	if s.result.have.Has(chunk) || s.failed(s.result.addUnpacked(chunk, data, u)) {
		return false
	}
	if again != nil && !bytes.Equal(data, again) { // only now, as the fingerprint guards it from here on
		s.result.Forget(chunk)
		s.conflict = true
		return false
	}
	delete(s.resultSquares, chunk) // it may have been here before, with other bytes
	if s.measuresResult() || !allreduce.ResultCoder(s).IsFinite(data, s.Layout.Start(chunk), s.Layout.Length(chunk)) {
		s.measureResult(chunk, data, u)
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
	s.mean.Reset(s.Layout.Start(chunk), s.Layout.Length(chunk))
	if !ok || !s.mean.Add(s.PartCoder(s.me, chunk), part, s.input.Weight) {
		return true // the input has changed, for which it is dropped
	}
	s.scratch = s.mean.Append(s.scratch[:0], allreduce.ResultCoder(s))
	return s.result.fingerprint.Has(chunk, s.scratch) && (!s.result.whole() || s.result.fingerprint.Digest() == s.result.digest)
}
