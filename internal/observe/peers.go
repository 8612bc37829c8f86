package observe

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/observe/view"
	"github.com/commonweal/swarmweave/internal/pb"
)

// The states of a peer.
const (
	Member    = "member"
	Out       = "out"     // it has a seat, but is not in the open round
	Resting   = "resting" // steps are faster without it, or it cannot hold a stage
	Waiting   = "waiting" // for a seat
	Silent    = "silent"
	Suspended = "suspended"
	Departed  = "departed"
)

// A Standing is one line about a peer.
type Standing struct {
	Who
	State   string `json:"state"`
	Remark  string `json:"remark,omitempty"`
	Version string `json:"version,omitempty"`
	// Person is whose machine it is, once it has given something.
	Person string `json:"person,omitempty"`
	// Stage is -1 until it has had a seat.
	Stage     int     `json:"stage"`
	Group     int     `json:"group"`
	UpMbit    float32 `json:"up_mbit"`
	DownMbit  float32 `json:"down_mbit"`
	Measured  bool    `json:"measured"`
	Reachable bool    `json:"reachable"`
	// Share is how much of a vector it owns.
	Share float32 `json:"share"`
	// With a target: the mean bits a value that it sends, and its part of its stage's noise.
	Bits  float32 `json:"bits,omitempty"`
	Noise float32 `json:"noise,omitempty"`
	// In a training run: its last gradient's size over the most that is usual, and the running mean of its cosine to the others'.
	Size      float32  `json:"size,omitempty"`
	Agreement *float32 `json:"agreement,omitempty"`
	// Counted is the part of its claimed weight that its last gradient had, if that was not all.
	Counted float32 `json:"counted,omitempty"`
	// Rounds are those that it was in, and Missed those that it was dropped from, as far as the record has seen.
	Rounds int     `json:"rounds"`
	Missed int     `json:"missed"`
	Weight float64 `json:"weight"`
}

// A Peer is all that the record has on one.
type Peer struct {
	Standing
	SeenAtMs int64     `json:"seen_at_ms"`
	Readings []Reading `json:"readings"`
	Parts    []Part    `json:"parts"`
	Absences []Absence `json:"absences"`
}

// A Reading is what a peer's link was believed to carry from some time on.
type Reading struct {
	AtMs     int64   `json:"at_ms"`
	UpMbit   float32 `json:"up_mbit"`
	DownMbit float32 `json:"down_mbit"`
}

// A Part is what a peer gave to one step.
type Part struct {
	Step    uint64  `json:"step"`
	Weight  float32 `json:"weight"`
	Share   float32 `json:"share"`
	Stage   uint16  `json:"stage"`
	Dropped bool    `json:"dropped,omitempty"`
}

// An Absence is the steps in a row from which a peer was dropped for one reason.
type Absence struct {
	Stage    int    `json:"stage"`
	FromStep uint64 `json:"from_step"`
	ToStep   uint64 `json:"to_step"`
	Reason   string `json:"reason"`
	Detail   string `json:"detail"`
}

const (
	mostReadings = 64
	mostParts    = 32
	mostAbsences = 8
)

func (r *Record) peer(id uint64, name string) *Peer {
	p := r.peers[id]
	if p == nil {
		p = &Peer{Standing: Standing{Who: whoIs(id, name), State: Departed, Stage: -1}}
		r.peers[id] = p
	}
	if p.Name == "" { // a new conductor knows a peer's seat before its name
		p.Name = Printable(name)
	}
	return p
}

func (r *Record) seePeers(now time.Time) {
	for _, p := range r.peers {
		p.State, p.Remark, p.Share, p.Bits, p.Noise = Departed, "", 0, 0, 0
	}
	for _, seat := range r.glance.Waiting {
		r.peer(seat.Id, seat.Name).see(now, seat, Waiting)
	}
	for index, stage := range r.glance.Stages {
		shares := sharesOf(stage.Slices)
		for _, seat := range stage.Seats {
			p := r.peer(seat.Id, seat.Name)
			if p.Share += shares[seat.Id]; !seat.Guest {
				p.Stage, p.Group, p.Bits, p.Noise = index, int(seat.Group), seat.Bits, seat.Noise
				p.see(now, seat, Member)
			}
		}
	}
	r.remarkOnConduct()
	r.forgetDeparted()
}

