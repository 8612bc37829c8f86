// Package sim runs the product's peer core and conductor in a made-up world, and holds them to
// the four promises and the ten invariants of checkpoints.
//
// A seed fixes a swarm and a storm of faults. When the storm is over, everybody must be averaging again.
// Nothing here reads a clock or depends on a goroutine's timing, so a seed replays exactly.
package sim

import (
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	// The stories with deaths need room for their dead. The others keep to a few machines.
	mostMachines = 112
	fewMachines  = 18
	mostStages   = 3
	bootWithin   = 200 * time.Millisecond // of the first peers
	// A dead peer keeps its place for 30 s, and the plan that mends a stage may take as long again.
	recoverWithin = 90 * time.Second
)

// A Result is what became of one seed.
type Result struct {
	Seed uint64
	// Story is the last that was told.
	Story Story
	// Violation is the first broken promise, or nil. One that has cost only time gives way to any other.
	Violation *Violation
	Tally
}

// A Tally counts what happened, to show that the seeds did more than idle.
type Tally struct {
	Faults, Commits, Retried, Aborts, Plans, Takeovers, Results, Fetched int
	Simulated                                                            time.Duration
	Sooner                                                               int // commits under a plan that began sooner in their stage
	Guests                                                               int // owners from other stages, by the receipts
	Absurd, Shortfalls                                                   int // hand-ins that were left out, and steps with too little of their stage
	TrainingTally
	PipelineTally
	RogueTally
	AttritionTally
	GigabytesTally
	StormTally
	TargetTally
}

// A world is everything that one seed makes up.
type world struct {
	beginning
	organiser
	vigil
	agenda
	dice
	network
	transcript io.Writer // nil if nobody reads it
	tally      Tally
	liar       liar    // mostly nil
	forger     *forger // likewise
	rogue      *rogue  // likewise

	story      Story
	runTerms   pb.Terms
	hasTarget  bool // or a bound on the noise
	hasNoise   bool
	hasExtras  bool
	isLarge    bool
	isHeavy    bool
	isFickle   bool
	looksAhead bool
	goesDeep   bool
	dealsLong  bool
	isExodus   bool
	isHasty    bool
	isCustody  bool
	isScarce   bool
	isMixed    bool // the story of states
	lag        *lag // mostly nil
	// These make an archive story the one of disks.
	hasBadDisks, isBehindNAT bool

	scripts [mostMachines]script

	previews   bool // an inspection may take long enough for parts to leave meanwhile
	attrition  attrition
	stateBytes int
	isOpaque   bool // trainers send no sketches
	isLong     bool // enough for old results to go
	// The steps between checkpoints, and for which a lone machine's are not settled.
	interval, settleAfter uint64
	activePlan            uint64 // the newest that has been announced

	settings *pb.Settings
	layout   vector.Layout
	// chunkValues is in float32 values, unlike the layout's.
	chunkValues int
	machines    []*machine
	archive     *machine // one of them, or nil
	hasScript   bool     // the archive computes
	isEnding    bool
	finished    []uint32 // the stages that have decided the last round
	// At the end: whether the volunteers had no time to part, and the fewest machines that could compute a stage's last step.
	wereAllKilled bool
	lastComputers int
	byID          map[uint64]*machine
	ledger        ledger
	terms         []*term // the conductors that run, oldest first
	judge         judge

	climate     climate
	ambushes    [moments][]func()
	calmAt      time.Duration // when the last fault is over
	recruitedAt time.Duration
	roughFloor  time.Duration // that of the rough story's slowest link, if it were steady
	round       uint64        // the newest step that trainers may hand in
	opening     bool          // the next round is on the agenda
}

// Run simulates a seed's stories until one fails: the first two, if none is named. It tells them to transcript, unless that is nil.
func Run(seed uint64, transcript io.Writer, stories ...Story) (result Result) {
	if len(stories) == 0 {
		stories = []Story{Averaging, Training}
	}
	for _, story := range stories {
		earlier := result.Tally
		result = tell(seed, story, transcript)
		if result.add(earlier); result.Violation != nil {
			break
		}
	}
	return result
}

