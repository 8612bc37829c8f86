// Package trainer is the local API between a trainer and its peer, and a Go client for it.
// docs/local-api.md describes the same for other languages.
package trainer

// The operations of a Request.
const (
	OpStatus  = "status"
	OpAverage = "average"
	OpResult  = "result"
	OpSave    = "save"
	OpCatchUp = "catch_up"
)

// A Request is one line of JSON on the peer's socket.
type Request struct {
	Op     string  `json:"op"`
	Step   uint64  `json:"step,omitempty"`
	Weight float64 `json:"weight,omitempty"`
	// Idle says that the trainer takes no microbatches, and only waits for their end.
	Idle bool `json:"idle,omitempty"`
	// Input names a file of little-endian float32 values, which must not change until the reply.
	Input string `json:"input,omitempty"`
	// State is the one that the trainer has, in a run whose stages have one.
	State *State `json:"state,omitempty"`
	// History is that of the last receipt applied to State, or else that with which State was loaded. It is optional.
	History string `json:"history,omitempty"`
	Model   *Model `json:"model,omitempty"`
}

// The events that may precede a final Reply.
const (
	// EventAccepted says that the hand-in is valid and on its way.
	EventAccepted = "accepted"
	// EventHolding says that the peer holds a whole result and waits for the commit.
	EventHolding = "holding"
)

// A Reply is one line of JSON in answer. One with an Event is followed by more.
type Reply struct {
	Event  string  `json:"event,omitempty"`
	Error  *Error  `json:"error,omitempty"`
	Status *Status `json:"status,omitempty"`
	Task   *Task   `json:"task,omitempty"`
	Tally  *Tally  `json:"tally,omitempty"`
	// HandIn names the data that counts for this step: the first that the peer accepted.
	HandIn  string   `json:"hand_in,omitempty"`
	Receipt *Receipt `json:"receipt,omitempty"`
	// Result names a read-only file that holds the committed average.
	Result string `json:"result,omitempty"`

	// State is one for the trainer to take in place of its own.
	State *State `json:"state,omitempty"`
	// History names the results that State came from.
	History string `json:"history,omitempty"`
	// Current says that the trainer has its stage's state, and may compute the next step.
	Current bool `json:"current,omitempty"`
	// Save asks for the state that comes of applying Result.
	Save bool `json:"save,omitempty"`
}

// The codes of an Error.
const (
	CodeBadRequest  = "bad_request"
	CodeBadInput    = "bad_input"    // wrong length, NaN or Inf, a negative weight, or over the run's bounds
	CodeWrongStep   = "wrong_step"   // the stage has not reached that step
	CodeDropped     = "dropped"      // the step committed without this hand-in; the reply has its receipt
	CodeAborted     = "aborted"      // the step has no average; the reply has its receipt
	CodeUnavailable = "unavailable"  // the outcome is not known here yet; ask again
	CodeStale       = "stale"        // the peer has moved to another stage; catch up
	CodeWrongModel  = "wrong_model"  // the stage's trainers have another model
	CodeNotSaved    = "not_saved"    // the disk did not take a state
	CodeLostHistory = "lost_history" // a restore or a forced start has lost steps that the peer or the trainer has seen
)

// An Error says what is wrong and what to do.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// Status is what a peer knows of itself.
type Status struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	// Joined is true once a plan has placed the peer, and Ready once its links are measured too.
	Joined bool   `json:"joined"`
	Ready  bool   `json:"ready"`
	Plan   uint64 `json:"plan"`
	Stage  int    `json:"stage"`
	// StagePeers counts the peers that the plan puts in this stage.
	StagePeers int `json:"stage_peers"`
	// Step is the next step that the stage will decide.
	Step      uint64  `json:"step"`
	Values    uint64  `json:"values"`
	Codec     string  `json:"codec"`
	Share     float64 `json:"share"`
	Reachable bool    `json:"reachable"`
	UpMbit    float64 `json:"up_mbit"`
	DownMbit  float64 `json:"down_mbit"`
	// Connected says that the peer has heard a conductor lately.
	Connected bool `json:"connected"`
	// HandedIn says that Step is under way here, and Progress how much of its average has arrived, from 0 to 1.
	HandedIn bool    `json:"handed_in"`
	Progress float64 `json:"progress"`
	// Dropped says why Step goes without this peer, if it does.
	Dropped string `json:"dropped,omitempty"`
}

// A Receipt is the one outcome of a stage's step. With the inputs, it fixes every bit of the result.
type Receipt struct {
	Stage   int    `json:"stage"`
	Step    uint64 `json:"step"`
	Plan    uint64 `json:"plan"`
	Attempt int    `json:"attempt"`
	Epoch   uint64 `json:"epoch"`
	Values  uint64 `json:"values"`
	// Codec is how the values travelled: float32, bfloat16 or int8. Digest and the hand-ins name the coded vectors.
	Codec string `json:"codec"`
	// Members are in the order in which they were summed.
	Members     []Member `json:"members"`
	Slices      []Slice  `json:"slices"`
	FirstSlices []Slice  `json:"first_slices"`
	Dropped     []Drop   `json:"dropped,omitempty"`
	Digest      string   `json:"digest"`
	Aborted     string   `json:"aborted,omitempty"`
	ElapsedS    float64  `json:"elapsed_s"`
	// History names the stage's results up to this step.
	History string `json:"history"`
}

// A Member is one contribution to an average.
type Member struct {
	ID          string  `json:"id"`
	Name        string  `json:"name"`
	Group       int     `json:"group"`
	HandIn      string  `json:"hand_in"`
	Weight      float64 `json:"weight"`
	Unconfirmed bool    `json:"unconfirmed,omitempty"`
	OnDisk      bool    `json:"on_disk,omitempty"`
}

// A Slice is the values [From, To) that one owner reduced for one group.
type Slice struct {
	Group int    `json:"group"`
	Owner string `json:"owner"` // an ID
	From  uint64 `json:"from"`
	To    uint64 `json:"to"`
}

// A Drop says why a peer is not in an average.
type Drop struct {
	ID     string `json:"id"`
	Name   string `json:"name"`
	Reason string `json:"reason"`
	Detail string `json:"detail"`
}

// A Plan lists, for each stage in order, its groups of peer IDs.
type Plan struct {
	Version   uint64       `json:"version"`
	FirstStep uint64       `json:"first_step"`
	Stages    [][][]string `json:"stages"`
}
