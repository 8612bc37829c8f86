package pb

// Rate is that of a flow with some bytes left, of which others wait for the urgent ones.
func (l *Pace_Level) Rate(urgent, left float64) float64 {
	return max(urgent/float64(l.UrgentS), left/float64(l.RestS))
}
