package wire

import (
	"fmt"
	"strconv"
)

// Versions are those of the wire protocol that a program speaks: frames, reports, orders and the ledger's calls.
//
// Adding a protobuf field that may be ignored needs no new version. Anything else raises Newest. Oldest is then the one before,
// in which a step goes on unless controls.Level of its plan's controls says otherwise.
type Versions struct{ Oldest, Newest int }

// Level11 is the version that release 0.4.0 added. What is new in it holds for a step if controls.Level(plan.Controls) >= Level11.
const Level11 = 11

// Spoken are the versions of this program.
var Spoken = Versions{Oldest: Level11 - 1, Newest: Level11}.aheadBy(testLevels)

// testLevels is set by the linker, in the test of an upgrade alone. The versions that it adds differ only in their numbers.
var testLevels string

func (v Versions) aheadBy(levels string) Versions {
	if count, _ := strconv.Atoi(levels); count > 0 {
		return Versions{Oldest: v.Newest + count - 1, Newest: v.Newest + count}
	}
	return v
}

const versionsFormat = "swarmweave/%d-%d"

func (v Versions) String() string { return fmt.Sprintf(versionsFormat, v.Oldest, v.Newest) }

// ParseVersions reads the start of text as String wrote it. Anything else is version 0, from before there were any.
func ParseVersions(text string) (v Versions) {
	if _, err := fmt.Sscanf(text, versionsFormat, &v.Oldest, &v.Newest); err != nil {
		return Versions{}
	}
	return v
}

// Meets reports whether the two have a version in common.
func (v Versions) Meets(other Versions) bool {
	return max(v.Oldest, other.Oldest) <= min(v.Newest, other.Newest)
}

// Protocols names the versions for a TLS handshake, which then agrees on the newest that both ends speak.
func (v Versions) Protocols() (names []string) {
	for version := v.Newest; version >= v.Oldest; version-- {
		names = append(names, fmt.Sprint("swarmweave/", version))
	}
	return names
}
