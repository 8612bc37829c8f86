package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"runtime/debug"

	"github.com/commonweal/swarmweave/internal/observe/terminal"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/transport/dialback"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/volunteer/gpus"
)

// How --memory-mb is spent. Beside what is held for others, Go's heap holds their bookkeeping and garbage; beside the heap is the program.
const (
	leastMemoryMB = 100
	heldPart      = 0.4
	heapPart      = 0.7
)

// No machine has more. Go sets memory aside for each core that it is told of.
const mostMemoryMB, mostCores = 100_000_000, 1024

// volunteerFlags are those that the doctor shares with the peer.
type volunteerFlags struct {
	Dir  string `default:"swarmweave-peer" type:"relativepath" help:"Where to keep the peer's key, its socket and recent results."`
	Name string `help:"What others see this peer as. The default is the machine's name."`
	Port int    `default:"7400" help:"The TCP port for other peers; 0 picks a free one. It need not be open."`
	// Off by default, as most machines have one way out. Set it to keep the peer to one of several. Its gain was not measured
	// (journal/68-the-organisers-controls.md).
	Bind net.IP `safeguard:"" placeholder:"IP" help:"Listen only at this address of the machine, and make all connections from it. The default is: any."`
	// The two limits are off by default, as they slow rounds down and the peer already shares its line. Set them to keep a
	// fixed part of the line free. Their gain was not measured (journal/24-hostile-members.md).
	UpLimitMbit   float32 `safeguard:"" help:"Never upload faster than this."`
	DownLimitMbit float32 `safeguard:"" help:"Never download faster than this."`
	StageMemoryMB uint64  `help:"Memory for a stage's weights and gradient. With too little, the peer gets no microbatches but may aggregate. The default is: the smallest GPU's, or enough without one."`
	announceFlag
}

type announceFlag struct {
	// Off by default, as a peer finds its own addresses and its router's. Give it where only the provider knows the outside
	// port: the peer can then aggregate (journal/122-several-addresses.md).
	Announce []string `placeholder:"HOST:PORT" help:"Where a provider publishes the port, if that is under another number or address."`
}

// Validate is called as the flags are read.
func (f announceFlag) Validate() error { return dialback.CheckAnnounced(f.Announce) }

const bytesPerMbit = 1e6 / 8

var errNegativeSpeed = errors.New("speeds cannot be negative")

func (f volunteerFlags) sharedConfig(log *slog.Logger) (config peer.Config, err error) {
	config = peer.Config{
		Dir: f.Dir, Bind: f.Bind, Port: f.Port, Announce: f.Announce, Log: log, UpLimit: f.UpLimitMbit * bytesPerMbit, DownLimit: f.DownLimitMbit * bytesPerMbit,
		StageMemoryBytes: f.StageMemoryMB * 1e6,
	}
	if min(f.UpLimitMbit, f.DownLimitMbit) < 0 {
		return config, errNegativeSpeed
	}
	config.Name, err = f.name()
	return config, err
}

func (f volunteerFlags) name() (string, error) {
	if f.Name == "" {
		f.Name, _ = os.Hostname()
	} else if saved, err := identity.Load(f.Dir); err == nil && saved.Role == identity.Peer && identity.TidyName(saved.Name) != identity.TidyName(f.Name) {
		return "", fmt.Errorf("the key in %s joined as %q, and keeps that name: leave --name out, or %s", f.Dir, saved.Name, identity.HowToJoinAnew(f.Dir))
	}
	name := identity.TidyName(f.Name)
	return name, identity.CheckName(name)
}

type peerCommand struct {
	Invite string `arg:"" env:"SWARMWEAVE_INVITE" help:"The run's invite, from its organiser. An argument is hidden from ps just after the start, and the variable never shows."`
	peerFlags
	// Off by default, as steps must wait for a trainer that is starting. Turn it on for a server that lends its link to homes
	// behind NAT, which then need no relay (journal/123-the-switchboard.md).
	NoTrainer bool `help:"Only aggregate for the others. No step waits for this peer's hand-in."`
}

