// Package core makes a peer's decisions. It does no I/O, starts no goroutine and reads no clock.
//
// Four things move it: the leader's orders (Obey), other peers' frames (Receive), a trainer's requests (Begin), and time
// (Report, Pump, Tend and TickStation). It leads the member, the station, the pacer and the replicas, and reaches the world
// through Links, Lines and a Host. Package peer gives it real ones, and the simulator made-up ones.
package core

import (
	"log/slog"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// Links are the connections to other peers. No method blocks.
type Links interface {
	// Post sends a small frame at once.
	Post(to uint64, f wire.Frame)
	// Write sends the frames that next gives, as one write of about so many bytes, and returns how many it had.
	Write(to uint64, aboutBytes int, next func(buffer []byte) (wire.Frame, bool)) (bytes int)
	// WriteAll sends frames as one write, and returns its bytes.
	WriteAll(to uint64, frames []wire.Frame) (bytes int)
	// Drip spreads each frame out at a rate, unless that is 0. It returns for how long enough is waiting already.
	Drip(rate float64) time.Duration
	CanSend(to uint64) bool
	IsConnected(to uint64) bool
	// Reset drops a connection, and all that waits in it.
	Reset(to uint64)
	// Meter returns what has crossed the links since it was last called.
	Meter(now time.Time, interval time.Duration, report *pb.Report) (*pb.Traffic, pacing.Seen)

	// Locate takes the addresses of peers.
	Locate([]*pb.Source_Holder)
	// CallBack takes the peers that want to fetch from this one, and cannot dial it.
	CallBack(now time.Time, callees []*pb.Source_Holder)
	// Connect keeps the connections that the round and the microbatches need, and those to some peers besides.
	Connect(now time.Time, besides []uint64)
}

// Lines are the connections to the coordinators.
type Lines interface {
	// LastOrderAt is when a leader was last heard, and LastHeardAt when any coordinator was. Both are zero until then.
	LastOrderAt() time.Time
	LastHeardAt() time.Time
	// IsLedgerOld reports whether the coordinators say that their ledger lacks what their peers have seen.
	IsLedgerOld() bool
}

// A Host is the machine on which a core runs. No method blocks.
type Host interface {
	// Wake has something done soon, but not from within this call.
	Wake(Signal)
	// Obeying comes before the core heeds an order, and Followed after it has moved on from a schedule, which may be nil.
	Obeying(order *pb.Order)
	Followed(previous *allreduce.Schedule)
	// Witness takes each receipt that the peer is given.
	Witness(*pb.Receipt)
	// Describe adds to a report what only the machine knows.
	Describe(now time.Time, report *pb.Report)

	// Sync puts a whole result on disk, and then calls Synced.
	Sync(*member.Result)
	// Check runs a check, and then calls Checked.
	Check(*member.Check)
	// HasUnread reports whether files are being read, or could not be.
	HasUnread() bool
	// NoRoom says why the disk has last refused a file, or is nil.
	NoRoom() error
}

// A Signal names what a Host is to do.
type Signal int

// The signals.
const (
	// ReportDue calls for a Report.
	ReportDue Signal = iota
	// PumpDue calls for Pump, until that has nothing to do.
	PumpDue
	// JobsDue calls for Exchange, from as many cores as there are. It comes only to a host whose member delegates.
	JobsDue
	// CallsDue calls for the Advance of every call, and the Tend of all holdings.
	CallsDue
	// TasksDue calls for the Advance of the calls that do tasks.
	TasksDue
	// StationDue calls for TickStation, each station.TickEvery until it is no longer busy.
	StationDue
)

// Config is what a core is made of.
type Config struct {
	ID uint64
	// Life tells this start of the peer from any other.
	Life        uint64
	ChunkValues int
	Storage     member.Storage
	Links       Links
	Lines       Lines
	Host        Host
	// Hello is what the volunteer has chosen, as each leader is told.
	Hello *pb.Hello
	// Computer is nil for one that has its own.
	Computer *pb.Host
	// Folder is where its files are, for messages. DiskLimitBytes is 0 if the volunteer has set none.
	Folder         string
	DiskLimitBytes uint64
	// Launches says that its trainers are started from the run's published code.
	Launches bool
	// Filler is the payload of the frames that probe a link. Without one, none is sent.
	Filler []byte
	Log    *slog.Logger
}

// A Core is one life of a peer. Neither it nor its calls and holdings are safe for concurrent use.
type Core struct {
	Member  *member.Member
	Station *station.Station
	Sender  pacing.Sender
	// State is the volunteer's, from Open on. An archive's stays empty.
	State *Holdings
	// Seen has the steps and the plan for which the ledger has vouched in this life.
	Seen history.Witness
	// Address is where others can dial the peer, or empty.
	Address string

	config Config
	links  Links
	lines  Lines
	host   Host
	log    *slog.Logger

	archive *Archive // nil for a volunteer
	orders
	reporter
	departure
	holding *member.Result               // the open attempt's, once it is whole
	tasked  [step.MostDepth]*pb.Position // for each open step: the stage whose microbatches the trainer was last given

	countedSteps  uint64 // in this life
	countedWeight float64
}

// New returns the core of a peer that has just started. Call NewArchive if it is one, and then Open.
func New(config Config) *Core {
	m := member.New(config.ID, config.ChunkValues, config.Storage)
	return &Core{
		Member: m, Station: station.New(config.ID, config.Life, m),
		config: config, links: config.Links, lines: config.Lines, host: config.Host, log: config.Log,
		orders: orders{flushedIn: map[uint64]uint64{}}, departure: departure{served: map[transfer]vector.Set{}},
	}
}

// Settle does what the member's last event calls for. Only a host that has used the member itself need call it.
func (c *Core) Settle(now time.Time) {
	const checkedEarlyBytes = 1 << 30 // a smaller result takes no time to read back after the commit
	for _, letter := range c.Member.Letters() {
		c.links.Post(letter.To, letter.Frame)
	}
	if c.Member.Stirred() {
		c.host.Wake(PumpDue)
	}
	if c.Member.HasJob() {
		c.host.Wake(JobsDue)
	}
	if result := c.Member.Holding(); result != c.holding {
		c.holding = result
		c.Announce()
	}
	if check := c.Member.BeginCheck(now, checkedEarlyBytes); check != nil {
		c.host.Check(check)
	}
	if c.holding == nil || !c.pace.GetKeeper() {
		return
	}
	if begins := c.holding.BeginSync(); begins {
		c.host.Sync(c.holding)
	}
}

// Announce tells the trainer's calls and the leader that something has changed.
func (c *Core) Announce() {
	c.host.Wake(ReportDue)
	c.host.Wake(CallsDue)
}

// Synced takes what has come of putting a result on disk. Without slack there, the peer keeps no result for the absent.
func (c *Core) Synced(result *member.Result, isOnDisk, hasSlack bool) {
	result.EndSync(isOnDisk)
	if !hasSlack {
		c.Member.ForgetOwed()
	}
	c.host.Wake(ReportDue)
}

// Checked takes what has come of a check.
func (c *Core) Checked(now time.Time, check *member.Check, passed bool) {
	check.End(now, passed)
	c.host.Wake(CallsDue)
}

// Connect dials the holders that were asked for something, and sends the requests.
func (c *Core) Connect(now time.Time, holders []uint64) {
	c.links.Connect(now, holders)
	c.Settle(now)
}
