package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/voice"
)

// An era begins from disks, which may all have been put back. So unless one conducts already, each coordinator calls the
// roll in each era: it checks the peers' testimonies, and meanwhile decides and answers nothing. It takes evidence to
// end that: the memory of every coordinator's machine, over half of each stage's voters and in production every archive,
// or the organiser's word.

const (
	// A peer that runs dials a closed port three times a second. The ledger may be too old to know of it.
	leastRollCall = time.Second
	// One whose line went dead gives it up within 4 s, and its next dial within 5.
	longestRollCall = 10 * time.Second
	// A peer trades its bans within a second of a conductor's first order.
	bansTake = 5 * time.Second
)

// A roll decides when a coordinator has heard enough. It does no I/O. Time is counted in looks, so that a pause
// of the process does not use it up.
type roll struct {
	absent map[identity.ID]bool // of the ledger's newest plan
	// A ledger that is a copy may well be old, so it waits for them all, however long they take.
	isCopy bool
	// One that memory does not prove may be an image, or have been left behind. It waits for over half of each stage's voters.
	isUnproved bool
	voters     []map[identity.ID]identity.ID // each with its person
	// A pipeline's stages commit together, so it waits for over half of one stage's voters, and of all. That is no proof, as a step may commit on fewer.
	isPipeline bool
	// In production, either waits for these too.
	absentArchives []identity.ID
	// The organiser's word stands in for those who do not come.
	isVouchedFor bool
	known        int
	// Until the first peer is heard, all may be cut off.
	begun            bool
	sinceFirst, open time.Duration
}

func newRoll(known []identity.ID) roll {
	r := roll{absent: map[identity.ID]bool{}, begun: len(known) == 0}
	for _, id := range known {
		r.absent[id] = true
	}
	r.known = len(r.absent)
	return r
}

// addStage takes its peers in the plan, and its last receipt. A commit needs a quorum of that receipt's voters, so if the absent
// are none, somebody here saw the next. If the plan has none of them, all its peers stand in.
func (r *roll) addStage(planned []identity.ID, last *pb.Receipt) {
	planned = slices.DeleteFunc(planned, func(id identity.ID) bool { return !r.absent[id] })
	voters := slices.DeleteFunc(slices.Clone(planned), func(id identity.ID) bool {
		return !slices.ContainsFunc(last.GetMembers(), func(m *pb.Receipt_Member) bool { return m.Id == id && m.Weight > 0 }) &&
			!slices.ContainsFunc(last.GetVoters(), func(v *pb.Receipt_Voter) bool { return v.Id == id })
	})
	if len(voters) == 0 {
		voters = planned
	}
	persons, stage := last.Persons(), map[identity.ID]identity.ID{}
	for _, id := range voters {
		stage[id] = persons[id]
	}
	r.voters = append(r.voters, stage)
}

// lacksWitnesses reports whether no time ends the wait, but only more peers or archives.
func (r *roll) lacksWitnesses() bool { return !r.isVouchedFor && (r.lacksPeers() || r.lacksArchives()) }

func (r *roll) lacksPeers() bool {
	return len(r.absent) > 0 && (r.isCopy || r.isUnproved && r.lacksVoters())
}

func (r *roll) lacksVoters() bool {
	if !r.isPipeline {
		return slices.ContainsFunc(r.voters, r.lacksMost)
	}
	all, hasWitnesses := map[identity.ID]identity.ID{}, false
	for _, voters := range r.voters {
		maps.Copy(all, voters)
		hasWitnesses = hasWitnesses || len(voters) > 0 && !r.lacksMost(voters)
	}
	return !hasWitnesses || r.lacksMost(all)
}

func (r *roll) lacksMost(voters map[identity.ID]identity.ID) bool {
	var absent voice.Poll
	for id, person := range voters {
		absent.Add(person, r.absent[id])
	}
	return len(voters) > 0 && absent.IsQuorum()
}

func (r *roll) lacksArchives() bool { return len(r.absentArchives) > 0 && (r.isCopy || r.isUnproved) }

