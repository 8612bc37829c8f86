package core

import (
	"time"

	"github.com/commonweal/swarmweave/internal/assert"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	// PartingPatience is how long a peer that leaves waits for anybody to take more of its files, while no archive is busy with
	// another's. A second replica may first have to save.
	PartingPatience = time.Minute
	// It also gives up when no coordinator has spoken for longer than a takeover takes. One that calls the roll will soon lead.
	partingSilence = 10 * time.Second
	// One may have come back since the peer last dialled, so it waits at least for this long before it gives up.
	redialTakes = 3 * time.Second
	// PartEvery is how often Part should be called.
	PartEvery = 20 * time.Millisecond
	// GoodbyeTakes is how long a peer runs on after SayGoodbye, so that its last report arrives.
	GoodbyeTakes = 400 * time.Millisecond

	keepFolder = "Keep this folder until the organiser has exported the model"
)

// A Presence says how far a peer has come with leaving.
//
//	Staying -> Finishing -> Unadvised -> Parting -> Released or Unserved
//	                            '-----------'-----> Forsaken
type Presence int

// The presences. From Unadvised on the peer is in no round, and with the last three it may stop.
const (
	Staying Presence = iota
	// Finishing takes no more microbatches, and stays until the steps that have some of its own are decided.
	Finishing
	// Unadvised waits until a peer that has restarted knows which states it has, and whether to stay.
	Unadvised
	// Parting serves its files for as long as the leader wants that.
	Parting
	// Released has been let go.
	Released
	// Forsaken has given up without a leader's word, so nobody is known to want its files.
	Forsaken
	// Unserved has given up though its files are wanted.
	Unserved
)

// IsOver reports whether the peer may stop.
func (p Presence) IsOver() bool { return p >= Released }

type departure struct {
	presence Presence
	since    time.Time // when it came to that
	toldAt   time.Time // to finish
	openedAt time.Time
	// unadvised is set while the peer has states of an earlier life, and no leader has said whether it should stay.
	unadvised     bool
	wantedAt      time.Time               // when somebody last took more of a file, or an archive was last seen to
	served        map[transfer]vector.Set // the chunks, since it began to leave
	archivedBytes uint64
}

// A transfer is one peer's fetch of one file.
type transfer struct{ neighbour, fetcher, step, name uint64 }

// noteServed takes the answer to a fetch. One that the fetcher has had before earns it no time, or asking could keep the peer for ever.
func (c *Core) noteServed(now time.Time, neighbour uint64, f wire.Frame) {
	const mostTransfers, mostChunks = 4096, 1 << 22 // a relayed frame may name any
	key := transfer{neighbour, f.To, f.Step, f.Name}
	chunks, isKnown := c.served[key]
	if chunks.Has(int(f.Chunk)) || f.Chunk >= mostChunks || (!isKnown && len(c.served) >= mostTransfers) {
		return
	}
	chunks.Add(int(f.Chunk))
	c.served[key], c.wantedAt = chunks, now
}

// IsStaying is false once the peer has been told to finish.
func (c *Core) IsStaying() bool { return c.presence == Staying }

// IsLeaving reports whether the peer has told the leader not to wait for it.
func (c *Core) IsLeaving() bool { return c.presence > Finishing }

// Finish has the peer take no more microbatches, and reports whether its trainer may go. Call it until it does.
func (c *Core) Finish(now time.Time) (isFinished bool) {
	if c.presence == Staying {
		c.presence, c.since, c.toldAt = Finishing, now, now
		c.Station.Leave(now)
		c.settleStation()
		if c.Station.HasStake() {
			c.log.Info("leaving as soon as the step that has this peer's microbatches is decided; interrupt again to leave at once")
		}
	}
	return c.presence > Finishing || !c.Station.HasStake() || c.stranded || c.isForsaken(now) || now.Sub(c.since) > PartingPatience
}

