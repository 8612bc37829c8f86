package peer

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/ledger/holes"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
)

// A peer that can show a ledger to be old can also make it whole. It keeps every receipt that it is given, before its
// trainer has it, and a copy of the few other records on which steps rest. It offers both to a ledger that is old.

const (
	witnessFolder = "swarmweave-witness"
	// It looks for new records after each receipt or news, but only so often, and without either this seldom.
	copyPause, longestCopyPause = time.Second / 2, time.Minute
	// A coordinator forgets what it has been given, so one that has restarted needs it again.
	offerAgainAfter = 5 * time.Second
	// One message has so much at most, and names so many receipts.
	offerBytes, offerMarks = control.WindowBytes * 3 / 4, 256
	offerPatience          = time.Minute
)

// receiptBytes is the room for receipts. A volunteer's holds some 1,000 steps of a stage of 80.
func (p *Peer) receiptBytes() int64 {
	if p.config.isArchive() {
		return 256 << 20
	}
	return 16 << 20
}

// taken names a receipt.
type taken struct {
	history   uint64
	stage     uint32
	isExcerpt bool
}

// witness takes a receipt, under the peer's lock.
func (p *Peer) witness(receipt *pb.Receipt) {
	const mostTaken = 4096
	d, name := &p.dossier, taken{receipt.History, receipt.Stage, receipt.Whole != nil}
	d.note(receipt.Testimony())
	if receipt.Proof == nil || d.taken[name] {
		return
	}
	if d.taken == nil || len(d.taken) == mostTaken {
		d.taken = map[taken]bool{}
	}
	encoded, _ := proto.Marshal(receipt) // it came encoded
	d.taken[name], d.unfiled = true, append(d.unfiled, encoded)
	ring(d.bell)
	ring(d.copyBell)
}

// lastSteps are those of every stage that a volunteer has been told of, in this life or an earlier one.
func (p *Peer) lastSteps() []*pb.Receipt {
	if p.config.isArchive() || p.lines == nil {
		return nil
	}
	return control.WithLastSteps(p.dossier.lastSteps, p.lines.News().LastSteps)
}

// recallOwed has a restarted keeper go on keeping the results that members who are away may lack.
func (p *Peer) recallOwed() {
	for _, encoded := range p.dossier.store.Receipts() {
		if receipt := (&pb.Receipt{}); proto.Unmarshal(encoded, receipt) == nil {
			p.mu.Lock()
			p.member.Recall(receipt)
			p.mu.Unlock()
		}
	}
}

// keepCopy follows the ledger, or gives back to one that is old.
func (p *Peer) keepCopy(ctx context.Context) {
	var served *control.Asker
	var open, filled []*pb.Hole // the ledger's, and the last for which it has given its receipts
	for kept := p.dossier.store.Inventory(); ctx.Err() == nil; {
		news, client, rest, err := p.lines.News(), p.lines.Client(), longestCopyPause, error(nil)
		switch {
		case news.LedgerIsOld:
			var giving sync.WaitGroup
			for _, client := range p.lines.Clients() {
				giving.Go(func() { _ = p.giveBack(ctx, client, kept) }) // the next offer may do better
			}
			giving.Wait()
			rest = offerAgainAfter
		case news.CopyWanted != served:
			served = news.CopyWanted
			kept, _, err = p.copyRecords(ctx, served.Client, kept, true)
		case client != nil && time.Since(p.lines.LastOrderAt()) < time.Second: // a conductor has then seen this peer's testimonies
			kept, open, err = p.copyRecords(ctx, client, kept, false)
			if isSame := func(a, b *pb.Hole) bool { return proto.Equal(a, b) }; len(open) > 0 && !slices.EqualFunc(open, filled, isSame) {
				if err = p.fillHoles(ctx, client, kept, open); err == nil {
					filled = open
				}
			}
		default:
			rest = 0
		}
		for began := time.Now(); time.Since(began) < copyPause && p.lines.News().CopyWanted == news.CopyWanted && sleep(ctx, copyPause/10); {
		}
		if err == nil { // The dossier tells of a disk that fails.
			select {
			case <-ctx.Done():
			case <-p.dossier.copyBell:
			case <-time.After(rest):
			}
		}
	}
}

