package observe

import (
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A Plan is one of the ledger's, and how it differs from the one before.
type Plan struct {
	Version   uint64 `json:"version"`
	FirstStep uint64 `json:"first_step"`
	// AtMs is when the record first saw it, if it was the newest then.
	AtMs int64 `json:"at_ms,omitempty"`
	// Stages has the size of each group of each stage.
	Stages [][]int `json:"stages"`
	Joined Crowd   `json:"joined"`
	Left   Crowd   `json:"left"`
	Moved  Crowd   `json:"moved"`
	// Controls says what the organiser changed.
	Controls []string `json:"controls,omitempty"`
}

// A Crowd counts some peers, and names a few.
type Crowd struct {
	Count int   `json:"count"`
	Some  []Who `json:"some,omitempty"`
}

// LacksPlans says from which version plans should be read, if the latest glance shows that there are new ones.
func (r *Record) LacksPlans() (fromVersion uint64, lacks bool) {
	newest := r.glance.GetNewestPlan()
	fromVersion = max(r.lastPlan.GetVersion()+1, newest-min(newest, mostPlans))
	return fromVersion, fromVersion <= newest
}

// Planned takes the next plan, unless it is ahead of the glances, which name its newcomers.
func (r *Record) Planned(now time.Time, stored *pb.Plan) {
	before := r.lastPlan
	if stored.Version <= before.GetVersion() || stored.Version > r.glance.GetNewestPlan() {
		return
	}
	if r.lastPlan = stored; before.GetControls().GetComing() == nil && stored.Controls.GetComing() != nil {
		r.haltedAt = now
	}
	plan := Plan{Version: stored.Version, FirstStep: stored.FirstStep, Stages: make([][]int, len(stored.Stages))}
	if stored.Version == r.glance.GetNewestPlan() {
		plan.AtMs = now.UnixMilli()
	}
	for index, stage := range stored.Stages {
		for _, group := range stage.Groups {
			plan.Stages[index] = append(plan.Stages[index], len(group.Peers))
		}
	}
	if before.GetVersion()+1 == stored.Version {
		r.compare(&plan, before.StagesByPeer(), stored.StagesByPeer())
		plan.Controls = r.describeControls(before, stored)
	}
	r.plans = push(r.plans, plan, mostPlans)
}

func (r *Record) compare(plan *Plan, was, is map[uint64]int) {
	const mostNamed = 3
	add := func(crowd *Crowd, id uint64) {
		if crowd.Count++; len(crowd.Some) < mostNamed && r.peers[id] != nil {
			crowd.Some = append(crowd.Some, r.peers[id].Who)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(is)) {
		if stage, placed := was[id]; !placed {
			add(&plan.Joined, id)
		} else if stage != is[id] {
			add(&plan.Moved, id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(was)) {
		if _, placed := is[id]; !placed {
			add(&plan.Left, id)
		}
	}
}

// Plans returns the newest plans, oldest first.
func (r *Record) Plans() []Plan { return append([]Plan{}, r.plans...) }
