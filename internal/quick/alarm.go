package quick

import "time"

// An Alarm calls a function at about the time that it is set to, and perhaps at others. Go's own timers each
// wake the monitor thread too, so where the system has timers that are files, it uses one of those.
type Alarm struct {
	// Stop ends it for good.
	Stop func()
	arm  func(after time.Duration)
	due  time.Time
}

// NewAlarm returns an alarm that is not set.
func NewAlarm(ring func()) *Alarm {
	if alarm := newFileAlarm(ring); alarm != nil {
		return alarm
	}
	timer := time.AfterFunc(0, ring)
	return &Alarm{Stop: func() { timer.Stop() }, arm: func(after time.Duration) { timer.Reset(after) }}
}

// Set has the alarm ring by a time, or at most a moment later. The zero time asks for nothing.
func (a *Alarm) Set(now, at time.Time) {
	const moment = 2 * time.Millisecond // so that a fast sender does several things each time that it wakes
	if after := max(at.Sub(now), moment); !at.IsZero() && (!a.due.After(now) || a.due.Sub(now) > after) {
		a.due = now.Add(after)
		a.arm(after)
	}
}
