package records

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger/wayback"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A resumption is the last act of every way back: what leaps does so, and what ends is deleted. It does no I/O.
type resumption struct {
	shelf    shelf
	settings *pb.Settings
	now      time.Time
	// keepsInvites says that the counts of their uses are right, or that they have been ended already.
	keepsInvites bool

	credence *pb.Credence
	controls *pb.Controls
	last     []*pb.Receipt
	epoch    uint64
}

func clockMs(now time.Time) uint64 { return uint64(max(0, now.UnixMilli())) }

// resume leaves the shelf that it is given as it is.
func resume(before shelf, settings *pb.Settings, now time.Time, keepsInvites func(*pb.Doubt) bool) (r *resumption, err error) {
	r = &resumption{shelf: maps.Clone(before), settings: settings, now: now}
	var undecoded [3]error
	r.credence, undecoded[0] = decode[pb.Credence](before[credenceKey])
	r.controls, undecoded[1] = decode[pb.Controls](before[controlsKey])
	r.last, undecoded[2] = before.lastReceipts(settings.Stages)
	if err := errors.Join(undecoded[:]...); err != nil {
		return nil, err
	}
	r.keepsInvites = keepsInvites(r.credence.Doubt)
	r.epoch = nextEpoch(before, r.credence, now)
	for _, k := range kinds {
		if k.fate == ending {
			r.shelf.drop(k)
		} else if k.leap != nil {
			err = errors.Join(err, k.leap(r))
		}
	}
	return r, errors.Join(err, r.settleCheckpoints())
}

// nextEpoch is beyond every term and lineage that anybody has told of.
func nextEpoch(s shelf, credence *pb.Credence, now time.Time) uint64 {
	known := max(numberIn(s[epochKey]), credence.Doubt.GetStamp().GetLineage())
	for _, t := range append(slices.Clip(credence.Doubt.GetHeard()), credence.Lacks) {
		known = max(known, t.GetEpoch(), t.GetStamp().GetLineage())
	}
	return wayback.NextEpoch(known, clockMs(now))
}

func (r *resumption) leapEpoch() error {
	r.shelf.putNumber(epochKey, r.epoch)
	return nil
}

// leapEntries leaves one that is empty. So a pipeline's open steps begin anew, and no hand-in of an earlier try can count.
// An epoch rises faster than entries can.
func (r *resumption) leapEntries() error {
	r.shelf.drop(kind{name: entryPrefix})
	return r.shelf.put(entryKey(r.epoch), &pb.Entry{Number: r.epoch})
}

// leapInvites ends those whose uses are counted, as the ledger cannot know who has enrolled since.
func (r *resumption) leapInvites() error {
	if !r.keepsInvites {
		r.shelf[invitesFromKey] = invitesEndAt(r.now)
	}
	return nil
}

func (r *resumption) leapPlans() error {
	plans := newTimeline()
	if err := r.shelf.addPlansTo(plans, never); err != nil {
		return err
	}
	from := wayback.Restart{Settings: r.settings, Controls: r.controls, Last: r.last, KnownPlan: r.credence.Lacks.GetPlan(), ClockMs: clockMs(r.now)}
	for _, t := range r.credence.Doubt.GetHeard() {
		from.KnownPlan = max(from.KnownPlan, t.Plan)
	}
	plans.Resume(from)
	return r.shelf.setPlans(plans)
}

// settleCheckpoints drops those whose steps have not come back. One that a newer copy no longer has may have been refuted,
// so it stays only if it is all that a stage has left in place of those.
func (r *resumption) settleCheckpoints() error {
	all, err := r.shelf.checkpoints()
	if err != nil {
		return err
	}
	displaced, hasLost, hasOne := r.credence.Doubt.GetDisplaced(), map[uint32]bool{}, map[uint32]bool{}
	for key, record := range all {
		if stage := record.Files[0].Stage; record.Step > r.last[stage].GetStep() && r.credence.Doubt.GetStart() != nil {
			hasLost[stage] = true
			delete(r.shelf, key)
		} else if record.Settled && !slices.Contains(displaced, key) {
			hasOne[stage] = true
		}
	}
	for _, key := range displaced {
		if record := all[key]; record != nil && (!hasLost[record.Files[0].Stage] || hasOne[record.Files[0].Stage]) {
			delete(r.shelf, key)
		}
	}
	return r.shelf.markSettled()
}

// pardon gives up whatever the ledger lacks. It notes how far that went, so that a later recovery takes back just so much.
func (r *resumption) pardon() error {
	dealt, err := decode[pb.Dealt](r.shelf[dealtKey])
	pardon := &pb.Pardon{Epoch: r.epoch, Dealt: dealt.GetEnd()}
	for _, key := range r.shelf.keys(planPrefix) {
		if version := numberIn([]byte(key)); r.shelf[firstStepKey(version+1)] != nil && numberIn(r.shelf[firstStepKey(version+1)]) != never {
			pardon.Plan = version
		}
	}
	for _, receipt := range r.last {
		if receipt != nil {
			pardon.LastSteps = append(pardon.LastSteps, receipt.Testimony())
		}
	}
	return cmp.Or(err, r.shelf.put(credenceKey, wayback.Pardoned(r.credence, pardon)))
}