// copyRecords returns the inventory that is on the disk afterwards, and the ledger's holes. It replaces one only once it has all of the next.
// If it has been asked to, it shows its testimonies, and says when it is done.
func (p *Peer) copyRecords(ctx context.Context, client pb.CoordinatorClient, kept *pb.SealedInventory, isAsked bool) (*pb.SealedInventory, []*pb.Hole, error) {
	ctx, cancel := context.WithTimeout(ctx, offerPatience)
	defer cancel()
	store, next := p.dossier.store, kept
	request := &pb.CopyRequest{Seal: kept.GetSeal()}
	if isAsked {
		p.mu.Lock()
		request.Testimonies = p.dossier.show()
		p.mu.Unlock()
	}
	for {
		reply, err := client.Copy(ctx, request)
		for _, piece := range reply.GetPieces() {
			err = errors.Join(err, store.PutPiece(piece))
		}
		next = cmp.Or(reply.GetInventory(), next)
		if err != nil || next == kept {
			return kept, reply.GetHoles(), err
		}
		var old, inventory pb.Inventory
		_ = proto.Unmarshal(kept.GetInventory(), &old) // a damaged one is replaced
		if err := proto.Unmarshal(next.Inventory, &inventory); err != nil || inventory.Stamp.Compare(old.Stamp) < 0 {
			return kept, nil, cmp.Or(err, errors.New("that coordinator lags"))
		}
		var pieces [][]byte
		for _, bunch := range inventory.Bunches {
			if !bunch.IsBulky || p.config.isArchive() {
				pieces = append(pieces, bunch.Pieces...)
			}
		}
		if lacking := store.Lacks(pieces); len(lacking) > 0 {
			request = &pb.CopyRequest{Seal: next.Seal, Wanted: lacking[:min(len(lacking), offerMarks)]}
			continue
		}
		if err := store.SetInventory(next, pieces); err != nil {
			return kept, nil, err
		}
		p.mu.Lock()
		p.dossier.stamp = next.Testimony
		p.mu.Unlock()
		if kept, request = next, (&pb.CopyRequest{Seal: next.Seal}); !isAsked {
			return kept, reply.Holes, nil
		}
	}
}

// fillHoles gives a ledger the whole receipts that its recovery has gone on without.
func (p *Peer) fillHoles(ctx context.Context, client pb.CoordinatorClient, kept *pb.SealedInventory, open []*pb.Hole) error {
	ctx, cancel := context.WithTimeout(ctx, offerPatience)
	defer cancel()
	fitting := slices.DeleteFunc(p.dossier.store.Receipts(), func(encoded []byte) bool {
		var r pb.Receipt
		return proto.Unmarshal(encoded, &r) != nil || r.Whole != nil || !holes.Have(open, r.Stage, r.Step)
	})
	for page := range slices.Chunk(fitting, offerMarks) {
		for _, batch := range inBatches(page) {
			if _, err := client.Copy(ctx, &pb.CopyRequest{Seal: kept.GetSeal(), Receipts: batch}); err != nil {
				return err
			}
		}
	}
	return nil
}

// giveBack sends a coordinator whatever it wants of what the peer has kept.
func (p *Peer) giveBack(ctx context.Context, client pb.CoordinatorClient, inventory *pb.SealedInventory) error {
	offer := func(offer *pb.Offer) (*pb.Wanted, error) {
		ctx, cancel := context.WithTimeout(ctx, offerPatience)
		defer cancel()
		return client.GiveBack(ctx, offer)
	}
	p.mu.Lock()
	first, unfiled := &pb.Offer{Testimonies: p.dossier.show(), Inventory: inventory}, slices.Clone(p.dossier.unfiled)
	p.mu.Unlock()
	for _, receipt := range p.lastSteps() {
		encoded, _ := proto.Marshal(receipt) // it came encoded
		unfiled = append(unfiled, encoded)
	}
	wanted, err := offer(first)
	if err != nil || wanted.IsDone {
		return err
	}
	var pieces [][]byte
	for _, digest := range wanted.Pieces {
		pieces = append(pieces, p.dossier.store.Piece(digest))
	}
	for _, batch := range inBatches(pieces) {
		if _, err := offer(&pb.Offer{Pieces: batch}); err != nil {
			return err
		}
	}
	// Each witness takes its own order, so that few send the same.
	pages := slices.Collect(slices.Chunk(append(p.dossier.store.Receipts(), unfiled...), offerMarks))
	rand.Shuffle(len(pages), func(i, j int) { pages[i], pages[j] = pages[j], pages[i] })
	for _, page := range pages {
		if err := offerReceipts(page, offer); err != nil {
			return err
		}
	}
	_, err = offer(&pb.Offer{IsLast: true})
	return err
}

func offerReceipts(page [][]byte, offer func(*pb.Offer) (*pb.Wanted, error)) error {
	var marks []*pb.Mark
	for _, encoded := range page {
		var receipt pb.Receipt
		_ = proto.Unmarshal(encoded, &receipt) // its seal shows any damage
		marks = append(marks, history.MarkOf(&receipt))
	}
	wanted, err := offer(&pb.Offer{Marks: marks})
	if err != nil {
		return err
	}
	var receipts [][]byte
	for i, encoded := range page {
		if slices.Contains(wanted.Marks, uint32(i)) {
			receipts = append(receipts, encoded)
		}
	}
	for _, batch := range inBatches(receipts) {
		if _, err := offer(&pb.Offer{Receipts: batch}); err != nil {
			return err
		}
	}
	return nil
}

// inBatches leaves out what is empty, or too large for a message.
func inBatches(all [][]byte) (batches [][][]byte) {
	usedBytes := offerBytes
	for _, one := range all {
		if len(one) == 0 || len(one) > offerBytes {
			continue
		}
		usedBytes += len(one)
		if usedBytes > offerBytes {
			batches, usedBytes = append(batches, nil), len(one)
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], one)
	}
	return batches
}
