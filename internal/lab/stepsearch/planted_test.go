package stepsearch

import (
	"flag"
	"fmt"
	"os/exec"
	"regexp"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// Off by default, as it is slow. It shows that the search finds every planted bug: turn it on after a change
// to the step's cores or to the judge. There is no other gain to measure (journal/531-searching-the-step.md).
var plant = flag.Bool("plant", false, "search once with each planted bug, which takes some minutes")

var seek = flag.String("seek", "", "pass over broken promises that do not match this, as a planted bug may break several")

// passesOver reports whether an error is not the one that is sought.
func passesOver(err error) bool { return !regexp.MustCompile(*seek).MatchString(err.Error()) }

type edits []testkit.Edit

func in(file, sound, buggy string) testkit.Edit {
	return testkit.Edit{File: "../../step/" + file, Sound: sound, Buggy: buggy}
}

// The cores have three last checks, which turn most bugs into a fence, an abort or a panic. Without them the judge sees the bug itself.
var (
	uncheckedReceipts = in("step.go", "err := receipt.Check(s.Shape); err != nil", "err := receipt.Check(s.Shape); false")
	uncheckedAnswers  = in("worker/tasks.go", "	c := s.cells[task.Cell]\n", "c := s.cells[task.Cell]\nif c == nil {\nreturn\n}\n")
	uncheckedAccounts = in("repair.go", "s.contradicts || !isWithin(s.counted, s.owes)", "false")
)

// Each bug has the promise that it must be seen to break, and a scope of the search if the quick ones lack what it needs.
var plantedBugs = []struct {
	name          string
	edits         edits
	breaks, scope string
}{
	{name: "cells are given away with no fence", breaks: "in two sums", edits: edits{
		uncheckedAccounts,
		in("repair.go", "r.Fences = append(r.Fences, fence)", `if fence.Fault == Absence {
				yields = append(yields, Share{number, without(seat.owes, seat.contributed)})
			} else {
				r.Fences = append(r.Fences, fence)
			}`),
	}},
	{name: "a repair begins before its record is stored", breaks: "in two sums", edits: edits{
		in("queue.go", "order.Steps = append(order.Steps, s.assignment(seat))", `a := s.assignment(seat)
			for _, r := range cmp.Or(q.proposal, &Entry{}).Records {
				for _, g := range r.Grants {
					if r.Key == s.key && g.Seat == seat.Number {
						a.Holds.AddAll(g.Cells)
						a.Owes.AddAll(g.Cells)
					}
				}
			}
			order.Steps = append(order.Steps, a)`),
		in("queue.go", "		q.proposal = &entry\n", `q.proposal = &entry
			for _, s := range q.open {
				for _, seat := range s.seats {
					seat.hasNews = true
				}
			}
		`),
	}},
	{name: "a new leader divides a set anew", breaks: "in two sums|honest", scope: "one stage of three", edits: edits{
		in("queue.go", "			s.apply(entry.Number, r)", `if !isOwn && len(r.Fences) > 0 {
				r.Grants = nil
			}
			s.apply(entry.Number, r)
			for _, seat := range s.seats {
				seat.hasNews = true
			}`),
		in("queue.go", "	q.version, q.proposal = entry.Number, nil", "isOwn := q.proposal != nil\nq.version, q.proposal = entry.Number, nil"),
	}},
	{name: "a fenced seat's parcel is taken", breaks: "though its fence is known", edits: edits{
		in("worker/exchange.go", "	c := s.cellBeside(p.Route, p.Cell, from)\n", "c := s.cellBeside(p.Route, p.Cell, from)\nif s != nil {\nc = s.cells[p.Cell]\n}\n"),
	}},
	{name: "a step commits with a gap", breaks: "with a gap", edits: edits{
		uncheckedReceipts,
		in("step.go", "lacks := func(seat *seat) bool { return !isWithin(seat.owes, seat.contributed) }", "lacks := func(seat *seat) bool { return !isWithin(seat.owes, seat.contributed) && len(seat.contributions) == 0 }"),
		in("step.go", "areAll = areAll && isWithin(seat.owes, seat.contributed)", "areAll = areAll && (isWithin(seat.owes, seat.contributed) || len(seat.contributions) > 0)"),
	}},
	{name: "a fenced sum stays a member", breaks: "fenced sum|counts twice", edits: edits{
		uncheckedReceipts,
		in("queue.go", "seat != nil && !seat.isFenced() && seat.Worker == c.Worker", "seat != nil && seat.Worker == c.Worker"),
		uncheckedAccounts,
	}},
	{name: "a yield from before a grant is believed", breaks: "in two sums", scope: "four microbatches", edits: edits{
		uncheckedAnswers,
		in("account.go", "if a.Granted == s.granted {", "if true {"),
	}},
	{name: "a counted cell is released with its yield", breaks: "honest|in two sums", scope: "a goodbye and a death", edits: edits{
		in("repair.go", "without(cells.Intersect(seat.owes), seat.counted)", "cells.Intersect(seat.owes)"),
	}},
	{name: "a yielded cell is still computed", breaks: "yielded cell has no pass|its cell is held|honest", edits: edits{
		in("worker/cell.go", "case !isNeeded || s.yielded.Has(c.number):", "case !isNeeded:"),
	}},
	{name: "a cell is shed while the trainer has it", breaks: "in two sums", edits: edits{
		uncheckedAnswers,
		in("worker/cell.go", "	if c.isWithTrainer() {\n", "if c.isWithTrainer() {\nif s.Shed.Has(c.number) {\ns.yield(c)\n}\n"),
	}},
	{name: "every pass of a cell counts", breaks: "in two sums", edits: edits{
		in("worker/tasks.go", "task.Counts, task.Data = s.lacks(c), c.data", "task.Counts, task.Data = s.Owes.Has(c.number), c.data"),
	}},
	{name: "dropout is taken for deterministic", breaks: "another forward pass", edits: edits{
		in("worker/tasks.go", "if !result.IsRepeatable {", "if false {"),
	}},
	{name: "a pass that did not count goes on as one that does", breaks: "only one of the two passes", scope: "a spared contribution", edits: edits{
		in("worker/cell.go", "c.hasGraph() && c.counts != s.lacks(c)", "false"),
	}},
	{name: "a contribution has another weight", breaks: "another weight", edits: edits{
		in("worker/tasks.go", "task, result.Weight)", "task, 2*result.Weight)"),
	}},
	{name: "any gradient is taken", breaks: "another forward pass", scope: "a whole trip from the middle", edits: edits{
		in("worker/cell.go", "if p.Trace == c.kept[after].trace {", "if true {"),
	}},
	{name: "parcels of another step are taken", breaks: "another step", scope: "two open steps, any fault among", edits: edits{
		in("worker/exchange.go", "s, from := w.sheet(p.Key, p.To.Number), before", "s, from := w.sheet(p.Key, p.To.Number), before\nif s != nil {\ns = w.sheet(w.sheets[0].Key, p.To.Number)\n}"),
	}},
	{name: "an overtaken order is obeyed", breaks: "in two sums", scope: "four microbatches", edits: edits{
		uncheckedAnswers,
		in("worker/worker.go", " || order.Version < w.version {", " {"),
	}},
	{name: "a microbatch is skipped on one stage's word", breaks: "with a gap|honest", scope: "left out in mid-trip", edits: edits{
		uncheckedAnswers,
		in("skip.go", "without(unwanted, s.microbatchesOf(awaited))", "unwanted"),
	}},
	{name: "over half are skipped", breaks: "under half", scope: "the only microbatch", edits: edits{
		uncheckedReceipts,
		in("skip.go", "s.Microbatches/2 - ", "s.Microbatches - "),
	}},
	{name: "an old result is committed", breaks: "other members", edits: edits{
		in("step.go", "if !round.averages(members) {", "if len(round.Averaged) == 0 {"),
	}},
	{name: "a refused contribution is committed", breaks: "has put out", edits: edits{
		in("queue.go", "if receipt != nil && !slices.ContainsFunc(repairs.Fences, voids) {", "if _ = voids; receipt != nil {"),
	}},
	{name: "a worker that is there is fenced", breaks: "fenced as absent", edits: edits{
		in("repair.go", "case !isListed && !s.isFenced():", "case (!isListed || s.granted > 2) && !s.isFenced():"),
	}},
	{name: "a worker that was only silent never works again", breaks: "repair could help", edits: edits{
		in("deal.go", "case fault >= Refusal:", "case fault >= Absence:"),
	}},
	{name: "a neighbour is not asked anew", breaks: "circles|no microbatch got further", edits: edits{
		in("worker/cell.go", "	if c.beside[side] == neighbour {", "	if c.beside[side].Number != 0 {"),
	}},
}

// TestPlantedBugs always sees that each bug can still be planted. With -plant it sees that each is found.
func TestPlantedBugs(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			overlay := testkit.Overlay(t, bug.edits...)
			if !*plant {
				return
			}
			search := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-timeout", "10m", ".", "-seek", bug.breaks,
				"-run", "^TestSearch$/"+bug.scope, fmt.Sprintf("-full=%t", bug.scope != ""))
			output, err := search.CombinedOutput()
			if found := regexp.MustCompile(".*broken promise: .*(" + bug.breaks + ").*").Find(output); found != nil {
				t.Logf("%s", found)
			} else {
				t.Errorf("the search does not find %q (%v):\n%.2000s", bug.breaks, err, output)
			}
		})
	}
}
