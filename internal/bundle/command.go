package bundle

import (
	"fmt"
	"path"
	"regexp"
	"strings"
)

// CheckCommand finds the slips that would fail on every volunteer's machine.
func (c Code) CheckCommand() error {
	if program := c.Command[0]; strings.Contains(program, " ") || !isPortable(path.Clean(program)) {
		return fmt.Errorf("volunteers have no program %q: give the command without quotes or this machine's paths, such as: python train.py", program)
	}
	if file, isThere := c.Files[path.Clean(c.Command[0])]; !file.Executable && path.Ext(c.Command[0]) != "" && !strings.HasPrefix(c.Command[0], "./") &&
		(isThere || strings.Contains(c.Command[0], "/")) {
		return fmt.Errorf("the command begins with %q, which is no program: --exclude takes one pattern, so put one with a * in quotes", c.Command[0])
	}
	for _, word := range c.Command[:min(2, len(c.Command))] {
		if _, isThere := c.Files[path.Clean(word)]; !isThere && (path.Ext(word) == ".py" || strings.HasPrefix(word, "./")) {
			return fmt.Errorf("the command needs %q, which is not among the published files: name it by its path in the folder, and see that no .gitignore has it", word)
		}
	}
	return nil
}

var ownWheel = regexp.MustCompile(`(?m)^\./\S+`)

// CheckWheels finds a requirement that was pinned from the folder, but left out of it.
func (c Code) CheckWheels() error {
	for _, wheel := range ownWheel.FindAllString(c.Requirements, -1) {
		if _, isThere := c.Files[path.Clean(wheel)]; !isThere {
			return fmt.Errorf("the requirements need %q, which is not among the published files: see that neither --exclude nor a .gitignore has it", wheel)
		}
	}
	return nil
}
