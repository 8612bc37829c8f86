package step

// A step does without a microbatch if a trainer has left it out, or if the step is shortened and the first stage has not begun it.
// No stage can take one out of its sum. So all are advised to shed it, and it is skipped once all have.

// mayLose counts the microbatches that the step can still do without.
func (s *Step) mayLose() int { return s.Microbatches/2 - s.skipped.CountWithout() }

// unwanted returns the microbatches that are being given up.
func (s *Step) unwanted() Set {
	var cells Set
	for _, seat := range s.seats {
		cells.AddAll(seat.leftOut.Intersect(seat.holds))
		if s.isShortened && seat.stage == 0 {
			cells.AddAll(seat.offered())
		}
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
