package core

import (
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/internal/vector"
)

// An Action is what a call needs of its host. All that takes time is one, so other events may reach the core meanwhile.
// Call Advance again when it is done, and Abandon first if it has failed.
type Action interface{ isAction() }

type (
	// Wait for CallsDue, for TasksDue if the call is for microbatches, or for RetryAfter.
	Wait struct{}

	// Notify the trainer of an event, while the call goes on.
	Notify struct {
		Event, Notice string
		// HandIn and Given are as in a Finish.
		HandIn, Given uint64
		// Serial and Tally are those of a contribution that it is asked for. That event must follow the tasks before it.
		Serial uint64
		Tally  station.Tally
	}

	// CheckHistory holds what the trainer says of the step before against the ledger, now that the stage of its values is known.
	CheckHistory struct{ Stage uint32 }

	// ReadReceipt from the ledger: the one that decided a step for this peer. Call Read, unless it cannot be had yet.
	ReadReceipt struct {
		Stage uint32
		Step  uint64
	}

	// AskFirst puts a request about first weights to the ledger. Call the holdings' LearnFirst, and Answered.
	AskFirst struct{ Request *pb.FirstWeightsRequest }

	// Inspect the trainer's vector, and call Offer. Once it is open, Preview may be called.
	Inspect struct {
		Inspector member.Inspector
		Layout    vector.Layout
	}

	// Compute gives the trainer a task. Call Answer when it has done that, and meanwhile Advance if it can take more.
	Compute struct {
		*station.Task
		// MostBytes bounds the task's output.
		MostBytes int
	}

	// Audit some results, and call Audited if all pass.
	Audit struct{ Results []*member.Result }

	// Deliver a committed result to the trainer, and call Delivered. If it is damaged, tell Passes instead.
	Deliver struct {
		Receipt *pb.Receipt
		Result  *member.Result
		Reading member.Reading

		chunkValues int
		isVouched   bool // the commit has waited for what this peer measured
		bounds      *pb.Bounds
	}

	// Load gives the trainer a leg's state, if that passes an audit. Then call Loaded.
	Load struct {
		replica.Leg
		Reading member.Reading
	}

	// Initialise has the trainer make its stage's state of step 0. Then call Loaded.
	Initialise struct{ replica.Leg }

	// Finish is the final reply.
	Finish struct {
		// Err is a *trainer.Error, or what Abandon was given. The other fields may be set too.
		Err     error
		Receipt *pb.Receipt
		// HandIn names the input that stands for the step, and Given the call's own. Each is 0 if there is none.
		HandIn, Given uint64
		// IsCounted says that the receipt has that hand-in.
		IsCounted bool
		Tally     station.Tally
		// Current says that the trainer has caught up.
		Current bool
		// Save asks for the state that the trainer has after this reply.
		Save, SaveMayWait bool
	}
)

func (Wait) isAction()         {}
func (Notify) isAction()       {}
func (CheckHistory) isAction() {}
func (ReadReceipt) isAction()  {}
func (AskFirst) isAction()     {}
func (Inspect) isAction()      {}
func (Compute) isAction()      {}
func (Audit) isAction()        {}
func (Deliver) isAction()      {}
func (Load) isAction()         {}
func (Initialise) isAction()   {}
func (Finish) isAction()       {}
