package registrar

import (
	"github.com/commonweal/swarmweave/internal/computer"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A production run's last checkpoint may rest on one machine, which has left. Its record then speaks for it, so that one
// latecomer's replay is the second computation.

// absentAuthor stands for the only author of the newest record, with that file as its save. It is nil while the author has a
// save to show itself, if nobody has the file, or if that has been contradicted.
func (s *stage) absentAuthor() *Peer {
	record := s.newest()
	if !s.view.IsProduction || record == nil || record.Settled || record == s.refuted {
		return nil
	}
	file := s.fileIn(record)
	id, at := authorAlone(file), snapshotOf(record.Step, file)
	if id == 0 || s.revoked[id] || find(s.stock, id) != nil || len(s.source(at).Holders) == 0 {
		return nil
	}
	by := file.ComputedBy[0]
	return &Peer{Standing: &pb.Standing{Saves: []*pb.Save{{Snapshot: at, Sketch: file.Sketch}}}, Holder: &pb.Source_Holder{Id: id}, Host: by.Host, Name: by.Name, Stage: -1, Up: s.bestLink, isAbsent: true}
}

// authorOfDraw is nil if that key has gone, and left no record of the step.
func (s *stage) authorOfDraw() *Peer {
	if absent := s.absentAuthor(); absent != nil && absent.id() == s.author && s.saveOf(absent, s.step) != nil {
		return absent
	}
	return find(s.stock, s.author)
}

// latecomersTeam has a stage's only candidate check the absent author's file. Their marks may be of different boots.
func (s *stage) latecomersTeam(members []*Peer, step uint64) (_ team, isFound bool) {
	absent := s.absentAuthor()
	if absent == nil || len(members) != 1 || s.saveOf(absent, step) == nil || !s.isCandidate(absent, step) || computer.MayBeOne(absent.Host, members[0].Host) {
		return team{}, false
	}
	return team{absent.id(), members[0].id(), pb.Checkpoint_BASIS_TWO_KEYS}, true
}

// IsChecked reports whether two computers have computed the checkpoint of a stage's present state.
func (r *Registrar) IsChecked(stage int) bool {
	s := r.stages[stage]
	record := s.at(s.changedAt())
	return record != nil && authorAlone(s.fileIn(record)) == 0
}
