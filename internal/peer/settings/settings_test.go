package settings_test

import (
	"os"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/commonweal/swarmweave/internal/peer/settings"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

type flags struct {
	Config  string
	Invite  string `arg:"" env:"SWARMWEAVE_INVITE"`
	A, B    int
	UpLimit int `required:""`
}

func parse(t *testing.T, text string, arguments ...string) (parsed flags, err error) {
	for _, name := range []string{"INVITE", "B", "UP_LIMIT"} {
		t.Setenv("SWARMWEAVE_"+name, "") // so that it is put back
		os.Unsetenv("SWARMWEAVE_" + name)
	}
	t.Chdir(t.TempDir())
	testkit.Check(t, os.WriteFile("s.yaml", []byte(text), 0o600))
	_, err = kong.Must(&parsed, kong.DefaultEnvars(settings.Prefix), settings.Option()).Parse(arguments)
	return parsed, err
}

func TestAFlagBeatsAVariableWhichBeatsTheFile(t *testing.T) {
	t.Setenv("SWARMWEAVE_A", "2")
	got, err := parse(t, "invite: word\na: 1\nb: 1\nup-limit: 1\n", "--config=s.yaml", "--b=3")
	if want := (flags{"s.yaml", "word", 2, 3, 1}); err != nil || got != want {
		t.Errorf("got %+v (%v), want %+v", got, err, want)
	}
}

func TestBadFiles(t *testing.T) {
	t.Setenv("SWARMWEAVE_CONFIG", "s.yaml")
	for text, words := range map[string]string{"up-limt: 1": `"up-limt", which no command has`, "- a": "must be lines such as", "b: x": "expected a valid 64 bit int"} {
		if _, err := parse(t, text); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%q gave %v, want %q", text, err, words)
		}
	}
}
