package step

// A step does without a microbatch if trainers have left it out twice.
// No stage can take one out of its sum. So all are advised to shed it, and it is skipped once all have.

// mayLose counts the microbatches that the step can still do without.
func (s *Step) mayLose() int { return s.Microbatches/2 - s.skipped.CountWithout() }

// leftOutTwice returns a seat's cells that are. The first time may be the fault of one machine, such as its memory.
func (s *Step) leftOutTwice(seat *seat) (twice Set) {
	for cell := range seat.leftOut.All() {
		if seat.holds.Has(cell) && s.stages[seat.stage].retried.Has(cell) && seat.isCredible(cell) {
			twice.Add(cell)
		}
	}
	return twice
}

// unwanted returns the microbatches that are being given up.
func (s *Step) unwanted() Set {
	var cells Set
	for _, seat := range s.seats {
		cells.AddAll(s.leftOutTwice(seat))
	}
	if isEmpty(cells) {
		return nil
	}
	return lowest(without(s.microbatchesOf(cells), s.countedAnywhere()), s.mayLose())
}

// countedAnywhere returns the microbatches that some stage is known to have counted, or to need no longer.
func (s *Step) countedAnywhere() Set {
	var cells Set
	for _, seat := range s.seats {
		cells.AddAll(seat.counted)
	}
	for _, row := range s.stages {
		cells.AddAll(row.forgone)
	}
	return s.microbatchesOf(cells)
}

// skippable returns those of the unwanted microbatches whose every cell has been yielded by the seat that owes it.
func (s *Step) skippable(unwanted Set) Set {
	var awaited Set
	for stage, row := range s.stages {
		cells := s.cellsOf(stage, unwanted)
		for _, number := range row.seats {
			if seat := s.seat(number); overlap(cells, seat.yielded) {
				cells.RemoveAll(seat.offered().Intersect(seat.owes))
			}
		}
		awaited.AddAll(cells)
	}
	return without(unwanted, s.microbatchesOf(awaited))
}