func (r *roll) hear(id identity.ID) {
	r.begun = true
	delete(r.absent, id)
	r.excuse([]identity.ID{id})
}

// excuse stops the wait for some archives.
func (r *roll) excuse(ids []identity.ID) {
	r.absentArchives = slices.DeleteFunc(r.absentArchives, func(id identity.ID) bool { return slices.Contains(ids, id) })
}

// look lets time pass. It says whether steps may be decided, and whether those who are no peers may be answered. The
// organiser of a run that all have left must be.
func (r *roll) look(passed time.Duration) (over, overdue bool) {
	r.open += passed
	if r.begun || r.isVouchedFor {
		r.sinceFirst += passed
	}
	over = r.sinceFirst > longestRollCall && !r.lacksWitnesses() || len(r.absent) == 0 && !r.lacksArchives() && r.sinceFirst > leastRollCall
	return over, over || r.open > longestRollCall
}

// A rollCall lets calls wait for a roll.
type rollCall struct {
	over, overdue chan struct{}
	glance        *pb.Glance // what to show meanwhile
	// relieved is set once another coordinator is seen to conduct.
	relieved atomic.Bool
	// lastEpoch is the ledger's, or endless if it has other coordinators, which may claim more.
	lastEpoch uint64
	era       uint64
	// hasGoneBack says that the ledger has just been restored or forced.
	hasGoneBack bool

	mu       sync.Mutex
	roll     roll
	hasEnded bool // a moment before over is closed
	endedAt  time.Time
}

// awaitsBans reports whether peers may be about to bring bans that the ledger has lost. A key that enrolled first would stay.
func (r *rollCall) awaitsBans(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.endedAt.IsZero() {
		return r.hasGoneBack && r.roll.begun
	}
	return r.hasGoneBack && now.Sub(r.endedAt) < bansTake
}

// leftBehind lists the peers of a restored plan that were not running when the roll was called, if an epoch is the first since.
func (c *Coordinator) leftBehind(epoch uint64) []identity.ID {
	r := &c.rollCall
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.hasGoneBack || r.roll.sinceFirst <= longestRollCall || epoch != c.credence.record.Load().GetPardonedBelow()+1 {
		return nil
	}
	return slices.Collect(maps.Keys(r.roll.absent))
}

// end lets all calls go on.
func (r *rollCall) end() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.endedAt = time.Now()
	close(r.over)
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// speaksFor names the coordinators whose testimonies, as this one knows at its start, are all in the ledger or given up.
func (c *Coordinator) speaksFor(config ledger.Config, lastEpoch uint64) []string {
	isJustRestored := lastEpoch == c.credence.record.Load().GetPardonedBelow()
	switch {
	case config.Force || config.UpToDate || config.Continues:
		return c.ledger.Coordinators()
	case (c.memo.isWhole || isJustRestored) && !c.ledger.IsStale(): // Otherwise another machine may have had its address.
		c.beginMemo()
		return []string{c.ledger.Address()}
	}
	return nil
}

// insist repeats a write that a change of leader has left in doubt.
func (c *Coordinator) insist(ctx context.Context, write func() error) error {
	for ; ; time.Sleep(claimAgainAfter) {
		if err := write(); !errors.Is(err, records.ErrUnknown) || ctx.Err() != nil || isClosed(c.ledger.Done()) {
			return err
		}
	}
}

func (c *Coordinator) isBorneOutByAll() bool {
	record := c.credence.record.Load()
	return record.GetEra() == c.rollCall.era &&
		!slices.ContainsFunc(c.ledger.Coordinators(), func(address string) bool { return !slices.Contains(record.GetBorneOutBy(), address) })
}

