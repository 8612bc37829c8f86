package exporter

import (
	"bytes"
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

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

const (
	listFile = "exports.json"
	// Every report of the archive's carries the losses, so a long run's are thinned.
	mostLosses = 100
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

// isDue does not leave a model that was given up as the last to be published, nor wait for a clock that was wrong.
func (l *list) isDue(now time.Time, every time.Duration) bool {
	last := l.last()
	return last == nil || last.GivenUp || now.Sub(last.At).Abs() >= every
}

func (l *list) noteGivenUp(choice archivestore.Choice) error {
	for _, e := range l.entries {
		e.GivenUp = e.GivenUp || choice.IsGivenUp(&pb.Snapshot{Step: e.Step})
	}
	return l.save()
}

// add also gives up what a restore has lost, of which no receipt tells.
func (l *list) add(newest *entry) error {
	for _, e := range l.entries {
		e.GivenUp = e.GivenUp || e.Step >= newest.Step
	}
	l.entries = append(l.entries, newest)
	return l.save()
}

// foldersBefore names those that none of the last few entries has.
func (l *list) foldersBefore(few int) (folders []string) {
	cut := max(0, len(l.entries)-few)
	for _, old := range l.entries[:cut] {
		if !slices.ContainsFunc(l.entries[cut:], func(e *entry) bool { return e.Folder == old.Folder }) {
			folders = append(folders, old.Folder)
		}
	}
	return folders
}

func (l *list) report(trouble error) *pb.Exports {
	report := &pb.Exports{}
	if trouble != nil {
		report.Trouble = strings.ToValidUTF8(fmt.Sprintf("%.300s", trouble), "?")
	}
	shown := slices.DeleteFunc(slices.Clone(l.entries), func(e *entry) bool { return e.GivenUp || e.Loss == nil })
	stride := 1 + len(shown)/mostLosses
	for i, e := range shown {
		if i%stride == 0 || i == len(shown)-1 {
			report.Losses = append(report.Losses, &pb.Exports_Loss{Step: e.Step, Loss: float32(*e.Loss)})
		}
	}
	return report
}
