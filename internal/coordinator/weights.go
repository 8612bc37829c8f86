package coordinator

import (
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

const (
	// A reader of first weights that has stalled for this long no longer keeps its stage's others waiting.
	readerStalledAfter = 3 * time.Second
	// One that began this long ago is joined by a second, as it may be slow on purpose.
	readerAloneFor = 20 * time.Second
)

// readers let one peer of each stage read the organiser's weights. The others then fetch them from it.
// Keys without a seat there take turns among themselves, and keep no seat waiting.
type readers struct {
	mu    sync.Mutex
	turns map[queue]map[identity.ID]*turn
}

type queue struct {
	stage  uint32
	seated bool
}

// A turn is one key's reading, however often it begins. Writing to it shows that it goes on.
type turn struct {
	*readers
	beganAt, activeAt time.Time
}

// begin returns nil if the key must wait.
func (r *readers) begin(id identity.ID, q queue) *turn {
	r.mu.Lock()
	defer r.mu.Unlock()
	others := 0
	for reader, t := range r.turns[q] {
		if time.Since(t.activeAt) < readerStalledAfter {
			others++
			if reader == id || others > 1 || time.Since(t.beganAt) < readerAloneFor {
				return nil
			}
		}
	}
	if r.turns[q] == nil {
		r.turns[q] = map[identity.ID]*turn{}
	}
	if r.turns[q][id] == nil {
		r.turns[q][id] = &turn{readers: r, beganAt: time.Now()}
	}
	r.turns[q][id].activeAt = time.Now()
	return r.turns[q][id]
}

// giveBack lets the next peer begin at once.
func (t *turn) giveBack() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.activeAt = time.Time{}
}

func (t *turn) Write(data []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.activeAt = time.Now()
	return len(data), nil
}

// ReadWeights gives a stage's tensors from the organiser's file.
func (c *Coordinator) ReadWeights(request *pb.WeightsRequest, stream pb.Coordinator_ReadWeightsServer) error {
	ctx := stream.Context()
	who, err := c.client(ctx, identity.Peer)
	if err != nil {
		return err
	}
	kept, err := c.ledger.Recipe(ctx)
	stage := recipe.Of(kept, request.Stage)
	if err == nil && stage == nil {
		return status.Error(codes.InvalidArgument, "the stage has no recipe yet: give one first")
	}
	var open uint64
	var seated bool
	if err == nil {
		_, open, err = c.progress(ctx, request.Stage)
	}
	if err == nil {
		seated, err = c.isSeated(ctx, who.ID, request.Stage, open)
	}
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	reading := c.readers.begin(who.ID, queue{request.Stage, seated})
	if reading == nil {
		return status.Error(codes.ResourceExhausted, "another peer of the stage is reading its first weights")
	}
	weights, err := firstweights.Load(c.dir, c.ledger.Settings().Weights, reading)
	if err != nil {
		reading.giveBack()
		c.log.Warn("cannot give a peer the first weights: copy the file of `init --weights` into this coordinator's folder",
			"as", firstweights.FileName, "error", err)
		return status.Error(codes.NotFound, err.Error())
	}
	defer weights.Close()
	if _, err = io.Copy(io.MultiWriter(pieces{stream}, reading), weights.Cut(stage).Encode()); err != nil {
		reading.giveBack()
	}
	return err
}

type pieces struct {
	pb.Coordinator_ReadWeightsServer
}

// Write may be given a whole header, which can be more than a peer takes in one message.
func (p pieces) Write(data []byte) (int, error) {
	const pieceBytes = 32 << 10
	for piece := range slices.Chunk(data, pieceBytes) {
		if err := p.Send(&pb.WeightsPiece{Data: piece}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
