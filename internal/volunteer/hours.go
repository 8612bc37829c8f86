package volunteer

import (
	"fmt"
	"strings"
	"time"
)

// Hours are the parts of each day in which a machine may work, by its own clock. With none, it always may.
type Hours []span

// A span is in minutes since midnight. One that does not end after it begins ends on the next day.
type span struct{ from, to int }

// UnmarshalText reads a list such as "22:00-07:00,12:00-13:30".
func (h *Hours) UnmarshalText(text []byte) error {
	for written := range strings.SplitSeq(string(text), ",") {
		from, to, _ := strings.Cut(written, "-")
		s := span{minuteOf(from), minuteOf(to)}
		if s.from < 0 || s.to < 0 {
			return fmt.Errorf("%q is no part of a day: write it as 22:00-07:00", written)
		}
		*h = append(*h, s)
	}
	return nil
}

// minuteOf is negative if the text is no time of day.
func minuteOf(text string) int {
	if text = strings.TrimSpace(text); text == "24:00" {
		return 0
	}
	at, err := time.Parse("15:04", text)
	if err != nil {
		return -1
	}
	return 60*at.Hour() + at.Minute()
}

// Contain reports whether the machine may work at a time.
func (h Hours) Contain(at time.Time) bool {
	minute := 60*at.Hour() + at.Minute()
	for _, s := range h {
		if (s.from <= minute && minute < s.to) || (s.to <= s.from && (s.from <= minute || minute < s.to)) {
			return true
		}
	}
	return len(h) == 0
}

// Next is the first minute, from a time on, in which the machine may work.
func (h Hours) Next(at time.Time) time.Time {
	for !h.Contain(at) {
		at = at.Add(time.Minute).Truncate(time.Minute)
	}
	return at
}
