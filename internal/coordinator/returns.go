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
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// returns are what witnesses have given back to a ledger that is old. They stay in memory until the organiser says that no
// newer folder is left. Only what a coordinator has sealed gets in, so the run's own past bounds them.
type returns struct {
	mu sync.Mutex
	gathered
}

type gathered struct {
	// copies are the newest first, and share their pieces. Any witness may fail to send those, so older ones are kept too.
	copies []*records.Copy
	pieces map[[sha256.Size]byte][]byte
	// A receipt has a place for each history, so that a fork shows.
	receipts    map[place]*pb.Receipt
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
		r.gathered = gathered{nil, map[[sha256.Size]byte][]byte{}, map[place]*pb.Receipt{}, map[string]*pb.Testimony{}, map[identity.ID]bool{}, time.Now()}
	}
	wanted := &pb.Wanted{IsDone: r.done[who.ID], Marks: slices.DeleteFunc(lacking, func(i uint32) bool {
		had := r.receipts[place{offer.Marks[i].Stage, offer.Marks[i].Step, offer.Marks[i].History}]
		return had != nil && (had.Whole == nil || who.Name != identity.ArchiveName) // an archive has more than an excerpt
	})}
	for _, t := range c.believe(offer.Testimonies) {
		r.testimonies[string(t.Seal)] = t
	}
	if sealed := offer.Inventory; sealed != nil && hmac.Equal(sealed.Seal, c.sealOfInventory(sealed.Inventory)) {
		wanted.Pieces = r.takeInventory(sealed)
	}
	r.takePieces(offer.Pieces)
	for _, receipt := range receipts {
		if at := (place{receipt.Stage, receipt.Step, receipt.History}); r.receipts[at] == nil || r.receipts[at].Whole != nil && receipt.Whole == nil {
			r.receipts[at], r.grewAt = receipt, time.Now()
		}
	}
	r.done[who.ID] = r.done[who.ID] || offer.IsLast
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
		slices.SortStableFunc(g.copies, func(a, b *records.Copy) int { return b.Inventory.Stamp.Compare(a.Inventory.Stamp) })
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

// evidence also returns the witnesses that have given all that they have.
func (r *returns) evidence() (evidence records.Evidence, heard []identity.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, given := range r.copies {
		if _, isMoreThanCode := given.Lacks(); !isMoreThanCode {
			evidence.Copy = &records.Copy{Inventory: given.Inventory, Pieces: maps.Clone(r.pieces)}
			break
		}
	}
	evidence.Receipts, evidence.Testimonies = slices.Collect(maps.Values(r.receipts)), slices.Collect(maps.Values(r.testimonies))
	for id, isDone := range r.done {
		if isDone {
			heard = append(heard, id)
		}
	}
	return evidence, heard
}

// isQuiet reports whether nothing new has come for a while, and whether all these peers have given what they have.
func (r *returns) isQuiet(connected []*pb.Volunteer) (isQuiet, haveAll bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.grewAt) > longestRollCall, len(connected) > 0 && !slices.ContainsFunc(connected, func(v *pb.Volunteer) bool { return !r.done[v.Id] })
}
