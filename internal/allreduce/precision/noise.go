package precision

// Noise is measured against the average of independent vectors. That is about the noise that a step's batches have
// anyway, so a noise of 0.03 does as much harm as a batch that is 3% smaller. Gradients agree in part, so the true
// relative error of the average is less.

// Shares says how much each member's noise counts, given its weight times its norm. They add up to 1 over those that
// send. The others get the share that they would have on joining.
func Shares(pulls []float64, sends func(int) bool) []float64 {
	shares, total := make([]float64, len(pulls)), 0.0
	for i, pull := range pulls {
		if sends(i) {
			total += pull * pull
		}
	}
	for i, pull := range pulls {
		shares[i] = pull * pull / total
		if !(shares[i] <= 1) {
			shares[i] = 1
		}
	}
	return shares
}

func (s *Situation) sends(peer int) bool { return s.Peers[peer].Sends }

func (s *Situation) shares() []float64 { return Shares(s.Pulls, s.sends) }

// Noise is what a choice adds to the average: in all, and by peer.
func (s Situation) Noise(c Choice) (all float64, byPeer []float64) { return c.noise(s.Pulls, s.sends) }

func (c Choice) noise(pulls []float64, sends func(int) bool) (all float64, byPeer []float64) {
	byPeer = Shares(pulls, sends)
	for i, coding := range c.Codings {
		byPeer[i] *= coding.Noise()
		if !sends(i) {
			byPeer[i] = 0
		}
		all += byPeer[i]
	}
	return compound(all, c.Result.Noise()), byPeer
}
