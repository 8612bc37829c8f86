// Package member is a peer's side of the averaging protocol: it scatters its own contribution, reduces the
// slices that it owns, gathers the result, and fetches or serves results that somebody missed.
package member

import (
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/budget"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A Letter is a small frame that goes out at once, past the pacer.
type Letter struct {
	To    uint64
	Frame wire.Frame
}

// A Member is one peer through all its steps. It is not safe for concurrent use.
type Member struct {
	id          uint64
	chunkValues int
	storage     Storage

	step         *step // nil until the first schedule
	handIns      map[uint64]*handIn
	hasTrainer   bool
	missedStep   uint64 // of the last hand-in that nobody waited for
	missedAt     time.Time
	missedWeight float64
	early        []earlyFrame
	earlyBytes   int
	earlyHeld    budget.Account  // the host's, for all stages
	lostFrom     map[uint64]bool // peers whose frames went missing before there was a step to tell

	guests []*guest // its duties in other stages
	search search
	pace   *pb.Pace // the last that it heeded, whose flows name the seats of paced
	paced  *allreduce.Schedule

	cache     cache
	relayed   map[uint64]*relayed // by the fetcher
	relayLoad relayLoad
	host      *Member // of which this one is a guest in another stage, or else itself
	letters   []Letter
	stirred   bool
	reading   bool

	delegation *Delegation // or nil
}

// New returns a member that has heard nothing yet.
func New(id uint64, chunkValues int, storage Storage) *Member {
	m := &Member{id: id, chunkValues: chunkValues, storage: storage, handIns: map[uint64]*handIn{}, lostFrom: map[uint64]bool{}, relayed: map[uint64]*relayed{}}
	m.host, m.relayLoad.byPeer = m, map[uint64]int{}
	m.HoldWithin(budget.New(budget.DefaultBytes))
	m.cache = cache{
		member: m, owed: map[uint64]uint64{}, outcomes: map[uint64]*Outcome{}, wanted: map[uint64][]*request{},
		keepAfter: math.MaxUint64, budgetBytes: keptBudgetBytes,
	}
	return m
}

// NoteReading says whether the results of an earlier life are still being read. Meanwhile it tells nobody that it lacks one.
func (m *Member) NoteReading(reading bool) { m.reading = reading }

// HoldWithin gives a new member the budget for the frames that it keeps or relays.
func (m *Member) HoldWithin(b *budget.Budget) { m.earlyHeld, m.relayLoad.held = b.Open(), b.Open() }

// ID is that of the member's peer.
func (m *Member) ID() uint64 { return m.id }

// Schedule is the one that the member follows, or nil.
func (m *Member) Schedule() *allreduce.Schedule {
	if m.step == nil {
		return nil
	}
	return m.step.Schedule
}

// Follow adopts a schedule, which acknowledges its plan. It refuses anything older than what it follows.
func (m *Member) Follow(now time.Time, message *pb.Schedule) bool {
	old := m.Schedule()
	if old != nil && (!allreduce.Newer(message, old.Schedule) || message.Plan < old.Plan || message.Step < old.Step) {
		return false
	}
	schedule, err := allreduce.Read(message, m.chunkValues)
	if err != nil {
		return false
	}
	me, seated := schedule.Seat(m.id)
	if !seated {
		return false
	}
	if old == nil || old.Plan != schedule.Plan || old.Step != schedule.Step || !keepsSeats(old, schedule) {
		m.leaveStep()
		m.step = newStep(now, m, schedule, me)
		m.forgetHandIns()
		m.cache.prune()
	}
	m.step.follow(now, schedule)
	for _, seat := range schedule.Listed() {
		// Whatever was sent to an earlier life of this peer is lost too. A guest is new to most steps, and waits to be told.
		if m.lostFrom[seat.Id] || (old == nil && seat.HandIn != 0 && !schedule.Seats[me].Guest) {
			m.Lost(seat.Id)
		}
	}
	clear(m.lostFrom)
	m.receiveEarly(now)
	return true
}

// keepsSeats reports whether the next schedule has all the seats of the last, in their places.
func keepsSeats(last, next *allreduce.Schedule) bool {
	for i, was := range last.Seats[:min(len(last.Seats), len(next.Seats))] {
		if is := next.Seats[i]; last.Lists(i) && next.Lists(i) && (is.Id != was.Id || is.Group != was.Group) {
			return false
		}
	}
	return last.Layout.Plain() == next.Layout.Plain() && last.Layout.Exact == next.Layout.Exact && (last.ResultBits == 0) == (next.ResultBits == 0) &&
		last.Stage == next.Stage && len(last.Seats) <= len(next.Seats)
}

func (m *Member) leaveStep() {
	if m.step != nil && !m.step.over {
		m.step.end()
	}
}

// open returns the step whose bytes are moving, or nil.
func (m *Member) open() *step {
	if m.step == nil || m.step.over {
		return nil
	}
	return m.step
}

// Lost says that frames from a peer may have gone missing, as when a connection broke.
func (m *Member) Lost(from uint64) {
	for _, g := range m.guests {
		g.Lost(from)
	}
	if s := m.open(); s == nil {
		m.lostFrom[from] = true
	} else if seat, ok := s.Seat(from); ok {
		s.tell(seat, wire.Lost)
	} else if s.Excerpt != nil {
		m.lostFrom[from] = true // the next may list it
	}
}

// Work reduces one chunk, and reports whether there was one. Chunks wait for it so that no call takes long.
func (m *Member) Work() bool {
	s := m.open()
	return (s != nil && s.work()) || slices.ContainsFunc(m.guests, (*guest).Work)
}

// Stirred reports whether Work, Next or NextKept may have something new since the last call.
func (m *Member) Stirred() bool {
	s := m.open()
	stirred := m.stirred || (s != nil && len(s.tasks) > 0 && !s.delegates)
	for _, g := range m.guests {
		stirred = g.Stirred() || stirred
	}
	m.stirred = false
	return stirred
}

// Owes reports whether Next may have a frame for the peer.
func (m *Member) Owes(to uint64) bool {
	stream := m.streamTo(to)
	return (stream != nil && m.step.canSend(stream)) || slices.ContainsFunc(m.guests, func(g *guest) bool { return g.Owes(to) })
}

// Next returns the next frame of the round for a peer. Its payload is appended to buffer.
func (m *Member) Next(now time.Time, to uint64, buffer []byte) (wire.Frame, bool) {
	if stream := m.streamTo(to); stream != nil {
		if f, ok := m.step.next(now, stream, buffer); ok {
			return f, true
		}
	}
	for _, g := range m.guests {
		if f, ok := g.Next(now, to, buffer); ok {
			return f, true
		}
	}
	return wire.Frame{}, false
}

func (m *Member) streamTo(id uint64) *stream {
	if s := m.open(); s != nil {
		if seat, ok := s.Seat(id); ok {
			return s.streams[seat]
		}
	}
	return nil
}

// Tick lets time pass. Call it a few times a second.
func (m *Member) Tick(now time.Time) {
	if s := m.open(); s != nil {
		s.remind(now)
	}
	m.cache.tick(now)
	m.expireRelayed(now)
	m.countEarly()
	for _, g := range m.guests {
		g.Tick(now)
	}
}

// Letters returns, once, the frames that are to be posted.
func (m *Member) Letters() []Letter {
	letters := m.letters
	m.letters = nil
	for _, g := range m.guests {
		letters = append(letters, g.Letters()...)
	}
	return letters
}

func (m *Member) post(to uint64, f wire.Frame) {
	f.Checksum = vector.Checksum(f.Payload)
	m.letters = append(m.letters, Letter{to, f})
}

// Report fills in what the conductor needs to know of the round.
func (m *Member) Report(now time.Time, report *pb.Report) {
	report.HasTrainer, report.Sought = m.hasTrainer, m.search.sought(now)
	report.Fetches = now.Sub(m.search.fetchedAt) < fetchLease
	for _, g := range m.guests {
		duty := &pb.Report{}
		g.Report(now, duty)
		report.Duties = append(report.Duties, duty)
	}
	s := m.step
	if s == nil {
		return
	}
	report.Epoch, report.Serial, report.Plan, report.Stage, report.Step = s.Epoch, s.Serial, s.Plan, s.Stage, s.Step
	if h := m.handIns[s.Step]; h != nil {
		report.HandIn = &pb.HandIn{
			Id: h.HandIn, Weight: h.Weight, Norm: h.norm, AgeMs: uint32(now.Sub(h.at).Milliseconds()), Refused: h.refused, Sketch: h.Sketch, Loss: h.Loss, Trains: h.Trains,
			Course: h.Course,
			Entry:  h.makeup.entry, Contributions: h.makeup.contributions,
		}
	}
	if m.missedStep != 0 && m.missedStep+recentSteps >= s.Step {
		report.Miss = &pb.Miss{Step: m.missedStep, AgeMs: uint32(now.Sub(m.missedAt).Milliseconds()), Weightless: m.missedWeight == 0}
	}
	if !s.over {
		report.Progress = s.progress()
	}
}

// Arrived is how much of the open attempt's result is here, from 0 to 1.
func (m *Member) Arrived() float64 {
	if s := m.open(); s != nil && s.result != nil {
		return 1 - float64(s.result.missing)/float64(s.Layout.Chunks())
	}
	return 0
}

// Holding returns the result of the open attempt if it is whole, or nil.
func (m *Member) Holding() *Result {
	if s := m.open(); s != nil && s.result != nil && s.result.whole() {
		return s.result
	}
	return nil
}