// Leave takes the peer out of the rounds, once it has finished. Call Part until it is over, and then SayGoodbye.
func (c *Core) Leave(now time.Time) {
	assert.That(!c.IsLeaving(), "a peer leaves once")
	if isFinished := c.Finish(now); !isFinished {
		return
	}
	c.presence, c.since, c.wantedAt = Unadvised, now, now
	c.host.Wake(ReportDue)
	if c.isUnsure() && !c.isForsaken(now) {
		c.log.Info("leaving as soon as it is known whether the run's archive needs this peer's state; interrupt again to leave at once")
	}
}

// Part takes a peer that leaves as far as it can go now.
func (c *Core) Part(now time.Time) Presence {
	assert.That(c.presence != Staying, "Leave comes before Part")
	if c.presence == Finishing {
		c.Leave(now)
	}
	if c.presence == Unadvised {
		c.awaitAdvice(now)
	}
	if c.presence == Parting {
		c.handOver(now)
	}
	return c.presence
}

// SayGoodbye tells the leader not to wait for this peer, whether or not it has parted.
func (c *Core) SayGoodbye() {
	c.presence = max(c.presence, Released)
	c.host.Wake(ReportDue)
}

func (c *Core) isUnsure() bool { return !c.stranded && (c.unadvised || !c.State.IsChecked) }

// isForsaken says that no order is to be expected.
func (c *Core) isForsaken(now time.Time) bool {
	heardAt := c.lines.LastHeardAt()
	if c.lines.IsLedgerOld() {
		heardAt = c.lines.LastOrderAt()
	} else if heardAt.IsZero() {
		heardAt = c.openedAt
	}
	return now.Sub(heardAt) > partingSilence && now.Sub(c.toldAt) > redialTakes
}

func (c *Core) awaitAdvice(now time.Time) {
	switch {
	case !c.isUnsure():
		c.beginParting(now)
	case now.Sub(c.since) > PartingPatience || c.isForsaken(now):
		c.presence = Forsaken
		c.log.Warn("no conductor has said whether the archive has this peer's state, which may be the last copy. " + keepFolder)
	}
}

// beginParting shows the leader the files again, which it has not counted on since Leave. Any sooner, the peer might be let go
// for the older states that it has read first.
func (c *Core) beginParting(now time.Time) {
	c.State.Part(!c.stranded)
	c.presence, c.since, c.archivedBytes = Parting, now, c.State.ArchivedBytes()
	c.host.Wake(ReportDue)
	if c.State.IsParting() {
		c.log.Info("leaving as soon as the run's archive, or a newcomer, has what it needs from this peer; interrupt again to leave at once")
	}
}

func (c *Core) handOver(now time.Time) {
	if bytes := c.State.ArchivedBytes(); bytes != c.archivedBytes {
		c.archivedBytes, c.wantedAt = bytes, now
	}
	lingers := !c.stranded && !c.isForsaken(now) && c.State.Lingers(now.Sub(c.since))
	switch {
	case !c.State.IsParting() && !lingers:
		c.release()
	case c.isForsaken(now):
		c.giveUp(Forsaken)
	case now.Sub(c.wantedAt) > PartingPatience:
		c.giveUp(Unserved)
	default:
		c.Connect(now, c.State.Archives())
	}
}

func (c *Core) release() {
	c.presence = Released
	c.State.Part(false)
	if isBarred := c.suspended != "" || c.stranded; c.State.IsUnarchived() || isBarred && len(c.State.Shelf.States()) > 0 {
		c.log.Warn("no archive can take this peer's state, which may be the last copy. " + keepFolder)
	} else if c.host.HasUnread() || c.State.Doubted > 0 {
		c.log.Warn("this peer has a file that it could not read, which may be the last copy. " + keepFolder)
	}
}

func (c *Core) giveUp(as Presence) {
	c.presence = as
	c.State.Part(false)
	c.log.Warn("a newcomer or the archive has not taken this peer's newest state. " + keepFolder)
}
