package step

// A SeatView is a seat as the table and the reports have it.
type SeatView struct {
	Seat
	Stage int
	// Fault is 0 unless it is fenced. Lost then counts the cells that others have had to count in its place.
	Fault Fault
	Lost  int
	// Owed counts its cells, Left those that it has yet to count, and Queued is as in its account.
	Owed, Left, Queued int
}

// Seats lists them all, by their numbers.
func (s *Step) Seats() []SeatView {
	views := make([]SeatView, len(s.seats))
	for i, seat := range s.seats {
		views[i] = seat.view()
	}
	return views
}

// IsComplete reports whether the step is the oldest, and every cell is counted.
func (s *Step) IsComplete() bool { return s.isComplete }

func (s *seat) view() SeatView {
	return SeatView{Seat: s.Seat, Stage: s.stage, Fault: s.fault, Lost: s.lost, Owed: s.owes.CountWithout(), Left: s.left(), Queued: s.queued}
}
