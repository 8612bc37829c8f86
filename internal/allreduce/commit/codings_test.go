package commit_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

var begun = time.Unix(1e9, 0)

// codedRound has three members at 7 bits, whose one owner is a guest that lacks the parts of the first.
func codedRound() *commit.Round {
	r := commit.New(1, 1, time.Minute, []commit.Seat{{ID: 1}, {ID: 2}, {ID: 3}})
	r.RecodeResult(8)
	for i := range 3 {
		r.Recode(i, allreduce.Uniform(quantize.MaxRate))
		r.HandIn(i, allreduce.Contribution{HandIn: uint64(10 + i), Weight: 1})
	}
	r.Start(begun)
	r.Announce(begun, []allreduce.Slice{{Owner: r.Enlist(4, 0), To: 1}}, nil)
	r.Report(3, commit.Report{LacksParts: vector.Set{1}})
	r.Review(begun, false)
	return r
}

func TestOnlyPartsThatAreStillWantedAreRecoded(t *testing.T) {
	r := codedRound()
	if r.Recode(1, allreduce.Uniform(quantize.Rate(1))) || !r.Recode(0, allreduce.Uniform(quantize.Rate(1))) || r.IsRetrying() {
		t.Error("want the member that is uploading recoded, alone, and within the attempt")
	}
	if !r.RecodeResult(quantize.FourBits) || !r.IsRetrying() {
		t.Error("want another attempt for a coarser result")
	}
}

func TestTheCloseFreezesTheCodings(t *testing.T) {
	r := codedRound()
	r.Report(3, commit.Report{})
	if r.Review(begun, false); !r.IsFixed() || r.Recode(0, allreduce.Uniform(quantize.Rate(1))) || r.RecodeResult(quantize.FourBits) {
		t.Error("want a fixed round that refuses both")
	}
}

func TestAResultOfOtherCodingsIsNotCommitted(t *testing.T) {
	r := codedRound()
	stale := commit.Report{Result: commit.Result{Tag: r.Tag(), Whole: true, OnDisk: true}}
	r.Recode(0, allreduce.Uniform(quantize.MaxRate).Then(0.5, quantize.OneBit))
	for i := range 3 {
		r.Report(i, stale)
	}
	if decision := r.Decide(begun, false); decision.Tag != 0 {
		t.Errorf("got %+v", decision)
	}
}
