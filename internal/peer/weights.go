package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/storage/quota"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

// readWeights downloads a stage's part of the organiser's weights from any coordinator that has them.
// It reports false if another peer of the stage is doing so, from which they can then be fetched. It notes their sum.
func (c *call) readWeights(stage uint32) (bool, error) {
	var why string
	for _, address := range c.knownCoordinators() {
		switch err := c.readWeightsFrom(address, stage); {
		case err == nil:
			return true, nil
		case errors.Is(err, quota.ErrExceeded):
			c.quit(fmt.Errorf("the run's first weights do not fit in this peer's folder: %w", err))
			return false, failure(trainer.CodeNotSaved, "the first weights do not fit: %v", err)
		case status.Code(err) == codes.ResourceExhausted:
			return false, nil
		case why == "" || status.Code(err) == codes.NotFound:
			why = address + ": " + status.Convert(err).Message()
		}
	}
	return false, failure(trainer.CodeUnavailable, "cannot get the organiser's first weights (%s); check this disk, and that a coordinator "+
		"with a sound %s in its folder runs, and ask again", why, firstweights.FileName)
}

// readWeightsFrom uses a connection of its own, so that no order is queued behind the weights.
func (c *call) readWeightsFrom(address string, stage uint32) error {
	conn, err := control.DialFrom(c.config.Bind, address, c.credentials.DialCoordinator())
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	watchdog := time.AfterFunc(core.LeaderPatience, cancel)
	defer watchdog.Stop()
	stream, err := pb.NewCoordinatorClient(conn).ReadWeights(ctx, &pb.WeightsRequest{Stage: stage})
	if err != nil {
		return err
	}
	var arrived vector.Summer
	err = atomicfile.Write(c.held.weightsPath, io.TeeReader(&download{stream: stream, watchdog: watchdog, rate: c.config.DownLimit, room: c.results.Quota}, &arrived))
	c.sum = arrived.Sum()
	return err
}

// A download reads a stream's pieces, no faster than its rate unless that is 0, and only while there is room.
type download struct {
	stream   pb.Coordinator_ReadWeightsClient
	watchdog *time.Timer
	rate     float32
	room     *quota.Quota
	unread   []byte
}

func (d *download) Read(b []byte) (int, error) {
	if len(d.unread) == 0 {
		piece, err := d.stream.Recv()
		if err == nil {
			err = d.room.Admit(int64(len(piece.Data)))
		}
		if err != nil {
			return 0, err
		}
		d.watchdog.Reset(core.LeaderPatience)
		d.unread = piece.Data
		if d.rate > 0 {
			time.Sleep(time.Duration(float32(len(d.unread)) / d.rate * float32(time.Second)))
		}
	}
	n := copy(b, d.unread)
	d.unread = d.unread[n:]
	return n, nil
}
