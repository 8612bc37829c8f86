package peer

import (
	"encoding/hex"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/release"
	"github.com/commonweal/swarmweave/trainer"
)

// heedControls takes what a coordinator has newly told of them.
func (p *Peer) heedControls(latest *pb.Controls) {
	if err := controls.CheckVersion(latest, release.Version); err != nil {
		p.quit(err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	// If a bad edition has had all trainers refused, no plan could take it back without their peers.
	if !proto.Equal(latest.Coming, p.controls.GetComing()) {
		p.state.isRecalled = true
	}
	p.controls = latest
	p.announce()
	ring(p.reportBell)
}

// noteEdition tells a replica the run's, and reports whether that is known. Call it with the lock held.
func (p *Peer) noteEdition(h *holdings) bool {
	if p.controls != nil {
		h.NoteEdition(p.controls.Edition)
	}
	return p.controls != nil
}

// showEdition completes the status for one trainer. Call it with the lock held.
func (p *Peer) showEdition(status *trainer.Status, h *holdings) {
	if p.noteEdition(h) {
		wanted := h.Edition(time.Now())
		status.Edition = &trainer.Edition{Number: wanted.Number, Code: hex.EncodeToString(wanted.Code)}
		status.ComingCode = hex.EncodeToString(p.controls.Coming.GetCode())
	}
}

var (
	errOtherEdition = failure(trainer.CodeStale, "the organiser has changed the run's code or recipe: catch up")
	errChanged      = failure(trainer.CodeChanged, "the next step has other code or another recipe. The state is saved, so start the script that goes on with it")
)

// checkEdition ends the work on a step that is not this trainer's.
func (c *call) checkEdition() error {
	if c.held != nil { // or else the call is the peer's own
		c.noteEdition(c.held)
	}
	if c.Op != trainer.OpAverage && c.Op != trainer.OpPipeline {
		return nil
	}
	if c.State != nil && !c.held.MayCompute(c.Step) {
		return errOtherEdition
	}
	return c.checkCode()
}

// mayApply reports whether a step's outcome is for the call's trainer.
func (c *call) mayApply(receipt *pb.Receipt) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.State == nil || c.held.IsOf(receipt.Edition)
}
