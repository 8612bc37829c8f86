package activation

import (
	"slices"
	"testing"

	"golang.org/x/sys/cpu"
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

func TestAParcelOfTheKernelsDecodesWithoutThem(t *testing.T) {
	defer func(was bool) { useAVX2 = was }(useAVX2)
	for _, rows := range []int{20, 100, rows} { // in 1, 8 and 32 lanes
		values := hidden(0, 1)[:rows*width]
		for _, allowed := range []float64{leastError, mostError} {
			useAVX2 = cpu.X86.HasAVX2
			parcel, want := parcelOf(t, values, allowed, 0), through(t, values, allowed, 0)
			useAVX2 = false
			if got, err := new(Coder).Decode(nil, parcel, 4*len(values)); err != nil || !slices.Equal(floats(got), want) {
				t.Errorf("%d rows at %g differ, with the error %v", rows, allowed, err)
			}
		}
	}
}
