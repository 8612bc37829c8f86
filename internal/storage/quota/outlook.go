package quota

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	sampleEvery = time.Minute
	// A disk must have filled all through one of these, so that one large file sets off no warning.
	leastSpan, longestSpan = time.Hour, 6 * time.Hour
	// It warns this long before. That is a day, and time to see the pace.
	horizon = 25 * time.Hour
)

// An Outlook foresees that a disk will be full. It is safe for concurrent use, and its zero value is ready.
type Outlook struct {
	mu      sync.Mutex
	samples []sample
}

type sample struct {
	at        time.Time
	freeBytes float64
}

// Look notes the room on a folder's disk. Call it at least each minute.
func (o *Outlook) Look(dir string) {
	if free, err := FreeBytes(dir); err == nil {
		o.note(sample{time.Now(), float64(free)})
	}
}

func (o *Outlook) note(s sample) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.samples) == 0 || s.at.Sub(o.samples[len(o.samples)-1].at) >= sampleEvery {
		o.samples = append(o.samples, s)
	}
	for s.at.Sub(o.samples[0].at) > longestSpan {
		o.samples = o.samples[1:]
	}
}

// FillsIn is 0 unless the disk will be full within a day, at its pace of the last hours or of the last one.
func (o *Outlook) FillsIn() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	const leastSamples = int(leastSpan/sampleEvery) + 1
	if len(o.samples) < leastSamples {
		return 0
	}
	bytesPerS := max(pace(o.samples), pace(o.samples[len(o.samples)-leastSamples:]))
	if seconds := o.samples[len(o.samples)-1].freeBytes / bytesPerS; bytesPerS > 0 && seconds <= horizon.Seconds() {
		return max(time.Second, time.Duration(seconds*float64(time.Second)))
	}
	return 0
}

// pace is the bytes a second by which the least room has fallen, from third to third. Files that come and go do not move it.
func pace(samples []sample) float64 {
	third := len(samples) / 3
	var least [3]float64
	for i := range least {
		part := samples[len(samples)-(3-i)*third:][:third]
		least[i] = slices.MinFunc(part, func(a, b sample) int { return cmp.Compare(a.freeBytes, b.freeBytes) }).freeBytes
	}
	return min(least[0]-least[1], least[1]-least[2]) / samples[third].at.Sub(samples[0].at).Seconds()
}
