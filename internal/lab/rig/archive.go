package rig

import (
	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
)

// The lab takes nobody's word for what the archive has. It looks at its disk, also while it is dead.

// archive returns its folder, if it is on this machine and has something to keep.
func (r *Rig) archive() (_ archivestore.Store, ok bool) {
	hosts := r.Cast.With(cast.Archive)
	if len(hosts) == 0 || r.Cast[hosts[0]].Machine != r.Machine || r.Scenario.Work.StateMB == 0 {
		return archivestore.Store{}, false
	}
	return archivestore.Store{Dir: r.folder(hosts[0])}, true
}

func wholeFiles(store checkpointstore.Store) (whole []*checkpointstore.File) {
	store.ReadOnly = true
	for _, file := range store.Files() {
		if info, err := file.Stat(); err == nil && uint64(info.Size()) == file.Snapshot.SizeBytes {
			whole = append(whole, file)
		}
		file.Close()
	}
	return whole
}

func (r *Rig) tellArchived(step uint64) {
	folder, ok := r.archive()
	if !ok {
		return
	}
	// Results first: one goes only after the state that replaces it has come.
	stages := make([]history.Files, r.Scenario.Work.Stages)
	for _, file := range wholeFiles(folder.Results()) {
		stages[file.Snapshot.Stage].Results = append(stages[file.Snapshot.Stage].Results, file.Snapshot.Step)
	}
	for _, file := range wholeFiles(folder.Snapshots()) {
		stages[file.Snapshot.Stage].States = append(stages[file.Snapshot.Stage].States, file.Snapshot.Step)
	}
	for stage := range stages {
		r.tell(history.Event{Kind: history.Archived, Name: scenario.ArchiveName, Stage: stage, Step: step, Files: &stages[stage]})
	}
}

// RecordArchive reads each state that the archive has, so that it is judged as one that a trainer was given.
func (r *Rig) RecordArchive() {
	folder, ok := r.archive()
	if !ok {
		return
	}
	for _, file := range wholeFiles(folder.Snapshots()) {
		if state, err := history.ReadState(file.Name(), r.Scenario.Work.StateMB); err == nil { // or it has just been thinned out
			r.tell(history.Event{Kind: history.Loaded, Name: scenario.ArchiveName, Stage: int(file.Snapshot.Stage), Step: file.Snapshot.Step, State: state})
		}
	}
}
