package recipe

import (
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// The run's recipe has the tensors, and the settings that it began with. A later edition's has only settings.

// lasting names the settings that no edition may change: those that decide what a saved state holds, and any that a script marks.
var lasting = regexp.MustCompile(`^(inner\.)?optimizer(\.\d+\.params)?$|^fixed\.`)

// Lasting returns a trainer's recipe with the run's own words for all that its edition may have changed.
func Lasting(theirs, run *pb.Recipe) *pb.Recipe {
	recipe := &pb.Recipe{}
	for _, stage := range theirs.Stages {
		stage = pb.ShallowCopy(stage)
		if first := Of(run, stage.Stage); theirs.Edition > 0 && HasState(first) && HasState(stage) {
			own, others := maps.Clone(stage.Settings), maps.Clone(first.Settings)
			maps.DeleteFunc(own, func(name, _ string) bool { return !lasting.MatchString(name) })
			maps.DeleteFunc(others, func(name, _ string) bool { return lasting.MatchString(name) })
			maps.Copy(own, others)
			stage.Settings = own
		}
		recipe.Stages = append(recipe.Stages, stage)
	}
	return recipe
}

// MergeSettings is Merge for a later edition, and returns kept itself if nothing changes. Only a trainer that may give
// the stages which it lacks adds them.
func MergeSettings(kept, theirs *pb.Recipe, author string, mayGive bool) (*pb.Recipe, error) {
	merged := kept
	for _, stage := range theirs.Stages {
		first := Of(merged, stage.Stage)
		if first == nil && mayGive {
			merged = withSettings(merged, stage, author)
		}
		if first == nil {
			continue
		}
		if differences := compareSettings(stated(stage, first), first.Settings); len(differences) > 0 {
			return kept, fmt.Errorf("%s has another recipe than %s, who gave that of edition %d in stage %d: %s. Train with the run's present script",
				author, first.Author, theirs.Edition, stage.Stage, list(differences))
		}
	}
	return merged, nil
}

func withSettings(kept *pb.Recipe, stage *pb.Recipe_Stage, author string) *pb.Recipe {
	merged := pb.ShallowCopy(kept)
	merged.Stages = append(slices.Clone(kept.Stages), &pb.Recipe_Stage{Stage: stage.Stage, Settings: stage.Settings, Implied: stage.Implied, Author: author})
	return merged
}

// Changed names the settings in which two editions of a stage differ.
func Changed(was, is *pb.Recipe_Stage) []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(was.GetSettings())), maps.Keys(is.GetSettings()))
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return was.GetSettings()[name] == is.GetSettings()[name] })
}
