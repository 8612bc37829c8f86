// Package registrar has checkpoints made, and says what follows from them. It is pure.
//
// A checkpoint is written once two computations of a step's state agree. The registrar chooses the step (attempt.go) and who
// computes (team.go), compares what they report (part.go), and makes the record (record.go). From the records follow who keeps
// what (custody.go, heldback.go), what may go (proofs.go, leavers.go), what a peer is told (advice.go), and
// how far the organiser could go back (wayback.go, rewind.go).
//
// All that it knows beside the ledger is what peers last said, and any of them may lie. It is lost with the conductor.
package registrar

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// Copies is how many disks are to have a checkpoint, and the results since.
	Copies = 3
	// Interval is how many steps pass between two checkpoints of a state that is not large.
	Interval = 16
	// SettleAfter is for how many steps a stage must have been alone before others load what its only member has computed.
	SettleAfter = 96
)

// Config is what the ledger held at the takeover.
type Config struct {
	// Last has each stage's last receipt, or nil.
	Last        []*pb.Receipt
	Checkpoints []*pb.Checkpoint
	// Pipelined stages share their checkpoints.
	Pipelined bool
	// Seed is for the draws, so no peer may know it.
	Seed uint64
	// These stand in for the constants, unless they are 0.
	Interval, SettleAfter, LargeBytes uint64
}

// A Peer is one that answers and is not revoked. An archive is one for each stage.
type Peer struct {
	*pb.Standing
	Holder *pb.Source_Holder
	Host   *pb.Host
	Name   string
	Person uint64
	// Stage is the one of which it is advised, or -1.
	Stage   int
	Archive bool
	// Moving says that the newest plan has it in another stage.
	Moving bool
	// Up and Down are in bytes a second.
	Up, Down float64
	// Unheard is the age of its standing.
	Unheard time.Duration
	// isAbsent says that only a record speaks for it.
	isAbsent bool
}

func (p *Peer) id() uint64 { return p.Holder.Id }

// A View is the run at one moment.
type View struct {
	Peers []*Peer
	// Absent are archives that count, and do not answer. Each has its last standing, or an empty one.
	Absent []*Peer
	// Staying has, for each volunteer that could train, its stage in the newest plan, or -1.
	Staying  []int
	Controls *pb.Controls
	// AtBoundary says that the run stands still for an edition that is coming.
	AtBoundary bool
	// IsProduction says that no checkpoint is settled on one machine's word, be that an archive.
	IsProduction bool
	// ResultBytes is by stage.
	ResultBytes []uint64
	// Incomplete means that some who may hold states have yet to be heard, or to read their disks.
	Incomplete bool
}

// A Registrar serves one conductor. Calls that only read may be made side by side.
type Registrar struct {
	config           Config
	bornAt, viewedAt time.Time
	view             View
	lines            []*line
	stages           []*stage
	floors           []uint64
	wear             wear
	revoked          map[uint64]bool
	cameAt           map[uint64]time.Time // by key: since when every view has had it
	// These wait for Drain.
	toStore, toDelete []*pb.Checkpoint
}

// A line is the stages that share their checkpoints.
type line struct {
	*Registrar
	members []*stage
	// records are in order of step. The present ones are those of steps that were not given up.
	records, present []*pb.Checkpoint
	writing          *pb.Checkpoint
	refuted          *pb.Checkpoint   // one machine's, which another computation has contradicted
	changedTime      time.Time        // when its state last changed
	gaps             [3]time.Duration // between the last changes
	attempt
	rewind         rewind
	disagreements  uint64
	isBereft       bool   // nobody who answers leads to some stage's base
	resumes        bool   // it may yet take up the last leader's attempt
	tookOverAt     uint64 // what earlier leaders knew of the states up to this step is lost
	inheritedBelow uint64 // no older release's state of this step or a later one is of use
}

type stage struct {
	*line
	index      uint32
	last       *pb.Receipt
	receipts   map[uint64]*pb.Receipt // see wanted
	first      *pb.Snapshot
	savedBytes uint64
	bestLink   float64 // of its volunteers, in bytes a second
	// isBare says that it has trained a state though the ledger names no first weights, so every trainer makes those.
	isBare bool
	// peers are advised of it. The stock has them too, and any others with a file of it, the best connected first.
	peers, stock []*Peer
	ableAt       map[uint64]time.Time // by key: when it was last seen able to save
	faults       map[uint64]fault     // by key
	parties      map[uint64]party     // by key
	difference   string               // that the last disagreement found
	// overtaken was still comparing when an attempt ended, as for another stage's disagreement.
	overtaken   team
	overtakenIn attempt
	part
	custody
	stall
}

