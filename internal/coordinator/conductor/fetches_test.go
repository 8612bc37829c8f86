package conductor

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

func TestAFetchIsNotJudgedByItsStart(t *testing.T) {
	const slow = 150e3
	var timing fetchTiming
	for range fetchSamples - 1 {
		timing.observe(slow, slow)
		timing.observe(bandwidth.Least, 0) // a pause, in which only pings arrive
	}
	if timing.got() != 0 || timing.down() != 0 {
		t.Errorf("a slow start is believed: got %v, down %v", timing.got(), timing.down())
	}
	if timing.observe(slow, slow); timing.got() != slow || timing.down() != slow {
		t.Errorf("a fetch that stays slow is not believed: got %v, down %v", timing.got(), timing.down())
	}
}
