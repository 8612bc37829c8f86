package main

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestEveryFlagsVariableIsHeededOrRefused(t *testing.T) {
	parser := newParser(t.Context(), new(commands))
	var heeded, refused int
	for _, leaf := range parser.Model.Leaves(false) {
		for _, flag := range slices.Concat(leaf.AllFlags(false)...) {
			if flag.Name == "help" || flag.Name == "version" { // they are commands
				continue
			}
			// Values are read before a missing argument is noticed.
			read := func(more ...string) (any, error) {
				_, err := parser.Parse(append(strings.Fields(leaf.Path()), more...))
				return flag.Target.Interface(), err
			}
			t.Run(leaf.Path()+" "+flag.Name, func(t *testing.T) {
				value, want := otherValue(t, flag, read)
				variable := "SWARMWEAVE_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
				t.Setenv(variable, value)
				switch got, err := read(); {
				case err != nil && strings.Contains(err.Error(), "unset "+variable):
					refused++
				case reflect.DeepEqual(got, want):
					heeded++
				default:
					t.Errorf("%s=%s gives %v (%v), and the flag %v", variable, value, got, err, want)
				}
			})
		}
	}
	if heeded < 100 || refused == 0 {
		t.Errorf("%d are heeded and %d refused", heeded, refused)
	}
}

// otherValue finds one that gives a flag something else than its default.
func otherValue(t *testing.T, flag *kong.Flag, read func(...string) (any, error)) (string, any) {
	usual, _ := read()
	for _, value := range append(flag.EnumSlice(), os.DevNull, "true", "false", "7", "7s", "127.0.0.7", "01:00-02:00", "7:2", "debug", "2030-01-01T00:00:00Z") {
		if got, _ := read("--" + flag.Name + "=" + value); value != "" && !reflect.DeepEqual(got, usual) {
			return value, got
		}
	}
	t.Fatal("no value of this test fits the flag")
	return "", nil
}

func TestASafeguardAmongAScriptsWordsIsRefused(t *testing.T) {
	const publish = "publish code --dir=run --by=Ada "
	for words, isStray := range map[string]bool{
		publish + "python a.py --dry-run": true, publish + "python a.py --exclude=b": true, publish + "python --dry_run a.py": true,
		publish + "python a.py -h": true, "volunteer python a.py --hours 01:00-02:00": true, "archive secret1_ python a.py --up-limit-mbit=1": true,
		publish + "--dry-run python a.py": false, publish + "-- python a.py --dry-run": false, publish + "python a.py --config c --dir d exclude -": false,
		"volunteer python a.py --name x": false, "volunteer": false,
	} {
		cli := testkit.Must(newParser(t.Context(), new(commands)).Parse(strings.Fields(words)))
		if err := checkStrayFlags(cli); (err != nil) != isStray {
			t.Errorf("%s: %v", words, err)
		}
	}
}

func TestNoSecretStaysOnACommandLine(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it reads /proc")
	}
	dir, _ := newRun(t)
	invite := strings.TrimSpace(testkit.Must(swarmweave(t, dir, "invite", "--dir=run")))
	token := strings.TrimSpace(testkit.Must(swarmweave(t, dir, "invite", "--dir=run", "--coordinator")))
	for _, words := range [][]string{
		{"volunteer", "--port=0", invite}, {"volunteer", "--port=0", "--invite=" + invite},
		{"coordinator", "--join", token, "--address=" + testkit.CoordinatorAddress(t)},
	} {
		process := command(t.Context(), dir, append(words, "--dir="+t.TempDir())...)
		testkit.Check(t, process.Start())
		testkit.Eventually(t, words[0]+" hides its secret", func() bool {
			shown := string(testkit.Must(os.ReadFile(filepath.Join("/proc", fmt.Sprint(process.Process.Pid), "cmdline"))))
			return strings.Contains(shown, words[0]) && !strings.Contains(shown, invite[8:40]) && !strings.Contains(shown, token[8:40])
		})
		testkit.Check(t, process.Process.Kill())
		_ = process.Wait()
	}
	if got := withoutToken([]string{"a", "--join", token, "b", "--join=" + token}, token); !slices.Equal(got, []string{"a", "b"}) {
		t.Errorf("the worker gets %q", got)
	}
}