// openRollCall ends it at once if the organiser has given up whatever the ledger lacks, or this process has just held one.
func (c *Coordinator) openRollCall(ctx context.Context, era uint64, config ledger.Config) error {
	lastEpoch, err := c.ledger.LastEpoch(ctx)
	if err != nil {
		return err
	}
	r := &c.rollCall
	r.era, r.hasGoneBack = era, lastEpoch > 0 && lastEpoch == c.credence.record.Load().GetPardonedBelow()
	if err := c.insist(ctx, func() error { return c.ledger.BearOut(ctx, era, c.speaksFor(config, lastEpoch)...) }); err != nil {
		return err
	}
	r.over, r.overdue, r.glance = make(chan struct{}), make(chan struct{}), c.emptyGlance()
	if config.Force || config.Continues {
		c.adoptLedger()
		r.end()
		close(r.overdue)
		return nil
	}
	plan, err := c.ledger.PlanFor(ctx, math.MaxUint64)
	if err != nil {
		return err
	}
	last, err := c.lastReceipts(ctx)
	if err != nil {
		return err
	}
	if r.roll, err = c.rollOf(ctx, plan, last); err != nil {
		return err
	}
	r.roll.isCopy, r.roll.isVouchedFor, r.lastEpoch, r.glance.NewestPlan = c.ledger.IsCopy(), config.UpToDate, math.MaxUint64, plan.GetVersion()
	if c.ledger.Voters() == 1 {
		r.lastEpoch = lastEpoch
	}
	for stage, shown := range r.glance.Stages {
		shown.Step = last[stage].GetStep() + 1
		if last[stage].GetStateful() || last[stage].GetSketched() {
			r.glance.Archive = &pb.ArchiveGlance{} // There is a state, and no archive is known to have it.
		}
	}
	return nil
}

// lastReceipts has each stage's, or nil.
func (c *Coordinator) lastReceipts(ctx context.Context) (last []*pb.Receipt, _ error) {
	for stage := range c.ledger.Settings().Stages {
		receipt, err := c.ledger.LastReceipt(ctx, stage)
		if err != nil && !errors.Is(err, records.ErrUndecided) {
			return nil, err
		}
		last = append(last, receipt)
	}
	return last, nil
}

// rollOf lists who would know of a later step than the ledger's last.
func (c *Coordinator) rollOf(ctx context.Context, newest *pb.Plan, last []*pb.Receipt) (roll, error) {
	r := newRoll(slices.DeleteFunc(slices.Collect(maps.Keys(newest.StagesByPeer())), c.isRevoked))
	r.isPipeline = c.ledger.Settings().Pipeline.GetMicrobatches() > 0
	latest, err := c.ledger.ControlsAtHand(ctx)
	if controls.IsProduction(c.ledger.Settings(), latest) {
		r.absentArchives = slices.Clone(c.credence.record.Load().GetArchives())
	}
	planned := map[int][]identity.ID{}
	for id, stage := range newest.StagesByPeer() {
		planned[stage] = append(planned[stage], id)
	}
	for stage, receipt := range last {
		r.addStage(planned[stage], receipt)
	}
	return r, err
}

// callTheRoll returns when the roll call is over, or ctx ends.
func (c *Coordinator) callTheRoll(ctx context.Context) {
	hasSaidWhy := false
	for r := &c.rollCall; !isClosed(r.over) && ctx.Err() == nil; {
		time.Sleep(surveyEvery)
		isUnproved := !c.isBorneOutByAll()
		c.mu.Lock()
		revoked := c.revoked
		c.mu.Unlock()
		r.mu.Lock()
		r.roll.isUnproved = isUnproved
		r.roll.excuse(revoked)
		over, overdue := r.roll.look(surveyEvery)
		absent := len(r.roll.absent)
		r.hasEnded = over
		r.mu.Unlock()
		if over && absent > 0 {
			c.log.Warn("going on without some peers' word that this ledger is up to date; if it is not, the run stops when one returns", "absent", absent)
		}
		over = over || r.relieved.Load()
		if over && !c.ledgerIsOld() {
			c.adoptLedger()
		}
		over = over || c.ledgerIsOld()
		if over {
			r.end()
		}
		if (over || overdue) && !isClosed(r.overdue) {
			close(r.overdue)
		}
		if why := r.whyWaiting(); why != "" && !hasSaidWhy {
			c.log.Error(why)
			hasSaidWhy = true
		}
	}
}

