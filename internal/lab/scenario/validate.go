package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/line"
	"github.com/commonweal/swarmweave/internal/lab/wan/shape"
)

// Validate returns every impossible value, each with its key. It first fills in the defaults
// for which a zero value can mean nothing else: the MTU, and a fault's moment, disk, direction and congestion.
func (s *Scenario) Validate() error {
	s.Network.MTU = cmp.Or(s.Network.MTU, DefaultMTU)
	for i := range s.Faults {
		f := &s.Faults[i]
		f.At = cmp.Or(f.At, AtHandIn)
		if f.Do == Kill {
			f.Disk = cmp.Or(f.Disk, DiskKeep)
		}
		if f.Do == Compete {
			f.Direction, f.Congestion = cmp.Or(f.Direction, Up), cmp.Or(f.Congestion, Cubic)
		}
	}

	v := validator{Scenario: s}
	v.network()
	v.require(len(s.CoordinatorSites) > 0, "coordinators", "list at least one site")
	for i, site := range s.CoordinatorSites {
		v.site(fmt.Sprintf("coordinators[%d]", i), site)
	}
	v.work()
	v.job()
	v.entries()
	v.between("churn.percent_per_minute", s.Churn.PercentPerMinute, 0, 100)
	v.between("churn.polite_percent", s.Churn.PolitePercent, 0, 100)
	if len(v.problems) == 0 { // what follows expands the entries, and would only echo their problems
		v.swarm()
		for i, f := range s.Faults {
			v.fault(fmt.Sprintf("faults[%d].", i), f)
		}
	}
	return errors.Join(v.problems...)
}

type validator struct {
	*Scenario
	problems []error
}

func (v *validator) require(ok bool, key, format string, args ...any) {
	if !ok {
		v.problems = append(v.problems, fmt.Errorf("%s: %s", key, fmt.Sprintf(format, args...)))
	}
}

func (v *validator) positive(key string, x float64) {
	v.require(x > 0 && !math.IsInf(x, 0), key, "must be given, and above 0 (it is %v)", x)
}

func (v *validator) notNegative(key string, x float64) {
	v.require(x >= 0 && !math.IsInf(x, 0), key, "must be 0 or more (it is %v)", x)
}

func (v *validator) between(key string, x, least, most float64) {
	v.require(x >= least && x <= most, key, "must be from %v to %v (it is %v)", least, most, x)
}

func (v *validator) site(key, site string) {
	v.require(v.Network.SiteIndex(site) >= 0, key, "%q is not one of the sites %v", site, v.Network.Sites)
}

func (v *validator) network() {
	n := &v.Network
	v.require(len(n.Sites) > 0, "network.sites", "list them, or name a CSV file in rtt_ms")
	for i, site := range n.Sites {
		v.require(n.SiteIndex(site) == i, "network.sites", "%q is listed twice", site)
	}
	v.matrix("network.rtt_ms", n.RTTMs)
	if n.PathMbit != nil {
		v.matrix("network.path_mbit", n.PathMbit)
	}
	v.require(n.LossPercent >= 0 && n.LossPercent < 100, "network.loss_percent", "must be 0 or more, and below 100")
	v.between("network.mtu", float64(n.MTU), 576, 65535)
	for _, name := range slices.Sorted(maps.Keys(n.SharedLinks)) {
		v.positive("network.shared_links."+name+".up_mbit", n.SharedLinks[name].UpMbit)
		v.positive("network.shared_links."+name+".down_mbit", n.SharedLinks[name].DownMbit)
	}
}

func (v *validator) matrix(key string, rows [][]float64) {
	sites := len(v.Network.Sites)
	v.require(len(rows) == sites, key, "has %d rows, and needs one for each of the %d sites", len(rows), sites)
	for i, row := range rows {
		v.require(len(row) == sites, fmt.Sprintf("%s[%d]", key, i), "needs a figure for each of the %d sites", sites)
		for j, x := range row {
			v.notNegative(fmt.Sprintf("%s[%d][%d]", key, i, j), x)
		}
	}
}

func (v *validator) work() {
	w := v.Work
	v.between("work.vector_mb", w.VectorMB, 4e-6, 1e6)
	v.positive("work.rounds", float64(w.Rounds))
	v.positive("work.deadline_s", w.DeadlineS)
	v.between("work.target_s", w.TargetS, 0, w.DeadlineS)
	v.require(w.Kind == Uniform || w.Kind == Gradients, "work.values", "must be %s or %s", Uniform, Gradients)
	v.positive("work.stages", float64(w.Stages))
	v.require(1 <= w.GroupSize[0] && w.GroupSize[0] <= w.GroupSize[1], "work.group_size", "must be [least, most], from 1 up")
	v.notNegative("work.pause_s", w.PauseS)
	v.notNegative("work.state_mb", w.StateMB)
	v.require(w.ExtraFrom == 0 || (w.ExtraFrom%128 == 0 && w.ExtraFrom < w.Values()), "work.extra_from", "must be a multiple of 128 within the vector")
	v.between("work.microbatches", float64(w.Microbatches), 0, 1e6)
	v.between("work.activation_mb", w.ActivationMB, 0, 1e3)
	v.notNegative("work.compute_s", w.ComputeS)
}

