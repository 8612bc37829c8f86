package trainer

// CodeVariable tells a trainer that runs published code which that is. It passes the value on with its recipe.
const CodeVariable = "SWARMWEAVE_CODE"

// An Edition is a run's code and recipe. The organiser's first change makes number 1.
type Edition struct {
	Number uint64 `json:"number"`
	// Code is the published code's SHA-256 in hexadecimal, or empty if volunteers bring their own.
	Code string `json:"code,omitempty"`
}