// New takes over from the ledger.
func New(now time.Time, config Config) *Registrar {
	config.Interval, config.SettleAfter = cmp.Or(config.Interval, Interval), cmp.Or(config.SettleAfter, SettleAfter)
	config.LargeBytes = cmp.Or(config.LargeBytes, checkpoint.LargeBytes)
	r := &Registrar{config: config, bornAt: now, viewedAt: now, wear: wear{}, revoked: map[uint64]bool{}, view: View{ResultBytes: make([]uint64, len(config.Last)), Incomplete: true}}
	for index, last := range config.Last {
		if index == 0 || !config.Pipelined {
			took := time.Duration(last.GetElapsedMs()) * time.Millisecond
			r.lines = append(r.lines, &line{Registrar: r, changedTime: now, gaps: [3]time.Duration{took, took, took}, resumes: true, tookOverAt: last.GetStep(), inheritedBelow: last.GetStep() + 1})
		}
		l := r.lines[len(r.lines)-1]
		s := &stage{line: l, index: uint32(index), last: last, receipts: map[uint64]*pb.Receipt{last.GetStep(): last}, ableAt: map[uint64]time.Time{}, faults: map[uint64]fault{}, parties: map[uint64]party{}}
		s.partedAt, s.audits, s.archived = map[uint64]uint64{}, map[uint64]audit{}, map[uint64][]*pb.Snapshot{}
		l.members, r.stages = append(l.members, s), append(r.stages, s)
	}
	for _, record := range config.Checkpoints {
		r.lineOf(record).insert(record)
		for _, file := range record.Files {
			if s := r.stages[file.Stage]; file.Basis == pb.Checkpoint_BASIS_ARCHIVE {
				id := file.ComputedBy[0].Id
				step := max(record.Step, s.audits[id].savedStep)
				s.audits[id] = audit{step, step}
			}
		}
	}
	for _, l := range r.lines {
		l.sift()
		l.open(l.nextRegular())
	}
	r.review()
	return r
}

func (r *Registrar) lineOf(record *pb.Checkpoint) *line { return r.stages[record.Files[0].Stage].line }

// FirstWeights takes the ledger's, which are checkpoint 0.
func (r *Registrar) FirstWeights(all []*pb.FirstWeights) {
	for _, s := range r.stages {
		s.first = nil
	}
	for _, first := range all {
		if at := first.GetSnapshot(); at != nil && int(at.Stage) < len(r.stages) {
			r.stages[at.Stage].first = at
			r.stages[at.Stage].noteAuthor(first)
		}
	}
	for _, s := range r.stages {
		s.isBare = s.first == nil && s.last.GetStateful() && s.isBehind(0)
	}
}

// Tick takes a new view, and moves the attempts on.
func (r *Registrar) Tick(now time.Time, view View) {
	r.wear.heal(now.Sub(r.viewedAt))
	r.view, r.viewedAt = view, now
	r.noteArrivals(now)
	slices.SortFunc(view.Peers, func(a, b *Peer) int {
		return cmp.Or(first(a.Holder.Address != "", b.Holder.Address != ""), cmp.Compare(b.Up, a.Up), cmp.Compare(a.id(), b.id()))
	})
	for _, s := range r.stages {
		s.peers, s.stock = nil, nil
	}
	for _, p := range view.Peers {
		for _, s := range r.stagesOf(p.id(), p.Standing, p.Stage) {
			s.hear(now, p)
		}
	}
	r.review()
	for _, l := range r.lines {
		l.tick(now)
		l.watch(now)
	}
}

// stagesOf lists the stage of which a peer is advised, and those of which it has files.
// No result names its stage, so a leaver that lists any may have them of each in which it has lately been.
func (r *Registrar) stagesOf(id uint64, standing *pb.Standing, advised int) (stages []*stage) {
	add := func(index int) {
		if index >= 0 && index < len(r.stages) && !slices.Contains(stages, r.stages[index]) {
			stages = append(stages, r.stages[index])
		}
	}
	add(advised)
	for _, file := range standing.Saved {
		add(int(file.Stage))
	}
	for _, save := range standing.Saves {
		add(int(save.Snapshot.GetStage()))
	}
	for index, s := range r.stages {
		if standing.Parting && len(standing.Results) > 0 && s.hasHad(id) {
			add(index)
		}
	}
	return stages
}

func (s *stage) hasHad(id uint64) bool {
	_, wasThere := s.ableAt[id]
	return wasThere
}

func (s *stage) hear(now time.Time, p *Peer) {
	s.stock = append(s.stock, p)
	if p.Stage != int(s.index) {
		return
	}
	s.peers = append(s.peers, p)
	if p.isLeaving() {
		s.ableAt[p.id()] = time.Time{}
	} else if p.Computes && !p.Full && (!p.Unattended || s.isNear(p, s.changedAt())) { // a peer outlives its trainer
		s.ableAt[p.id()] = now
	}
}

// review works out all that follows from the records and the view.
func (r *Registrar) review() {
	r.floors = make([]uint64, len(r.stages)) // earlier advice shares the old ones
	for _, s := range r.stages {
		s.weighSaves()
		s.weighLinks()
		s.appointCustodians()
		s.appointSavers()
	}
	for _, l := range r.lines {
		l.listCheckpoints()
		l.weighProofs()
	}
	for _, s := range r.stages {
		s.holdBack()
		s.noteLeavers()
		s.noteArchived()
		s.listBoundaries()
		s.lackedBytes = s.shortfall()
		r.floors[s.index] = s.floor
	}
}

