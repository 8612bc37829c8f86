package settings

import (
	"testing"
	"time"
)

func TestATimeMayBeInDays(t *testing.T) {
	for text, want := range map[string]time.Duration{"7d": 168 * time.Hour, "0.5d": 12 * time.Hour, "1m30s": 90 * time.Second, "0": 0} {
		if got, isValid := parseDuration(text); !isValid || got != want {
			t.Errorf("%s is read as %v, not %v", text, got, want)
		}
	}
	for _, text := range []string{"d", "7", "1h2d", "-1d", "999999d", "a week"} {
		if got, isValid := parseDuration(text); isValid {
			t.Errorf("%s is read as %v", text, got)
		}
	}
}