// A peer's name is also that of a folder, and appears in a Who.
var entryName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

const maxCount = 1_000_000

func (v *validator) entries() {
	v.require(len(v.Entries) > 0, "peers", "list at least one entry")
	taken := map[string]bool{"any": true, "largest-owner": true, "coordinator": true, ArchiveName: v.Archive != nil}
	for i, e := range v.Entries {
		key := fmt.Sprintf("peers[%d].", i)
		v.require(entryName.MatchString(e.Name), key+"name", "must be given, in letters, digits, '.', '_' and '-'")
		v.require(!taken[e.Name], key+"name", "%q is taken; choose another", e.Name)
		taken[e.Name] = true
		v.between(key+"count", float64(e.Count), 1, maxCount)
		v.site(key+"site", e.Site)
		v.positive(key+"up_mbit", e.UpMbit)
		v.positive(key+"down_mbit", e.DownMbit)
		v.notNegative(key+"access_ms", e.AccessMs)
		v.notNegative(key+"weight", e.Weight)
		if e.DeclaredMbit != nil {
			v.notNegative(key+"declared_mbit", *e.DeclaredMbit)
		}
		v.require(e.NAT == "" || e.NAT == shape.Symmetric || e.NAT.AllowsMeeting(), key+"nat", "%q is not cone, symmetric or double", e.NAT)
		_, known := v.Network.SharedLinks[e.SharedLink]
		v.require(known || e.SharedLink == "", key+"shared_link", "%q is not in network.shared_links", e.SharedLink)
		v.positive(key+"compute", e.Compute)
		v.notNegative(key+"ready_after_s", e.ReadyAfterS)
		v.between(key+"joins_at_round", float64(e.JoinsAtRound), 1, float64(max(v.Work.Rounds, 1)))
		v.line(key+"line.", e.Line)
		v.require(e.Trainer == "" || e.Trainer == Once || e.Trainer == Dropout, key+"trainer", "%q is not %s or %s", e.Trainer, Once, Dropout)
		v.require(e.Trainer == "" || v.Work.Microbatches > 0, key+"trainer", "needs work.microbatches above 0")
	}
}

func (v *validator) line(key string, l line.Line) {
	const leastS, mostS, mostMs = 0.001, 86_400, 60_000
	v.between(key+"buffer_ms", l.BufferMs, 0, mostMs)
	v.between(key+"jitter_ms", l.JitterMs, 0, mostMs)
	if l.PolicerKB != 0 { // a smaller bucket would never pass a full packet
		v.between(key+"policer_kb", l.PolicerKB, float64(v.Network.MTU)/1000, 1e6)
	}
	if l.Wander != (line.Wander{}) {
		v.between(key+"wander.least", l.Wander.Least, 0, 1)
		v.between(key+"wander.every_s", l.Wander.EveryS, leastS, mostS)
	}
	if l.Stall != (line.Stall{}) {
		v.between(key+"stall.every_s", l.Stall.EveryS, leastS, mostS)
		// Stalls that overlap each other many times over would never let the line move again.
		v.between(key+"stall.longest_s", l.Stall.LongestS, leastS, 10*max(leastS, l.Stall.EveryS))
	}
	if l.Bursts != (line.Bursts{}) {
		v.between(key+"bursts.every_s", l.Bursts.EveryS, leastS, mostS)
		v.between(key+"bursts.for_ms", l.Bursts.ForMs, 1000*leastS, mostMs)
	}
	if l.Drift != (line.Drift{}) {
		v.between(key+"drift.most_ms", l.Drift.MostMs, 0, mostMs)
		v.between(key+"drift.every_s", l.Drift.EveryS, leastS, mostS)
	}
}

func (v *validator) swarm() {
	peers := v.StartingPeers()
	v.require(len(peers) >= v.Work.Stages, "work.stages",
		"%d stages need as many peers with joins_at_round 1, and there are %d", v.Work.Stages, len(peers))
	v.require(slices.ContainsFunc(peers, func(p Peer) bool { return p.Weight > 0 }), "peers",
		"there is nothing to average: give a starting peer a weight above 0")
	v.require(slices.ContainsFunc(peers, func(p Peer) bool { return !p.ZeroThroughput() }), "peers",
		"no peer can aggregate: a starting peer must have a declared_mbit other than 0")
}

