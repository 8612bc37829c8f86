package core

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/trainer"
)

// Holdings are a shelf of states and results, and the replica that leads one trainer by it. A volunteer has one,
// and an archive one for each stage.
type Holdings struct {
	*replica.Replica
	Shelf *shelf.Shelf
	// IsChecked says that the states of an earlier life have been taken up.
	IsChecked bool
	// Doubted counts the files that have just failed a read, and are being read again.
	Doubted int

	core         *Core
	do           func(replica.Chores)
	readsResults bool   // of an earlier life
	refusal      string // why the last recipe that a trainer gave was refused
	hasCode      bool   // the accepted one names the published code
	isRecalled   bool   // the organiser has called for another edition since
	attendance   attendance
}

// NewHoldings takes the owner of their files, and what begins their chores.
func (c *Core) NewHoldings(now time.Time, files shelf.Host, do func(replica.Chores)) *Holdings {
	h := &Holdings{Shelf: shelf.New(c.Member, c.config.ChunkValues, files), IsChecked: true, core: c, do: do}
	h.Replica = replica.New(now, c.Member, h.Shelf, c.archive != nil)
	return h
}

// Open gives the core its State, and says what an earlier life has left: states, or only a mark that the run has them.
// If there are states, Restore them, and then call EndChecking.
func (c *Core) Open(now time.Time, state *Holdings, hasStates, isMarked bool) {
	c.State, c.openedAt = state, now
	state.IsChecked, c.unadvised = !hasStates, hasStates
	if hasStates || isMarked {
		state.Use()
	} else {
		c.Member.KeepRestored(true) // until a trainer turns out to have no state, or the leader says what is safe
	}
}

// Restore shelves a state of the ledger's history that the disk has. The save is nil unless its own trainer made it.
func (h *Holdings) Restore(item *shelf.Item, isWhole bool, save *pb.Save) {
	h.Use()
	if isWhole {
		h.Shelf.Add(item, save)
	} else {
		h.core.log.Info("resuming the fetch of a state", "step", item.Step, "held_bytes", item.HeldBytes(), "bytes", item.SizeBytes)
		h.Shelf.Resume(item)
	}
	h.core.Announce()
}

// EndChecking says that each state of an earlier life has been read once.
func (h *Holdings) EndChecking() {
	h.IsChecked = true
	h.Shelf.NoteReading(h.readsResults)
	h.core.Announce()
}

// NoteReading says whether the results of an earlier life are being read.
func (h *Holdings) NoteReading(isReading bool) {
	h.readsResults = isReading
	h.Shelf.NoteReading(isReading || !h.IsChecked)
}

// Tend begins the chores that are due. Call it at each CallsDue, and at least each RetryAfter.
func (h *Holdings) Tend(now time.Time) {
	chores := h.Tick(now)
	if len(chores.Asked) > 0 {
		h.core.links.Locate(h.Shelf.Holders())
		h.core.links.Connect(now, chores.Asked)
	}
	h.core.Settle(now)
	h.do(chores)
}

// Passes takes the outcome of an audit, and has any damaged chunks fetched again.
func Passes(result *member.Result, damaged []int) bool {
	for _, chunk := range damaged {
		result.Forget(chunk)
	}
	return len(damaged) == 0
}

// Refuse takes the peer out of the run until a trainer is accepted. So no step waits for it, no stage counts on it,
// and nobody is sent to it for a state.
func (h *Holdings) Refuse(why string) {
	h.refusal, h.isRecalled = why, false
	h.core.host.Wake(ReportDue)
}

// Accept says that the trainer has an edition's recipe.
func (h *Holdings) Accept(edition *pb.Edition, isLaunched bool) {
	h.refusal, h.hasCode = "", isLaunched
	h.Admit(edition, isLaunched)
	h.core.host.Wake(ReportDue)
}

// ForgetRecipe has the trainer be of no edition until it has given its recipe again, as the ledger has lost that.
func (h *Holdings) ForgetRecipe() {
	h.Admit(nil, h.hasCode)
	h.hasCode = false
	h.core.host.Wake(CallsDue)
}

// Refusal is the error for any call of a trainer whose recipe was refused, or nil.
func (h *Holdings) Refusal() error {
	if h.refusal == "" {
		return nil
	}
	return Failure(trainer.CodeWrongRecipe, "%s", h.refusal)
}

// whyOut is the refusal for which the peer is out of the run, or empty. One that is recalled for a halt still serves no refused trainer.
func (h *Holdings) whyOut() string {
	if h.isRecalled {
		return ""
	}
	return h.refusal
}

// noteEdition tells the replica the run's, once that is known.
func (h *Holdings) noteEdition() {
	if controls := h.core.controls; controls != nil {
		h.NoteEdition(controls.Edition)
	}
}

// WantedEdition is the one that the trainer must be of now, or nil while the run's is not known.
func (h *Holdings) WantedEdition(now time.Time) *pb.Edition {
	h.noteEdition()
	return h.Edition(now)
}

// attendance is what the trainer's calls show of whether it is alive.
type attendance struct {
	open     int
	endedAt  time.Time
	hasEnded bool // it has said Last
	missed   uint64
}

func (a *attendance) isUnbegun() bool { return a.open == 0 && a.endedAt.IsZero() }

// note counts no aborted step, which shows nothing of whether others have the state.
func (a *attendance) note(receipt *pb.Receipt) {
	if receipt.Aborted == "" {
		a.missed++
	}
}

// Attend notes that the trainer has made a request of any kind, until over is called.
func (h *Holdings) Attend(op string, isLast bool) (over func(now time.Time)) {
	if op == trainer.OpStatus { // others ask for that too
		return func(time.Time) {}
	}
	h.core.Station.Attend()
	a := &h.attendance
	a.open++
	a.hasEnded = isLast || a.hasEnded && op == trainer.OpSave
	return func(now time.Time) { a.open, a.endedAt, a.missed = a.open-1, now, 0 }
}

// Away is for how long the trainer has made no request, between its first and its last.
func (h *Holdings) Away(now time.Time) time.Duration {
	a := h.attendance
	if a.open > 0 || a.hasEnded || a.endedAt.IsZero() {
		return 0
	}
	return now.Sub(a.endedAt)
}
