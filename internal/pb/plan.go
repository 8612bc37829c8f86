package pb

import (
	"slices"

	"google.golang.org/protobuf/proto"
)

// StagesByPeer says in which stage a plan puts each of its peers. A nil plan has none.
func (p *Plan) StagesByPeer() map[uint64]int {
	stages := map[uint64]int{}
	for index, stage := range p.GetStages() {
		for _, group := range stage.Groups {
			for _, id := range group.Peers {
				stages[id] = index
			}
		}
	}
	return stages
}

// Covers reports whether a step is one of the seat's.
func (i *Plan_Interim) Covers(step uint64) bool { return i.FromStep <= step && step < i.ToStep }

// With returns the plan that is in force for a step, with those of some interim seats that cover it.
// Groups that the plan lacks follow its own, in their order and without gaps.
func (p *Plan) With(interim []*Plan_Interim, step uint64) *Plan {
	if p == nil || !slices.ContainsFunc(interim, func(seat *Plan_Interim) bool { return seat.Covers(step) }) {
		return p
	}
	with, placed := proto.CloneOf(p), p.StagesByPeer()
	for _, seat := range interim {
		if _, has := placed[seat.Peer]; has || !seat.Covers(step) {
			continue
		}
		stage := with.Stages[seat.Stage]
		for len(stage.Groups) <= int(seat.Group) {
			stage.Groups = append(stage.Groups, &Plan_Group{})
		}
		group := stage.Groups[seat.Group]
		group.Peers, placed[seat.Peer] = append(group.Peers, seat.Peer), int(seat.Stage)
	}
	for i, stage := range with.Stages {
		own := len(p.Stages[i].Groups)
		added := slices.DeleteFunc(stage.Groups[own:], func(group *Plan_Group) bool { return len(group.Peers) == 0 })
		stage.Groups = stage.Groups[:own+len(added)]
	}
	return with
}