// Decided takes receipts that are stored. The advice that goes with them then has the right appointment.
func (r *Registrar) Decided(now time.Time, receipts ...*pb.Receipt) {
	for _, receipt := range receipts {
		s := r.stages[receipt.Stage]
		s.last, s.receipts[receipt.Step] = receipt, receipt
		s.charge(s.resultBytes(), keepersOf(receipt))
		s.noteKeepers(receipt)
		if len(receipt.Tie) > 0 && s.file == nil { // all replay and drop their saves, so the team's time begins anew
			s.since = now
		}
	}
	for _, receipt := range receipts {
		if s := r.stages[receipt.Stage]; s == s.members[0] {
			s.pass(now, receipt)
		}
	}
}

// Unread lists receipts that the ledger should be asked for. Give each to Learn or Miss.
func (r *Registrar) Unread() (all []*pb.Position) {
	for _, s := range r.stages {
		for _, step := range s.wanted() {
			if s.receipts[step] == nil && len(s.peers) > 0 {
				all = append(all, &pb.Position{Stage: s.index, Step: step})
			}
		}
	}
	return all
}

// wanted are the steps whose receipts judge a save: its own has the history, and the next the sketch.
func (s *stage) wanted() []uint64 {
	steps := slices.Compact(slices.Sorted(slices.Values([]uint64{s.step, s.step + 1, s.changedAt(), s.changedAt() + 1})))
	return slices.DeleteFunc(steps, func(step uint64) bool { return step == 0 || step > s.decided() })
}

// Learn takes a receipt that was unread.
func (r *Registrar) Learn(receipt *pb.Receipt) {
	r.stages[receipt.Stage].receipts[receipt.Step] = receipt
}

// Miss says that the ledger no longer has a receipt that was unread. No save of that step then has the right history.
func (r *Registrar) Miss(at *pb.Position) { r.Learn(&pb.Receipt{Stage: at.Stage, Step: at.Step}) }

// Revoke takes back what a key has computed for a checkpoint that is not written yet, and its disagreements.
func (r *Registrar) Revoke(id uint64) {
	r.revoked[id] = true
	for _, s := range r.stages {
		delete(s.parties, id)
		delete(s.faults, id)
		if s.isDrawn(id) && s.writing == nil {
			s.part = part{}
		}
	}
}

// Drain returns, once, the records that the ledger is to store and to delete. Call Named for each that it has stored.
func (r *Registrar) Drain() (toStore, toDelete []*pb.Checkpoint) {
	toStore, toDelete, r.toStore, r.toDelete = r.toStore, r.toDelete, nil, nil
	return toStore, toDelete
}

func (l *line) decided() uint64 { return l.members[0].last.GetStep() }

// changedAt is the last step that has changed the state.
func (l *line) changedAt() uint64 { return l.decided() - min(l.decided(), l.members[0].last.Aborts()) }

func (l *line) rollbacks() checkpoint.Rollbacks { return l.members[0].last.GetRollbacks() }

// isBehind reports whether results lie between the state after a step and the present one.
func (l *line) isBehind(step uint64) bool {
	return l.rollbacks().Undid(step) || l.rollbacks().Results(step, l.changedAt()) > 0
}

func (s *stage) resultBytes() uint64 { return max(1, s.view.ResultBytes[s.index]) }

// chance is a number that no peer can foresee, and that is the same each time for the same question.
func (r *Registrar) chance(question, of uint64) uint64 {
	const spread = 0x9e3779b97f4a7c15 // so that neighbouring questions are far apart
	return rand.NewPCG(r.config.Seed+question*spread, of).Uint64()
}

// first orders what is true before what is not.
func first(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// rank sorts peers by their marks, of which the first counts most and the lowest is best.
func rank(peers []*Peer, marksOf func(*Peer) []int) {
	marks := make(map[*Peer][]int, len(peers))
	for _, p := range peers {
		marks[p] = marksOf(p)
	}
	slices.SortStableFunc(peers, func(a, b *Peer) int { return slices.Compare(marks[a], marks[b]) })
}

// unless is the mark for something that a peer should be.
func unless(is bool) int { return first(is, true) }

// lot is the mark of chance.
func (r *Registrar) lot(draw uint64, p *Peer) int { return int(r.chance(draw, p.id()) >> 33) }

func those(peers []*Peer, are func(*Peer) bool) []*Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(p *Peer) bool { return !are(p) })
}

// find returns nil if the key is not among them.
func find(peers []*Peer, id uint64) *Peer {
	if i := slices.IndexFunc(peers, func(p *Peer) bool { return p.id() == id }); i >= 0 {
		return peers[i]
	}
	return nil
}
