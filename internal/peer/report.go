package peer

import (
	"context"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/release"
	"github.com/commonweal/swarmweave/internal/transport/link"
	"github.com/commonweal/swarmweave/internal/transport/traffic"
	"github.com/commonweal/swarmweave/internal/volunteer"
)

const (
	reportBusy = 250 * time.Millisecond
	reportIdle = 500 * time.Millisecond
	// Round trips rarely change, so they go in only one report of so many.
	roundTripsEvery = 40
	// Those to the coordinators go in all of the first, while its lines are still coming up.
	firstReadings = 6
	// The trainer needs the machine's memory between rounds.
	releaseAfter = 5 * time.Second
	// Pings and letters make less than this in one report.
	chatterBytes = 2048
	goodbyeTakes = 400 * time.Millisecond
	// A parting peer gives up when nobody has asked for its files in this long, and no archive has been busy with another's.
	// A second replica may first have to save.
	partingPatience = time.Minute
	// It also does when no coordinator has spoken for longer than a takeover takes. One that calls the roll will soon conduct.
	partingSilence = 10 * time.Second
	keepFolder     = "Keep this folder until the organiser has exported the model"
)

// A reporter is what goes into the next report besides the round.
type reporter struct {
	number       uint64
	readings     uint64
	readAt       time.Time
	busyAt       time.Time
	outOfFilesAt time.Time
	wake         func() // set while the peer rests
	epoch        uint64
	voidEpoch    uint64 // its schedules are for a recipe that has been replaced
	introduce    bool
	leaving      bool
}

// report is the peer's clock. It reports at a steady beat, with traffic, and at once when there is news.
func (p *Peer) report(ctx context.Context) {
	select { // so that the conductor learns at once of the snapshots of an earlier life
	case <-p.traced:
	case <-time.After(tracePatience):
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.reportBell:
		case <-timer.C:
		}
		p.mu.Lock()
		if p.stranded {
			p.mu.Unlock()
			return
		}
		now, every := time.Now(), reportIdle
		if s := p.member.Schedule(); p.member.IsBusy() || p.station.IsBusy() || (s != nil && p.member.HandedIn(s.Step) != 0) {
			every, p.busyAt = reportBusy, now
		}
		if p.pace.GetCrowded() || p.sender.Uplink.IsCruising() {
			every = reportIdle
		}
		report := p.newReport(now)
		if now.Sub(p.readAt) >= every {
			p.tick(now)
			report.Traffic = p.traffic(now, report)
		}
		report.Shift, report.NextShift = p.station.Report(now)
		timer.Reset(p.readAt.Add(every).Sub(now))
		p.mu.Unlock()
		p.lines.Send(report)
	}
}

func (p *Peer) tick(now time.Time) {
	p.member.Tick(now)
	var wanted []uint64
	if p.address == "" { // or no archive could copy a stage that is wholly behind NAT
		wanted = p.state.Archives()
	}
	p.connect(now, wanted)
	if p.pace.GetKeeper() && p.busyAt.Equal(now) {
		p.results.Flush()
	}
	if !p.busyAt.IsZero() && now.Sub(p.busyAt) > releaseAfter {
		p.busyAt, p.wake = time.Time{}, quick.Rest()
	} else if !p.busyAt.IsZero() && p.wake != nil {
		p.wake()
		p.wake = nil
	}
	p.settle()
}

func (p *Peer) newReport(now time.Time) *pb.Report {
	p.number++
	report := &pb.Report{Life: p.life, Number: p.number, Address: p.address, AddressSeal: p.proof, Seen: p.seen.Latest(), SeenPlan: p.seen.Plan(), Testimonies: p.dossier.show()}
	report.Detour, report.RelayedNeighbours = p.detour, uint32(p.mesh.Relayed())
	report.Leaving, report.Refusal = p.leaving || p.state.whyOut() != "", p.state.whyOut()
	p.member.Report(now, report)
	p.explainLackOfRoom(now, report)
	if p.archivist != nil {
		report.Archive = p.archivist.summary(now)
	} else {
		report.Standing = p.state.Standing(now)
	}
	p.admitUnread(report)
	report.Sparing = traffic.IsSparing()
	if refusal := p.results.Quota.Refused(); refusal != nil {
		report.OverLimitWithAside = new(uint64(refusal.AsideBytes))
	}
	if p.introduce || p.epoch == 0 {
		report.Hello = &pb.Hello{
			Version:  release.Version,
			Declared: p.config.Declared, UpLimit: p.config.UpLimit, DownLimit: p.config.DownLimit, Estimate: p.pace.GetEstimate(),
			StageMemoryBytes: p.config.StageMemoryBytes, NoTrainer: p.config.NoTrainer,
		}
		if s := p.member.Schedule(); s != nil {
			report.Hello.Schedule = s.Schedule
		}
		report.LandmarksUs, p.readings = p.lines.RoundTripsUs(), 0
	}
	return report
}

