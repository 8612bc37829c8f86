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
		views[i] = SeatView{
			Seat: seat.Seat, Stage: seat.stage, Fault: seat.fault, Lost: seat.lost, Owed: seat.owes.CountWithout(), Left: seat.left(), Queued: seat.queued,
		}
	}
	return views
}

// IsComplete reports whether the step is the oldest, and every cell is counted.
func (s *Step) IsComplete() bool { return s.isComplete }

// Suspect has a worker's seat fenced as failed, on the conductor's evidence.
func (s *Step) Suspect(worker Worker) {
	if seat := s.seatOf(worker); seat != nil {
		seat.hasFailed = true
	}
}
