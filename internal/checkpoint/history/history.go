// Package history tells the steps that the ledger has from those that it has lost. It is pure.
//
// A restore, a forced start or a lone coordinator's old disk takes the ledger back, and the steps after that are
// decided again, with other results. So each receipt has a hash of all its stage's results so far. Whatever is kept
// by step carries that hash, and one receipt then shows whether all that led to it still stands.
package history

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/commonweal/swarmweave/internal/pb"
)

var (
	// ErrLost means that the ledger has not decided a step, or has decided it or an earlier one otherwise.
	ErrLost = errors.New("it is not of the ledger's history")
	// ErrTooOld means that the receipts which could tell are gone.
	ErrTooOld = errors.New("it is older than the receipts that are kept")
)

// Extend returns a receipt's history, given that of the step before. Step 0 has the history 0.
func Extend(before uint64, receipt *pb.Receipt) uint64 {
	hashed := append(binary.BigEndian.AppendUint64(nil, before), receipt.Digest...)
	if rollback := receipt.Rollback(); rollback != nil { // unlike any other abort, it changes the state
		hashed = binary.BigEndian.AppendUint64(hashed, rollback.ToStep)
	}
	if receipt.Norm != 0 { // a trainer may clip by it
		hashed = binary.BigEndian.AppendUint64(hashed, math.Float64bits(receipt.Norm))
	}
	if factor := receipt.LearningRateFactor; factor != 0 { // the same result then makes another state
		hashed = binary.BigEndian.AppendUint64(hashed, math.Float64bits(factor))
	}
	if edition := receipt.Edition; edition.GetNumber() != 0 { // likewise. After a restore, other code may get its number.
		hashed = append(binary.BigEndian.AppendUint64(hashed, edition.Number), edition.Code...)
	}
	if id := receipt.Edition.GetId(); id != 0 { // and so may another recipe
		hashed = binary.BigEndian.AppendUint64(hashed, id)
	}
	sum := sha256.Sum256(hashed)
	return binary.BigEndian.Uint64(sum[:])
}

// Format is how trainers see a history.
func Format(history uint64) string { return fmt.Sprintf("%016x", history) }

// A Record is a receipt or a snapshot.
type Record interface {
	GetStage() uint32
	GetStep() uint64
	GetHistory() uint64
}

// MarkOf returns where a record belongs.
func MarkOf(r Record) *pb.Mark {
	return &pb.Mark{Stage: r.GetStage(), Step: r.GetStep(), History: r.GetHistory()}
}

// A Reader returns a receipt from the ledger, ErrLost if the step is undecided, or ErrTooOld.
type Reader func(stage uint32, step uint64) (*pb.Receipt, error)

// Trace is nil if a mark is of the ledger's history. Otherwise it is ErrLost, ErrTooOld or the reader's own error.
func Trace(mark *pb.Mark, read Reader) error {
	if mark.Step == 0 {
		return nil
	}
	wanted := mark.History
	receipt, err := read(mark.Stage, mark.Step)
	if errors.Is(err, ErrTooOld) { // a state can be replayed from for as long as the next receipt is kept
		if receipt, err = read(mark.Stage, mark.Step+1); err == nil {
			wanted = Extend(wanted, receipt)
		}
	}
	if err == nil && receipt.History != wanted {
		return ErrLost
	}
	return err
}
