package settings_test

import (
	"slices"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/commonweal/swarmweave/internal/peer/settings"
)

func TestWholeNumbersAreDecimalThoughTheyBeginWithZeros(t *testing.T) {
	var flags struct {
		To    uint64
		Step  *uint64
		Day   int `env:"A_DAY"`
		Sizes []int32
		Port  uint16
		Every time.Duration
	}
	t.Setenv("A_DAY", "08")
	parser := kong.Must(&flags, settings.Option())
	if _, err := parser.Parse([]string{"--to=0000160", "--step", "010", "--sizes=-010,1_000", "--every=010s"}); err != nil {
		t.Fatal(err)
	}
	if flags.To != 160 || *flags.Step != 10 || flags.Day != 8 || !slices.Equal(flags.Sizes, []int32{-10, 1000}) || flags.Every != 10*time.Second {
		t.Errorf("they are read as %+v", flags)
	}
	for _, bad := range []string{"--to=0x10", "--to=-1", "--to=1.5", "--to=", "--port=65536", "--sizes=2147483648"} {
		if _, err := parser.Parse([]string{bad}); err == nil {
			t.Errorf("%s is taken", bad)
		}
	}
}
