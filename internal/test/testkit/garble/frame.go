package garble

import (
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// Frame changes a few fields of a frame, and mostly mends its checksum. The result is one that a lane could carry.
func (d *Dice) Frame(honest wire.Frame) wire.Frame {
	f := honest
	for range 1 + d.Roll(4) {
		Pick(d,
			func() { f.Kind = f.Kind&^0xf | wire.Kind(d.Roll(16)) },
			func() { f.Plan, f.Step = f.Plan+uint64(d.Roll(2)), d.Uint(f.Step) },
			func() { f.Attempt = uint32(d.Uint(uint64(f.Attempt))) },
			func() { f.Group = uint32(d.Uint(uint64(f.Group))) },
			func() { f.Chunk = uint32(d.Uint(uint64(f.Chunk))) },
			func() { f.Name = d.Uint(f.Name) },
			func() { f.Weight = d.Float() },
			func() { f.Payload = d.Bytes(f.Payload) },
			func() { *Pick(d, &f.From, &f.To, &f.Microbatch) = d.Uint(f.To) },
		)()
	}
	if !d.Rarely(16) {
		f.Checksum = vector.Checksum(f.Payload)
	}
	if f, err := wire.Parse(append(f.AppendHead(nil), f.Payload...)); err == nil {
		return f
	}
	return honest
}
