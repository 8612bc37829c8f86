package pacing

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// Filler stops by itself if the conductor stops asking for it.
	fillerLease = 1500 * time.Millisecond
	// Peers that fetch get the uplink that the round leaves, and at least this part.
	fetchShare = 0.15
	// Among so many members, that is for the owners to give. The round may be waiting for any other's uplink.
	manyMembers, sparedShare = 32, 0.01
	// A drip keeps the pace itself, and is given frames this much faster until it has enough in hand.
	dripHaste = 4
	// Parcels weigh as much as a round that fills the uplink. Putting the round first, as the older step's, stops the next step's
	// microbatches in one stage after another, and with them all GPUs. See journal/682-one-scheduler.md.
	parcelsWeight = 1
)

// A Sender divides one peer's uplink among rounds, parcels and fetches. It finds the budget by itself. The conductor gives each flow of the round a
// weight, and a ceiling for the links that the sender cannot see. Parcels have theirs from their receivers' grants.
type Sender struct {
	Pacer
	Uplink Uplink
	// Limit is the volunteer's own ceiling, or 0.
	Limit float64

	planned   []Flow
	fetchers  []uint64
	reserved  float64 // for the round: a drip gives each connection equal turns, whatever the flows' rates
	spared    bool    // see sparedShare
	filling   map[uint64]bool
	fillUntil time.Time
	clogged   map[uint64]bool // the flows that are too far behind to be given filler
	proven    float64         // what the conductor has seen the uplink carry
	ackShare  float64         // of each byte received, what acknowledging it costs the uplink

	budgets, ups, downs peak // the last two are the conductor's estimates

	clearSamples int // in a row, with no queue and no loss
}

// Follow takes the conductor's paces: one for each stage in which the peer with this ID has flows.
func (s *Sender) Follow(now time.Time, id uint64, paces iter.Seq2[*allreduce.Schedule, *pb.Pace]) {
	s.planned, s.filling, s.fillUntil, s.Uplink.Least = s.planned[:0], map[uint64]bool{}, now.Add(fillerLease), 0
	s.spared = false
	for schedule, pace := range paces {
		mine, _ := schedule.Seat(id)
		owns := slices.ContainsFunc(schedule.Slices, func(slice *pb.Slice) bool { return slice.Owner == id })
		s.spared = schedule.CountMembers() > manyMembers && !owns && !pace.Keeper
		earlier := len(s.planned)
		for _, flow := range pace.Flows {
			if int(flow.Seat) >= len(schedule.Seats) {
				continue
			}
			f := Flow{To: schedule.Seats[flow.Seat].Id, Rate: positive(flow.Rate), Ceiling: positive(flow.Ceiling), Phase: allreduce.Turn(mine + int(flow.Seat))}
			if i := slices.IndexFunc(s.planned[:earlier], func(other Flow) bool { return other.To == f.To }); i >= 0 {
				s.planned[i].Rate, s.planned[i].Ceiling = s.planned[i].Rate+f.Rate, s.planned[i].Ceiling+f.Ceiling
			} else {
				s.planned = append(s.planned, f)
			}
			if flow.Filler {
				s.filling[f.To] = true
			}
		}
		s.Uplink.Confirmed, s.Uplink.Best = pace.Estimate.GetUpFilled(), positive(pace.Estimate.GetBestUp())
		s.Uplink.Least = max(s.Uplink.Least, positive(pace.LeastUp))
		if s.proven = positive(pace.Estimate.GetProvenUp()); s.Uplink.usual == 0 && pace.Estimate != nil {
			s.Uplink.Raise(positive(pace.Estimate.Up))
		}
	}
	s.set(now)
}

func positive(rate float32) float64 {
	if rate > 1 { // and so not NaN
		return min(float64(rate), 1e11)
	}
	return 1
}

// Serve says who fetches from this peer, and for whom the round has frames.
func (s *Sender) Serve(now time.Time, fetchers []uint64, owes func(to uint64) bool) {
	reserved := 0.0
	if len(fetchers) > 0 && s.DripRate() > 0 {
		for _, f := range s.planned {
			if owes(f.To) {
				reserved += f.Ceiling
			}
		}
	}
	if !slices.Equal(fetchers, s.fetchers) || reserved != s.reserved {
		s.fetchers, s.reserved = fetchers, reserved
		s.set(now)
	}
}

// Start begins a round. The last flows of the one before may have been held up elsewhere, and taken for a slow uplink.
func (s *Sender) Start(now time.Time, frameBytes int) {
	s.Uplink.Raise(s.proven)
	s.set(now)
	s.Begin(now, frameBytes)
}

// Budget is what all flows and acknowledgements together may put on the uplink.
func (s *Sender) Budget() float64 {
	const headroom = 0.985 // below the limiter, which is only a backstop
	return min(s.Uplink.Budget(), cmp.Or(headroom*s.Limit, math.Inf(1)))
}

func (s *Sender) set(now time.Time) {
	if s.Uplink.rate == 0 {
		s.Uplink.Raise(bandwidth.FirstGuess)
	}
	budget, flows := s.Budget(), slices.Clip(s.planned)
	share := fetchShare
	if s.spared {
		share = sparedShare
	}
	for _, id := range s.fetchers {
		rate := share * budget / float64(len(s.fetchers))
		flows = append(flows, Flow{To: id, Load: Fetch, Rate: rate, Ceiling: max(rate, budget-s.reserved)})
	}
	if s.DripRate() > 0 {
		budget *= dripHaste
	}
	s.Set(now, budget, append(flows, Flow{Load: Parcels, Rate: parcelsWeight * s.Budget(), Ceiling: 2 * budget}))
}

