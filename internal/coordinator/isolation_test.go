package coordinator

import (
	"slices"
	"testing"
	"time"
)

func TestWhenALeaderThatIsNotReachedResigns(t *testing.T) {
	for name, c := range map[string]struct {
		reach
		wantS []int
	}{
		"all reach it":      {reach{leads: true, hearsPeers: true}, nil},
		"it has no peers":   {reach{leads: true}, nil},
		"it follows":        {reach{missesFollower: true}, nil},
		"nobody reaches it": {reach{leads: true, missesFollower: true}, []int{4, 8, 12, 16, 20, 24, 28}},
		"only peers do":     {reach{leads: true, missesFollower: true, hearsPeers: true}, []int{4, 12, 28}},
	} {
		var i isolation
		var gotS []int
		for s := range 30 {
			if i.look(time.Unix(int64(s), 0), c.reach) {
				gotS = append(gotS, s)
			}
		}
		if !slices.Equal(gotS, c.wantS) {
			t.Errorf("%s: it resigns after %v s, want %v", name, gotS, c.wantS)
		}
	}
}
