package member

import "testing"

func TestAResultIsSyncedOnceThoughAnEarlierAttemptsSyncEndsMeanwhile(t *testing.T) {
	earlier, committed := &Result{}, &Result{}
	if !earlier.BeginSync() || !committed.BeginSync() {
		t.Fatal("a sync does not begin")
	}
	if earlier.EndSync(true); committed.BeginSync() {
		t.Error("a second sync begins, whose failure would let a confirmed copy go")
	}
}