func tell(seed uint64, name Story, transcript io.Writer) Result {
	return tellWith(nil, seed, name, transcript)
}

// A liar changes what peers send, for a fuzzer or a forger. The judge sees what they meant to send.
type liar interface {
	report(from *peer, report *pb.Report) *pb.Report
	frame(from *peer, f wire.Frame) wire.Frame
}

func tellWith(liar liar, seed uint64, name Story, transcript io.Writer) (result Result) {
	name, retake := name.cutRetake()
	name = name.drawTerms(seed)
	plain, isProduction := strings.CutSuffix(string(name), inProduction)
	plain, hasExtras := strings.CutSuffix(plain, withExtras)
	plain, hasGuard := strings.CutSuffix(plain, withGuard)
	plain, hasEditions := strings.CutSuffix(plain, withEditions)
	plain, goesDeep := strings.CutSuffix(plain, goingDeep)
	plain, looksAhead := strings.CutSuffix(plain, lookingAhead)
	plain, isHeavy := strings.CutSuffix(plain, asHeavy)
	plain, isLarge := strings.CutSuffix(plain, asLarge)
	plain, hasTarget := strings.CutSuffix(plain, withTarget)
	plain, hasNoise := strings.CutSuffix(plain, withNoise)
	story, isFickle := Story(plain), Story(plain) == Fickle
	if isFickle {
		story = Attrition
	}
	isLong, isLagging := story == Long, story == Lagging
	if isLong || isLagging {
		story = Training
	}
	isHasty := story == Haste
	if isHasty {
		story = Averaging
	}
	isExodus := story == Exodus
	if isExodus {
		story = Hangs
	}
	hasBadDisks, hasForger, isMixed := story == Disks, story == Lies, story == States || story == Custody || story == Scarcity
	if hasBadDisks || hasForger || isMixed {
		story = Archiving
	}
	streams := map[Story]uint64{Averaging: 0, Training: 1, Attrition: 2, Rough: 3, Archiving: 4, Beginning: 5, Ties: 6, Guests: 7, Gigabytes: 8, Dips: 86, Ring: 90, Idling: 91, Overlap: 93, Hangs: 133, Hitches: 134, Rogues: 210, Churn: 670}
	w := &world{
		dice: dice{rand.New(rand.NewPCG(seed, streams[story]))}, story: story, hasNoise: hasNoise, hasExtras: hasExtras,
		hasTarget: hasTarget || hasNoise || story == Gigabytes, isLarge: isLarge, isFickle: isFickle, isHasty: isHasty,
		liar: liar, transcript: transcript, isHeavy: isHeavy, isLong: isLong, byID: map[uint64]*machine{},
	}
	defer func() {
		switch failure := recover().(type) {
		case nil:
			result.Violation = w.judge.lostTime
		case *Violation:
			result.Violation = failure
		default:
			result.Violation = &Violation{noPanic, w.now, fmt.Sprintf("%v\n%s", failure, debug.Stack())}
		}
		w.tally.Simulated = w.now
		result.Seed, result.Story, result.Tally = seed, name.Retake(retake), w.tally
		w.say("world", "ends after %d events, with the fingerprint %016x", w.count, w.fingerprint)
	}()
	w.hasBadDisks, w.isBehindNAT = hasBadDisks, hasBadDisks && seed%4 < 2
	w.isExodus, w.isMixed, w.looksAhead, w.goesDeep = isExodus, isMixed, looksAhead, goesDeep
	w.recordsFirst, w.isOpaque = story == Beginning || (isMixed && seed%3 > 0), isMixed && seed%7 == 0
	if isLagging {
		w.lag = &lag{}
	}
	w.isCustody, w.isScarce = Story(plain) == Custody, Story(plain) == Scarcity
	if hasGuard {
		w.rogue = newRogue(honest, 0)
	}
	if isProduction {
		w.runTerms = pb.Terms_TERMS_PRODUCTION
	}
	w.chooseScripts(seed)
	w.populate(seed)
	w.judge.goesOn = true
	if !w.isScarce {
		w.brew()
	}
	if isLagging {
		w.brewLag()
	}
	switch {
	case isHasty:
		w.brewHaste()
	case story == Rogues:
		w.brewRogue()
	case w.isScarce:
		w.brewScarcity(seed)
	case isMixed:
		if w.brewStates(seed); w.isCustody {
			w.brewCustody(seed)
		}
	case hasForger:
		w.brewMishaps(seed, 0)
		if w.brewArchive(seed%3 == 0); seed%4 < 2 {
			w.brewWipeOuts()
		}
		w.brewLies(seed)
	case story == Archiving:
		w.brewArchive(seed%3 == 0)
		w.brewWipeOuts()
		w.brewMishaps(seed, 3)
	case story == Ties:
		w.brewMishaps(seed, 0)
		w.brewFaulty(w.dice)
	case story == Churn:
		w.brewSlips(seed)
	case story != Hangs:
		w.brewMishaps(seed, 3)
	}
	if w.archive != nil && !w.isScarce {
		w.brewRot(seed)
	}
	if hasBadDisks {
		w.brewDisks()
	}
	if hasEditions && w.hasState() && w.climate == stormy {
		w.brewEditions()
	}
	w.retake(seed, retake)
	for !w.judge.satisfied {
		if w.advance(); w.now > w.calmAt+w.patience() {
			w.judge.stalled()
		}
	}
	if (story == Archiving || story == Ties || w.isLong) && w.tally.Ruined == 0 {
		w.mend()
		w.end()
	}
	return result
}

