package gpus

import (
	"slices"
	"testing"
)

var machine = parse("0, GPU-aa, 2048\r\n1, GPU-bb, 24564\n2, GPU-cc, 8192\n3, GPU-dd, [N/A]\nsome warning\n")

func TestAGPUForTheDisplayIsLeftOutAndTheSmallestOtherCounts(t *testing.T) {
	if some := large(slices.Clone(machine)); !slices.EqualFunc(some, machine[1:3], isSame) || LeastBytes(some) != 8<<30 || LeastBytes(nil) != 0 {
		t.Errorf("got %v, with %d bytes", some, LeastBytes(some))
	}
}

func TestOnlyTheVisibleOnesAreUsed(t *testing.T) {
	for visible, want := range map[string][]GPU{
		"": nil, "-1": nil, "0": machine[:1], "2, 0": {machine[2], machine[0]}, "GPU-b,7,0": machine[1:2], "1,1": machine[1:2], "1,": machine[1:2],
	} {
		if got := named(machine, visible); !slices.EqualFunc(got, want, isSame) {
			t.Errorf("%q gives %v", visible, got)
		}
	}
}

func isSame(a, b GPU) bool { return a.uuid == b.uuid && a.bytes == b.bytes }

func TestATrainerSeesJustWhatWasChosen(t *testing.T) {
	if got := Env(large(slices.Clone(machine[:2])), 0, 1); !slices.Equal(got, []string{"CUDA_VISIBLE_DEVICES=GPU-bb"}) {
		t.Errorf("beside a GPU for the display, it gets %v", got)
	}
	chosen := named(numbered(machine, ""), "0,1")
	if got := Env(chosen, 1, 2); !slices.Equal(got, []string{"CUDA_VISIBLE_DEVICES=1"}) || LeastBytes(chosen) != 8<<30 {
		t.Errorf("it gets %v, with %d bytes", got, LeastBytes(chosen))
	}
	if got := LeastBytes(named(numbered(machine, "PCI_BUS_ID"), "0,1")); got != 2<<30 {
		t.Errorf("by their slots, the smallest has %d bytes", got)
	}
}

func TestTrainersShareTheGPUsOut(t *testing.T) {
	for of, want := range map[[2]int]string{{1, 3}: "GPU-bb", {0, 2}: "GPU-aa,GPU-cc", {3, 4}: "GPU-aa"} {
		if got := Env(machine, of[0], of[1]); !slices.Equal(got, []string{"CUDA_VISIBLE_DEVICES=" + want}) {
			t.Errorf("trainer %d of %d gets %v", of[0], of[1], got)
		}
	}
	if Env(machine, 0, 1) != nil || Env(nil, 0, 2) != nil {
		t.Error("an only trainer, or one without GPUs, has had its view changed")
	}
}
