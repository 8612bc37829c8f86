package coordinator

import (
	"crypto/hmac"
	"math"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// sanitize strikes from a report what the door cannot judge by its form alone. A peer's address goes into
// every schedule, and is dialled by all.
func (c *Coordinator) sanitize(from *session, report *pb.Report) {
	if from.name != identity.ArchiveName {
		report.Archive = nil // its word would pass for the organiser's
	}
	if report.Address != "" && !hmac.Equal(report.AddressSeal, c.authority.SealAddress(from.id, report.Address)) {
		report.Address = ""
	}
	c.sanitizeDetour(report)
	if h := report.HandIn; h != nil && !(h.Norm >= 0 && h.Norm <= math.MaxFloat32) {
		h.Norm = math.MaxFloat32 // for which it is dropped as absurd
	}
	for _, duty := range report.Duties {
		duty.Hello, duty.Duties = nil, nil
	}
	for _, saved := range report.Standing.GetSaved() {
		saved.ResultBits = 0 // a state is never quantized
	}
	for _, save := range report.Standing.GetSaves() {
		save.Inherited = false
		if save.Snapshot != nil {
			save.Snapshot.ResultBits = 0
		}
	}
}

// openSchedule keeps of a hello's schedule only what a coordinator has sealed. It tells a new conductor who is dropped,
// and what others have handed in.
func (c *Coordinator) openSchedule(from *session, report *pb.Report) {
	if shown := report.Hello.GetSchedule(); shown != nil {
		opened, err := control.OpenSchedule(c.authority, shown.Sealed)
		if err != nil {
			c.log.Warn("a peer shows a schedule that no coordinator made", "peer", identity.FormatID(from.id))
		}
		report.Hello.Schedule = opened
	}
}
