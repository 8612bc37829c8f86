package series

import (
	"bufio"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"
	"math/bits"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/commonweal/swarmweave/internal/pb"
)

// EventsName is one by which TensorBoard knows a file for its own.
const EventsName = "events.out.tfevents.swarmweave"

// The numbers of fields in TensorFlow's Event, Summary and Summary.Value.
const (
	eventTime, eventStep, eventVersion, eventSummary = 1, 2, 3, 5
	summaryValue                                     = 1
	valueTag, valueNumber                            = 1, 2
)

// Events writes an event file. A step whose time is not known has that of the one before, or else of the first that is.
func Events(to io.Writer, c *pb.Chronicle, unit string) error {
	out, atMs := bufio.NewWriter(to), int64(0)
	for _, figures := range c.Steps {
		if atMs = figures.AtMs; atMs != 0 {
			break
		}
	}
	writeRecord(out, withBytes(withTime(atMs), eventVersion, []byte("brain.Event:2")))
	for r := range rows(c) {
		var summary []byte
		for column, figure := range r.figures {
			if !math.IsNaN(figure) {
				value := protowire.AppendTag(withBytes(nil, valueTag, []byte(nameOf(column, unit))), valueNumber, protowire.Fixed32Type)
				summary = withBytes(summary, summaryValue, protowire.AppendFixed32(value, math.Float32bits(float32(figure))))
			}
		}
		if r.atMs != 0 {
			atMs = r.atMs
		}
		event := protowire.AppendVarint(protowire.AppendTag(withTime(atMs), eventStep, protowire.VarintType), r.step)
		writeRecord(out, withBytes(event, eventSummary, summary))
	}
	return out.Flush()
}

func withTime(atMs int64) []byte {
	return protowire.AppendFixed64(protowire.AppendTag(nil, eventTime, protowire.Fixed64Type), math.Float64bits(float64(atMs)/1000))
}

func withBytes(message []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(message, field, protowire.BytesType), value)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// writeRecord frames an event as a TFRecord: its length and then itself, each with a masked checksum.
func writeRecord(out *bufio.Writer, event []byte) {
	const mask = 0xa282ead8
	for _, part := range [][]byte{binary.LittleEndian.AppendUint64(nil, uint64(len(event))), event} {
		sum := bits.RotateLeft32(crc32.Checksum(part, castagnoli), -15) + mask
		_, _ = out.Write(binary.LittleEndian.AppendUint32(part, sum)) // Flush gives the first error
	}
}
