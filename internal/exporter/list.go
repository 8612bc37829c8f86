package exporter

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

const (
	listFile = "exports.json"
	// Every report of the archive's carries the losses, so a long run's are thinned, but for the newest. The ledger keeps all.
	mostLosses, newestLosses = 100, 20
)

// folderName guards against a damaged list, as its folders get removed.
var folderName = regexp.MustCompile(`^step-\d+-[0-9a-f]{8}$`)

// A list has every scheduled export that the archive has made, the oldest first.
type list struct {
	path    string
	entries []*entry
}

type entry struct {
	Step      uint64    `json:"step"`
	Folder    string    `json:"folder"`
	At        time.Time `json:"at"`
	Loss      *float64  `json:"loss,omitempty"`
	Published bool      `json:"published,omitempty"`
	// GivenUp says that the run has gone back behind it.
	GivenUp bool `json:"given_up,omitempty"`
	// Marks are by stage. An older release wrote none.
	Marks []mark `json:"marks,omitempty"`
	// Digests are those of its files, for as long as it is the last. Damaged says that they no longer fit.
	Digests map[string]string `json:"digests,omitempty"`
	Damaged bool              `json:"damaged,omitempty"`
}

type mark struct {
	Step    uint64 `json:"step"`
	History uint64 `json:"history,string"`
}

// stands is false of an export that is to be replaced at once, and of nil.
func (e *entry) stands() bool { return e != nil && !e.GivenUp && !e.Damaged }

// snapshots are what the ledger is asked about.
func (e entry) snapshots(stages int) (all []*pb.Snapshot) {
	marks := slices.Concat(e.Marks, make([]mark, stages))
	for stage, m := range marks[:stages] {
		all = append(all, &pb.Snapshot{Stage: uint32(stage), Step: m.Step, History: m.History})
	}
	return all
}

// isUndone reports whether a receipt has given its step up, or the ledger itself has gone back behind it.
func (e entry) isUndone(verdict Verdict) bool {
	return slices.ContainsFunc(e.snapshots(len(verdict.Last)), func(at *pb.Snapshot) bool {
		step, last := cmp.Or(at.Step, e.Step), verdict.Last[at.Stage]
		return checkpoint.Rollbacks(last.GetRollbacks()).Undid(step) || verdict.Unanswered == nil && last.GetStep() < step
	})
}

// isLost takes the verdict on this very export.
func (e entry) isLost(verdict Verdict) bool {
	return e.isUndone(verdict) || slices.Contains(verdict.Traces, history.ErrLost)
}

func readList(dir string) (*list, error) {
	l := &list{path: filepath.Join(dir, listFile)}
	text, err := os.ReadFile(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	}
	isStray := func(e *entry) bool { return e == nil || !folderName.MatchString(e.Folder) }
	if err != nil || json.Unmarshal(text, &l.entries) != nil || slices.ContainsFunc(l.entries, isStray) {
		return &list{}, fmt.Errorf("%s is damaged, or cannot be read: mend it, or move it away", l.path)
	}
	return l, nil
}

func (l *list) save() error {
	text, err := json.MarshalIndent(l.entries, "", " ")
	if err != nil {
		return err
	}
	return atomicfile.Write(l.path, bytes.NewReader(text))
}

func (l *list) last() *entry {
	if len(l.entries) == 0 {
		return nil
	}
	return l.entries[len(l.entries)-1]
}

// find returns the list's own copy of an entry, or nil.
func (l *list) find(wanted entry) *entry {
	for _, e := range slices.Backward(l.entries) {
		if e.Folder == wanted.Folder && e.At.Equal(wanted.At) {
			return e
		}
	}
	return nil
}

// noteGivenUp takes the verdict on one of the entries.
func (l *list) noteGivenUp(judged entry, verdict Verdict) error {
	isNews := false
	for _, e := range l.entries {
		if !e.GivenUp && (e.isUndone(verdict) || e.Folder == judged.Folder && judged.isLost(verdict)) {
			e.GivenUp, isNews = true, true
		}
	}
	if !isNews {
		return nil
	}
	return l.save()
}

// add takes the place of any entry of that step or a later one, which there is only after the run has gone back.
func (l *list) add(newest *entry) error {
	for _, e := range l.entries {
		e.GivenUp, e.Digests = e.GivenUp || e.Step >= newest.Step, nil
	}
	l.entries = append(l.entries, newest)
	return l.save()
}

// isSpare reports whether a folder is an export, but none of the last few, or damaged and replaced.
func (l *list) isSpare(folder string, few int) bool {
	cut, isIt := max(0, len(l.entries)-few), func(e *entry) bool { return e.Folder == folder }
	return slices.ContainsFunc(l.entries, isIt) && !slices.ContainsFunc(l.entries[cut:], func(e *entry) bool { return isIt(e) && (!e.Damaged || e == l.last()) })
}

func (l *list) report(trouble error) *pb.Exports {
	report := &pb.Exports{}
	if trouble != nil {
		report.Trouble = strings.ToValidUTF8(fmt.Sprintf("%.300s", trouble), "?")
	}
	shown := slices.DeleteFunc(slices.Clone(l.entries), func(e *entry) bool { return e.GivenUp || e.Loss == nil })
	stride := 1 + len(shown)/mostLosses
	for i, e := range shown {
		if i%stride == 0 || i >= len(shown)-newestLosses {
			report.Losses = append(report.Losses, &pb.Exports_Loss{Step: e.Step, Loss: float32(*e.Loss)})
		}
	}
	return report
}
