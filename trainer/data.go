package trainer

// Trained is what the model has had. Aborted steps and those that a rewind has given up do not count.
type Trained struct {
	// Steps and their Weight leave out those of release 0.3.0 and earlier, whose last was of EditionBefore.
	Steps         uint64  `json:"steps"`
	Weight        float64 `json:"weight"`
	EditionBefore uint64  `json:"edition_before,omitempty"`
	// Editions, only in a Run, are all that have ever committed a step, and LastEdition the one that did so last.
	Editions    []uint64 `json:"editions,omitempty"`
	LastEdition *uint64  `json:"last_edition,omitempty"`
	// GapEditions, only in a Run, are those that the gaps name.
	GapEditions []uint64 `json:"gap_editions,omitempty"`
}

// A Place is where a step's microbatches begin in the run's data. An aborted step's place comes again, until that has
// failed four times.
type Place struct {
	First uint64 `json:"first"`
	// Gaps are in the order in which they were made. Each has a count of trained microbatches, how many that were due from there
	// on have been skipped, the edition that read those, and how often that happened again at once.
	Gaps [][4]uint64 `json:"gaps,omitempty"`
}
