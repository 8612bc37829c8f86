package scenario

import (
	"fmt"
	"strconv"
	"strings"
)

// A Fault fires AfterS after the moment At of its round, even if that round has ended by then.
type Fault struct {
	Round  int     `yaml:"round" json:"round"`
	At     Moment  `yaml:"at,omitempty" json:"at,omitempty"`
	AfterS float64 `yaml:"after_s,omitempty" json:"after_s,omitempty"`
	Do     Action  `yaml:"do" json:"do"`
	Who    Who     `yaml:"who" json:"who"`
	// ForS is 0 for a fault that lasts to the end.
	ForS float64 `yaml:"for_s,omitempty" json:"for_s,omitempty"`
	Disk Disk    `yaml:"disk,omitempty" json:"disk,omitempty"`
	// From is the other side of a cut, or empty for everyone else.
	From   Who  `yaml:"from,omitempty" json:"from,omitempty"`
	OneWay bool `yaml:"one_way,omitempty" json:"one_way,omitempty"`
	// A throttle leaves alone the direction whose rate is 0.
	UpMbit   float64 `yaml:"up_mbit,omitempty" json:"up_mbit,omitempty"`
	DownMbit float64 `yaml:"down_mbit,omitempty" json:"down_mbit,omitempty"`
	Compute  float64 `yaml:"compute,omitempty" json:"compute,omitempty"`
	// Direction and Congestion describe a competing flow.
	Direction  Direction  `yaml:"direction,omitempty" json:"direction,omitempty"`
	Congestion Congestion `yaml:"congestion,omitempty" json:"congestion,omitempty"`
	// With is what a poisoned hand-in has, or how a peer misbehaves.
	With Flaw `yaml:"with,omitempty" json:"with,omitempty"`
	// AddMs is what a reroute adds to each round trip.
	AddMs float64 `yaml:"add_ms,omitempty" json:"add_ms,omitempty"`
}

// Stops reports whether the fault ends its processes, or may.
func (f Fault) Stops() bool { return f.Do == Kill || f.Do == Leave || f.Do == Yield }

// LosesDisk reports whether they come back on another disk than they had.
func (f Fault) LosesDisk() bool { return f.Disk == DiskEmpty || f.Disk == DiskOld }

// A Flaw is what is wrong with a poisoned hand-in, or with the conduct of a peer.
type Flaw string

// The flaws of a hand-in. A poison fault that names none has the first.
const (
	NaN          Flaw = "nan"
	AbsurdNorm   Flaw = "norm"
	AbsurdWeight Flaw = "weight"
)

// The flaws of conduct.
const (
	Flips  Flaw = "flip"        // its gradient times -1
	Scales Flaw = "scale"       // its gradient times -10
	Boasts Flaw = "weight"      // it claims Boast times its weight
	Forges Flaw = "activations" // it passes on noise of ten times the size
	Lies   Flaw = "owner"       // it negates the means of its slices
)

// Boast is how many times its weight a peer that Boasts claims.
const Boast = 50

// A Moment is a point in a round. Validate turns an empty one into AtHandIn.
type Moment string

// The moments from which a fault is timed.
const (
	AtHandIn   Moment = "hand-in"
	AtPipeline Moment = "pipeline"
	AtCommit   Moment = "commit"
	// AtUpload is when a peer that the fault has chosen hands in its gradient, or the step's end if none does.
	AtUpload Moment = "upload"
	// AtPlan is when the ledger first holds a plan for a later round. A round may never have that moment.
	AtPlan Moment = "plan"
)

// An Action is what a fault does.
type Action string

// The actions.
const (
	Kill      Action = "kill"
	Leave     Action = "leave"
	Pause     Action = "pause"
	Cut       Action = "cut"
	Throttle  Action = "throttle"
	Slow      Action = "slow"
	Poison    Action = "poison"
	Skip      Action = "skip"
	Compete   Action = "compete"
	Reroute   Action = "reroute"
	Renumber  Action = "renumber"
	Misbehave Action = "misbehave"
	// Freeze stops a trainer amid whatever it does, while its peer goes on.
	Freeze Action = "freeze"
	// Yield has the volunteer ask for the machine back, and give it again when the fault ends.
	Yield Action = "yield"
)

// A Direction is one way of an access link. Validate turns a competing flow's empty one into Up.
type Direction string