func (p *Peer) see(now time.Time, seat *pb.Glance_Seat, state string) {
	p.State, p.Version = state, cmp.Or(Printable(seat.Version), p.Version)
	switch {
	case seat.Silent:
		p.State, p.Remark = Silent, Printable(seat.Drop.GetDetail())
		return
	case seat.NeededMemoryBytes > 0:
		p.State, p.Remark = Resting, fmt.Sprintf("it gets no microbatches, as it lacks the %s MB of memory that a stage needs", Figure(float64(seat.NeededMemoryBytes)/1e6))
	case seat.Idled:
		p.State, p.Remark = Resting, "steps are faster without its link"
	case seat.Drop != nil:
		p.State, p.Remark = Out, Printable(seat.Drop.Detail)
	case isBenched(seat):
		p.State, p.Remark = Out, "it gets no microbatches, as "+Printable(seat.Benched)
	case !seat.Reachable:
		p.Remark = "nothing can dial it, so it aggregates nothing"
	case !seat.Measured:
		p.Remark = "its link is still a guess"
	}
	p.SeenAtMs, p.Measured, p.Reachable = now.UnixMilli(), seat.Measured, seat.Reachable
	p.UpMbit, p.DownMbit = inMbit(seat.Up), inMbit(seat.Down)
	reading := Reading{p.SeenAtMs, p.UpMbit, p.DownMbit}
	if p.Measured && (len(p.Readings) == 0 || reading.isNews(p.Readings[len(p.Readings)-1])) {
		p.Readings = push(p.Readings, reading, mostReadings)
	}
}

// isNews spends the few readings on changes, so that a steady link's history reaches far back.
func (r Reading) isNews(last Reading) bool {
	const soonestMs, change = 2000, 0.1
	differs := func(a, b float32) bool { return math.Abs(float64(a-b)) > change*float64(b) }
	return r.AtMs-last.AtMs >= soonestMs && (differs(r.UpMbit, last.UpMbit) || differs(r.DownMbit, last.DownMbit))
}

func sharesOf(cut []*pb.Slice) map[uint64]float32 {
	shares, chunks := make(map[uint64]float32, len(cut)), chunksIn(cut)
	for _, slice := range cut {
		shares[slice.Owner] += float32(slice.To-slice.From) / chunks
	}
	return shares
}

func (r *Record) forgetDeparted() {
	var departed []uint64
	for id, p := range r.peers {
		if p.State == Departed {
			departed = append(departed, id)
		}
	}
	if len(departed) > mostDeparted {
		slices.SortFunc(departed, func(a, b uint64) int { return cmp.Compare(r.peers[b].SeenAtMs, r.peers[a].SeenAtMs) })
		for _, id := range departed[mostDeparted:] {
			delete(r.peers, id)
		}
	}
}

// credit enters a receipt in its peers' histories.
func (r *Record) credit(round *Round, receipt *pb.Receipt) {
	shares, agreements := sharesOf(receipt.Slices), map[uint64]*float32{}
	for _, record := range receipt.Guard.GetRecords() {
		if record.Measured > 0 {
			agreements[record.Id] = new(record.Agreement)
		}
	}
	for _, member := range receipt.Members {
		p := r.peer(member.Id, member.Name)
		p.measure(member, agreements[member.Id])
		p.Rounds, p.Weight = p.Rounds+1, p.Weight+member.Weight
		p.Parts = push(p.Parts, Part{Step: round.Step, Stage: uint16(round.Stage), Weight: float32(member.Weight), Share: shares[member.Id]}, mostParts)
	}
	for _, drop := range receipt.Dropped {
		p, reason := r.peer(drop.Id, drop.Name), view.Reason(drop.Reason)
		p.Missed++
		p.Parts = push(p.Parts, Part{Step: round.Step, Stage: uint16(round.Stage), Dropped: true}, mostParts)
		if n := len(p.Absences); n > 0 && p.Absences[n-1].Reason == reason && p.Absences[n-1].ToStep+1 == round.Step {
			p.Absences[n-1].ToStep = round.Step
			continue
		}
		p.Absences = push(p.Absences, Absence{round.Stage, round.Step, round.Step, reason, Printable(drop.Detail)}, mostAbsences)
		if round.counts {
			r.totals.Drops[reason]++
		}
		r.note(round, p.Who, "was dropped: "+Printable(drop.Detail))
	}
}

// Peer returns one peer's history, or nil.
func (r *Record) Peer(id uint64) *Peer { return r.peers[id] }

// Peers returns every peer's history, by stage and then by name.
func (r *Record) Peers() []*Peer {
	return slices.SortedFunc(maps.Values(r.peers), func(a, b *Peer) int {
		return cmp.Or(a.Stage-b.Stage, cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID))
	})
}

// Standings returns a line on each peer.
func (r *Record) Standings() []Standing {
	standings := []Standing{}
	for _, p := range r.Peers() {
		standings = append(standings, p.Standing)
	}
	return standings
}
