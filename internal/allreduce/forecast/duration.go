package forecast

import "time"

// Duration is a forecast's seconds, which may be infinite, as a duration that is safe to add.
func Duration(seconds float64) time.Duration {
	const longest = 1e6
	return time.Duration(min(seconds, longest) * float64(time.Second))
}
