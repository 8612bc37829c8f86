package recipe

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/pb"
)

// mostListed keeps an error readable when a whole model differs.
const mostListed = 4

// compare says how a recipe differs from the one that came first in its stage, or is nil.
func compare(theirs, first *pb.Recipe_Stage, file *pb.WeightsFile) error {
	var differences []string
	isAlike := isPackedAlike(theirs, first) && theirs.ExtraValues == first.ExtraValues // a whole swarm may ask at once
	if !isAlike {
		differences = compareTensors(theirs, first)
	}
	differences = append(differences, compareSettings(stated(theirs, first), first.Settings)...)
	if theirs.Ring != first.Ring {
		differences = append(differences, "it computes the loss in another stage")
	}
	if theirs.Overlap != first.Overlap {
		differences = append(differences, fmt.Sprintf("overlap is %v, not %v", theirs.Overlap, first.Overlap))
	}
	if first.ByPlace && !theirs.ByPlace {
		differences = append(differences, "it does not choose its samples by the run's place, which takes release 0.4.0 of the Python package, and by_place=True")
	}
	if len(differences) == 0 && !isAlike {
		differences = append(compareLayouts(theirs, first), compareSources(theirs, first, file)...)
	}
	if len(differences) == 0 {
		return nil
	}
	author := first.Author
	if author == theirs.Author {
		author = "an earlier trainer of that name"
	}
	return fmt.Errorf("%s has another recipe than %s, who came first in stage %d: %s. "+
		"Train with the run's model and settings. The organiser can change settings that are not fixed, but other tensors or another optimizer take a new run",
		theirs.Author, author, first.Stage, list(differences))
}

// GoesByPlace reports whether a recipe, which may be nil, has stages, and the trainers of all must go by the run's place.
func GoesByPlace(recipe *pb.Recipe) bool {
	return len(recipe.GetStages()) > 0 && !slices.ContainsFunc(recipe.Stages, func(s *pb.Recipe_Stage) bool { return !s.ByPlace })
}

func compareTensors(theirs, first *pb.Recipe_Stage) (differences []string) {
	have, want := byName(theirs.Tensors), byName(first.Tensors)
	for _, wanted := range first.Tensors {
		switch tensor := have[wanted.Name]; {
		case tensor == nil && len(differences) >= mostListed:
			differences = append(differences, "") // it is only counted, so a short recipe makes little work
		case tensor == nil:
			differences = append(differences, "it lacks "+describe(wanted))
		case !slices.Equal(tensor.Shape, wanted.Shape):
			differences = append(differences, "it has "+describe(tensor)+" in place of "+describe(wanted))
		case tensor.Type != wanted.Type:
			differences = append(differences, fmt.Sprintf("%.120q is of %.20s in place of %.20s", tensor.Name, tensor.Type, wanted.Type))
		case tensor.Frozen && !wanted.Frozen:
			differences = append(differences, fmt.Sprintf("it freezes %.120q, which the run trains", tensor.Name))
		case !tensor.Frozen && wanted.Frozen:
			differences = append(differences, fmt.Sprintf("it trains %.120q, which the run freezes", tensor.Name))
		case tensor.SentValues != wanted.SentValues:
			differences = append(differences, fmt.Sprintf("it sends %.0f values for %.120q, in place of %.0f", sent(tensor), tensor.Name, sent(wanted)))
		}
	}
	for _, tensor := range theirs.Tensors {
		if want[tensor.Name] == nil {
			differences = append(differences, "it also has "+describe(tensor))
		}
	}
	return differences
}

// stated leaves out the settings that go without saying, where the first recipe has not said them.
func stated(theirs, first *pb.Recipe_Stage) map[string]string {
	settings := maps.Clone(theirs.Settings)
	for _, name := range theirs.Implied {
		if first.Settings[name] == "" {
			delete(settings, name)
		}
	}
	return settings
}

func compareSettings(theirs, first map[string]string) (differences []string) {
	names := slices.AppendSeq(slices.Collect(maps.Keys(theirs)), maps.Keys(first))
	slices.Sort(names)
	isOfAdapters := func(name string) bool { return strings.HasPrefix(name, "adapters.") }
	isOlder := !slices.ContainsFunc(slices.Collect(maps.Keys(first)), isOfAdapters) // such a release gave none of those
	for _, name := range slices.Compact(names) {
		// A trainer names only the layers that it knows, and may have a quicker class in the place of one.
		isUnknown := strings.HasPrefix(name, "layer.") && (theirs[name] == "" || first[name] == "")
		if theirs[name] != first[name] && !isUnknown && (!isOlder || !isOfAdapters(name)) {
			differences = append(differences, fmt.Sprintf("%.120s is %.200s in place of %.200s", name, cmp.Or(theirs[name], "unset"), cmp.Or(first[name], "unset")))
		}
	}
	return differences
}

// compareLayouts is for recipes with the same tensors, which may still put them in other places of the vector.
func compareLayouts(theirs, first *pb.Recipe_Stage) []string {
	have, want := trained(theirs), trained(first)
	for i := range min(len(have), len(want)) {
		if have[i].Name != want[i].Name {
			return []string{fmt.Sprintf("it has the tensors in another order, with %.120q before %.120q", have[i].Name, want[i].Name)}
		}
	}
	if count(theirs, 1) != count(first, 1) {
		return []string{fmt.Sprintf("its vector has %.0f values in place of %.0f", count(theirs, 1), count(first, 1))}
	}
	return nil
}

// compareSources is for recipes with the same tensors, whose other names may still take them from other places of the
// organiser's file, or leave them to the first trainer. An older release's recipes lack some of those names.
func compareSources(theirs, first *pb.Recipe_Stage, file *pb.WeightsFile) (differences []string) {
	given, want, isOlder := byName(file.GetTensors()), byName(first.Tensors), file.GetOptimizerState() == ""
	for _, tensor := range theirs.Tensors {
		switch source, wanted := sourceOf(tensor, given), sourceOf(want[tensor.Name], given); {
		case isOlder && wanted == nil:
		case source != wanted:
			differences = append(differences, fmt.Sprintf("%.120q starts from %s in place of %s", tensor.Name, describeSource(source), describeSource(wanted)))
		case source == nil && !hasBase(theirs):
			return []string{"the organiser's file has no " + describe(tensor)}
		}
	}
	return differences
}

func describeSource(source *pb.Tensor) string {
	if source == nil {
		return "new values"
	}
	return fmt.Sprintf("the organiser's %.120q", source.Name)
}

func byName(tensors []*pb.Tensor) map[string]*pb.Tensor {
	named := make(map[string]*pb.Tensor, len(tensors))
	for _, tensor := range tensors {
		named[tensor.Name] = tensor
	}
	return named
}

func describe(tensor *pb.Tensor) string {
	return fmt.Sprintf("%.120q %.80s", tensor.Name, fmt.Sprint(tensor.Shape))
}

func list(differences []string) string {
	if more := len(differences) - mostListed; more > 0 {
		return fmt.Sprintf("%s; and %d more", strings.Join(differences[:mostListed], "; "), more)
	}
	return strings.Join(differences, "; ")
}
