package coordinator

import (
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var errKeyInUse = status.Error(codes.PermissionDenied, "its key is in use by another peer that is running, as when a folder has been copied: "+
	"give this one an empty folder with --dir")

// The reports of a peer that has restarted may come late, but then in a burst. Only one that is alive keeps up a beat.
const (
	aliveAfterBeats           = 5
	shortestBeat, longestBeat = 400 * time.Millisecond, 2 * time.Second
)

// twins tells a peer that has restarted from a second that runs with the same key.
type twins struct {
	mu   sync.Mutex
	keys map[uint64]*lives
}

// lives are the last two of one key.
type lives struct {
	elder, younger uint64
	beats          int // of the elder in a row, since the younger began
	beatAt         time.Time
}

// isCopy takes the life in a key's report, and says whether an earlier one still goes on.
func (t *twins) isCopy(now time.Time, id, life uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.keys == nil {
		t.keys = map[uint64]*lives{}
	}
	if t.keys[id] == nil {
		t.keys[id] = &lives{younger: life}
	}
	return t.keys[id].isCopy(now, life)
}

func (l *lives) isCopy(now time.Time, life uint64) bool {
	since := now.Sub(l.beatAt)
	if since > longestBeat {
		l.beats = 0
	}
	switch {
	case life == l.younger:
	case life == l.elder && since >= shortestBeat:
		l.beats, l.beatAt = l.beats+1, now
	case life == l.elder:
	case l.beats > 0:
		l.younger = life // the copy has been started again
	default:
		l.elder, l.younger = l.younger, life
	}
	return life == l.younger && l.beats >= aliveAfterBeats
}
