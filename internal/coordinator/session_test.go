package coordinator

import (
	"context"
	"errors"
	"testing"
)

func TestAStreamThatItsPeerHasGivenUpLeavesTheQueue(t *testing.T) {
	busy := &Coordinator{admitting: make(chan struct{}, 1)}
	busy.admitting <- struct{}{}
	busy.mu.Lock()
	defer busy.mu.Unlock()

	ctx, end := context.WithCancelCause(t.Context())
	hungUp := errors.New("the peer has dialled again")
	go end(hungUp)
	if s, err := busy.admit(ctx, end); s != nil || !errors.Is(err, hungUp) {
		t.Fatalf("admit gave %v and %v", s, err)
	}
}
