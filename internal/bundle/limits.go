package bundle

import (
	"fmt"
	"io/fs"
	"regexp"
)

const leaveOut = "leave data and weights out with --exclude, and have the script fetch them"

type tally struct {
	files int
	bytes uint64
}

func (t *tally) add(bytes uint64) error {
	t.files++
	if t.files > MostFiles {
		return fmt.Errorf("the code has more than %d files: %s", MostFiles, leaveOut)
	}
	if bytes > MostUnpackedBytes-t.bytes {
		return fmt.Errorf("the code has more than %d MB: %s", MostUnpackedBytes/1_000_000, leaveOut)
	}
	t.bytes += bytes
	return nil
}

// Windows takes these for drives, streams, folders and devices, or drops them from a name's end.
var notOnWindows = regexp.MustCompile(`(?i)[\x00-\x1f<>:"|?*\\]|[. ](/|$)|(^|/)(con|prn|aux|nul|com\d|lpt\d)(/|\.|$)`)

// isPortable reports whether a path means the same file, inside its folder, on every system.
func isPortable(name string) bool { return fs.ValidPath(name) && !notOnWindows.MatchString(name) }