type peerFlags struct {
	volunteerFlags
	AskRouter bool `default:"true" negatable:"" help:"Behind NAT, ask the router to forward a port (NAT-PMP or UPnP), so as to aggregate too."`
	// Off by default, as a measured link is truer than a declared one. Give a guess to start from one, or 0 to spare the line
	// an owner's work. Its gain was not measured (journal/01-the-design.md).
	DeclaredMbit *float32 `help:"A first guess at the link's speed. 0 means: send my data, but aggregate nothing."`
	// Off by default, as the peer may then miss deadlines. Against other traffic it takes 15% of the uplink in place of 55%;
	// what a household gains was not measured. Turn it on when others in the house suffer (journal/59-steering-an-uplink.md).
	GiveWay  bool  `safeguard:"" help:"When others in the house upload, leave them most of the line and not just half. The peer may then miss deadlines."`
	MemoryMB int64 `safeguard:"" default:"1000" help:"The peer's memory, beyond the trainer's input and output. Chunks that do not fit go to disk."`
	// Off by default, as a peer that reaches it can keep no more results. Set it on a disk that others need too. Its gain was
	// not measured (journal/24-hostile-members.md, journal/100-what-the-fixes-cost.md).
	DiskMB uint32 `safeguard:"" help:"The most that the peer's folder may hold: at least 8 of the run's vectors (12 with a target). If the run has a state, allow 7 of those and 48 vectors, or 144 vectors for a stage's only member. A peer whose limit stops its stage exits, and names the figure. The default is: no limit."`
	Cores  int    `default:"1" help:"Cores for moving bytes. One is enough for a link of 1 Gbit/s. To code a large vector, the peer borrows up to eight more."`
	// Off by default, as it opens a port. Turn it on to watch the peer from outside. With it and the progress line an idle peer
	// took 0.24% of a core in place of 0.16%; its gain was not measured (journal/30-seeing-it.md).
	Metrics string `placeholder:"HOST:PORT" help:"Serve /metrics, /healthz and /readyz there, such as 127.0.0.1:7410."`
}

func (c peerCommand) Run(ctx context.Context, log *slog.Logger, line *terminal.Line) error {
	config, err := c.prepare(ctx, c.Invite, log)
	if err != nil {
		return err
	}
	config.NoTrainer = c.NoTrainer
	return c.run(ctx, config, line)
}

// prepare makes this process a peer's, once.
func (c peerFlags) prepare(ctx context.Context, invite string, log *slog.Logger) (peer.Config, error) {
	config, err := c.config(invite, log)
	if err != nil {
		return config, err
	}
	if config.StageMemoryBytes == 0 {
		if config.StageMemoryBytes = gpus.LeastBytes(gpus.Find(ctx)); config.StageMemoryBytes > 0 {
			log.Info("this peer takes microbatches of a stage that fits its GPU; --stage-memory-mb overrules that", "memory_mb", config.StageMemoryBytes/1e6)
		}
	}
	asDaemon(log)
	quick.Narrow(c.Cores)
	debug.SetMemoryLimit(c.memoryBytes(heapPart))
	context.AfterFunc(ctx, func() { signal.Reset(os.Interrupt) }) // leaving may wait for the archive, which a second Ctrl-C cuts short
	return config, nil
}

func (c peerFlags) run(ctx context.Context, config peer.Config, line *terminal.Line) error {
	stopWatching, err := c.watch(ctx, line)
	if err != nil {
		return err
	}
	defer stopWatching()
	return peer.Run(ctx, config)
}

// config checks the flags, and turns their units into bytes.
func (c peerFlags) config(invite string, log *slog.Logger) (config peer.Config, err error) {
	if config, err = c.sharedConfig(log); err != nil {
		return config, err
	}
	config.AskRouter, config.GiveWay = c.AskRouter, c.GiveWay
	config.MemoryBytes, config.DiskBytes = c.memoryBytes(heldPart), int64(c.DiskMB)*1e6
	if c.DeclaredMbit != nil {
		config.Declared = new(*c.DeclaredMbit * bytesPerMbit)
	}
	if config.Invite, err = identity.ParseInvite(invite); err != nil {
		return config, err
	}
	if c.DeclaredMbit != nil && *c.DeclaredMbit < 0 {
		return config, errNegativeSpeed
	}
	if c.MemoryMB < leastMemoryMB || c.Cores < 1 {
		return config, fmt.Errorf("a peer needs --memory-mb %d and --cores 1, at least", leastMemoryMB)
	}
	if c.MemoryMB > mostMemoryMB || c.Cores > mostCores {
		return config, fmt.Errorf("a peer can use --memory-mb %d and --cores %d, at most", mostMemoryMB, mostCores)
	}
	return config, nil
}

func (c peerFlags) memoryBytes(part float64) int64 { return int64(part * 1e6 * float64(c.MemoryMB)) }