// noteRollCall has the era's evidence outlast this coordinator. One that starts later may be elected before it sees a conductor.
func (c *Coordinator) noteRollCall(ctx context.Context) {
	if r := &c.rollCall; isClosed(r.over) && !r.relieved.Load() && !c.ledgerIsOld() && !c.isBorneOutByAll() {
		c.noteProof(ctx)
	}
}

func (c *Coordinator) noteProof(ctx context.Context) {
	_ = c.insist(ctx, func() error { return c.ledger.BearOut(ctx, c.rollCall.era, c.ledger.Coordinators()...) }) // or else the roll is called again
}

// adoptLedger notes on the disk and in memory that the ledger lacks nothing.
func (c *Coordinator) adoptLedger() {
	c.ledger.Adopt()
	c.beginMemo()
}

// whyWaiting is what to tell the organiser while peers are overdue that the ledger cannot do without, or empty.
func (r *rollCall) whyWaiting() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !isClosed(r.overdue) || isClosed(r.over) || r.roll.isVouchedFor || (!r.roll.isCopy && !r.roll.lacksWitnesses()) {
		return ""
	}
	what := "A coordinator has been off for over a minute, or its machine has restarted"
	if r.roll.isCopy {
		what = "The ledger's files are a copy, or were left behind by one"
	}
	return fmt.Sprintf("%s, and may be out of date, so nothing is decided until %s. Start them, or start the coordinator on the folder that it last ran on. "+
		"If it is this one, start each coordinator once with --up-to-date. If a newer one is gone for good, start them, and `swarmweave recover` "+
		"takes back what they have. Only if they are gone too, start it once with --force, which gives up all that this lacks.",
		what, r.roll.describeAwaited())
}

// describeAwaited ends the sentence "Nothing is decided until".
func (r *roll) describeAwaited() string {
	var awaited []string
	if r.lacksPeers() || !r.lacksArchives() {
		whom := "over half of each stage's trainers among"
		if r.isCopy {
			whom = "all of"
		} else if r.isPipeline {
			whom = "over half of the trainers among"
		}
		awaited = append(awaited, fmt.Sprintf("%s the peers of its last plan have called: %d of %d have not", whom, len(r.absent), r.known))
	}
	for _, id := range r.absentArchives {
		awaited = append(awaited, fmt.Sprintf("the archive %s has called (if it is gone for good, `swarmweave revoke %[1]s`)", identity.FormatID(id)))
	}
	return strings.Join(awaited, ", and until ")
}

// whyRefusing is whyWaiting, for a copy. One that is only stale shows its records to the organiser, whose run may have ended long ago.
func (r *rollCall) whyRefusing() string {
	if !r.isOfCopy() {
		return ""
	}
	return r.whyWaiting()
}

func (r *rollCall) awaitsArchive(id string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.roll.absentArchives, func(absent identity.ID) bool { return identity.FormatID(absent) == id })
}

func (r *rollCall) isOfCopy() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.roll.isCopy
}

// answerRoll counts a peer as heard once the ledger has all that it shows. Failing that, its next report tries again.
func (c *Coordinator) answerRoll(ctx context.Context, s *session, report *pb.Report) {
	if s.answeredRoll || isClosed(c.rollCall.over) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	sealed, r := c.believe(report.Testimonies), &c.rollCall
	s.answeredRoll = c.answerTo(ctx, sealed) == nil
	if !s.answeredRoll {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	// This peer may have seen no more of a term that the ledger lacks than its beginning.
	if !r.hasEnded && !r.roll.isCopy && slices.ContainsFunc(sealed, func(t *pb.Testimony) bool { return t.Term != 0 && t.Epoch > r.lastEpoch }) {
		r.roll.isCopy = true
		_ = c.ledger.Disown() // or else only a restart forgets it
	}
	r.roll.hear(s.id)
}

// awaitRollCall returns when a caller may be answered.
func (c *Coordinator) awaitRollCall(ctx context.Context, isPeer bool) error {
	until := c.rollCall.overdue
	if isPeer {
		until = c.rollCall.over
	}
	select {
	case <-until:
		if why := c.rollCall.whyRefusing(); why != "" {
			return status.Error(codes.Unavailable, why)
		}
		return nil
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}
