package sim

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
)

// These follow package peer.
const (
	reportBusy  = 250 * time.Millisecond
	reportIdle  = 500 * time.Millisecond
	seekAfter   = 1200 * time.Millisecond
	fillerLease = 1500 * time.Millisecond
)

// A peer is one life of a machine's daemon. It stands in for package peer, and drives the real member, pacer,
// station, shelf and replica.
type peer struct {
	*machine
	process
	id        uint64
	member    *member.Member
	station   *station.Station
	trainer   trainer
	archivist *archivist // nil for a volunteer

	life, reports uint64
	address       string
	leaving       bool
	isToldOfEnd   bool // that the run has ended while it rested
	reportDue     bool
	restored      bool
	stationTicks  bool
	readAt        time.Duration

	term      *term // where its orders come from
	rank      pb.Rank
	orderedAt time.Duration
	introduce bool
	pace      *pb.Pace
	rest      *pb.Rest
	startedAt time.Duration

	sender    pacing.Sender
	fillerSum float64
	pumpAt    time.Duration // of the earliest pump on the agenda, or never
	pumping   bool
	lanes     [mostMachines]lane
	filler    [mostMachines]float64
	fillUntil time.Duration

	holding *member.Result

	said           string     // of its standing, in the transcript
	advice         *pb.Advice // the last that a volunteer has heeded
	disagreedAfter uint64     // the last step when it last heard of a disagreement of its own
	disagreedIn    uint64     // that one's attempt, of which it hears again if it returns to the stage
	claimed        model      // the last that its trainer has named
	advisedSince   time.Duration
	hearsay        // of its last advice
}

const never = time.Duration(1<<63 - 1)

// boot starts the machine's peer, unless one runs.
func (m *machine) boot() {
	w := m.w
	if m.peer != nil || m.gone {
		return
	}
	p := &peer{machine: m, process: w.newProcess(), id: m.id, life: w.Uint64() | 1, pumpAt: never, readAt: w.now, startedAt: w.now}
	p.member = member.New(m.id, w.chunkValues, m)
	p.sender.Uplink.FrameBytes = max(w.magnified()*w.layout.Size(0), 1000)
	p.station, p.trainer = station.New(m.id, p.life), trainer{peer: p, shelf: shelf.New(p.member, w.chunkValues, p)}
	p.trainer.replica = replica.New(p.clock(), p.member, p.trainer.shelf, false)
	if w.isPipelined() && w.chance(0.8) && !m.habits.isUntimed {
		p.station.Trial(m.computeTakes)
	}
	if m == w.archive {
		p.archivist = p.newArchivist()
	}
	m.peer = p
	w.say(m.name, "starts (can be dialled: %v, may own: %v)", m.open, m.mayOwn())
	for i := range p.lanes {
		p.lanes[i].answeredAt = w.now
	}
	for _, other := range w.machines {
		if other.peer != nil && other != m && w.now > time.Second {
			other.peer.lanes[m.index].broken = true
		}
	}
	files := slices.Clone(m.files)
	if m != w.archive && slices.ContainsFunc(files, func(f *file) bool { return f.snapshot != nil && !f.removed }) {
		p.trainer.replica.Use()
	}
	p.trainer.shelf.NoteReading(true)
	p.soon(w.upTo(time.Second), func() { p.restore(files) })
	if m.open {
		p.soon(6*m.delay, func() {
			p.address = m.name
			p.ring()
		})
	}
	p.soon(0, p.tick)
	p.trainer.resume()
}

// tick is the peer's steady beat.
func (p *peer) tick() {
	interval := p.w.now - p.readAt
	p.readAt = p.w.now
	p.tendLanes()
	p.fill(min(interval, reportIdle))
	p.watchDisk()
	p.member.Tick(p.clock())
	p.tend()
	p.wake()
	p.trainer.poll()
	p.report(p.traffic(interval))
	every := reportIdle
	if s := p.member.Schedule(); p.member.IsBusy() || p.station.IsBusy() || (s != nil && p.member.HandedIn(s.Step) != 0) {
		every = reportBusy
	}
	p.soon(every, p.tick)
}

// ring has a report sent at once.
func (p *peer) ring() {
	if !p.reportDue {
		p.reportDue = true
		p.soon(0, func() {
			p.reportDue = false
			p.report(nil)
		})
	}
}

func (p *peer) report(traffic *pb.Traffic) {
	p.reports++
	report := &pb.Report{Life: p.life, Number: p.reports, Address: p.address, Leaving: p.leaving, Traffic: traffic}
	if p.w.now < p.habits.refusedUntil {
		report.Leaving, report.Refusal = true, "it has another recipe"
	}
	p.member.Report(p.clock(), report)
	if report.Standing = p.trainer.replica.Standing(p.clock()); report.Standing.GetSketch() != nil {
		p.w.judge.shown(p, p.claimed)
	}
	report.Shift, report.NextShift = p.station.Report(p.clock())
	if p.archivist != nil {
		report.Archive = p.archivist.summary()
	}
	p.admitUnread(report)
	p.noteStandings(report)
	if digest := report.Progress.GetDigest(); len(digest) > 0 && p.w.now < p.garblingUntil && p.hasWitness() {
		binary.LittleEndian.PutUint64(digest, p.w.Uint64())
	}
	if p.introduce || p.term == nil {
		report.Hello = &pb.Hello{Declared: p.declared, Estimate: p.pace.GetEstimate()}
		report.LandmarksUs = map[string]uint32{"coordinator": uint32(2 * p.delay.Microseconds())}
		if s := p.member.Schedule(); s != nil && s.Excerpt == nil {
			report.Hello.Schedule = s.Schedule
		}
	}
	for _, t := range p.w.terms {
		if t == p.term || p.term == nil || p.w.now-p.orderedAt > seekAfter {
			t.sendReport(p, report)
		}
	}
}

