// Package allowance keeps a volunteer within its monthly traffic, across restarts.
package allowance

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/storage/quota"
)

// These are parts of the month's bytes.
const (
	// Nothing moves beyond this. The rest is for what no program sees: packets sent again, failed dials and name lookups.
	usablePart = 0.98
	// The volunteer leaves with at least this much of that unused, and with at most half: see reserve.
	leastReservePart = 0.03
	// The file runs this far ahead of the count, so that a kill forgets nothing and the disk is seldom written.
	aheadPart = 0.002
	// Measuring the link may take this much of what is left.
	measuringPart = 0.05
)

// Terms are the volunteer's.
type Terms struct {
	Bytes int64
	// FirstDay is the day, from 1 to 31, on which the provider's month begins. In a shorter month it is the last.
	// With 0, it is that of the saved count.
	FirstDay int
}

// Renewal is when the month that a time lies in ends.
func (t Terms) Renewal(at time.Time) time.Time {
	for month := at.Month(); ; month++ {
		lastDay := time.Date(at.Year(), month+1, 0, 0, 0, 0, 0, at.Location()).Day()
		if renewal := time.Date(at.Year(), month, min(t.FirstDay, lastDay), 0, 0, 0, 0, at.Location()); renewal.After(at) {
			return renewal
		}
	}
}

func (t Terms) part(part float64) int64 { return int64(part * float64(t.Bytes)) }

// A Month is what the file holds.
type Month struct {
	UsedBytes int64     `json:"used_bytes"`
	Ends      time.Time `json:"ends"`
}

// An Allowance is one peer's folder's.
type Allowance struct {
	terms Terms
	dir   string
	moved func() int64
	allow func(bytes int64)

	mu           sync.Mutex
	month, saved Month
	counted      int64 // of moved
	reserveBytes int64
	stepBytes    int64
	spent        bool
}

// Open reads what has been used. Moved counts this process's bytes, and allow bounds those to come.
func Open(dir string, terms Terms, moved func() int64, allow func(bytes int64)) (*Allowance, error) {
	a := &Allowance{terms: terms, dir: dir, moved: moved, allow: allow}
	text, err := os.ReadFile(a.path())
	if err == nil {
		err = json.Unmarshal(text, &a.month)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("cannot tell how much of the month's traffic is used (%w): mend %s, or delete it to count from 0", err, a.path())
	}
	a.terms.FirstDay = cmp.Or(terms.FirstDay, a.month.Ends.Day())
	return a, os.MkdirAll(dir, 0o700)
}

func (a *Allowance) path() string { return filepath.Join(a.dir, "traffic.json") }

// Look counts what has moved, and reports whether the volunteer should rest until the month ends. Call it several times a
// second. It counts on after an error, which is the disk's.
func (a *Allowance) Look(now time.Time) (month Month, spent bool, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if last := a.month.Ends.Add(-time.Second); !a.terms.Renewal(last).Equal(a.month.Ends) { // the day was changed, and the count goes on until the new one
		if now.Before(last) {
			last = now
		}
		a.month.Ends = a.terms.Renewal(last)
	}
	if !now.Before(a.month.Ends) {
		a.month.UsedBytes, a.month.Ends, a.spent = 0, a.terms.Renewal(now), false
	}
	moved := a.moved()
	a.month.UsedBytes, a.counted = a.month.UsedBytes+moved-a.counted, moved
	if a.month.UsedBytes > a.saved.UsedBytes || !a.month.Ends.Equal(a.saved.Ends) {
		a.reserveBytes = a.reserve()
		err = a.save(Month{a.month.UsedBytes + a.terms.part(aheadPart), a.month.Ends})
	}
	left := a.terms.part(usablePart) - a.month.UsedBytes
	a.allow(left)
	a.spent = a.spent || left <= max(a.reserveBytes, a.stepBytes)
	return a.month, a.spent, err
}

// Need says what a step moves at least. With less left, the peer would only be cut off in the midst of one.
func (a *Allowance) Need(stepBytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.stepBytes = stepBytes
}

// reserve is for leaving politely: the archive or a newcomer may still need the states that the peer has saved.
func (a *Allowance) reserve() int64 {
	return min(a.terms.Bytes/2, a.terms.part(leastReservePart)+quota.Used(filepath.Join(a.dir, "state")))
}

// MeasuringBytes is what may be spent on measuring the link, as of the last Look.
func (a *Allowance) MeasuringBytes() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return int64(measuringPart * float64(max(0, a.terms.Bytes-a.month.UsedBytes)))
}

// Close saves the exact count.
func (a *Allowance) Close() error {
	month, _, _ := a.Look(time.Now()) // it saves again below
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.save(month)
}

func (a *Allowance) save(month Month) error {
	text, err := json.Marshal(month)
	if err == nil {
		err = atomicfile.Write(a.path(), bytes.NewReader(text))
	}
	if err == nil {
		a.saved = month
	}
	return err
}
