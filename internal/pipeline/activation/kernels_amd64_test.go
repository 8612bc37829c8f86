package activation

import (
	"slices"
	"testing"
)

func TestTheKernelsAndTheirTwinsAgree(t *testing.T) {
	defer func(was bool) { useAVX2 = was }(useAVX2)
	values := hidden(0, 1)
	with := through(t, values, 5e-5, 0)
	useAVX2 = false
	if !slices.Equal(through(t, values, 5e-5, 0), with) {
		t.Error("the values differ")
	}
}
