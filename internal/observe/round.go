package observe

import (
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A Round is one step of one stage. Of one that the record did not see under way, it knows only the receipt.
type Round struct {
	Stage     int     `json:"stage"`
	Step      uint64  `json:"step"`
	Plan      uint64  `json:"plan"`
	EndedAtMs int64   `json:"ended_at_ms,omitempty"`
	WaitS     float64 `json:"wait_s"`
	FloorS    float64 `json:"floor_s,omitempty"`
	PipingS   float64 `json:"piping_s,omitempty"` // the microbatches, which come before the wait
	// MicrobatchesPerS is the most that the stage's peers said they could carry.
	MicrobatchesPerS float64 `json:"microbatches_per_s,omitempty"`
	LostMicrobatches int     `json:"lost_microbatches,omitempty"`
	Attempts         int     `json:"attempts"`
	Members          int     `json:"members"`
	Dropped          int     `json:"dropped"`
	// Diverged names the peers that were refused, as their weights were not the stage's.
	Diverged []string `json:"diverged,omitempty"`
	Aborted  string   `json:"aborted,omitempty"`
	Pace     *Pace    `json:"pace,omitempty"`
	// In a pipeline: the kind of its abort, and the peers whose microbatches others took over.
	Cause   string   `json:"cause,omitempty"`
	Repairs []Repair `json:"repairs,omitempty"`

	samplesSoFar float64 // in the first stage, with its own
	// Measures are only in a training run.
	Measures *Measures `json:"measures,omitempty"`

	rollsBack bool
	counts    bool // in the totals
	// isUnsketched says that it has committed gradients of a state, and no sketch of that.
	isUnsketched bool
}

func newRound(receipt *pb.Receipt) *Round {
	return &Round{
		Stage: int(receipt.Stage), Step: receipt.Step, Plan: receipt.Plan, WaitS: inSeconds(receipt.ElapsedMs), Attempts: int(receipt.Attempt),
		Members: len(receipt.Members), Dropped: len(receipt.Dropped), Aborted: printableAbort(receipt.Aborted), Diverged: divergedIn(receipt),
		rollsBack: receipt.Rollback() != nil, Cause: Printable(receipt.Cause), Repairs: repairsOf(receipt.Repairs),
		Measures: measuresIn(receipt), LostMicrobatches: int(receipt.LostMicrobatches),
		isUnsketched: receipt.Aborted == "" && receipt.Stateful && receipt.Sketch == nil,
	}
}

// kindOfAbort is empty, or can follow the word "aborted".
func (r *Round) kindOfAbort() string {
	if r.Cause == "" {
		return ""
	}
	return " (" + r.Cause + ")"
}

func divergedIn(receipt *pb.Receipt) (names []string) {
	if len(receipt.Tie) > 0 {
		return nil // nobody knows yet whose weights are the stage's
	}
	for _, drop := range receipt.Dropped {
		if drop.Reason == pb.Drop_REASON_DIVERGED {
			names = append(names, Printable(drop.Name))
		}
	}
	return names
}

func (r *Record) lastStep(stage int) uint64 {
	if r.latest[stage] == nil {
		return 0
	}
	return r.latest[stage].Step
}

// LacksReceipts says from which step a stage's receipts should be read, if the latest glance shows that there are new ones.
func (r *Record) LacksReceipts(stage int) (fromStep uint64, lacks bool) {
	if r.glance == nil {
		return 0, false
	}
	open := r.glance.Stages[stage].Step
	fromStep = max(r.lastStep(stage)+1, open-min(open, backfillSteps))
	return fromStep, fromStep < open
}

// Decided takes a stage's next receipt.
func (r *Record) Decided(now time.Time, receipt *pb.Receipt) {
	at := turn{int(receipt.Stage), receipt.Step}
	if at.stage >= len(r.latest) || at.step <= r.lastStep(at.stage) {
		return
	}
	round := newRound(receipt)
	if timeline := r.timelines[at]; timeline != nil {
		round.EndedAtMs, r.activeAt = now.UnixMilli(), now
		timeline.close(round, receipt)
	}
	if round.counts = at.step >= r.firstOpen[at.stage]; round.counts {
		r.totals.count(round)
	}
	r.guards[at.stage] = receipt.Guard
	r.learn(round, receipt)
	for _, repair := range round.Repairs {
		r.note(round, repair.Who, repair.Text)
	}
	if round.Aborted != "" {
		r.note(round, Who{}, "The round aborted"+round.kindOfAbort()+": "+round.Aborted)
	}
	r.latest[at.stage], r.rounds = round, push(r.rounds, round, mostRounds)
	r.credit(round, receipt)
	r.noteSpeed(round)
}

func (r *Record) note(round *Round, who Who, text string) {
	r.notes = push(r.notes, Note{AtMs: round.EndedAtMs, Stage: round.Stage, Step: round.Step, Who: who, Text: text}, mostNotes)
}
