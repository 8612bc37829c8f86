package step

import "fmt"

// An Entry is one write to the ledger, which must store it whole, and only as the successor of Number - 1.
// So a write that lands after its leader has died was still made for the very table that it changes.
type Entry struct {
	Number  uint64
	Records []Record
}

// A Record is what an entry does to one step. It opens the step if its key names that entry.
// One whose key names none aborts a step that was never opened.
type Record struct {
	Key
	// Shape is set in the record that opens it.
	Shape Shape
	// Seats are new, and take the next numbers.
	Seats  []Seating
	Fences []Fence
	// Yields has the cells that seats no longer owe, by their own word.
	Yields []Share
	// Skipped has microbatches that every stage has yielded uncounted, and now does without.
	Skipped Set
	// Grants give cells new holders. A cell that nobody owes is then owed by its holder.
	Grants []Share

	// A record with one of these has nothing else.
	Commit *Receipt
	Abort  *Abort
	// Doom is the abort that a later step will have once it is the oldest.
	Doom *Abort
}

// A Seating gives a worker a seat.
type Seating struct {
	Worker
	Stage int
}

// A Share is some cells of a seat's stage.
type Share struct {
	Seat  int
	Cells Set
}

// A Fence puts a seat out of its step. A seat is fenced again if a contribution that was spared is lost after all.
type Fence struct {
	Seat  int
	Fault Fault
	// Spared still count, as the round no longer needs their sender. All else that the seat has summed is void.
	Spared []Contribution
	// Refused has the cells that may be the cause of a Refusal.
	Refused Set
	// Forgone has cells that the stage does without: see Config.Forgo.
	Forgone Set
}

// A Fault says why a seat is fenced.
type Fault uint8

// The faults. After the last two, a worker gets no other seat in the step.
const (
	_ Fault = iota
	// Absence is a worker that has died, restarted or fallen silent.
	Absence
	// Failure is a trainer that has frozen or ended.
	Failure
	// Undelivered is a contribution that its round has had to drop.
	Undelivered
	// Refusal is a pass without finite numbers, a contribution that the guard has put out, or a cell that a trainer has
	// left out and that the step cannot do without.
	Refusal
	// Contradiction is an account that no honest worker could give.
	Contradiction
)

// A Receipt says what a committed step is made of.
type Receipt struct {
	// Members and Forgone are by stage.
	Members [][]Contribution
	Forgone []Set
	// Missing has the microbatches that no stage has counted.
	Missing Set
	// Reweighed counts those whose loss may have been computed more than once.
	Reweighed int
}

// An Abort says why a step has no result.
type Abort struct {
	Cause Cause
	// Stage is where, or else 0.
	Stage int
	// Detail says what happened, and what to do about it.
	Detail string
}

// A Cause is one of the things that no repair can help.
type Cause string

// The causes. Tainted, for false parcels that have reached other stages, and Cancelled are the conductor's to find.
const (
	NoWorker     Cause = "no worker"
	RefusedTwice Cause = "refused twice"
	Mismatch     Cause = "mismatch"
	RoundFailed  Cause = "round failed"
	Overdue      Cause = "overdue"
	Tainted      Cause = "tainted"
	Cancelled    Cause = "cancelled"
	// Voided is a step that was open when an earlier one aborted. It is opened again under another key.
	Voided Cause = "voided"
)

func abortf(cause Cause, stage int, format string, args ...any) *Abort {
	return &Abort{cause, stage, fmt.Sprintf(format, args...)}
}
