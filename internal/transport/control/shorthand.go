package control

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A stage's schedules and receipts go to all its peers at once, and mostly repeat the schedule before. A stream
// loses nothing and keeps its order, so both its ends know that one, and it serves as a compressor's dictionary.

const (
	// shorthandHeader says that a caller can read shorthand.
	shorthandHeader = "swarmweave-shorthand"
	// A message goes to all its readers within this time, but for stragglers.
	draftLasts       = 3 * time.Second
	mostMessageBytes = 8 << 20
	dictionaryID     = 1
)

// A Scribe puts orders into shorthand. It does the work for a message once, however many streams carry it.
type Scribe struct {
	// Authority seals the schedules.
	Authority *identity.Authority
	drafts    sync.Map
}

// A draft is a message, in full and against one dictionary.
type draft struct {
	full, short []byte
	hash        uint64
	err         error
}

// Sender wraps the send of the Attend stream whose context is ctx.
func (s *Scribe) Sender(ctx context.Context, send func(*pb.Order) error) func(*pb.Order) error {
	if len(metadata.ValueFromIncomingContext(ctx, shorthandHeader)) == 0 {
		return send
	}
	var last draft
	var lastPace *pb.Pace
	return func(order *pb.Order) error {
		order.SamePace = order.Pace != nil && order.Pace == lastPace
		if order.SamePace {
			order.Pace = nil
		}
		lastPace = cmp.Or(order.Pace, lastPace)
		var receipt draft
		if order.Receipt != nil {
			receipt = s.draft(order.Receipt, last)
			order.Receipt, order.ShortReceipt = nil, receipt.short
		}
		if order.Schedule != nil {
			last = s.draft(order.Schedule, last)
			order.Schedule, order.ShortSchedule = nil, last.short
		}
		if err := cmp.Or(receipt.err, last.err); err != nil {
			return err
		}
		return send(order)
	}
}

func (s *Scribe) draft(message proto.Message, dictionary draft) draft {
	type key struct {
		message    proto.Message
		dictionary uint64
	}
	k := key{message, dictionary.hash}
	write, begun := s.drafts.LoadOrStore(k, sync.OnceValue(func() draft {
		full, err := proto.Marshal(message)
		if err != nil {
			return draft{err: err}
		}
		if _, isSchedule := message.(*pb.Schedule); isSchedule {
			full = sealSchedule(s.Authority, full)
		}
		return newDraft(full, dictionary.full)
	}))
	if !begun {
		time.AfterFunc(draftLasts, func() { s.drafts.Delete(k) })
	}
	return write.(func() draft)()
}

func newDraft(full, dictionary []byte) draft {
	encoding <- struct{}{}
	defer func() { <-encoding }()
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	if err := encoder.ResetWithOptions(nil, zstd.WithEncoderDictRaw(dictionaryID, dictionary)); err != nil {
		return draft{err: err}
	}
	return draft{full: full, short: encoder.EncodeAll(full, nil), hash: xxhash.Sum64(full)}
}

// All stages commit at once, and would each keep an encoder.
var encoding = make(chan struct{}, 8)

// An encoder takes megabytes, and each schedule of a large stage has hundreds of excerpts.
var encoders = sync.Pool{New: func() any {
	const windowBytes = 1 << 20
	encoder, _ := zstd.NewWriter(nil, zstd.WithWindowSize(windowBytes), zstd.WithZeroFrames(true), // only other options could fail
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true))
	return encoder
}}

// A reader is the other end of a Sender.
type reader struct {
	lastSchedule []byte
	lastPace     *pb.Pace
}

// spellOut makes an order what it was before it was sent.
func (r *reader) spellOut(order *pb.Order) error {
	r.lastPace = cmp.Or(order.Pace, r.lastPace)
	if order.SamePace {
		order.Pace, order.SamePace = r.lastPace, false
	}
	if len(order.ShortReceipt) > 0 {
		full, err := r.expand(order.ShortReceipt)
		order.Receipt, order.ShortReceipt = &pb.Receipt{}, nil
		if err := cmp.Or(err, proto.Unmarshal(full, order.Receipt)); err != nil {
			return err
		}
	}
	if len(order.ShortSchedule) > 0 {
		sealed, err := r.expand(order.ShortSchedule)
		encoded, _ := splitSealed(sealed)
		order.Schedule, order.ShortSchedule = &pb.Schedule{}, nil
		if err := cmp.Or(err, proto.Unmarshal(encoded, order.Schedule)); err != nil {
			return err
		}
		r.lastSchedule, order.Schedule.Sealed = sealed, sealed
	}
	return nil
}

func (r *reader) expand(short []byte) ([]byte, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderDictRaw(dictionaryID, r.lastSchedule),
		zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(mostMessageBytes))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return decoder.DecodeAll(short, nil)
}
