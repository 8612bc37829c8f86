package step

import "time"

// A Key names one try at a step. Work under two keys is never mixed.
type Key struct {
	Step, Plan uint64
	// Base is the step after which the state was as the microbatches need it, or the earliest such.
	Base uint64
	// Entry opened the step. It tells this try from one that an abort has voided.
	Entry uint64
}

// Takes reports whether passes may be run on the state after some step. The true weights are as good as a guess of them.
func (k Key) Takes(after uint64) bool { return k.Base <= after && after < k.Step }

// A Worker is one run of a peer's process.
type Worker struct{ Peer, Incarnation uint64 }

// A Seat is a worker's place in one step, with one sum. A worker that was fenced can only go on in a new one.
// They are numbered from 1, and the zero value is nobody.
type Seat struct {
	Worker
	Number int
}

// An ID names a contribution. The seat makes it unique in its step, even if the worker uses a serial again.
type ID struct {
	Worker
	Seat   int
	Serial uint64
}

// A Contribution is one vector: the sum of the gradients of some cells. It is whole or absent, and never changes.
type Contribution struct {
	ID
	Cells  Set
	Weight float64
}

// An Order is all that a worker needs to know. Orders may be lost, repeated and overtaken.
type Order struct {
	To Worker
	// Version is the number of the ledger's last entry, so the orders of two leaders compare too.
	Version uint64
	// Steps has the oldest first. A step that is not here is over for this worker.
	Steps []Assignment
}

// An Assignment is a seat's part of a table.
type Assignment struct {
	Key
	Shape
	Seat  Seat
	Stage int
	// Granted is the entry that last gave the seat cells. It ends the yields from before it.
	Granted uint64
	// Holds has the cells whose parcels are this seat's business, and Owes those that it is to count.
	Holds, Owes Set
	// Before and After say who holds the cells beside those.
	Before, After []Link
	Advice
}

// A Link is a neighbour, with the assignment's own cells that border on the neighbour's.
type Link struct {
	Seat  Seat
	Cells Set
}

// Advice is the part of an assignment that is not in the ledger. None of it can make a step count wrongly.
type Advice struct {
	// Shed has cells to yield. A worker of protocol 10 keeps those that are counted.
	Shed Set
	// KeepsBegun spares those that have had a pass, as their next holder would need that of a neighbour again.
	KeepsBegun bool
	// Complete says that every cell of every stage is counted.
	Complete bool
}

// A Report is all that a worker has to say. Reports may be lost, repeated and overtaken.
type Report struct {
	From Worker
	// Version is that of the order which it follows.
	Version uint64
	Steps   []Account
	Pulse
}

// A Pulse is what a worker's peer says of its pace, through all steps.
type Pulse struct {
	// Moves rises with every pass and each chunk of a hand-in. While the trainer has nothing to do, it rises with each chunk of a parcel.
	// It is 0 from a peer of protocol 10.
	Moves uint64
	// IsBusy says that the trainer has a task. IsBetween says that it has asked for no step since the last was decided,
	// so it may be amid an update, a save or an evaluation.
	IsBusy, IsBetween bool
	// Quiet is for how long a trainer that says when it is alive has not.
	Quiet time.Duration
}

// Parcels counts some of them.
type Parcels struct{ Activations, Gradients int }

// Had is what a seat's worker has had from a peer in one step.
type Had struct {
	From uint64
	Parcels
}

// An Account is a seat's word on its assignment. Under one value of Granted it only grows.
type Account struct {
	Key
	Seat    int
	Granted uint64
	// Counted has the cells that are in its contributions or in its open sum.
	Counted       Set
	Contributions []Contribution
	// Yielded has cells for which it will run no pass, unless it is granted more. LeftOut has those of them whose
	// microbatches its trainer wants all stages to do without.
	Yielded, LeftOut Set
	// Rejected has those of them for which a neighbour has sent a parcel that is not fit to compute with.
	Rejected []Share
	// Queued counts what waits for the worker itself: tasks for its trainer, to which its peer adds the parcels for its link.
	// It tells a seat that is slow from those that wait for it. Begun counts the uncounted cells that have had an input or a pass.
	// OnOthers counts those of the queued that wait for a neighbour's link. Only these three may shrink.
	Queued, OnOthers, Begun int
	Had                     []Had
	// Passed counts the passes whose parcels have left, if they make any, and Outgoing the parcels that have not, whatever they wait for.
	Passed   Flow
	Outgoing int
	// Reweighed counts the cells whose loss it has computed again, for a neighbour's sake.
	Reweighed int
	// Closed says that it will run no more passes in this step.
	Closed bool
	// Failed says that its open sum is lost. If a pass gave no finite numbers, Refused has the cells that may be the cause.
	Failed  bool
	Refused Set
}

// A Flow counts forward and backward passes. A loss is one of each.
type Flow struct{ Forth, Back int }

// Withhold takes note of a parcel that has yet to leave. A last stage's gradient is all that comes of both passes.
func (a *Account) Withhold(isGradient, isLast bool) {
	a.Outgoing++
	if isGradient {
		a.Passed.Back = max(0, a.Passed.Back-1)
	}
	if !isGradient || isLast {
		a.Passed.Forth = max(0, a.Passed.Forth-1)
	}
}
