package coordinator

import (
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A reader of first weights that has stalled for this long no longer keeps its stage's others waiting.
const readerStalledAfter = 3 * time.Second

// readers let one peer of each stage at a time read the organiser's weights. The others then fetch them from it.
type readers struct {
	mu       sync.Mutex
	activeAt map[uint32]time.Time // by stage
}

// A turn is one peer's reading. Writing to it shows that it goes on.
type turn struct {
	*readers
	stage uint32
}

func (t turn) begin() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.activeAt[t.stage]) < readerStalledAfter {
		return false
	}
	t.activeAt[t.stage] = time.Now()
	return true
}

// giveBack lets the next peer begin at once.
func (t turn) giveBack() {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.activeAt, t.stage)
}

func (t turn) Write(data []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.activeAt[t.stage] = time.Now()
	return len(data), nil
}

// ReadWeights gives a stage's tensors from the organiser's file.
func (c *Coordinator) ReadWeights(request *pb.WeightsRequest, stream pb.Coordinator_ReadWeightsServer) error {
	if _, err := c.client(stream.Context(), identity.Peer); err != nil {
		return err
	}
	kept, err := c.ledger.Recipe(stream.Context())
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	stage, reading := recipe.Of(kept, request.Stage), turn{&c.readers, request.Stage}
	if stage == nil {
		return status.Error(codes.InvalidArgument, "the stage has no recipe yet: give one first")
	}
	if !reading.begin() {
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

func (p pieces) Write(data []byte) (int, error) {
	return len(data), p.Send(&pb.WeightsPiece{Data: data})
}