// hasWitness reports whether the round has another member. Nothing could expose the error of a lone one.
func (p *peer) hasWitness() bool { return p.member.Schedule().CountMembers() > 1 }

func (p *peer) obey(from *term, order *pb.Order, basis hearsay) {
	if !p.rank.Admit(order) {
		return
	}
	if order.Advice != nil || order.ArchiveAdvice != nil {
		p.hearsay, p.advisedSince = basis, cmp.Or(p.advisedSince, p.w.now)
	}
	if order.Introduce != p.introduce || from != p.term {
		p.ring()
	}
	p.term, p.orderedAt, p.introduce = from, p.w.now, order.Introduce
	if !order.Introduce {
		p.rest = order.Rest
	}
	if p.archivist != nil {
		p.archivist.heed(order)
	}
	if order.Epoch != 0 && !order.Introduce {
		p.isToldOfEnd = order.Rest.GetRunIsOver()
	}
	if p.trainer.replica.Heed(order) {
		p.noteAdvice(p.advice, order.Advice)
		if order.Advice.DisagreedIn != p.disagreedIn && order.Advice.DisagreedIn != 0 {
			p.disagreedIn = order.Advice.DisagreedIn
			p.disagreedAfter, p.trainer.doubted = order.Advice.Goal.Step, p.trainer.model.number
		}
		p.advice = order.Advice
	}
	if order.Receipt != nil {
		p.decide(order.Receipt)
	}
	before := p.member.Schedule()
	if order.Schedule != nil && p.member.Follow(p.clock(), order.Schedule) {
		p.w.judge.followed(p, before)
		p.ring()
	}
	paced := false
	if s := p.member.Schedule(); s != nil && order.Epoch == s.Epoch && order.Pace.GetSerial() == s.Serial {
		p.pace, paced = order.Pace, true
		p.member.Heed(p.clock(), order.Pace)
	}
	p.member.LearnWays(order.Ways)
	if p.member.Serve(p.clock(), order.Epoch, order.Duties) {
		p.ring()
	}
	if paced || len(order.Duties) > 0 {
		p.followPaces()
	}
	p.station.Steer(p.clock(), order, p.member)
	p.station.Measure(p.pace.GetEstimate())
	p.tend()
	p.trainer.poll()
}

func (p *peer) noteAdvice(was, is *pb.Advice) {
	if w := p.w; w.transcript != nil && (was == nil || w.describeAdvice(was) != w.describeAdvice(is)) {
		w.say(p.name, "is advised that %s", w.describeAdvice(is))
	}
}

func (p *peer) noteStandings(report *pb.Report) {
	if p.w.transcript == nil {
		return
	}
	words := describeStanding(report.Standing)
	for _, standing := range report.Archive.GetStages() {
		words += describeStanding(standing)
	}
	if words != p.said {
		p.w.say(p.name, "is %s", cmp.Or(words, "well"))
	}
	p.said = words
}

func (p *peer) decide(receipt *pb.Receipt) {
	p.member.Decide(receipt)
	p.trainer.shelf.Note(receipt)
}

func (p *peer) followPaces() {
	p.filler, p.fillerSum, p.fillUntil = [mostMachines]float64{}, 0, p.w.now+fillerLease
	for s, pace := range p.member.Paces() {
		for _, flow := range pace.Flows {
			to := s.Seats[flow.Seat].Id
			if p.w.judge.paced(flow); flow.Flush {
				p.flush(p.w.running(to), s.Step)
			}
			if flow.Filler {
				p.filler[p.w.byID[to].index] += float64(flow.Ceiling)
				p.fillerSum += float64(flow.Ceiling)
			}
		}
	}
	p.sender.Follow(p.clock(), p.id, p.member.Paces())
	p.wake()
}

// settle does what the member's last event calls for.
func (p *peer) settle() {
	for _, letter := range p.member.Letters() {
		p.transmit(letter.To, letter.Frame)
	}
	if p.settleStation(); p.member.Stirred() || (p.station.HasParcel() && !p.pumping) {
		p.wake()
	}
	if result := p.member.Holding(); result != p.holding {
		if p.holding = result; result != nil {
			p.w.say(p.name, "holds a whole result")
			s := p.member.Schedule()
			p.w.judge.wasWhole[stepKey{s.GetStage(), s.GetStep()}] = true
			p.w.strikeAt(holdingResult)
		}
		p.ring()
	}
	if r := p.holding; r != nil && p.pace.GetKeeper() && r.BeginSync() {
		p.soon(max(0, p.unsyncedUntil-p.w.now)+p.w.upTo(100*time.Millisecond), func() {
			r.EndSync(r.File.(*file).keep())
			p.ring()
		})
	}
}
