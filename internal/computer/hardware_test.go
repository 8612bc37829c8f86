package computer

import (
	"slices"
	"testing"
	"testing/fstest"
)

func TestHardwareIsNamedByItsDisksOrElseByItsMake(t *testing.T) {
	root := fstest.MapFS{
		"proc/cpuinfo":                {Data: []byte("cpu MHz\t: 2400.1\nmodel name\t: Ryzen\n")},
		"sys/class/dmi/id/board_name": {Data: []byte("B550\n")},
		"sys/block/vda/serial":        {},
	}
	if got := hardware(root); !slices.Equal(got, []string{"model name\t: RyzenB550"}) {
		t.Errorf("without a disk's name it is %q", got)
	}
	root["sys/block/nvme0n1/wwid"], root["sys/block/sda/device/wwid"] = &fstest.MapFile{Data: []byte("eui.1\n")}, &fstest.MapFile{Data: []byte("naa.2\n")}
	if got := hardware(root); !slices.Equal(got, []string{"eui.1", "naa.2"}) {
		t.Errorf("with two disks it is %q", got)
	}
}