// populate makes up a run and its first peers.
func (w *world) populate(seed uint64) {
	peers := w.chooseRun(seed)
	s := w.settings
	s.Terms, w.layout.Exact = w.runTerms, w.extraOf(0) // links are sized by the layout
	if w.hasNoise {
		s.Noise = pick(w.dice, 0.01, 0.05, 0.05, 0.2, 1)
		w.say("world", "the noise may be %g", s.Noise)
	} else if w.hasTarget {
		s.TargetMs = uint32(w.chooseTarget().Milliseconds())
		w.say("world", "the target is %d ms", s.TargetMs)
	}
	w.found(seed)
	w.previews = w.hasTarget || seed%2 == 1
	w.say("world", "%s: %d peers, %d stages, groups of up to %d, %d chunks of %d values, a deadline of %v",
		w.climate, peers, s.Stages, s.GroupMax, w.layout.Chunks(), w.layout.ChunkValues, w.deadline())
	for i := range peers {
		w.after(w.upTo(bootWithin), w.newStarter(i).boot)
	}
	w.elect()
	if w.climate == deaths {
		w.after(measuredAfter, w.openRound)
	} else {
		w.after(pick(w.dice, time.Second/2, time.Second, time.Second, 4*time.Second), w.openRound)
	}
}

// found makes the ledger and the judge of a run whose settings are chosen.
func (w *world) found(seed uint64) {
	w.offered, w.accepted = map[string]uint64{}, map[uint64]bool{}
	w.ledger, w.judge = ledger{world: w, receipts: make([][]*pb.Receipt, w.settings.Stages)}, newJudge(w)
	w.ledger.recordDice = dice{rand.New(rand.NewPCG(seed, math.MaxUint64))}
	w.controls = controls.First(wire.Spoken.Newest)
	if w.rogue == nil { // the vectors are nothing like gradients
		w.controls = controls.Change{Unguarded: new(true)}.After(w.controls)
	}
}

func (w *world) newStarter(i int) *machine {
	if kinds := w.attrition.kinds; w.climate == deaths {
		return w.newVolunteer(kinds[i%len(kinds)])
	}
	return w.newMachine()
}