// keysOf lists the optional keys that each action takes.
var keysOf = map[Action][]string{
	Kill:      {"for_s", "disk"},
	Leave:     {},
	Pause:     {"for_s"},
	Cut:       {"for_s", "from", "one_way"},
	Throttle:  {"for_s", "up_mbit", "down_mbit"},
	Slow:      {"for_s", "compute"},
	Poison:    {"with"},
	Skip:      {},
	Compete:   {"for_s", "direction", "congestion"},
	Reroute:   {"for_s", "add_ms"},
	Renumber:  {},
	Misbehave: {"for_s", "with"},
	Freeze:    {"for_s"},
	Yield:     {"for_s"},
}

func (v *validator) fault(key string, f Fault) {
	v.between(key+"round", float64(f.Round), 1, float64(v.Work.Rounds))
	v.require(slices.Contains([]Moment{AtHandIn, AtPipeline, AtUpload, AtCommit, AtPlan}, f.At), key+"at", "must be hand-in, pipeline, upload, commit or plan")
	v.require(f.At != AtPipeline || v.Work.Microbatches > 0, key+"at", "pipeline needs work.microbatches above 0")
	v.notNegative(key+"after_s", f.AfterS)
	v.notNegative(key+"for_s", f.ForS)
	v.notNegative(key+"up_mbit", f.UpMbit)
	v.notNegative(key+"down_mbit", f.DownMbit)
	target, err := v.Target(f.Who)
	v.require(err == nil, key+"who", "%v", err)
	if f.From != "" {
		_, err := v.Target(f.From)
		v.require(err == nil, key+"from", "%v", err)
	}
	v.action(key, f)
	hitsOrganiser := slices.Contains([]TargetKind{TargetCoordinator, TargetLeader, TargetAllCoordinators, TargetArchive}, target.Kind)
	v.require(!hitsOrganiser || !slices.Contains([]Action{Slow, Poison, Skip, Misbehave}, f.Do), key+"who", "%s has no trainer to %s", f.Who, f.Do)
	hitsOnlyPeers := !hitsOrganiser && target.Kind != TargetSite
	v.require(hitsOnlyPeers || !slices.Contains([]Action{Renumber, Freeze, Yield}, f.Do), key+"who", "%s is only for peers, and %s may be more", f.Do, f.Who)
	v.require(!hitsOrganiser || f.At != AtUpload, key+"at", "%s has no gradient to upload", f.Who)
	hasLastStep := f.Round > 1 && v.Work.Microbatches > 0
	v.require(hasLastStep || target.Kind != TargetWorker && target.Kind != TargetBusiest, key+"who", "%s needs an earlier round with microbatches", f.Who)
	v.require(f.Do != Skip && f.Do != Misbehave || v.Work.StateMB > 0, key+"do", "%s needs work.state_mb above 0", f.Do)
}

// action holds a fault's optional keys against what it does.
func (v *validator) action(key string, f Fault) {
	allowed, known := keysOf[f.Do]
	v.require(known, key+"do", "%q is not one of %v", f.Do, slices.Sorted(maps.Keys(keysOf)))
	given := map[string]bool{
		"for_s": f.ForS != 0, "disk": f.Disk != "", "from": f.From != "", "one_way": f.OneWay,
		"up_mbit": f.UpMbit != 0, "down_mbit": f.DownMbit != 0, "compute": f.Compute != 0,
		"direction": f.Direction != "", "congestion": f.Congestion != "", "add_ms": f.AddMs != 0, "with": f.With != "",
	}
	for _, name := range slices.Sorted(maps.Keys(given)) {
		v.require(!known || !given[name] || slices.Contains(allowed, name), key+name, "does not go with %s; remove it", f.Do)
	}
	switch f.Do {
	case Kill:
		v.require(f.Disk == DiskKeep || f.Disk == DiskEmpty || f.Disk == DiskOld, key+"disk", "must be keep, empty or old")
		v.require(f.Disk == DiskKeep || f.ForS > 0, key+"disk", "needs for_s, or the process is never started again")
	case Throttle:
		v.require(f.UpMbit > 0 || f.DownMbit > 0, key+"up_mbit", "a throttle needs up_mbit or down_mbit above 0")
	case Slow:
		v.positive(key+"compute", f.Compute)
	case Compete:
		v.require(f.Direction == Up || f.Direction == Down, key+"direction", "must be up or down")
		v.require(f.Congestion == Cubic || f.Congestion == BBR, key+"congestion", "must be cubic or bbr")
	case Poison:
		v.require(slices.Contains([]Flaw{"", NaN, AbsurdNorm, AbsurdWeight}, f.With), key+"with", "must be nan, norm or weight")
	case Misbehave:
		v.require(slices.Contains([]Flaw{Flips, Scales, Boasts, Forges, Lies}, f.With), key+"with", "must be flip, scale, weight, activations or owner")
		v.require(f.With != Forges || v.Work.ActivationValues > 0, key+"with", "activations needs work.activation_values above 0")
	case Reroute:
		v.positive(key+"add_ms", f.AddMs)
	}
}
