// Package settings lets a YAML file stand in for the environment, as the environment stands in for flags.
// So a flag beats a variable, and a variable beats the file.
package settings

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"
)

// Prefix begins the name of every variable: --up-limit-mbit is SWARMWEAVE_UP_LIMIT_MBIT.
const Prefix = "SWARMWEAVE"

// Option reads the file that --config or its variable names, before kong reads the environment.
// It also has flags of the types "path" and "relativepath" mean by ~ what a shell does, and whole numbers be decimal.
func Option() kong.Option {
	read := kong.WithBeforeReset(func(ctx *kong.Context) error {
		file := os.Getenv(Prefix + "_CONFIG")
		for _, path := range ctx.Path {
			if path.Flag != nil && path.Flag.Name == "config" {
				file = ctx.FlagValue(path.Flag).(string)
			}
		}
		if file != "" {
			if err := load(ctx.Model, file); err != nil {
				return err
			}
		}
		return checkUnread(ctx)
	})
	return kong.OptionFunc(func(k *kong.Kong) error {
		absolute, relative := kong.NamedMapper("path", pathMapper(filepath.Abs)), kong.NamedMapper("relativepath", pathMapper(asGiven))
		return errors.Join(read.Apply(k), absolute.Apply(k), relative.Apply(k), decimals(k), durations.Apply(k))
	})
}

func variableOf(flag string) string {
	return Prefix + "_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// checkUnread refuses the variable of a flag that reads none, unless the flag itself is given and so beats it.
// Such flags change a run, which a forgotten variable must not do. Nor may its setter believe that it has.
func checkUnread(ctx *kong.Context) error {
	for _, flag := range ctx.Flags() {
		isGiven := slices.ContainsFunc(ctx.Path, func(path *kong.Path) bool { return path.Flag == flag })
		isSetting := flag.Name != "help" && flag.Name != "version"
		if variable := variableOf(flag.Name); isSetting && !isGiven && len(flag.Envs) == 0 && os.Getenv(variable) != "" {
			return fmt.Errorf("this command takes --%s only as a flag: unset %s, or use no --config that has %[1]q", flag.Name, variable)
		}
	}
	return nil
}

// load sets each variable that the file has a value for, unless it is set already.
func load(app *kong.Application, file string) error {
	file, err := expand(file)
	if err != nil {
		return fmt.Errorf("--config: %w", err)
	}
	text, err := os.ReadFile(file)
	if err != nil {
		return fmt.Errorf("read the settings (check --config): %w", err)
	}
	lines, err := parse(text)
	if err != nil {
		return fmt.Errorf("%s must be lines such as \"port: 7400\": %w", file, err)
	}
	known, seen := variablesOf(app.Node), map[string]bool{}
	for _, line := range lines {
		variable := variableOf(line.key)
		switch {
		case variable == Prefix+"_CONFIG":
			return fmt.Errorf("%s names another file: put all the settings into one", file)
		case !slices.Contains(known, variable):
			return fmt.Errorf("%s sets %q, which no command has: use a flag's name from --help, without its dashes", file, line.key)
		case seen[variable]:
			return fmt.Errorf("%s sets %q twice: keep one", file, line.key)
		}
		seen[variable] = true
		if _, set := os.LookupEnv(variable); !set && line.value != nil {
			if err := os.Setenv(variable, *line.value); err != nil {
				return fmt.Errorf("%s has a bad value for %q: %w", file, line.key, err)
			}
		}
	}
	return nil
}

// A line is one setting. With no value, it leaves the default.
type line struct {
	key   string
	value *string
}

// parse returns the settings of all the documents in a file, as files that were joined have several.
func parse(text []byte) (lines []line, err error) {
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document map[string]yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return lines, nil
		} else if err != nil {
			return nil, err
		}
		for _, key := range slices.Sorted(maps.Keys(document)) {
			node, l := document[key], line{key: key}
			if node.Value == "~" { // YAML's word for no value, but nobody means that by it
				l.value = &node.Value
			} else if err := node.Decode(&l.value); err != nil {
				return nil, err
			}
			lines = append(lines, l)
		}
	}
}

func variablesOf(command *kong.Node) (variables []string) {
	for _, flag := range command.Flags {
		variables = append(variables, flag.Envs...)
	}
	for _, argument := range command.Positional {
		variables = append(variables, argument.Tag.Envs...)
	}
	for _, child := range command.Children {
		variables = append(variables, variablesOf(child)...)
	}
	return variables
}
