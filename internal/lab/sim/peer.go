package sim

import (
	"cmp"
	"encoding/binary"
	"log/slog"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
)

const (
	reportBusy = core.BusyBeat
	reportIdle = core.IdleBeat
	// As in packages control and pacing.
	seekAfter   = 1200 * time.Millisecond
	fillerLease = 1500 * time.Millisecond
)

// A peer is one life of a machine's daemon: the real core, in a shell that stands in for package peer. It decides nothing.
type peer struct {
	*machine
	process
	id        uint64
	core      *core.Core
	member    *member.Member   // the core's
	station   *station.Station // likewise
	trainer   trainer
	archivist *archivist // nil for a volunteer

	reportAt, pumpAt    time.Duration // of the earliest on the agenda, or never
	isStirred, isToTend bool
	stationTicks        bool
	restored            bool // it has read its disk once

	term               *term // where its orders come from
	orderedAt, heardAt time.Duration
	incoming           provenance
	controls           *pb.Controls // as it has last heard them

	lanes     [mostMachines]lane
	filler    [mostMachines]float64
	fillerSum float64
	fillUntil time.Duration

	// The rest is for the judge, and the transcript.
	startedAt      time.Duration
	leaving        bool // its volunteer has stopped it
	holding        *member.Result
	lastHandIn     origin
	said           string     // of its standing
	advice         *pb.Advice // the last that a volunteer has heeded
	disagreedAfter uint64     // the last step when it last heard of a disagreement of its own
	disagreedIn    uint64     // that one's attempt, of which it hears again if it returns to the stage
	claimed        model      // the last that its trainer has named
	advisedSince   time.Duration
	hearsay        // of its last advice
}

// A provenance is where an order has come from.
type provenance struct {
	from  *term
	basis hearsay
}

const never = time.Duration(1<<63 - 1)

// boot starts the machine's peer, unless one runs.
func (m *machine) boot() {
	w := m.w
	if m.peer != nil || m.gone {
		return
	}
	p := &peer{machine: m, process: w.newProcess(), id: m.id, pumpAt: never, reportAt: never, startedAt: w.now, heardAt: w.now}
	p.core = core.New(core.Config{
		ID: m.id, Life: w.Uint64() | 1, ChunkValues: w.chunkValues, Storage: m, Links: wiring{p}, Lines: wiring{p}, Host: housing{p},
		Hello: &pb.Hello{Declared: m.declared}, Launches: true, Log: slog.New(slog.DiscardHandler),
	})
	p.member, p.station = p.core.Member, p.core.Station
	p.core.Sender.Uplink.FrameBytes = max(w.magnified()*w.layout.Size(0), 1000)
	if w.isPipelined() && w.chance(0.8) && !m.habits.isUntimed {
		p.station.Trial(m.computeTakes)
	}
	if m == w.archive {
		p.archivist = p.newArchivist()
	}
	files := slices.Clone(m.files)
	hasStates := m != w.archive && slices.ContainsFunc(files, func(f *file) bool { return f.snapshot != nil && !f.removed })
	p.trainer = trainer{peer: p, held: p.core.NewHoldings(p.clock(), p, p.trainer.do)}
	p.core.Open(p.clock(), p.trainer.held, hasStates, m.isMarked)
	p.trainer.held.NoteReading(true)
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
	p.soon(w.upTo(time.Second), func() { p.restore(files) })
	if m.open {
		p.soon(6*m.delay, func() {
			p.core.Address = m.name
			p.ring()
		})
	}
	p.ring()
	p.trainer.resume()
}

// setAlarm does something after a delay, unless it is on the agenda for no later. That must clear the alarm.
func (p *peer) setAlarm(alarm *time.Duration, delay time.Duration, do func(*peer)) {
	if at := p.w.now + delay; at < *alarm {
		*alarm = at
		p.soon(delay, func() {
			if *alarm == at {
				do(p)
			}
		})
	}
}

// ring has a report sent at once.
func (p *peer) ring() { p.setAlarm(&p.reportAt, 0, (*peer).sendReport) }

// wake starts the pump.
func (p *peer) wake() { p.setAlarm(&p.pumpAt, 0, (*peer).pump) }

func (p *peer) pump() {
	isAtWork, wake := true, time.Time{}
	for isAtWork {
		isAtWork, wake = p.core.Pump(p.clock())
	}
	if p.pumpAt = never; !wake.IsZero() {
		p.setAlarm(&p.pumpAt, wake.Sub(p.clock()), (*peer).pump)
	}
}

