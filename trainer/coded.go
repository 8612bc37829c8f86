package trainer

// Coded marks a tensor of float32 values in a task's output, which the peer may round on their way to the next trainer.
type Coded struct {
	// At is its first byte, a multiple of 4.
	At int `json:"at"`
	// A row is one token's values. What it arrives as does not depend on later rows.
	Rows  int `json:"rows"`
	Width int `json:"width"`
	// Error bounds the mean, over rows, of the squared error over the row's squared distance from the mean of the rows so far.
	Error float64 `json:"error"`
}