func (p *Peer) traffic(now time.Time, report *pb.Report) *pb.Traffic {
	p.readings++
	roundTrips := p.readings%roundTripsEvery == 2
	if roundTrips || p.readings <= firstReadings {
		report.LandmarksUs = p.lines.RoundTripsUs()
	}
	traffic := &pb.Traffic{IntervalUs: uint32(min(now.Sub(p.readAt), time.Hour).Microseconds())}
	p.readAt = now
	var seen pacing.Seen
	for id, r := range p.mesh.Read(now, roundTrips) {
		traffic.DeliveredBytes += r.DeliveredBytes + r.AckBytes
		seen.AckBytes += r.AckBytes
		traffic.ReceivedBytes += r.ReceivedBytes
		if r.DeliveredBytes > chatterBytes {
			seen.Queues = append(seen.Queues, r.Queue)
		} else if r.OfferedBytes <= chatterBytes && r.Waited < bandwidth.LongestQueue {
			r.Reading = bandwidth.Reading{} // so few bytes say nothing of any rate
		}
		if r.Queue, r.AckBytes = 0, 0; r == (link.Reading{}) {
			continue
		}
		n := &pb.Traffic_Neighbour{
			Id: id, ReceivedBytes: uint32(r.ReceivedBytes), OfferedBytes: uint32(r.OfferedBytes), DeliveredBytes: uint32(r.DeliveredBytes),
			WaitedMs: uint32(r.Waited.Milliseconds()), Unheard: r.Unheard, RoundTripUs: uint32(r.RoundTrip.Microseconds()),
			LostBytes: uint32(r.LostBytes), Lossy: r.Lossy,
		}
		if r.Timed {
			n.LagMs = new(uint32(r.Lag.Milliseconds()))
		}
		traffic.Neighbours = append(traffic.Neighbours, n)
	}
	seen.BacklogBytes, _ = p.mesh.Backlog()
	p.sender.Observe(now, traffic, seen)
	p.log.Debug("steered", "uplink", &p.sender.Uplink)
	ring(p.pumpBell)
	return traffic
}

// part takes the peer out of the rounds, and waits for as long as an archive needs its state.
func (p *Peer) part() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leaving, p.wantedAt = true, time.Now()
	ring(p.reportBell)
	if !p.awaitAdvice() {
		p.log.Warn("no conductor has said whether the archive has this peer's state, which may be the last copy. " + keepFolder)
		return nil
	}
	for began := time.Now(); !p.stranded && !p.isForsaken() && p.state.Lingers(time.Since(began)); {
		p.mu.Unlock()
		time.Sleep(linePoll)
		p.mu.Lock()
	}
	p.state.Part(!p.stranded) // only now, or it might be let go for the older states that it has read first
	defer p.state.Part(false)
	if ring(p.reportBell); p.state.IsParting() {
		p.log.Info("leaving as soon as the run's archive, or a newcomer, has what it needs from this peer; interrupt again to leave at once")
	}
	for archived := p.state.ArchivedBytes(); p.state.IsParting(); {
		if bytes := p.state.ArchivedBytes(); bytes != archived {
			archived, p.wantedAt = bytes, time.Now()
		}
		if isForsaken := p.isForsaken(); isForsaken || time.Since(p.wantedAt) > partingPatience {
			p.log.Warn("a newcomer or the archive has not taken this peer's newest state. " + keepFolder)
			if isForsaken { // so nobody is known to want it
				return nil
			}
			return volunteer.ErrUnserved
		}
		p.connect(time.Now(), p.state.Archives())
		p.mu.Unlock()
		time.Sleep(linePoll)
		p.mu.Lock()
	}
	if isBarred := p.suspended != "" || p.stranded; p.state.IsUnarchived() || isBarred && len(p.state.shelf.States()) > 0 {
		p.log.Warn("no archive can take this peer's state, which may be the last copy. " + keepFolder)
	} else if p.unread.Load() > 0 || p.state.doubted > 0 {
		p.log.Warn("this peer has a file that it could not read, which may be the last copy. " + keepFolder)
	}
	return nil
}

// isForsaken says that no order is to be expected.
func (p *Peer) isForsaken() bool {
	heardAt := p.lines.LastHeardAt()
	if p.lines.News().LedgerIsOld {
		heardAt = p.lines.LastOrderAt()
	} else if heardAt.IsZero() {
		heardAt = p.openedAt
	}
	return time.Since(heardAt) > partingSilence
}

// awaitAdvice waits until a peer that has restarted knows which states it has, and whether to stay. It is false if it gives up.
func (p *Peer) awaitAdvice() bool {
	isUnsure := func() bool { return !p.stranded && (p.unadvised || !p.state.checked) }
	if isUnsure() && !p.isForsaken() {
		p.log.Info("leaving as soon as it is known whether the run's archive needs this peer's state; interrupt again to leave at once")
	}
	for began := time.Now(); isUnsure(); {
		if time.Since(began) > partingPatience || p.isForsaken() {
			return false
		}
		p.mu.Unlock()
		time.Sleep(linePoll)
		p.mu.Lock()
	}
	return true
}

// leave tells the conductor not to wait for this peer.
func (p *Peer) leave() {
	p.mu.Lock()
	p.leaving = true
	resignation := p.state.Resignation()
	p.mu.Unlock()
	ring(p.reportBell)
	time.Sleep(goodbyeTakes)
	p.resign(resignation)
	p.log.Info("left")
}
