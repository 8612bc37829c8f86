package coordinator

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/ledger/wayback"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// returns are what witnesses have given back to a ledger that is old. They are put by until the organiser says that no
// newer folder is left. Only what a coordinator has sealed gets in, so the run's own past bounds them.
type returns struct {
	mu sync.Mutex
	gathered
}

type gathered struct {
	// copies share their pieces.
	copies []*records.Copy
	pieces map[[sha256.Size]byte][]byte
	// A receipt has a place for each history, so that a fork shows.
	receipts    map[place]spooled
	spool       *spool
	testimonies map[string]*pb.Testimony // by seal
	done        map[identity.ID]bool
	grewAt      time.Time
}

type place struct {
	stage         uint32
	step, history uint64
}

func (r *returns) forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spool.close()
	r.gathered = gathered{}
}

// GiveBack takes a witness's offer, and says what is wanted of it.
func (c *Coordinator) GiveBack(ctx context.Context, offer *pb.Offer) (*pb.Wanted, error) {
	who, err := c.caller(ctx, identity.Peer)
	if err != nil {
		return nil, err
	} else if !c.ledgerIsOld() {
		return nil, status.Error(codes.Unavailable, "this ledger is not known to lack anything")
	}
	var lacking []uint32
	for i, mark := range offer.Marks {
		switch stored, err := c.ledger.ReceiptAtHand(ctx, mark.Stage, mark.Step); {
		case errors.Is(err, records.ErrUnknown):
			return nil, status.Error(codes.Unavailable, err.Error())
		case stored.GetHistory() != mark.History:
			lacking = append(lacking, uint32(i))
		}
	}
	receipts := c.believeReceipts(offer.Receipts)

	r := &c.returns
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.done == nil {
		r.gathered = gathered{nil, map[[sha256.Size]byte][]byte{}, map[place]spooled{}, &spool{dir: c.dir}, map[string]*pb.Testimony{}, map[identity.ID]bool{}, time.Now()}
	}
	wanted := &pb.Wanted{IsDone: r.done[who.ID], Marks: slices.DeleteFunc(lacking, func(i uint32) bool {
		had, has := r.receipts[place{offer.Marks[i].Stage, offer.Marks[i].Step, offer.Marks[i].History}]
		return has && (!had.isExcerpt || who.Name != identity.ArchiveName) // an archive has more than an excerpt
	})}
	for _, t := range c.believe(offer.Testimonies) {
		if r.testimonies[string(t.Seal)] == nil {
			r.testimonies[string(t.Seal)], r.grewAt = t, time.Now()
		}
	}
	if sealed := offer.Inventory; sealed != nil && hmac.Equal(sealed.Seal, c.sealOfInventory(sealed.Inventory)) {
		wanted.Pieces = r.takeInventory(sealed)
	}
	r.takePieces(offer.Pieces)
	for _, receipt := range receipts {
		at := place{receipt.Stage, receipt.Step, receipt.History}
		if had, has := r.receipts[at]; !has || had.isExcerpt && receipt.Whole == nil {
			kept, err := r.spool.put(receipt)
			if err != nil {
				c.refusals.Do(func() {
					c.log.Error("cannot put by what the witnesses give back: free some room in --dir", "error", err)
				})
				return nil, status.Error(codes.Unavailable, err.Error())
			}
			r.receipts[at], r.grewAt = kept, time.Now()
		}
	}
	if offer.IsLast && !r.done[who.ID] {
		r.done[who.ID], r.grewAt = true, time.Now()
	}
	return wanted, nil
}

// believeReceipts returns those that are as a coordinator sealed them.
func (c *Coordinator) believeReceipts(given [][]byte) (sealed []*pb.Receipt) {
	for _, encoded := range given {
		receipt := &pb.Receipt{}
		if proto.Unmarshal(encoded, receipt) != nil || receipt.Proof == nil {
			continue
		}
		seal := receipt.Proof.Seal
		receipt.Proof.Seal = nil
		if hmac.Equal(seal, c.sealOfReceipt(receipt)) {
			sealed = append(sealed, receipt)
		}
	}
	return sealed
}

// takeInventory returns the digests of the pieces that it lacks.
func (g *gathered) takeInventory(sealed *pb.SealedInventory) [][]byte {
	given := &records.Copy{Inventory: &pb.Inventory{}, Pieces: g.pieces}
	_ = proto.Unmarshal(sealed.Inventory, given.Inventory) // a coordinator has encoded it
	if !slices.ContainsFunc(g.copies, func(had *records.Copy) bool { return proto.Equal(had.Inventory, given.Inventory) }) {
		g.copies, g.grewAt = append(g.copies, given), time.Now()
	}
	lacking, _ := given.Lacks()
	for _, digest := range lacking {
		g.pieces[[sha256.Size]byte(digest)] = nil // it is wanted
	}
	return lacking
}

func (g *gathered) takePieces(pieces [][]byte) {
	for _, piece := range pieces {
		digest := sha256.Sum256(piece)
		if had, isWanted := g.pieces[digest]; isWanted && had == nil {
			g.pieces[digest], g.grewAt = piece, time.Now()
		}
	}
}

// evidence also returns the witnesses that have given all that they have, and when the last news came.
func (r *returns) evidence() (evidence records.Evidence, heard []identity.ID, grewAt time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	pieces := maps.Clone(r.pieces)
	for _, given := range r.copies {
		evidence.Copies = append(evidence.Copies, &records.Copy{Inventory: given.Inventory, Pieces: pieces})
	}
	for at, kept := range r.receipts {
		evidence.Receipts = append(evidence.Receipts, wayback.Given{Stage: at.stage, Step: at.step, History: at.history, Epoch: kept.epoch, Read: kept.read})
	}
	evidence.Testimonies = slices.Collect(maps.Values(r.testimonies))
	return evidence, slices.Collect(maps.Keys(r.done)), r.grewAt
}

// progress says when the last news came, and whether all these peers, and any, have given what they have.
func (r *returns) progress(connected []identity.ID) (grewAt time.Time, haveAll bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.grewAt, len(connected) > 0 && !slices.ContainsFunc(connected, func(id identity.ID) bool { return !r.done[id] })
}

func (r *returns) hasGrownSince(then time.Time) bool {
	grewAt, _ := r.progress(nil)
	return grewAt.After(then)
}
