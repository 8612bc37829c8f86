package archiver

import (
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// This file keeps an older release's states for as long as a backup may need them.

// Inherit shelves a whole state that an older release had borne out.
func (a *Archive) Inherit(of *pb.Snapshot, file member.File, fingerprint vector.Fingerprint, chunks vector.Set) {
	s := a.Stage(of.Stage).Shelf
	item := s.Hold(of, file, fingerprint, chunks)
	s.Add(item, nil)
	a.inherited[item] = true
}

// unpinned are the backups that an older release may have made without telling the ledger. Two that are pinned replace them.
func (a *Archive) unpinned(s *Stage) (backups []*pb.Span) {
	for _, item := range s.states() {
		if a.inherited[item] && item.Step <= s.advice.InheritedStep && s.advice.BackedUpBefore == nil {
			backups = append(backups, &pb.Span{FromStep: item.Step, ToStep: s.advice.InheritedStep})
		}
	}
	return backups
}

// lastInherited returns the newest whole model up to a step that an older release has left, or nil.
func (a *Archive) lastInherited(line []*Stage, upTo uint64) (newest []*shelf.Item) {
	byStep, stages := map[uint64][]*shelf.Item{}, map[uint64]int{}
	for i, s := range line {
		for _, item := range s.states() {
			if a.inherited[item] && item.Step <= upTo && stages[item.Step] >= i {
				byStep[item.Step], stages[item.Step] = append(byStep[item.Step], item), i+1
			}
		}
	}
	for step, files := range byStep {
		if stages[step] == len(line) && (newest == nil || step > newest[0].Step) {
			newest = files
		}
	}
	return newest
}
