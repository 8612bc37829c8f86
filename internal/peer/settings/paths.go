package settings

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"
)

// No shell sees a path in a file, in a service's variable, or after --dir=. Taken to the letter, what was
// meant for one would put a key into a folder of an odd name, wherever the command happened to start.

func pathMapper(finish func(string) (string, error)) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		var path string
		if err := ctx.Scan.PopValueInto("path", &path); err != nil {
			return err
		}
		path, err := expand(path)
		if err == nil && path != "" {
			path, err = finish(path)
		}
		if target.Kind() == reflect.Slice { // the flag may be repeated
			target.Set(reflect.Append(target, reflect.ValueOf(path)))
		} else {
			target.SetString(path)
		}
		return err
	}
}

func asGiven(path string) (string, error) { return path, nil }

// expand puts the home folder in place of ~, and refuses whatever else only a shell would understand.
func expand(path string) (string, error) {
	first, rest, _ := strings.Cut(filepath.ToSlash(path), "/")
	if first != "~" {
		if strings.IndexAny(first, "~$%") == 0 {
			return "", fmt.Errorf("only a shell knows what %s is: write the path in full, or begin it with ~/ or ./", first)
		}
		return path, nil
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return "", fmt.Errorf("write %s in full, as %w", path, err)
	}
	meant := filepath.Join(home, rest)
	if _, err := os.Stat(path); err == nil {
		return "", fmt.Errorf("%s is also in a folder named ~ here: move ./%[1]s to %s, or write ./%[1]s to keep using it", path, meant)
	}
	return meant, nil
}
