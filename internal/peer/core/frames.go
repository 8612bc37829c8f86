package core

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/internal/step/worker"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// Receive takes a frame from a connection, on which it took so many bytes. It does not keep the payload.
func (c *Core) Receive(now time.Time, from uint64, f wire.Frame, bytes int) {
	c.Sender.Received(now, bytes)
	if f.Kind.IsPipeline() {
		if isNews := c.Station.Receive(now, from, f); isNews {
			c.settleStation()
		}
		return
	}
	c.Station.NoteReceived(bytes)
	if f.Kind.IsFetch() && f.To != 0 && f.To != c.config.ID && !c.Member.Serves(f.To) && !c.links.IsConnected(f.To) {
		return // any number is an ID, and each would get a queue
	}
	c.Member.Receive(now, from, f)
	if f.Kind == wire.Want && c.State.readsResults { // it may be for a file that is yet to be read
		c.wantedAt = now
	}
	if f.Kind == wire.Kept && c.Member.Has(f.Step, f.Name) {
		c.host.Wake(CallsDue)
	}
	c.Settle(now)
}

// Lost says that a connection broke.
func (c *Core) Lost(now time.Time, neighbour uint64) {
	c.Member.Lost(neighbour)
	c.Station.Lost(now, neighbour)
	c.settleStation()
	c.Settle(now)
}

// Pump reduces one chunk, and makes one write, so that no call takes long. If there was nothing to do, wake says when
// there may be, or is zero if only an event can help.
func (c *Core) Pump(now time.Time) (isAtWork bool, wake time.Time) {
	reduced := c.Member.Work()
	sent, wake := c.send(now)
	c.Member.Stirred() // by the pump itself, which is awake
	c.Settle(now)
	return reduced || sent, wake
}

// Exchange takes a job that has run, or is empty, and reports whether it has filled that again.
func (c *Core) Exchange(now time.Time, job *member.Job) (hasJob bool) {
	job.End()
	hasJob = c.Member.Take(job)
	c.Settle(now)
	return hasJob
}

// send makes the pacer's next write, or says when there may be one.
func (c *Core) send(now time.Time) (sent bool, wake time.Time) {
	c.Sender.Serve(now, c.Member.Fetchers(), c.Member.Owes)
	c.Member.Ration(now, c.Sender.Budget())
	if enough := c.links.Drip(c.Sender.DripRate()); enough > 0 {
		return false, now.Add(enough)
	}
	var turn *station.Turn
	var grantedAt time.Time
	flow, wake := c.Sender.Next(now, func(f *pacing.Flow) bool {
		if f.Load == pacing.Parcels {
			turn, grantedAt = c.Station.Next(now, c.links.CanSend)
			return turn != nil
		}
		return (f.Load == pacing.Fetch || c.Member.Owes(f.To) || c.fills(now, f.To)) && c.links.CanSend(f.To)
	})
	switch {
	case flow == nil && (wake.IsZero() || (!grantedAt.IsZero() && grantedAt.Before(wake))):
		return false, grantedAt
	case flow == nil:
		return false, wake
	case flow.Load == pacing.Parcels:
		write := c.Station.Take(now, turn, flow.WriteBytes())
		c.Sender.Sent(now, flow, c.links.WriteAll(write.Hop, write.Frames))
		c.postLetters()
	default:
		c.sendChunks(now, flow)
	}
	return true, time.Time{}
}

func (c *Core) sendChunks(now time.Time, flow *pacing.Flow) {
	fillerBytes := 0
	bytes := c.links.Write(flow.To, flow.WriteBytes(), func(buffer []byte) (wire.Frame, bool) {
		f, ok := c.nextFrame(now, flow, buffer)
		if ok && f.Kind == wire.Filler {
			fillerBytes += len(f.Payload)
		}
		return f, ok
	})
	if bytes == 0 {
		return
	}
	c.Sender.Sent(now, flow, bytes)
	if flow.Load == pacing.Round {
		c.Station.NoteSent(bytes - fillerBytes)
	}
}

// fills reports whether a neighbour is to get filler now. A parcel that can leave tries the uplink just as well.
func (c *Core) fills(now time.Time, to uint64) bool {
	if c.config.Filler == nil || !c.Sender.Fills(now, to) {
		return false
	}
	turn, _ := c.Station.Next(now, c.links.CanSend)
	return turn == nil
}

func (c *Core) nextFrame(now time.Time, flow *pacing.Flow, buffer []byte) (wire.Frame, bool) {
	if flow.Load == pacing.Fetch {
		f, ok := c.Member.NextKept(flow.To, buffer)
		if ok && c.IsLeaving() && c.Member.Has(f.Step, f.Name) {
			c.noteServed(now, flow.To, f)
		}
		return f, ok
	}
	f, ok := c.Member.Next(now, flow.To, buffer)
	if !ok && c.fills(now, flow.To) {
		return wire.Frame{Kind: wire.Filler, Payload: c.config.Filler}, true
	}
	return f, ok
}

// Unstashed takes a parcel that the station has called for from its stash, or nil if that is lost.
func (c *Core) Unstashed(now time.Time, ticket worker.Ticket, data []byte) {
	c.Station.Unstashed(now, ticket, data)
	c.settleStation()
}

// TickStation is the station's clock, which may stop once it is not busy. A trainer that is stuck is timed though no step opens without it.
func (c *Core) TickStation(now time.Time) (isBusy bool) {
	c.Station.Tick(now)
	c.settleStation()
	stuck, _ := c.Station.TrainerStuck()
	return c.Station.IsBusy() || stuck > 0
}

// settleStation does what the station's last event calls for.
func (c *Core) settleStation() {
	c.postLetters()
	if hasNews := c.Station.News(); hasNews {
		c.host.Wake(ReportDue)
	}
	if c.Station.HasTask() {
		c.host.Wake(TasksDue)
	}
	if c.Station.HasParcel() {
		c.host.Wake(PumpDue)
	}
	if c.Station.IsBusy() {
		c.host.Wake(StationDue)
	}
}

func (c *Core) postLetters() {
	for _, letter := range c.Station.Letters() {
		c.links.Post(letter.Hop, letter.Frame)
	}
}
