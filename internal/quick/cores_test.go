package quick_test

import (
	"runtime"
	"testing"

	"github.com/commonweal/swarmweave/internal/quick"
)

func TestCoresAreLentUntilTheLastHurryIsDone(t *testing.T) {
	want := func(cores int, when string) {
		t.Helper()
		if got := runtime.GOMAXPROCS(0); got != cores {
			t.Errorf("%s the process has %d cores, want %d", when, got, cores)
		}
	}
	runtime.GOMAXPROCS(3)
	quick.Narrow(1)
	want(1, "at first")
	first, second := quick.Hurry(), quick.Hurry()
	first()
	want(4, "in a hurry") // its own, and those that it was started with
	second()
	want(1, "afterwards")
}
