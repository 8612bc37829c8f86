package history_test

import (
	"errors"
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
)

// chain returns receipts by step, with one letter for each result. A dash is an aborted step.
func chain(results string) []*pb.Receipt {
	receipts := []*pb.Receipt{{}}
	for i, result := range []byte(results) {
		receipt := &pb.Receipt{Step: uint64(i + 1)}
		if result != '-' {
			receipt.Digest = []byte{result}
		}
		receipt.History = history.Extend(receipts[i].History, receipt)
		receipts = append(receipts, receipt)
	}
	return receipts
}

func TestAMarkStandsOnlyIfAllThatLedToItDoes(t *testing.T) {
	const firstKept = 3
	ledger := chain("abcd-")
	read := func(_ uint32, step uint64) (*pb.Receipt, error) {
		switch {
		case step < firstKept:
			return nil, history.ErrTooOld
		case step >= uint64(len(ledger)):
			return nil, history.ErrLost
		}
		return ledger[step], nil
	}
	for results, want := range map[string]error{
		"": nil, "abc": nil, "abcd-": nil,
		"abcd-f": history.ErrLost, "abx": history.ErrLost,
		"xbcd": history.ErrLost, "abcx-": history.ErrLost, // their last steps agree
		"ab": nil, "ax": history.ErrLost, // only the next receipt is kept
		"a": history.ErrTooOld,
	} {
		if err := history.Trace(history.MarkOf(chain(results)[len(results)]), read); !errors.Is(err, want) {
			t.Errorf("after %q: got %v, want %v", results, err, want)
		}
	}
}

func TestAWitnessNeverForgetsAStagesLatestStep(t *testing.T) {
	var w history.Witness
	w.Note(&pb.Mark{Stage: 1, Step: 900, History: 9})
	for step := range uint64(200) {
		w.Note(&pb.Mark{Stage: uint32(step % 2), Step: step + 1})
	}
	if latest := w.Latest(); len(latest) != 2 || latest[0].Step != 900 || latest[1].Step != 199 {
		t.Errorf("the latest are %v", latest)
	}
	if w.Recall(1, 900).GetHistory() != 9 || w.Recall(1, 198) == nil || w.Recall(0, 198) != nil || w.Recall(0, 1) != nil {
		t.Error("want the latest and the recent marks, and no others")
	}
}