// tickStation is the station's clock, which stops between steps.
func (p *peer) tickStation() {
	if p.stationTicks = p.core.TickStation(p.clock()); p.stationTicks {
		p.soon(station.TickEvery, p.tickStation)
	}
}

// stir has the trainer's calls go on in a moment, and with chores those of the holdings too.
func (p *peer) stir(withChores bool) {
	if p.isToTend = p.isToTend || withChores; !p.isStirred {
		p.isStirred = true
		p.soon(0, p.attend)
	}
}

func (p *peer) attend() {
	if p.isToTend {
		p.tend()
	}
	p.trainer.poll()
	p.isStirred, p.isToTend = false, false
}

// sendReport also does, on the beat, what has a clock of its own in package peer.
func (p *peer) sendReport() {
	if p.core.UntilBeat(p.clock()) == 0 {
		p.tendLanes()
		p.watchDisk()
		p.hearControls()
		p.tend()
		p.trainer.beat()
		p.trainer.poll()
	}
	p.reportAt = never
	report := p.core.Report(p.clock())
	p.setAlarm(&p.reportAt, p.core.UntilBeat(p.clock()), (*peer).sendReport)
	if report.Standing.GetSketch() != nil {
		p.w.judge.shown(p, p.claimed)
	}
	p.noteStandings(report)
	if digest := report.Progress.GetDigest(); len(digest) > 0 && p.w.now < p.garblingUntil && p.hasWitness() {
		binary.LittleEndian.PutUint64(digest, p.w.Uint64())
	}
	if report.Hello.GetSchedule().GetExcerpt() != nil { // as in package control
		report.Hello.Schedule = nil
	}
	for _, t := range p.w.terms {
		if t == p.term || p.term == nil || p.w.now-p.orderedAt > seekAfter {
			t.sendReport(p, report)
		}
	}
}

// hasWitness reports whether the round has another member. Nothing could expose the error of a lone one.
func (p *peer) hasWitness() bool { return p.member.Schedule().CountMembers() > 1 }

// hear gives the core an order.
func (p *peer) hear(order *pb.Order, d provenance) {
	p.incoming = d
	counts := p.core.Obey(p.clock(), order)
	if counts && (len(order.Duties) > 0 || (order.Pace != nil && order.Pace == p.core.Pace())) {
		p.planFiller()
	}
}

// noteOrder takes one that the core is about to obey.
func (p *peer) noteOrder(order *pb.Order) {
	p.term, p.orderedAt = p.incoming.from, p.w.now
	if order.Advice != nil || order.ArchiveAdvice != nil {
		p.hearsay, p.advisedSince = p.incoming.basis, cmp.Or(p.advisedSince, p.w.now)
	}
	if p.archivist != nil && p.restored {
		for stage, advice := range order.ArchiveAdvice {
			p.noteAdvice(p.archivist.script(uint32(stage)).held.Shelf.Advice(), advice.Advice)
		}
	}
	if order.Advice.GetGoal() == nil {
		return
	}
	p.noteAdvice(p.advice, order.Advice)
	if order.Advice.DisagreedIn != p.disagreedIn && order.Advice.DisagreedIn != 0 {
		p.disagreedIn = order.Advice.DisagreedIn
		p.disagreedAfter, p.trainer.doubted = order.Advice.Goal.Step, p.trainer.model.number
	}
	p.advice = order.Advice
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

// noteHolding tells the judge of a result that has just become whole.
func (p *peer) noteHolding() {
	was := p.holding
	if p.holding = p.member.Holding(); p.holding != nil && p.holding != was {
		p.w.say(p.name, "holds a whole result")
		s := p.member.Schedule()
		p.w.judge.wasWhole[stepKey{s.GetStage(), s.GetStep()}] = true
		p.w.strikeAt(holdingResult)
	}
}

// planFiller takes the rates of the filler from the paces, as here it flows without frames.
func (p *peer) planFiller() {
	p.filler, p.fillerSum, p.fillUntil = [mostMachines]float64{}, 0, p.w.now+fillerLease
	for s, pace := range p.member.Paces() {
		for _, flow := range pace.Flows {
			if p.w.judge.paced(flow); flow.Filler {
				p.filler[p.w.byID[s.Seats[flow.Seat].Id].index] += float64(flow.Ceiling)
				p.fillerSum += float64(flow.Ceiling)
			}
		}
	}
}
