package check_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/zeebo/blake3"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

// A record is a made-up run of a sound system, for tests to tamper with. Round n starts at
// n * periodS, and its replies come after replyS.
type record struct {
	coded []byte // the result of a record with a target
	*scenario.Scenario
	events []history.Event
}

const (
	periodS = 100
	replyS  = 5
	values  = 5_001
	// A vector takes one second at this rate.
	mbit = values * 32 / 1e6
)

func startS(step uint64) float64 { return float64(step * periodS) }

func idOf(name string) string { return "id of " + name }

// newRecord has ten peers, in two groups for each stage. absent says whom each step leaves out.
func newRecord(t *testing.T, absent map[uint64][]string, changes ...func(*scenario.Scenario)) *record {
	t.Helper()
	entry := func(name string, count int, weight, mbit float64) scenario.Entry {
		e := scenario.NewEntry(name, count, "here", mbit, mbit)
		e.Weight = weight
		return e
	}
	s := &scenario.Scenario{
		Network:          scenario.Network{Sites: []string{"here"}, RTTMs: [][]float64{{100}}},
		CoordinatorSites: []string{"here", "here", "here"},
		Entries: []scenario.Entry{
			entry("uni", 4, 0.7, 100*mbit), entry("home", 3, 3, mbit),
			entry("zero", 1, 1, mbit), entry("nat", 1, 2, mbit), entry("helper", 1, 0, mbit),
		},
		Work: scenario.NewWork(values*4/1e6, 4, 20),
	}
	s.Entries[2].DeclaredMbit, s.Entries[3].Reachable = new(0.0), false
	for _, change := range changes {
		change(s)
	}
	if err := s.Validate(); err != nil {
		t.Fatal(err)
	}

	r := &record{Scenario: s}
	plan := trainer.Plan{Version: 1, FirstStep: 1}
	for range s.Work.Stages {
		plan.Stages = append(plan.Stages, make([][]string, 2))
	}
	for i, p := range s.Peers() {
		r.add(history.Event{Kind: history.Started, AtS: max(1, startS(uint64(p.JoinsAtRound))-10), Name: p.Name, Entry: p.Entry})
		group := &plan.Stages[i%s.Work.Stages][i/s.Work.Stages%2]
		*group = append(*group, idOf(p.Name))
	}
	for _, c := range s.Coordinators() {
		r.add(history.Event{Kind: history.Started, AtS: 1, Name: c.Name})
		r.add(history.Event{Kind: history.LedgerPlan, AtS: r.endS(), Name: c.Name, Placement: &plan})
	}
	for step := range uint64(s.Work.Rounds) {
		for stage, groups := range plan.Stages {
			r.addRound(step+1, stage, groups, absent[step+1])
		}
	}
	return r
}

func (r *record) endS() float64 { return startS(uint64(r.Work.Rounds) + 1) }

func (r *record) add(e history.Event) { r.events = append(r.events, e) }

func (r *record) addRound(step uint64, stage int, groups [][]string, absent []string) {
	receipt := &trainer.Receipt{Stage: stage, Step: step, Plan: 1, Attempt: 1, Values: r.Work.Values()}
	for group, ids := range groups {
		receipt.Slices = append(receipt.Slices,
			trainer.Slice{Group: group, Owner: groups[0][0], To: 4096},
			trainer.Slice{Group: group, Owner: groups[1][0], From: 4096, To: receipt.Values})
		for _, p := range r.Peers() {
			if slices.Contains(ids, idOf(p.Name)) && !slices.Contains(absent, p.Name) {
				m := trainer.Member{ID: idOf(p.Name), Name: p.Name, Group: group, Weight: p.Weight, HandIn: "0000000000000001"}
				if p.Weight > 0 {
					m.HandIn = digest(inputOf(p.Name, receipt))[:16]
				}
				receipt.Members = append(receipt.Members, m)
			}
		}
	}
	receipt.FirstSlices = slices.Clone(receipt.Slices)
	for _, m := range receipt.Members {
		e := history.Event{Name: m.Name, ID: m.ID, Stage: stage, Step: step}
		handIn, reply := e, e
		handIn.Kind, handIn.AtS, handIn.Plan = history.HandIn, startS(step), 1
		handIn.Weight, handIn.Seed = m.Weight, history.InputSeed(0, m.Name, step, 0)
		reply.Kind, reply.AtS, reply.Op = history.Reply, startS(step)+replyS, trainer.OpAverage
		reply.HandIn, reply.Receipt = m.HandIn, receipt
		r.events = append(r.events, handIn, reply)
	}
	for _, c := range r.Coordinators() {
		r.add(history.Event{Kind: history.LedgerReceipt, AtS: r.endS(), Name: c.Name, Receipt: receipt})
	}
	r.settle(receipt, plainAverage(receipt))
}