// DripRate is the budget if that is too low for a frame to be sent at once, or else 0.
func (s *Sender) DripRate() float64 {
	if budget := s.Budget(); s.Uplink.drips(budget) {
		return budget
	}
	return 0
}

// Fills reports whether a neighbour is to get filler when there is no data for it.
func (s *Sender) Fills(now time.Time, to uint64) bool {
	return s.filling[to] && !s.clogged[to] && now.Before(s.fillUntil)
}

// Received makes room for acknowledgements: a line that is ten times as fast down spends a fifth of its uplink on them.
func (s *Sender) Received(now time.Time, bytes int) { s.Charge(now, s.ackShare*float64(bytes)) }

// Note counts bytes that were sent within the budget, but not through the pacer.
func (s *Sender) Note(bytes float64) { s.charged += bytes }

// Seen is what the connections know beyond what is reported.
type Seen struct {
	// AckBytes only acknowledged others.
	AckBytes uint64
	// BacklogBytes have been charged, but have yet to drip.
	BacklogBytes int
	// Queues has, for each flow, how long its packets waited in the network.
	Queues []time.Duration
}

// Observe steers the uplink by what the connections have seen, and adds the outcome to that report.
func (s *Sender) Observe(now time.Time, t *pb.Traffic, seen Seen) {
	const enoughBytes, mostShare = 64 << 10, 0.05
	if t.ReceivedBytes > enoughBytes {
		s.ackShare += (min(float64(seen.AckBytes)/float64(t.ReceivedBytes), mostShare) - s.ackShare) / 4
	}
	s.noteClogs(t)
	sample := s.sample(t, seen.AckBytes)
	s.Charge(now, sample.Lost*sample.Interval.Seconds()) // TCP sends them again without asking the pacer
	if slices.Sort(seen.Queues); len(seen.Queues) > 0 {
		sample.Queue = seen.Queues[min(2, len(seen.Queues)/6)].Seconds()
	}
	if rate := s.DripRate(); rate > 0 {
		sample.Queue = max(0, sample.Queue-packetBytes/rate) // a full packet takes that much longer than a ping
	}
	ahead := float64(seen.BacklogBytes)
	sample.Spent = (s.charged - ahead) / s.Budget() / sample.Interval.Seconds()
	s.charged = ahead
	held := s.held / s.Budget() / sample.Interval.Seconds()
	s.held = 0
	s.Uplink.Observe(now, sample)
	s.heedSpurt(sample, held)
	s.budgets.add(s.Budget())
	s.set(now)
	t.Uplink = &pb.Traffic_Uplink{Budget: float32(s.Budget()), Full: s.Uplink.IsFull(now), WasFull: s.Uplink.wasFull(), Shared: s.Uplink.IsShared()}
}

// noteClogs keeps filler from piling up in the sockets, where it would be in the way for seconds. It still counts as offered.
func (s *Sender) noteClogs(t *pb.Traffic) {
	const cloggedMs = 400
	was := s.clogged
	s.clogged = nil
	for _, n := range t.Neighbours {
		if !s.filling[n.Id] {
			continue
		}
		if was[n.Id] {
			n.OfferedBytes = max(n.OfferedBytes, 2*n.DeliveredBytes)
		}
		if float64(n.WaitedMs) > cloggedMs+1e3*s.Uplink.base {
			if s.clogged == nil {
				s.clogged = map[uint64]bool{}
			}
			s.clogged[n.Id] = true
		}
	}
}

// sample sums up the flows, but for those that are held up far longer than the rest. They wait for some other link.
func (s *Sender) sample(t *pb.Traffic, ackBytes uint64) Sample {
	const longerMs = 100
	var waits []uint32
	var losses bandwidth.Losses
	for _, n := range t.Neighbours {
		if n.OfferedBytes > 0 || n.WaitedMs > 0 {
			waits = append(waits, n.WaitedMs)
			losses.Add(float64(n.LostBytes), n.Lossy)
		}
	}
	slices.Sort(waits)
	common := append(waits, 0)[len(waits)/3]
	offered, delivered := float64(ackBytes), float64(ackBytes)
	for _, n := range t.Neighbours {
		if delivered += float64(n.DeliveredBytes); n.WaitedMs <= 2*common+longerMs {
			offered += float64(n.OfferedBytes)
		} else {
			offered += float64(n.DeliveredBytes)
		}
	}
	if isStalled(t) {
		delivered = 0
	}
	interval := time.Duration(max(1, t.IntervalUs)) * time.Microsecond
	return Sample{
		Interval: interval, Offered: offered / interval.Seconds(), Delivered: delivered / interval.Seconds(),
		Waited: float64(common) / 1e3, Witnessed: len(waits) > 2, Lost: losses.Sum / interval.Seconds(), AllLose: losses.AreCommon(),
	}
}

// isStalled reports whether every flow that is overdue stands still. A slow line would hold all of them up, and move
// some. So it is the line that has stopped, or those neighbours, and whatever else gets through says nothing of its rate.
func isStalled(t *pb.Traffic) bool {
	isOverdue := func(n *pb.Traffic_Neighbour) bool { return float64(n.WaitedMs) > 1e3*lossWait }
	var standing, moving uint64
	for _, n := range t.Neighbours {
		if isOverdue(n) && n.DeliveredBytes > 0 {
			return false
		}
		if moving += uint64(n.DeliveredBytes); isOverdue(n) {
			standing += uint64(n.OfferedBytes)
		}
	}
	return moving == 0 || standing > moving
}
