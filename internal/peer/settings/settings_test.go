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
	UpLimit int    `required:""`
	Dir     string `type:"relativepath"`
	To      string `type:"path"`
}

func parse(t *testing.T, text string, arguments ...string) (parsed flags, err error) {
	for _, name := range []string{"INVITE", "B", "UP_LIMIT", "DIR", "TO"} {
		t.Setenv("SWARMWEAVE_"+name, "") // so that it is put back
		os.Unsetenv("SWARMWEAVE_" + name)
	}
	t.Chdir(t.TempDir())
	testkit.Check(t, os.MkdirAll("~/old", 0o700))
	testkit.Check(t, os.WriteFile("s.yaml", []byte(text), 0o600))
	_, err = kong.Must(&parsed, kong.DefaultEnvars(settings.Prefix), settings.Option()).Parse(arguments)
	return parsed, err
}

func TestAFlagBeatsAVariableWhichBeatsTheFile(t *testing.T) {
	t.Setenv("SWARMWEAVE_A", "2")
	got, err := parse(t, "invite: word\na: 1\nb: 1\nup-limit: 1\n", "--config=s.yaml", "--b=3")
	if want := (flags{"s.yaml", "word", 2, 3, 1, "", ""}); err != nil || got != want {
		t.Errorf("got %+v (%v), want %+v", got, err, want)
	}
}

func TestBadFiles(t *testing.T) {
	t.Setenv("SWARMWEAVE_CONFIG", "s.yaml")
	for text, words := range map[string]string{
		"up-limt: 1":               `"up-limt", which no command has`,
		"- a":                      "must be lines such as",
		"b: [1]":                   "must be lines such as",
		"b: x":                     "expected a whole number",
		"b: 1\n---\nb: 2":          "twice",
		"up-limit: 1\nup_limit: 2": "twice",
		"b: 1\n---\nport 1":        "must be lines such as",
		"config: other.yaml":       "another file",
		"dir: $HOME/peer":          "only a shell",
		"to: ~ada/peer":            "only a shell",
		"dir: ~/old":               "move ./~/old to",
	} {
		if _, err := parse(t, text); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%q gave %v, want %q", text, err, words)
		}
	}
}

func TestAFileIsReadAsItsWriterMeantIt(t *testing.T) {
	t.Setenv("HOME", "/home/ada")
	t.Setenv("USERPROFILE", "/home/ada")
	const needed = "invite: word\nup-limit: 1\n"
	for text, want := range map[string]flags{
		"---\n" + needed + "---\nb: 2\n...\n---\n": {B: 2},
		"\ufeff" + needed + "b: 2\r\n":             {B: 2},
		needed + "b:\ndir: peer":                   {Dir: "peer"},
		needed + "dir: ~/peer\nto: ~/model":        {Dir: "/home/ada/peer", To: "/home/ada/model"},
		needed + "dir: ./~/old":                    {Dir: "./~/old"},
	} {
		t.Run(text, func(t *testing.T) {
			want.Config, want.Invite, want.UpLimit = "s.yaml", "word", 1
			if got, err := parse(t, text, "--config=s.yaml"); err != nil || got != want {
				t.Errorf("got %+v (%v), want %+v", got, err, want)
			}
		})
	}
}
