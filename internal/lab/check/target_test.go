package check_test

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"

	"github.com/zeebo/blake3"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/reference"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

// newCodedRecord has five chunks, in two of the judge's blocks. Their turns are 0, 0.62, 0.24, 0.85 and 0.47.
// The peers send the first half of their turns in 7 bits, and the rest in 2.
func newCodedRecord(t *testing.T, absent map[uint64][]string, changes ...func(*scenario.Scenario)) *record {
	t.Helper()
	const values = 5 * reference.ChunkValues
	r := newRecord(t, absent, append(changes, func(s *scenario.Scenario) { s.Work.VectorMB, s.Work.TargetS, s.Work.Rounds = 4*values/1e6, 10, 1 })...)
	receipt := r.event(history.Reply, "uni-0", 1).Receipt
	receipt.ResultBits, receipt.ResultRate = 4, 4
	codings := reference.Receipt{Step: 1, Values: values, ChunkValues: reference.ChunkValues, ResultBits: reference.RateBase + 64}
	if from := r.Work.ExtraFrom; from > 0 {
		receipt.Exact, codings.Exact = &trainer.Span{From: from, To: values}, reference.Span{From: int(from), To: values}
	}
	for i := range receipt.Members {
		m := &receipt.Members[i]
		m.Coding = []trainer.Range{{Bits: 7, Rate: 7}, {FromTurn: 1 << 31, Bits: 2, Rate: 2}}
		id, _ := strconv.ParseUint(m.ID, 16, 64)
		codings.Members = append(codings.Members, reference.Member{
			ID: id, Group: m.Group, Weight: m.Weight, Coding: []reference.Range{{Bits: reference.RateBase + 112}, {FromTurn: 1 << 31, Bits: reference.RateBase + 32}},
		})
		accepted := *r.event(history.HandIn, m.Name, 1)
		accepted.Kind, accepted.HandIn = history.Accepted, m.HandIn
		r.add(accepted)
	}
	piece := codings.Result(0, values, func(member int) []byte { return inputOf(receipt.Members[member].Name, receipt) })
	r.settle(receipt, piece.Plain)
	r.coded = piece.Plain
	var hashes []byte
	for _, chunk := range piece.Chunks {
		hash := blake3.Sum256(chunk)
		hashes = append(hashes, hash[:]...)
	}
	receipt.Digest = fmt.Sprintf("%x", blake3.Sum256(hashes))
	return r
}

func TestARoundWithATargetReportsItsBitsAndItsError(t *testing.T) {
	r := newCodedRecord(t, nil)
	report := r.judge(t)
	if err := report.Err(); err != nil {
		t.Fatal(err)
	}
	var missed, squares float64
	got := vector.Floats(nil, r.coded)
	for i, exact := range vector.Floats(nil, plainAverage(r.event(history.Reply, "uni-0", 1).Receipt)) {
		missed, squares = missed+math.Pow(float64(got[i]-exact), 2), squares+math.Pow(float64(exact), 2)
	}
	row, wantError := report.Rounds[0], missed/squares
	if row.Bits["home-0"] != 5 || row.ResultBits != 4 || math.Abs(row.Error/wantError-1) > 0.001 {
		t.Errorf("got %+v, want 5 bits, 4 for the result, and an error of %.4f", row.Precision, wantError)
	}
}

func TestAReceiptMustTellTheTrueCodings(t *testing.T) {
	for name, lie := range map[string]func(*trainer.Receipt){
		"a range begins a chunk later": func(c *trainer.Receipt) { c.Members[0].Coding[1].FromTurn = 3 << 30 },
		"a member had other bits":      func(c *trainer.Receipt) { c.Members[0].Coding[0].Rate = 6.5 },
		"some values had no bits":      func(c *trainer.Receipt) { c.Members[0].Coding[1] = trainer.Range{FromTurn: 1 << 31} },
		"a member has no coding":       func(c *trainer.Receipt) { c.Members[0].Coding = nil },
		"some values were exact":       func(c *trainer.Receipt) { c.Exact = &trainer.Span{From: 128, To: 256} },
		"the result had other bits":    func(c *trainer.Receipt) { c.ResultRate = 5 },
		"the result had too few":       func(c *trainer.Receipt) { c.ResultRate = 3 },
	} {
		r := newCodedRecord(t, nil)
		lie(r.event(history.Reply, "uni-0", 1).Receipt)
		if !slices.ContainsFunc(r.judge(t).Violations, func(v check.Violation) bool { return v.Rule == check.WrongResult }) {
			t.Errorf("the judge does not notice that %s", name)
		}
	}
}

func TestExtraValuesMustBeExactWhateverTheReceiptSays(t *testing.T) {
	const from = 3*reference.ChunkValues - 128
	isWrong := func(r *record) bool {
		return slices.ContainsFunc(r.judge(t).Violations, func(v check.Violation) bool { return v.Rule == check.WrongResult })
	}
	if isWrong(newCodedRecord(t, nil, func(s *scenario.Scenario) { s.Work.ExtraFrom = from })) {
		t.Error("the judge objects to exact ones")
	}
	for _, claim := range []*trainer.Span{nil, {From: from, To: 5 * reference.ChunkValues}} {
		r := newCodedRecord(t, nil)
		r.Work.ExtraFrom, r.event(history.Reply, "uni-0", 1).Receipt.Exact = from, claim
		if !isWrong(r) {
			t.Errorf("the judge passes coded ones, with %v called exact", claim)
		}
	}
}

func TestUnderATargetALinkNeedsOneBitUpAndFourDown(t *testing.T) {
	const oneBit = 5 * reference.ChunkValues / 1e6 / 16 // in 80% of the deadline
	for _, link := range []struct {
		up, down float64
		omitted  int
	}{{1.01, 4.04, 1}, {0.99, 100, 0}, {100, 3.96, 0}} {
		r := newCodedRecord(t, map[uint64][]string{1: {"nat-0"}}, func(s *scenario.Scenario) {
			s.Entries[3].UpMbit, s.Entries[3].DownMbit = link.up*oneBit, link.down*oneBit
		})
		if omitted := r.judge(t).Rounds[0].Omitted; len(omitted) != link.omitted {
			t.Errorf("%+v: %v are omitted", link, omitted)
		}
	}
}