// chooseRun decides the settings, the climate and the number of peers. Most runs are small, as most bugs need only a few.
func (w *world) chooseRun(seed uint64) int {
	if w.story == Dips {
		return w.chooseDips()
	}
	if w.story == Rough {
		return w.chooseRough()
	}
	if w.story == Attrition {
		return w.chooseAttrition()
	}
	if w.story == Gigabytes {
		return w.chooseGigabytes(seed)
	}
	peers, stages := pick(w.dice, 1, 2, 2, 3, 3, 3, 4, 4, 4, 5, 5, 6, 7, 9, 12), 1
	if peers > 1 && w.chance(0.25) {
		stages = min(peers, pick(w.dice, 2, 2, mostStages))
	}
	if w.story == Guests {
		peers, stages = max(peers, 2*mostStages), pick(w.dice, 2, mostStages)
	}
	w.chunkValues = pick(w.dice, 2, 2, 2, 2, 16, 16, 16, 128, 128, 1024)
	if w.hasTarget { // only with large chunks are the links too slow to send without loss
		w.chunkValues = pick(w.dice, 16, 128, 128, 512, 512)
	}
	if w.isMixed { // its seeds are many, and need no large vectors
		w.chunkValues = min(w.chunkValues, 16)
	}
	w.layout = w.chunked()
	w.layout.Values = 1 + w.IntN(pick(w.dice, 3, 12, 24)*w.layout.ChunkValues)
	if w.rogue != nil {
		w.chooseGuarded()
	}
	groupMax := pick[uint32](w.dice, 2, 3, 4, 64, 64)
	w.settings = &pb.Settings{
		Values: uint64(w.layout.Values), Stages: uint32(stages), GroupMin: max(1, groupMax/4), GroupMax: groupMax,
		DeadlineMs: pick[uint32](w.dice, 4000, 6000, 10000), EqualSlices: w.chance(0.1),
	}
	w.climate = stormy
	if w.chance(0.45) && !w.isHasty {
		w.climate = pick(w.dice, casualties, casualties, casualties, casualties, hiccups, stragglers, elections)
	}
	if w.isTraining() {
		if peers += w.IntN(3); w.story == Ties {
			peers = 2
		} else if w.lag != nil {
			peers = max(min(peers, 7), 3)
		} else if w.isExodus {
			peers = max(min(peers, 9), 7)
		} else if w.story == Idling {
			peers = 9 + peers%4 // a stage keeps three at work
		} else if w.story == Ring || w.story == Hangs || w.looksAhead {
			peers = max(peers, 2)
		} else if w.story == Overlap || (w.looksAhead && seed%2 == 1) {
			peers = max(peers, 6)
		}
		if w.chooseTraining(peers, seed); w.isScarce {
			peers = w.chooseScarcity()
		} else if w.isMixed {
			peers = w.chooseCrews()
		} else if w.story == Rogues {
			peers = w.chooseRogues(seed)
		} else if w.story == Churn {
			peers = w.chooseChurn(seed)
		}
		w.chooseDepths(seed)
	}
	if w.story == Guests && seed%2 == 0 {
		w.stateBytes, w.climate = 4*(2+w.IntN(max(1, w.layout.Values*w.bulkValues()/w.layout.ChunkValues))), pick(w.dice, stormy, hiccups)
	}
	if w.hasState() {
		w.chooseIntervals(seed)
	}
	if w.climate == hiccups {
		w.settings.DeadlineMs = 10000
	}
	return peers
}

func (w *world) deadline() time.Duration {
	return time.Duration(w.settings.DeadlineMs) * time.Millisecond
}

func (w *world) say(who, format string, args ...any) {
	if w.transcript != nil {
		fmt.Fprintf(w.transcript, "%8.3f %-7s %s\n", w.now.Seconds(), who, fmt.Sprintf(format, args...))
	}
}

// imprint makes the fingerprint of a transcript depend on every field of a message, even one that no simulated peer reads.
// Only the keys that seal parcels are left out, which no seed fixes.
func (w *world) imprint(m proto.Message) {
	if w.transcript == nil {
		return
	}
	if order, ok := m.(*pb.Order); ok {
		order = proto.CloneOf(order)
		for _, neighbour := range order.Work.GetNeighbours() {
			neighbour.SealKey = nil
		}
		m = order
	}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	w.fingerprint ^= uint64(crc32.ChecksumIEEE(encoded))
}

// dice make every choice.
type dice struct{ *rand.Rand }

func (d dice) chance(p float64) bool { return d.Float64() < p }

func (d dice) upTo(most time.Duration) time.Duration { return time.Duration(d.Int64N(int64(most) + 1)) }

func pick[T any](d dice, options ...T) T { return options[d.IntN(len(options))] }
