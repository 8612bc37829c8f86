// Package settings lets a YAML file stand in for the environment, as the environment stands in for flags.
// So a flag beats a variable, and a variable beats the file.
package settings

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"
)

// Prefix begins the name of every variable: --up-limit-mbit is SWARMWEAVE_UP_LIMIT_MBIT.
const Prefix = "SWARMWEAVE"

// Option reads the file that --config or its variable names, before kong reads the environment.
func Option() kong.Option {
	return kong.WithBeforeReset(func(ctx *kong.Context) error {
		file := os.Getenv(Prefix + "_CONFIG")
		for _, path := range ctx.Path {
			if path.Flag != nil && path.Flag.Name == "config" {
				file = ctx.FlagValue(path.Flag).(string)
			}
		}
		return load(ctx.Model, file)
	})
}

// load sets each variable that the file has a value for, unless it is set already.
func load(app *kong.Application, file string) error {
	if file == "" {
		return nil
	}
	text, err := os.ReadFile(file)
	if err != nil {
		return fmt.Errorf("read the settings (check --config): %w", err)
	}
	var values map[string]string
	if err := yaml.Unmarshal(text, &values); err != nil {
		return fmt.Errorf("%s must be lines such as \"port: 7400\": %w", file, err)
	}
	known := variablesOf(app.Node)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		variable := Prefix + "_" + strings.ToUpper(strings.ReplaceAll(key, "-", "_"))
		if !slices.Contains(known, variable) {
			return fmt.Errorf("%s sets %q, which no command has: use a flag's name from --help, without its dashes", file, key)
		}
		if _, set := os.LookupEnv(variable); !set {
			if err := os.Setenv(variable, values[key]); err != nil {
				return fmt.Errorf("%s has a bad value for %q: %w", file, key, err)
			}
		}
	}
	return nil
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
