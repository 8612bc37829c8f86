package member

import (
	"bytes"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// An unpacking is what a job works out of a chunk before that is added to the result.
type unpacking struct {
	ruler
	decodes, measures bool

	decoded decodedChunk
	squares float64
}

func (s *step) planUnpacking(chunk int) unpacking {
	decodes := s.decodesEarly()
	if s.result != nil {
		decodes = s.result.decoding != nil
	}
	return unpacking{ruler: s.rulerOf(chunk, allreduce.ResultCoder(s)), decodes: decodes, measures: s.measuresResult()}
}

func (s *step) decodesEarly() bool {
	return s.isQuantized() && !s.Layout.IsPlain() && s.IsMember(s.me) && !s.member.cache.decodesLate
}

func (u *unpacking) run(j *Job, data []byte) {
	switch {
	case u.decodes:
		plain := append(j.room(u.length*vector.ValueBytes), quantize.BytesOf(u.decode(&j.bench, data))...)
		u.decoded, u.squares = newDecodedChunk(plain, u.first), u.measurePlain(plain)
	case u.measures:
		u.squares = u.measure(&j.bench, data)
	}
}

// So many chunks of the result may wait for a job. Beyond that their receiver does the work, and so slows their senders.
const mostArrivals = 512

// An arrival is one of those. Until its job has ended, it counts as on its way.
type arrival struct {
	origin
	tag       uint64
	data      []byte
	unpacking unpacking
}

func (s *step) receiveResult(chunk int, f wire.Frame) {
	if u := s.planUnpacking(chunk); s.delegates && (u.decodes || u.measures) && len(s.arrivals) < mostArrivals && !s.finished().Has(chunk) {
		s.arrivals = append(s.arrivals, &arrival{s.originOf(chunk), f.Name, bytes.Clone(f.Payload), u})
	} else {
		s.finish(chunk, f.Name, f.Payload, nil, nil)
	}
}

func (s *step) takeArrivals(j *Job) {
	for len(s.arrivals) > 0 && !j.isFull() {
		j.add(s.arrivals[0], 1)
		s.arrivals[0], s.arrivals = nil, s.arrivals[1:]
	}
}

func (a *arrival) run(j *Job) { a.unpacking.run(j, a.data) }

func (a *arrival) end() {
	if a.stands() {
		a.s.finish(a.chunk, a.tag, a.data, nil, &a.unpacking)
	}
}
