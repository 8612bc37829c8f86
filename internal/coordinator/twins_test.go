package coordinator

import (
	"testing"
	"time"
)

func TestOnlyASecondPeerThatRunsBesideTheFirstIsACopy(t *testing.T) {
	// A letter is a report of that life, and a space is half a second. A capital is refused.
	for name, story := range map[string]string{
		"a restart":                    "a a b b b b b b b b",
		"late reports in bursts":       "a b aaaaaaab b b b b b aaaaaab b b b b b aaaab b",
		"a copy":                       "a b ab ab ab ab aB aB a",
		"a copy that is started again": "a b ab ab ab ab aB a aC a",
		"a copy of one that restarted": "a b b c bc bc bc bc bC",
		"a move to another machine":    "a b ab ab ab ab aB      c c c c c c c",
	} {
		var judge twins
		now := time.Unix(1e9, 0)
		for i, letter := range story {
			if letter == ' ' {
				now = now.Add(500 * time.Millisecond)
			} else if judge.isCopy(now, 1, uint64(letter|' ')) != (letter < 'a') {
				t.Errorf("%s: wrong after %q", name, story[:i+1])
			}
		}
	}
}
