package pacer

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A Round is all that the pacer is told for one pace. It changes nothing in it but the probes.
type Round struct {
	Peers []Peer
	Links Links
	// Bytes are by flow.
	Bytes []Bytes
	// Model is the round as the planner sees it. Loads are by link, from its last forecast, and may lack the newest peers'.
	Model forecast.Round
	Loads []float64
	// Needs are the bytes of the vector at its coarsest, by way.
	Needs [2]float64

	// Somebody has handed in, and the deadline's clock runs. TimeLeft means something only then.
	Started, Timed     bool
	Deadline, TimeLeft time.Duration
	// An attempt has been given up; enough peers hold the result; they differ on it.
	Retried, Settled, Disputed bool
	// More owners would gain time; a late trainer may yet cause a retry that has no time to measure anything.
	WantsOwners, MayRetryLate bool
	// A large stage's paces are levels. A rehearsal's flows all carry filler.
	Large, Pipelined, Rehearsing bool
}

// A Peer is a seat or a guest.
type Peer struct {
	ID     uint64
	Probes *Probes
	Group  int
	// Works is true of a member, guest or attendant that is not gone, and Active only of such a member.
	Guest, Works, Active bool
	// It has an address; it can own slices; its site is known.
	Reachable, Aggregates, Sited bool
	// Its reports are late; no peer hears it either; that, or it is gone.
	Quiet, Unheard, Idle bool

	// It has handed in; it has the whole result; the commit does not wait for its download.
	HandedIn, Holds, Lagging bool
	// Fetching says that it may lack the last result. No pace covers a fetch, so its downlink only seems to be spare.
	Fetching bool
	// DueIn is the time that its parts have left.
	DueIn time.Duration

	// Its links have been in a round or a rehearsal; they have not, and it rests while they are probed; it is out for a slow one.
	Measured, Auditions, Quarantined bool
	// Sparing says that its monthly cap allows it no more of a rehearsal.
	Sparing bool
	// Its sockets hold bytes that nobody wants; they may, as it has just lost slices and has parts left.
	Flush, HasShed bool
	// Lightened says that it has lately lost all its slices for a fallen link, and has parts left.
	Lightened bool
	// Part is how much of its links is this stage's to divide, by way.
	Part [2]float64

	// Progress is its last under this schedule, and AdvancedAt when it last had more of the result.
	Progress   *pb.Progress
	AdvancedAt time.Time
	// Traffic is its last, which may be Stale.
	Traffic    *pb.Traffic
	Stale      bool
	RoundTrips map[uint64]time.Duration
}

// Bytes are one flow's chunks in their codings.
type Bytes struct {
	All float64
	// Parts are those that are left, Unsent is by the sender's word, and Missing by the receiver's.
	Parts, Unsent, Missing float64
}

// Left is what a flow at some rate has yet to move. A sender's buffers can hold all of a small flow, so what the receiver
// lacks counts too, beyond what could be under way.
func (b Bytes) Left(rate float64) float64 {
	const underWay = 0.75 // seconds, with the age of the reports
	return max(b.Unsent, b.Missing-underWay*rate)
}

// resultsBytes is the size of so many results or means.
func (r *Round) resultsBytes(chunks int) float64 { return float64(chunks) * r.Model.ChunkBytes }

// neededRate is the slowest link that moves the vector within the deadline.
func (r *Round) neededRate(way Way) float64 { return r.Needs[way] / r.Deadline.Seconds() }

// LeastRate is what the deadline needs of a link, and enough more for it to prove that.
func (r *Round) LeastRate(way Way) float64 { return leastMargin * r.neededRate(way) }

const leastMargin = 1.25
