package member

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// One member more or less changes few of a quantized result's codes. So the results of earlier attempts are kept as
// drafts, and a chunk that both ends have in one of them travels as a correction. Its receiver ends up with just the
// bytes that it would have been sent, and checks them in the same way.
//
// A peer that was taken for dead may also be back a moment later. The round then has the members that it had before, and
// goes on with their draft, quantized or not.

const (
	// The last attempt's result is the nearest, but one before it may have come much further.
	mostDrafts = 2
	// Such a peer is back within this time, or not at all.
	plainDraftLasts = 6 * time.Second
)

// A draft is the result of an attempt that was given up. Its tag fixes its bytes.
type draft struct {
	*Result
	squares     squares
	sample      sample
	attempt     uint32
	endedAt     time.Time
	void        bool       // the round has asked for the same average anew
	cached      bool       // it was whole, so the cache has the say over its file
	usable      vector.Set // its chunks, but for those to which a correction has not fitted
	corrections vector.Set // to the open attempt's result, in the part store
}

// number stands for the tag in a frame.
func (d *draft) number() uint32 { return uint32(d.tag) & math.MaxInt32 }

// keepDraft takes the result of the attempt that has just ended.
func (s *step) keepDraft(last *draft) {
	if r := last.Result; r != nil {
		last.cached = r.whole()
		if last.cached {
			s.member.cache.retire(r, false)
		}
		r.dropDecoding()
		if !r.layout.IsPlain() {
			last.usable = slices.Clone(r.have)
		}
		s.drafts = slices.Insert(s.drafts, 0, last)
	}
	s.dropDrafts(func(d *draft) bool { return d.layout != s.Layout })
	if len(s.drafts) > mostDrafts {
		least := slices.MaxFunc(s.drafts, func(a, b *draft) int { return cmp.Compare(a.missing, b.missing) })
		s.dropDrafts(func(d *draft) bool { return d == least })
	}
	for _, d := range s.drafts {
		d.corrections = nil
	}
}

// resume goes on with a draft that sums the very hand-ins that the schedule names, in the same codings. But an attempt
// that follows straight on one with the same members is there to void its result.
func (s *step) resume() bool {
	if s.Excerpt != nil || slices.ContainsFunc(s.Seats, allreduce.IsDistrusted) { // such a peer may have reduced it
		return false
	}
	for i, d := range s.drafts {
		removed := d.cached && !slices.Contains(s.member.cache.results, d.Result) // as a guest's are
		if removed || d.tag != allreduce.CodedTag(s.MembershipTag(d.attempt), s.CodingsTag()) {
			continue
		}
		d.void = d.void || s.Attempt <= d.attempt+1
		if !d.void {
			s.result, s.resultSquares, s.drafts = d.Result, d.squares, slices.Delete(s.drafts, i, i+1)
			s.result.membership, s.sample = s.MembershipTag(s.Attempt), d.sample
			s.member.cache.results = slices.DeleteFunc(s.member.cache.results, func(r *Result) bool { return r == s.result })
			return true
		}
	}
	return false
}

func (s *step) dropDrafts(doomed func(*draft) bool) {
	s.drafts = slices.DeleteFunc(s.drafts, func(d *draft) bool {
		if !doomed(d) {
			return false
		}
		if !d.cached {
			d.discard()
		}
		return true
	})
}

func anyDraft(*draft) bool { return true }

// appendDrafts lists the chunks of each that could still be of use, for a Have.
func (s *step) appendDrafts(b []byte) []byte {
	for _, d := range s.drafts {
		useful := slices.Clone(d.usable)
		useful.RemoveAll(s.finished())
		b = useful.Append(binary.LittleEndian.AppendUint64(b, d.tag))
	}
	return b
}

// parseDrafts returns the chunks of a neighbour's drafts, by tag.
func parseDrafts(b []byte) map[uint64]vector.Set {
	drafts := map[uint64]vector.Set{}
	for ok := true; ok && len(b) > 8 && len(drafts) < mostDrafts; {
		tag := binary.LittleEndian.Uint64(b)
		drafts[tag], b, ok = vector.ParseSet(b[8:])
	}
	return drafts
}

// shorten turns a Result into a Correction, if its receiver has a draft for that and it is smaller.
func (s *step) shorten(stream *stream, f *wire.Frame) {
	chunk := int(f.Chunk)
	i := slices.IndexFunc(s.drafts, func(d *draft) bool { return d.usable.Has(chunk) && stream.drafts[d.tag].Has(chunk) })
	if i < 0 {
		return
	}
	// Every member of the group wants the same one, but each at its own pace.
	d, key := s.drafts[i], Key{math.MinInt32 + i, chunk}
	correction, ok := s.store.Get(key)
	if !ok || !d.corrections.Has(chunk) {
		old, sound := d.chunk(chunk, nil)
		if !sound {
			return
		}
		correction = allreduce.ResultCoder(s).AppendCorrection(nil, old, f.Payload, s.Layout.Start(chunk), s.Layout.Length(chunk))
		if s.store.Put(key, correction, vector.Checksum(correction)) == nil {
			d.corrections.Add(chunk)
		}
	}
	if len(correction) < len(f.Payload) {
		f.Kind, f.Group, f.Payload = wire.Correction, d.number(), append(f.Payload[:0], correction...)
	}
}

// correct turns a Correction into the Result that it stands for. If it cannot, the frame fails its checksum, and the
// chunk is asked for again without that draft.
func (s *step) correct(f *wire.Frame) {
	for _, d := range s.drafts {
		chunk := int(f.Chunk)
		if d.number() != f.Group || !d.usable.Has(chunk) {
			continue
		}
		data, sound := d.chunk(chunk, nil)
		if sound && allreduce.ResultCoder(s).Correct(data, f.Payload, d.layout.Start(chunk), d.layout.Length(chunk)) && vector.Checksum(data) == f.Checksum {
			f.Payload = data
		} else {
			d.usable.Remove(chunk)
		}
	}
	f.Kind, f.Group = wire.Result, 0
}
