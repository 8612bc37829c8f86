// Package history is the record of a lab run: what each trainer sent and got back, and what was done
// to the swarm meanwhile. With the scenario, it is all that the checker needs.
package history

import (
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

// FileName is the history in a run's folder.
const FileName = "history.jsonl"

// A Kind says what happened, and which fields of the Event are set.
type Kind string

// What processes do. Name is a peer's, coordinator-N or archive.
const (
	// Started is each start of a process, restarts too: Name, and for a peer its Entry.
	Started Kind = "started"
	// Ready is a process that has come up: Name, and for a peer its ID and Stage.
	Ready Kind = "ready"
	// Exited is each end of a process before the end of the run: Name, Message. One that no
	// kill, leave or yield explains is a crash.
	Exited Kind = "exited"
)

// What trainers do. Each has Name, ID, Stage and Step.
const (
	// HandIn is written just before each `average` or `contribute` request: Serial, Weight, Seed, Gain, Spread, Poisoned, Boastful, and the Plan of
	// the peer's latest status, if known.
	HandIn Kind = "hand_in"
	// Accepted is the peer's word that the vector with that Seed is on its way, under the name HandIn.
	Accepted Kind = "accepted"
	// Began is a trainer's first pass in a step, if that is of the first stage and the run has overlap.
	Began Kind = "began"
	// Worked is the end of each `pipeline` request, even one cut short: Code, Message, Passes, and the Microbatches
	// that the peer says were finished. It is also each sum that the peer asks for, with its Serial. No pass is in two.
	Worked Kind = "worked"
	// Query is written just before each `result` request.
	Query Kind = "query"
	// Holding is the peer's word that it holds the whole result, and waits for the commit.
	Holding Kind = "holding"
	// Reply is the end of either request, timed when it arrived: Op, Code, Message, HandIn,
	// Receipt and, if it named a result, ResultHash.
	Reply Kind = "reply"
	// Founded is a trainer's word that its Stage has first weights. The Message is the history that names them.
	Founded Kind = "founded"
	// Loaded and Saved are a trainer taking and giving its stage's State after Step. Each state that the archive has
	// at the end counts as Loaded by it.
	Loaded Kind = "loaded"
	Saved  Kind = "saved"
)

// What the lab does and sees.
const (
	// RoundStarted is the start of Step, before its pipeline if it has one, and RoundEnded its end.
	RoundStarted Kind = "round_started"
	RoundEnded   Kind = "round_ended"
	// FaultFired is written just before a fault takes effect: FaultID, Fault, Hit, and for a cut
	// that names its other side, From. Churn's kills and leaves are faults too, with Who "churn".
	FaultFired Kind = "fault_fired"
	// FaultEnded is written when a fault is undone, or its process is started again: FaultID.
	FaultEnded Kind = "fault_ended"
	// Leader is written when the coordinator Name is first seen to lead, and without a Name when none is.
	Leader Kind = "leader"
	// Sent has the Bytes that the host Name put on its link during Step, and the ReceivedBytes that it got.
	Sent Kind = "sent"
	// Archived has the Files of Stage that were whole on the archive's disk when Step ended.
	Archived Kind = "archived"
	// LineStarted is time 0 in the trace of the rough line of the host Name.
	LineStarted Kind = "line_started"
	// Competed has the Bytes that the flow of the fault FaultID got through the link of Name in the last ForS.
	// It was Contested if that host moved bulk data the same way meanwhile.
	Competed Kind = "competed"
	// Load is what the machine Name did since its last Load: Packets, LatePackets, Cores, CPUPercent, StolenPercent.
	Load Kind = "load"
	// Used is the Usage of the peer Name during Step, or in a long pause before it.
	Used Kind = "used"
	// LedgerReceipt and LedgerPlan are what the coordinator Name held at the end: Receipt, and Placement.
	LedgerReceipt Kind = "ledger_receipt"
	LedgerPlan    Kind = "ledger_plan"
	// LedgerCheckpoint is one that it names: Stage, Step, and its basis as the Message.
	LedgerCheckpoint Kind = "ledger_checkpoint"
)

// CodeNoAnswer is the Code of a Reply that never came: the peer went away, or the trainer gave up.
const CodeNoAnswer = "no_answer"

// An Event is one line of the history.
type Event struct {
	Kind Kind `json:"kind"`
	// AtS is Unix time. A Writer fills it in if it is 0.
	AtS float64 `json:"at_s"`

	Name  string `json:"name,omitempty"`
	Entry string `json:"entry,omitempty"`
	ID    string `json:"id,omitempty"`
	Stage int    `json:"stage,omitempty"`
	Step  uint64 `json:"step,omitempty"`
	Plan  uint64 `json:"plan,omitempty"`

	// Serial names a contribution. It is 0 for a trainer that hands in once.
	Serial   uint64  `json:"serial,omitempty"`
	Weight   float64 `json:"weight,omitempty"`
	Seed     uint64  `json:"seed,omitempty,string"`
	Gain     float32 `json:"gain,omitempty"`
	Spread   float32 `json:"spread,omitempty"`
	Poisoned bool    `json:"poisoned,omitempty"`
	// Boastful says that Weight is scenario.Boast times the true one.
	Boastful bool `json:"boastful,omitempty"`
	// State, in a HandIn, is the one that the gradient was computed on.
	State State `json:"state,omitempty,string"`
	// Diverged says that the fault skip has made that another than the stage's. Worked and Query have it too.
	Diverged bool `json:"diverged,omitempty"`
	// Microbatches counts those that a HandIn's gradient comes from, if a pipeline ran.
	Microbatches int `json:"microbatches,omitempty"`
	// Early says that the rest of its stage may still compute.
	Early  bool    `json:"early,omitempty"`
	Passes *Passes `json:"passes,omitempty"`

	Op      string `json:"op,omitempty"`
	Code    string `json:"code,omitempty"`
	Message string `json:"message,omitempty"`
	HandIn  string `json:"hand_in,omitempty"`
	// Receipt is stored once for each distinct content, so events that were read share the pointer.
	Receipt    *trainer.Receipt `json:"-"`
	ResultHash string           `json:"result_hash,omitempty"`

	// FaultID is any number that no other fault of the run has.
	FaultID int             `json:"fault_id,omitempty"`
	Fault   *scenario.Fault `json:"fault,omitempty"`
	Hit     []string        `json:"hit,omitempty"`
	From    []string        `json:"from,omitempty"`

	ForS      float64 `json:"for_s,omitempty"`
	Contested bool    `json:"contested,omitempty"`

	Bytes         uint64 `json:"bytes,omitempty"`
	ReceivedBytes uint64 `json:"received_bytes,omitempty"`
	Packets       uint64 `json:"packets,omitempty"`
	LatePackets   uint64 `json:"late_packets,omitempty"`
	Cores         int    `json:"cores,omitempty"`
	// CPUPercent is of the whole machine: 100 is every core busy.
	CPUPercent float64 `json:"cpu_percent,omitempty"`
	// StolenPercent is the part of that in which a virtual machine's host withheld its cores.
	StolenPercent float64 `json:"stolen_percent,omitempty"`
	Usage         *Usage  `json:"usage,omitempty"`

	Placement *trainer.Plan `json:"placement,omitempty"`
	Files     *Files        `json:"files,omitempty"`
}

// Vector is the one that a HandIn names.
func (e Event) Vector() Vector { return Vector{Seed: e.Seed, Gain: e.Gain, Spread: e.Spread} }

// Files are the steps of a stage's states and results.
type Files struct {
	States  []uint64 `json:"states,omitempty"`
	Results []uint64 `json:"results,omitempty"`
}

// A Usage is what a process took of its machine for a while. The peak is that of its whole life.
type Usage struct {
	Idle          bool    `json:"idle,omitempty"`
	ElapsedS      float64 `json:"elapsed_s"`
	CPUS          float64 `json:"cpu_s"`
	ResidentBytes uint64  `json:"resident_bytes"`
	ProgramBytes  uint64  `json:"program_bytes"` // the part of the resident that is pages of the binary
	PeakBytes     uint64  `json:"peak_bytes"`
}
