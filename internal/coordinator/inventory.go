package coordinator

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// An inventory is the last that this coordinator has made for the witnesses. All who wait share one reading of the ledger.
type inventory struct {
	mu     sync.Mutex
	readAt time.Time // when that began
	copied *records.Copy
	sealed *pb.SealedInventory
	// witnessedAt is the readAt of the last that a witness is known to have stored.
	witnessedAt time.Time
}

// Copy gives a witness the newest inventory, and the pieces that it lacks.
func (c *Coordinator) Copy(ctx context.Context, request *pb.CopyRequest) (*pb.CopyReply, error) {
	if _, err := c.client(ctx, identity.Peer); err != nil {
		return nil, err
	}
	if err := c.answerTo(ctx, c.believe(request.Testimonies)); err != nil {
		return nil, errOldLedger
	}
	if err := c.fillHoles(ctx, request.Receipts); err != nil {
		return nil, err
	}
	reply := &pb.CopyReply{}
	copied, sealed, err := c.takeInventory(ctx)
	if err == nil {
		reply.Holes, err = c.holesIn(ctx, copied.Inventory.Stamp.Lineage)
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if !bytes.Equal(request.Seal, sealed.Seal) {
		reply.Inventory = sealed
	} else if len(request.Wanted) == 0 {
		c.inventory.noteWitnessed(sealed)
	}
	sentBytes := 0
	for _, digest := range request.Wanted {
		if len(digest) == sha256.Size && sentBytes < control.WindowBytes/4 { // orders share the connection
			if piece := copied.Pieces[[sha256.Size]byte(digest)]; piece != nil {
				reply.Pieces, sentBytes = append(reply.Pieces, piece), sentBytes+len(piece)
			}
		}
	}
	return reply, nil
}

func (v *inventory) noteWitnessed(sealed *pb.SealedInventory) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if bytes.Equal(v.sealed.Seal, sealed.Seal) {
		v.witnessedAt = v.readAt
	}
}

func (v *inventory) isWitnessedSince(then time.Time) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.witnessedAt.After(then)
}

func (c *Coordinator) takeInventory(ctx context.Context) (*records.Copy, *pb.SealedInventory, error) {
	v, askedAt := &c.inventory, time.Now()
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.readAt.After(askedAt) {
		return v.copied, v.sealed, nil
	}
	time.Sleep(time.Until(v.readAt.Add(surveyEvery))) // so that a crowd costs few readings
	began := time.Now()
	copied, err := c.ledger.Copy(ctx, v.copied)
	if err != nil {
		return nil, nil, err
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(copied.Inventory)
	if err != nil {
		return nil, nil, err
	}
	c.credence.stamp.Store(c.testify(copied.Testimony))
	v.readAt, v.copied = began, copied
	v.sealed = &pb.SealedInventory{Inventory: encoded, Seal: c.sealOfInventory(encoded), Testimony: copied.Testimony}
	return v.copied, v.sealed, nil
}

func (c *Coordinator) sealOfInventory(encoded []byte) []byte {
	return c.authority.Seal(slices.Concat([]byte("\x00inventory"), encoded))
}
