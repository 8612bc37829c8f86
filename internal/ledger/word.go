package ledger

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

// --force, --recover and --up-to-date are the organiser's word for one outage, and of one disk. A service's variable is there
// at every start, so a file notes that the word has been used, until a start without it. A folder that is new cannot know
// whether it has been, and so begins with that file.
const (
	usedWordFile = "used-word"
	// This one names a later pardon than the folder's, of which the organiser has been told.
	toldPardonFile = "told-pardon"
	// ForceWord is the only one that gives anything up.
	ForceWord = "--force"
)

// Word is the flag that the organiser has given, or empty.
func (c Config) Word() string {
	switch {
	case c.Force || c.isForcedToJoin:
		return ForceWord
	case c.Recover:
		return "--recover"
	case c.UpToDate:
		return "--up-to-date"
	}
	return ""
}

// WithoutWord is for any start but the first.
func (c Config) WithoutWord() Config {
	c.Force, c.Recover, c.UpToDate, c.Continues, c.isForcedToJoin = false, false, false, false, false
	return c
}

// WithoutUsedWord is for the first.
func (c Config) WithoutUsedWord() (Config, error) {
	path, word := filepath.Join(c.Dir, usedWordFile), c.Word()
	if _, err := readFolder(c.Dir); c.Force && c.JoinToken != "" && errors.Is(err, errNotInitialised) {
		c.Force, c.Recover, c.isForcedToJoin = false, true, true
		return c, SpendWord(c.Dir, word)
	}
	if used, _ := os.ReadFile(path); word == "" {
		_ = os.Remove(path) // if it stays, the next word is refused, and the log names the file
	} else if string(used) == word {
		c.Log.Error(word+" holds for one start, and was used at the last, or may have been on an earlier disk, so it is ignored: "+
			"take it out of the command or its variables. If you mean it anew, delete this file, and start again", "file", path)
		c = c.WithoutWord()
	}
	return c, nil
}

// WithoutWordUsedIn is for a folder from before a pardon, whose word may still be in the variables. It ignores the word once.
func (c Config) WithoutWordUsedIn(pardon uint64) (Config, error) {
	path, named := filepath.Join(c.Dir, toldPardonFile), strconv.FormatUint(pardon, 10)
	if told, _ := os.ReadFile(path); string(told) == named {
		return c, nil
	}
	c.Log.Error(c.Word()+" is ignored, as the run has been forced or restored since this folder was in use, so it may be left from then: "+
		"take it out of the command or its variables. If you mean it anew, delete this file, and start again", "file", filepath.Join(c.Dir, usedWordFile))
	if err := SpendWord(c.Dir, c.Word()); err != nil {
		return c, err
	}
	if err := atomicfile.Write(path, strings.NewReader(named)); err != nil {
		return c, cannotWrite(err)
	}
	return c.WithoutWord(), nil
}

// SpendWord notes that a word has been used in a folder, which it makes if need be.
func SpendWord(dir, word string) error {
	err := os.MkdirAll(dir, 0o700)
	if err == nil {
		err = atomicfile.Write(filepath.Join(dir, usedWordFile), strings.NewReader(word))
	}
	if err != nil {
		return cannotWrite(err)
	}
	return nil
}
