package recipe

import (
	"fmt"
	"maps"
	"strings"

	"github.com/commonweal/swarmweave/internal/pb"
)

// The ready trainer's recipe has this and the digest of its model's configuration, unless an older release gave it.
const tokenizer = "fixed.data_tokenizer"

// IsUnpinned reports whether a trainer names its model, but the run's first recipe has no such words to hold it to.
func IsUnpinned(theirs, first *pb.Recipe_Stage) bool {
	return theirs.Settings[tokenizer] != "" && first != nil && first.Settings[tokenizer] == ""
}

// KeepsModel holds such a trainer to the edition before its own. An older release's names the model by its
// configuration, and the tokenizer only through the digest of the data.
func KeepsModel(theirs, before *pb.Recipe_Stage) error {
	isOlder, advice := before.Settings[tokenizer] == "", "Start a new run for that"
	if isOlder {
		advice = "An older release noted no tokenizer, so the first edition since must keep the model, the release of transformers and the data. The next may change those two"
	}
	own, kept := maps.Clone(theirs.Settings), maps.Clone(before.Settings)
	isFree := func(name, _ string) bool {
		if !isOlder {
			return !strings.HasPrefix(name, "fixed.")
		}
		return name != "data" && !strings.HasPrefix(name, "config.")
	}
	maps.DeleteFunc(own, isFree)
	maps.DeleteFunc(kept, isFree)
	if differences := compareSettings(own, kept); len(differences) > 0 {
		return fmt.Errorf("an edition cannot change the model or its tokenizer: %s. %s", list(differences), advice)
	}
	return nil
}
