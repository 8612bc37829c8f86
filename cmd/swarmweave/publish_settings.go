package main

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/commonweal/swarmweave/internal/bundle"
	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/transport/local"
)

// checkSettings refuses those of the ready trainer that no edition can change. They would halt the run for nothing.
func (c publishCommand) checkSettings(ctx context.Context, code bundle.Code) error {
	name, settings := settingsFile(code), struct{ Overlap bool }{}
	if name == "" {
		return nil
	}
	if err := toml.Unmarshal(bytes.TrimPrefix(code.Files[name].Data, []byte("\ufeff")), &settings); err != nil {
		return fmt.Errorf("no trainer could read %s (%w): try it with `swarmweave-train check`", name, err)
	}
	var run coordinator.Status
	if err := local.GetJSON(ctx, filepath.Join(c.Dir, coordinator.SocketName), "/status", &run); err != nil {
		return err
	}
	if run.Overlap != nil && *run.Overlap != settings.Overlap {
		return fmt.Errorf("%s has overlap = %v, but a pipeline keeps the overlap that it began with: write overlap = %v, or start a new run from an export",
			name, settings.Overlap, *run.Overlap)
	}
	return nil
}

// settingsFile names the published file that the ready trainer is given, or is empty.
func settingsFile(code bundle.Code) string {
	at := slices.IndexFunc(code.Command, func(word string) bool { return word == "swarmweave-train" || word == "swarmweave.train" })
	for _, word := range code.Command[at+1:] {
		if _, isPublished := code.Files[path.Clean(word)]; isPublished && at >= 0 {
			return path.Clean(word)
		}
	}
	return ""
}
