package agreement

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
)

// Machines may round a schedule's last digits differently, and so all digits of a rate that it has brought to nothing.
const sevenDigits, nothing = 1e-7, 1e-18

// token matches a whole string, so that no digits in a name are taken for a number, or a fraction, or any one character.
// Python writes JSON that no parser of Go's takes, such as Infinity.
var token = regexp.MustCompile(`(?s)"(\\.|[^"\\])*"|\d+(\.\d+)?[eE][-+]?\d+|\d+\.\d+|\d+|[^"\d]+|.`)

// fraction has no zero before its digits, which whoever loads the text could not parse.
var fraction = regexp.MustCompile(`^(0|[1-9]\d*)[.eE]`)

// compareSettings takes two files' metadata, which has the optimizer's and the scheduler's settings.
func compareSettings(own, theirs map[string]string) error {
	delete(own, NotesKey)
	delete(theirs, NotesKey)
	names := slices.Sorted(maps.Keys(own))
	if !slices.Equal(names, slices.Sorted(maps.Keys(theirs))) {
		return errors.New("their metadata have other keys")
	}
	for _, name := range names {
		ours := token.FindAllString(own[name], -1)
		if !slices.EqualFunc(ours, token.FindAllString(theirs[name], len(ours)+1), areOneSetting) {
			return fmt.Errorf("their settings under %.200q are not the same", name)
		}
	}
	return nil
}

func areOneSetting(a, b string) bool {
	if a == b || !fraction.MatchString(a) || !fraction.MatchString(b) {
		return a == b
	}
	x, errA := strconv.ParseFloat(a, 64)
	y, errB := strconv.ParseFloat(b, 64)
	return errors.Join(errA, errB) == nil && math.Abs(x-y) <= max(sevenDigits*x, nothing)
}