// The directions.
const (
	Up   Direction = "up"
	Down Direction = "down"
)

// A Congestion is a TCP congestion control, as Linux names it. Validate turns a competing flow's empty one into Cubic.
type Congestion string

// The congestion controls.
const (
	Cubic Congestion = "cubic"
	BBR   Congestion = "bbr"
)

// A Disk is what a killed process is started on again. Validate turns a kill's empty one into DiskKeep.
type Disk string

// The disks.
const (
	DiskKeep  Disk = "keep"
	DiskEmpty Disk = "empty"
	DiskOld   Disk = "old"
)

// Who says whom a fault hits, as the file does. Scenario.Target takes it apart.
type Who string

// A Target is a Who taken apart. It is resolved when the fault fires, among running processes.
type Target struct {
	Kind TargetKind
	// Name is the peer, the entry or the site. For TargetAny it is an entry, or empty.
	Name string
	// Index is the stage or the coordinator.
	Index   int
	Percent float64
}

// A TargetKind is one form of Who.
type TargetKind int

// The forms of Who.
const (
	TargetPeer            TargetKind = iota // home-2
	TargetEntry                             // home
	TargetSite                              // site:tokyo, its coordinator and archive included
	TargetStage                             // stage:3
	TargetAny                               // any, any:home
	TargetPercent                           // percent:5
	TargetLargestOwner                      // largest-owner
	TargetCoordinator                       // coordinator:0
	TargetLeader                            // coordinator:leader
	TargetAllCoordinators                   // coordinator:all
	TargetArchive                           // archive
	TargetWorker                            // worker: any peer that finished a microbatch in the last step
	TargetBusiest                           // busiest: the one that finished most
)

var fixedTargets = map[Who]TargetKind{
	"any":                TargetAny,
	"largest-owner":      TargetLargestOwner,
	"worker":             TargetWorker,
	"busiest":            TargetBusiest,
	"coordinator:leader": TargetLeader,
	"coordinator:all":    TargetAllCoordinators,
}

// Target takes who apart. It cannot fail for a fault of a valid scenario.
func (s *Scenario) Target(who Who) (Target, error) {
	if _, isEntry := s.Entry(string(who)); isEntry { // which may be named worker
		return Target{Kind: TargetEntry, Name: string(who)}, nil
	}
	if kind, ok := fixedTargets[who]; ok {
		return Target{Kind: kind}, nil
	}
	form, argument, ok := strings.Cut(string(who), ":")
	if !ok {
		return s.namedTarget(form)
	}
	switch form {
	case "site":
		if s.Network.SiteIndex(argument) < 0 {
			return Target{}, fmt.Errorf("%q names no site of the network", who)
		}
		return Target{Kind: TargetSite, Name: argument}, nil
	case "any":
		if _, ok := s.Entry(argument); !ok {
			return Target{}, fmt.Errorf("%q names no entry of peers", who)
		}
		return Target{Kind: TargetAny, Name: argument}, nil
	case "stage":
		return numberedTarget(TargetStage, who, argument, s.Work.Stages)
	case "coordinator":
		return numberedTarget(TargetCoordinator, who, argument, len(s.CoordinatorSites))
	case "percent":
		if percent, err := strconv.ParseFloat(argument, 64); err == nil && percent > 0 && percent <= 100 {
			return Target{Kind: TargetPercent, Percent: percent}, nil
		}
		return Target{}, fmt.Errorf("%q needs a percentage above 0 and at most 100", who)
	}
	return Target{}, fmt.Errorf("%q is unknown: before a colon, write site, stage, any, percent or coordinator", who)
}

func (s *Scenario) namedTarget(name string) (Target, error) {
	if name == ArchiveName && s.Archive != nil {
		return Target{Kind: TargetArchive}, nil
	}
	for _, peer := range s.Peers() {
		if peer.Name == name {
			return Target{Kind: TargetPeer, Name: name}, nil
		}
	}
	return Target{}, fmt.Errorf("%q names no peer or entry: peers are NAME-0, NAME-1 and so on", name)
}

func numberedTarget(kind TargetKind, who Who, number string, count int) (Target, error) {
	index, err := strconv.Atoi(number)
	if err != nil || index < 0 || index >= count {
		return Target{}, fmt.Errorf("%q needs a number from 0 to %d", who, count-1)
	}
	return Target{Kind: kind, Index: index}, nil
}