// settle makes result the bytes that the receipt names and that all its readers got.
func (r *record) settle(receipt *trainer.Receipt, result []byte) {
	receipt.Digest = digest(result)
	hash := resultHash(result)
	for i := range r.events {
		if e := &r.events[i]; e.Kind == history.Reply && e.Receipt == receipt {
			e.ResultHash = hash
		}
	}
}

func (r *record) event(kind history.Kind, name string, step uint64) *history.Event {
	return &r.events[slices.IndexFunc(r.events, func(e history.Event) bool {
		return e.Kind == kind && e.Name == name && (e.Step == step || e.Receipt != nil && e.Receipt.Step == step)
	})]
}

func (r *record) receipt(step uint64) *trainer.Receipt {
	return r.event(history.LedgerReceipt, "coordinator-0", step).Receipt
}

func (r *record) remove(kind history.Kind, name string, step uint64) {
	r.event(kind, name, step).Kind = "removed"
}

// replyAfter moves all replies of a step.
func (r *record) replyAfter(step uint64, afterS float64) {
	for i := range r.events {
		if e := &r.events[i]; e.Kind == history.Reply && e.Step == step {
			e.AtS = startS(step) + afterS
		}
	}
}

// handInInVain adds a hand-in by a peer that is no member.
func (r *record) handInInVain(name string, step uint64) {
	r.add(history.Event{Kind: history.HandIn, AtS: startS(step), Name: name, ID: idOf(name), Step: step, Weight: 3})
}

// fire adds a fault, timed from the start of its round.
func (r *record) fire(f scenario.Fault, hit []string, from ...string) {
	id, atS := len(r.events), startS(uint64(f.Round))+f.AfterS
	if len(from) > 0 {
		f.From = "some"
	}
	r.add(history.Event{Kind: history.FaultFired, AtS: atS, FaultID: id, Fault: &f, Hit: hit, From: from})
	if f.ForS > 0 {
		r.add(history.Event{Kind: history.FaultEnded, AtS: atS + f.ForS, FaultID: id})
	}
}

func (r *record) judge(t *testing.T) *check.Report {
	t.Helper()
	slices.SortStableFunc(r.events, func(a, b history.Event) int { return cmp.Compare(a.AtS, b.AtS) })
	report, err := check.Judge(r.Scenario, r.events, 0)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func inputOf(name string, receipt *trainer.Receipt) []byte {
	vector := make([]byte, 4*receipt.Values)
	history.FillInput(vector, history.InputSeed(0, name, receipt.Step, 0), 0)
	return vector
}

// plainAverage is docs/local-api.md on whole vectors, to hold the checker's streaming against.
func plainAverage(receipt *trainer.Receipt) []byte { return averageWith(receipt, nil) }

// averageWith takes the vectors of those, by name, that have another than their first.
func averageWith(receipt *trainer.Receipt, others map[string][]byte) []byte {
	var means [][]byte
	var totals []float64
	for group := range 2 {
		var vectors [][]byte
		var weights []float64
		for _, m := range receipt.Members {
			if m.Group == group && m.Weight > 0 {
				vector, isOther := others[m.Name]
				if !isOther {
					vector = inputOf(m.Name, receipt)
				}
				vectors, weights = append(vectors, vector), append(weights, m.Weight)
			}
		}
		if mean, total := plainMean(vectors, weights); total > 0 {
			means, totals = append(means, mean), append(totals, total)
		}
	}
	if len(means) == 1 {
		return means[0]
	}
	mean, _ := plainMean(means, totals)
	return mean
}

func plainMean(vectors [][]byte, weights []float64) (mean []byte, total float64) {
	if len(vectors) == 0 {
		return nil, 0
	}
	sums, floats := make([]float64, len(vectors[0])/4), make([]float32, len(vectors[0])/4)
	for v, vector := range vectors {
		_, _ = binary.Decode(vector, binary.LittleEndian, floats)
		for i, x := range floats {
			sums[i] += float64(weights[v] * float64(x))
		}
		total += weights[v]
	}
	for i, sum := range sums {
		floats[i] = float32(sum / total)
	}
	mean, _ = binary.Append(nil, binary.LittleEndian, floats)
	return mean, total
}

func digest(vector []byte) string {
	var hashes []byte
	for chunk := range slices.Chunk(vector, 16384) {
		hash := blake3.Sum256(chunk)
		hashes = append(hashes, hash[:]...)
	}
	return fmt.Sprintf("%x", blake3.Sum256(hashes))
}

func resultHash(vector []byte) string {
	var hashes []uint64
	for block := range slices.Chunk(vector, history.BlockBytes) {
		hashes = append(hashes, history.HashBlock(block))
	}
	return history.JoinHashes(hashes)
}
