// Package trainer is the local API between a trainer and its peer, and a Go client for it.
// docs/local-api.md describes the same for other languages.
package trainer

import (
	"encoding/json"
	"time"
)

// The operations of a Request.
const (
	// OpStatus asks the peer about itself.
	OpStatus = "status"
	// OpAverage hands in a vector, and waits for the step's outcome.
	OpAverage = "average"
	// OpResult waits for a step's outcome without handing anything in.
	OpResult = "result"
	// OpRecipe compares the trainer's recipe with the run's. A stage that has none takes the first that fits.
	OpRecipe = "recipe"
	// OpDeal asks for places in the run's stream of samples, which no other trainer is given.
	OpDeal = "deal"
	// OpCompare holds the trainer's answer to a common question against those of its stage's others.
	OpCompare = "compare"
	// OpSave gives the peer the trainer's state to keep.
	OpSave = "save"
	// OpCatchUp asks for what brings the trainer's state nearer to its stage's.
	OpCatchUp = "catch_up"
	// OpTrial has the peer time one microbatch, so that the first plan can count on the trainer's speed.
	OpTrial = "trial"
	// OpPipeline works on a step's microbatches until they are over.
	OpPipeline = "pipeline"
	// OpContribute hands in the vector that an EventContribute has asked for, and does not wait for the step's outcome.
	OpContribute = "contribute"
)

// A Request is one line of JSON on the peer's socket.
type Request struct {
	Op     string  `json:"op"`
	Step   uint64  `json:"step,omitempty"`
	Weight float64 `json:"weight,omitempty"`
	// Loss, with a hand-in, is the mean over its samples. The organiser is shown it, and the guard judges by it.
	Loss *float32 `json:"loss,omitempty"`
	// LearningRate, with a hand-in, is the step's, without the organiser's factor. WeightLeft is that of all the steps
	// after it, if the run's length is known. Both are only shown.
	LearningRate *float32 `json:"learning_rate,omitempty"`
	WeightLeft   *float64 `json:"weight_left,omitempty"`
	// Idle says that the trainer takes no microbatches, and only waits for their end.
	Idle bool `json:"idle,omitempty"`
	// Repeats, with a request for microbatches, says that the trainer heeds a task's Repeat.
	Repeats bool `json:"repeats,omitempty"`
	// Contributes, with such a request, says that too, and that the trainer hands its sum in at each EventContribute.
	// The request then lasts until the step is decided. Any other ends before, and is followed by one OpAverage.
	Contributes bool `json:"contributes,omitempty"`
	// Serial, with a contribution, is that of its event. Its Input must not change until the step is decided.
	Serial uint64 `json:"serial,omitempty"`
	// Trainers, with a request for microbatches, says among how many the tasks are shared out. Each may then have some ahead.
	Trainers uint8 `json:"trainers,omitempty"`
	// Input is the absolute path of a file of little-endian float32 values, which must not change until the reply.
	Input string `json:"input,omitempty"`
	// Names, with a hand-in, has one of the trainer's choice for each input that went into it. See a reply's Counted.
	Names []string `json:"names,omitempty"`
	// Checks says that the trainer compares what it reads from a reply's files with their sums. It is then given files on
	// the peer's disk. Any other is given a copy in sealed memory, or is refused where it could not open that.
	Checks bool `json:"checks,omitempty"`
	// Bytes, with a save that has no Input, is the length of the state. It follows on the connection, after EventReady.
	Bytes int64 `json:"bytes,omitempty"`
	// Output is the absolute path of a file of the vector's size, into which a coded result is decoded. It may be the Input.
	Output string `json:"output,omitempty"`
	// Shares, with a request for microbatches, says that Output is memory for the tasks' inputs and outputs: see Room.
	// Lent has the first rooms for inputs.
	Shares bool   `json:"shares,omitempty"`
	Lent   []Room `json:"lent,omitempty"`
	// Folder is the absolute path at which the trainer sees the peer's folder. Replies then name files by it. It is optional.
	Folder string `json:"folder,omitempty"`
	// State is the one that the trainer has, in a run whose stages have one.
	State *State `json:"state,omitempty"`
	// Stage, with a hand-in that has no State, is the only one in which it may count. A run of several stages
	// requires it, unless the hand-in has no weight, or follows the step's tasks.
	Stage *uint32 `json:"stage,omitempty"`
	// LearningRateFactor, with a hand-in of local steps, is the one that they had. It counts in no step with another.
	LearningRateFactor float64 `json:"learning_rate_factor,omitempty"`
	// History is that of the last receipt applied to State, or else that with which State was loaded. With no State, it
	// is that of the step before a hand-in's, or NoHistory. It is required at step 0 of a stage whose recipe has settings,
	// and for any step that was decided after a restore or a forced start.
	History string `json:"history,omitempty"`
	// Sketch, with a hand-in, a save or a request for microbatches, shows which weights State really has.
	Sketch []SketchPart `json:"sketch,omitempty"`
	// Last, with a catch_up, says that the trainer has done its last step. It is then given only what a checkpoint needs of it.
	Last bool `json:"last,omitempty"`
	// Private, with a save, says that the state is only for this machine's next start. Only a peer that is leaving takes one.
	Private bool `json:"private,omitempty"`
	// Recipe has any number of stages. With none, the request only asks about the run.
	Recipe []Recipe `json:"recipe,omitempty"`
	// Code, with a recipe, is the value of CodeVariable.
	Code string `json:"code,omitempty"`
	// Since, with a recipe, is the edition that the trainer was last of, or that of a state which it has loaded.
	Since *uint64 `json:"since,omitempty"`
	// Count is how many places to deal.
	Count uint32 `json:"count,omitempty"`
	// Description says what turns them into samples. It must be the run's first for that Dataset, which is any name.
	Dataset     string `json:"dataset,omitempty"`
	Description string `json:"description,omitempty"`

	// Probe goes with OpCompare. Step is then that in which its answer was computed.
	Probe *Probe `json:"probe,omitempty"`
}

// IsStreamed reports whether bytes follow the request.
func (r Request) IsStreamed() bool { return r.Op == OpSave && r.Input == "" && r.Bytes > 0 }

// NoHistory is the History of a hand-in whose values rest on no earlier average.
const NoHistory = "none"

// A hand-in may have MostNames, of LongestNameBytes each.
const MostNames, LongestNameBytes = 64, 64

// LongestDatasetBytes bounds a request's Dataset and its Description.
const LongestDatasetBytes = 200

// The events that may precede a final Reply.
const (
	// EventAccepted says that the hand-in is valid and on its way.
	EventAccepted = "accepted"
	// EventHolding says that the peer holds a whole result and waits for the commit.
	EventHolding = "holding"
	// EventReady asks for the Bytes of a save.
	EventReady = "ready"
	// EventNotice comes with a Notice, while a call goes on.
	EventNotice = "notice"
	// EventContribute asks for an OpContribute with its Serial, and for a new sum. Its Tally is of the sum that is to be handed in.
	EventContribute = "contribute"
)

// The events that carry a Task, which the trainer must answer.
const (
	// EventForward asks for the stage's output. The trainer keeps what the backward pass will need.
	EventForward = "forward"
	// EventBackward asks for the gradient of the stage's input. The trainer adds that of its weights to its sum.
	EventBackward = "backward"
	// EventLoss, in the first stage of a ring, asks for the gradient of the last stage's output. The trainer takes it
	// through the model's end and the loss, and adds the gradient of its weights to its sum.
	EventLoss = "loss"
	// EventTrial asks for both passes on made-up data, of which nothing is kept or sent.
	EventTrial = "trial"
)

// A Reply is one line of JSON in answer. One with an Event is followed by more.
type Reply struct {
	Event  string  `json:"event,omitempty"`
	Error  *Error  `json:"error,omitempty"`
	Status *Status `json:"status,omitempty"`
	Run    *Run    `json:"run,omitempty"`
	Task   *Task   `json:"task,omitempty"`
	Tally  *Tally  `json:"tally,omitempty"`
	// Serial names the contribution that an EventContribute asks for.
	Serial uint64 `json:"serial,omitempty"`
	// Notice is something that the trainer's owner should read.
	Notice string `json:"notice,omitempty"`
	// HandIn names the data that counts for this step: the first that the peer accepted.
	HandIn string `json:"hand_in,omitempty"`
	// Given names this request's own input, if the peer has read it. That counts only if HandIn is the same.
	Given string `json:"given,omitempty"`
	// Counted has the Names of this peer's inputs that are in the Receipt's average, whichever requests gave them.
	Counted []string `json:"counted,omitempty"`
	// Unnamed says that the average has another request's input, whose names the peer does not know:
	// it had none, or the disk has lost them.
	Unnamed bool     `json:"unnamed,omitempty"`
	Receipt *Receipt `json:"receipt,omitempty"`
	// Result names a read-only file that holds the committed average.
	Result string `json:"result,omitempty"`
	// ResultSum shows damage that comes after the peer has checked the file: see Holds.
	ResultSum string `json:"result_sum,omitempty"`
	// Zeros says that Result has zeros in place of what the receipt names, which is not finite or is over the run's bound.
	Zeros bool `json:"zeros,omitempty"`

	Finding *Finding `json:"finding,omitempty"`
	// Dealt is the place after the last of those that the trainer asked for.
	Dealt uint64 `json:"dealt,omitempty"`

	// State is one for the trainer to take in place of its own.
	State *State `json:"state,omitempty"`
	// History names the results that State came from.
	History string `json:"history,omitempty"`
	// Again says that nothing was wrong with the trainer's own state: a checkpoint needs some steps computed once more.
	Again bool `json:"again,omitempty"`
	// Current says that the trainer has its stage's state, and may compute the next step.
	Current bool `json:"current,omitempty"`
	// Save asks for the state that comes of applying Result, or that the trainer is told to start afresh, or else the one that it has.
	Save bool `json:"save,omitempty"`
	// SaveMayWait says that this state is needed only if no other step follows soon. Saving it at once is never wrong.
	SaveMayWait bool `json:"save_may_wait,omitempty"`
}

// The codes of an Error.
const (
	CodeBadRequest  = "bad_request"
	CodeBadInput    = "bad_input"    // wrong length, NaN or Inf, a negative weight, or over the run's bounds
	CodeWrongStep   = "wrong_step"   // the stage has not reached that step
	CodeDropped     = "dropped"      // the step committed without this hand-in; the reply has its receipt
	CodeAborted     = "aborted"      // the step has no average; the reply has its receipt
	CodeUnavailable = "unavailable"  // the outcome is not known here yet; ask again
	CodeGone        = "gone"         // the step is too long ago for its result to be had; do not ask again
	CodeStale       = "stale"        // the peer has moved to another stage, or that has other first weights; catch up
	CodeOutdated    = "outdated"     // a newer state came before the first task of a third step; apply its step, and ask again
	CodeWrongRecipe = "wrong_recipe" // the run has another model, or other settings
	CodeStopped     = "stopped"      // the organiser has ended the run before this step
	CodeChanged     = "changed"      // the next step is of another edition; the state is saved, so give the recipe again, or end
	CodeSuspended   = "suspended"    // the peer is out of the run for its conduct, until the organiser reinstates it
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
	// PID tells whoever has started a peer whether it is that one which answers.
	PID int `json:"pid"`
	// Archive says that the peer is the organiser's archive, whose trainer only follows the steps.
	Archive bool `json:"archive,omitempty"`
	// Joined is true once a plan has placed the peer, and Ready once its links are measured too.
	Joined bool   `json:"joined"`
	Ready  bool   `json:"ready"`
	Plan   uint64 `json:"plan"`
	Stage  int    `json:"stage"`
	// StagePeers counts the peers that the plan puts in this stage, but for those that are gone or only aggregate.
	StagePeers int `json:"stage_peers"`
	// Step is the next step that the stage will decide.
	Step      uint64  `json:"step"`
	Values    uint64  `json:"values"`
	Share     float64 `json:"share"`
	Reachable bool    `json:"reachable"`
	UpMbit    float64 `json:"up_mbit"`
	DownMbit  float64 `json:"down_mbit"`
	// With a target: the mean bits a value that the peer sends in its newest step, and those of the result.
	Bits       float64 `json:"bits,omitempty"`
	ResultBits int     `json:"result_bits,omitempty"`
	// Alignment divides the place in the vector at which each tensor begins. It is 1 unless the run has a target.
	Alignment int `json:"alignment"`
	// Connected says that the peer has heard a conductor lately.
	Connected bool `json:"connected"`
	// Begun says that some peer has handed in for Step, so that its deadline runs.
	Begun bool `json:"begun"`
	// HandedIn says that Step is under way here, and Progress how much of its average has arrived, from 0 to 1.
	HandedIn bool    `json:"handed_in"`
	Progress float64 `json:"progress"`
	// CountedSteps are those with this peer in their average since it started, and CountedWeight is its weight in them all.
	CountedSteps  uint64  `json:"counted_steps"`
	CountedWeight float64 `json:"counted_weight"`
	// TrainerAwayS is how long ago a trainer's last call ended, but for status. It is 0 before the first, and after Last.
	// During one it is 0, or for how long the trainer has owed an answer. With TrainerSilent, it has not even said that it is alive for so long.
	TrainerAwayS  float64 `json:"trainer_away_s,omitempty"`
	TrainerSilent bool    `json:"trainer_silent,omitempty"`
	// TrainerMissedSteps have committed in its stage since its last call.
	TrainerMissedSteps uint64 `json:"trainer_missed_steps,omitempty"`
	// AwaitsTrainer says that no trainer has made a call yet, but for status.
	AwaitsTrainer bool `json:"awaits_trainer,omitempty"`
	// StateOnDisk says that the peer's disk has a checkpoint and every result since, so that to kill the trainer loses nothing.
	StateOnDisk bool `json:"state_on_disk,omitempty"`
	// LearningRateFactor is the organiser's for Step, if there is one. It is for local steps.
	LearningRateFactor float64 `json:"learning_rate_factor,omitempty"`
	// Protocol is the version in which Step goes on.
	Protocol int `json:"protocol,omitempty"`
	// Trained is what the model has had before Step, if the run keeps that.
	Trained *Trained `json:"trained,omitempty"`
	// NeedsLoss says that the run's guard is to have a Loss with every gradient.
	NeedsLoss bool `json:"needs_loss,omitempty"`
	// Paused says that the organiser holds the run before Step, and Stopped that it has ended there.
	Paused  bool `json:"paused"`
	Stopped bool `json:"stopped"`
	// Dropped says why Step goes without this peer, if it does.
	Dropped string `json:"dropped,omitempty"`
	// Idled says why the plan gives this peer no microbatches, if it gives none.
	Idled string `json:"idled,omitempty"`
	// Unfit says why it can have none, as its machine is too small for a stage.
	Unfit string `json:"unfit,omitempty"`
	// Resting says why a volunteer runs no peer for now. No other field is then set.
	Resting string `json:"resting,omitempty"`
	// Edition is the one that this peer's trainer must be of now. It is absent until a coordinator has answered.
	Edition *Edition `json:"edition,omitempty"`
	// ComingCode is that of an edition for which the run has halted.
	ComingCode string `json:"coming_code,omitempty"`
}

// A State is a stage's weights and optimizer state after a step. That of step 0 is the one that training starts from.
type State struct {
	Stage int    `json:"stage"`
	Step  uint64 `json:"step"`
	// Path, in a reply, names a read-only file with the bytes that a trainer saved. Without one, start afresh.
	Path string `json:"path,omitempty"`
	// Sum is for that file what a ResultSum is for a result's: see Holds.
	Sum string `json:"sum,omitempty"`
	// Checked, in a reply, comes with a state of step 0 that was made from the organiser's file.
	Checked *Checked `json:"checked,omitempty"`
}

// Checked is what a state has from the organiser's file. All else in it is only its author's word.
type Checked struct {
	Author  string   `json:"author"`
	Tensors []string `json:"tensors"`
	// OptimizerState has each weight's values that are no tensors.
	OptimizerState json.RawMessage `json:"optimizer_state"`
}

// A Recipe says what one stage trains, and how.
type Recipe struct {
	Stage uint32 `json:"stage"`
	// Tensors that are not frozen make up the vector, in this order.
	Tensors []Tensor `json:"tensors"`
	// ExtraValues follow the tensors' in the vector, for the trainers' own use.
	ExtraValues uint64 `json:"extra_values,omitempty"`
	// Implied names the settings that are as they would be if they did not exist. The run's recipe may lack those.
	Implied []string `json:"implied,omitempty"`
	// Settings say how an average changes the weights, in any words. A trainer that only averages has none.
	Settings map[string]string `json:"settings,omitempty"`
	// Ring, in the first stage of a pipeline, says that it has the model's end too, and so computes the loss.
	Ring bool `json:"ring,omitempty"`
	// Overlap, in every stage of a pipeline, says that its trainers compute a step while the one before is open.
	Overlap bool `json:"overlap,omitempty"`
	// ByPlace says that the trainer chooses its samples by a task's Place. Give it if the Run has it.
	ByPlace bool `json:"by_place,omitempty"`
}

// A Tensor is one of a stage's parameters.
type Tensor struct {
	Name   string   `json:"name"`
	Shape  []uint64 `json:"shape"`
	Type   string   `json:"type,omitempty"`
	Frozen bool     `json:"frozen,omitempty"`
	// BaseName is its name in a base model, if adapters have changed that.
	BaseName string `json:"base_name,omitempty"`
	// Buffer marks a frozen tensor that is no parameter, such as a mask.
	Buffer bool `json:"buffer,omitempty"`
	// TiedNames are the other names of a weight that several layers share.
	TiedNames []string `json:"tied_names,omitempty"`
	// SentValues is how many values it has in the vector, if that is not its size.
	SentValues uint64 `json:"sent_values,omitempty"`
}

// A Run is the answer to a recipe that was accepted.
type Run struct {
	Stages uint32 `json:"stages"`
	// Missing lists the stages that have no recipe yet.
	Missing []uint32 `json:"missing,omitempty"`
	// Values is the length of every stage's vector. While it is 0, no peer is placed: give the missing recipes.
	Values uint64 `json:"values"`
	// StageValues replaces it in a pipeline whose stages have lengths of their own. Values is then the longest.
	StageValues []uint64 `json:"stage_values,omitempty"`
	// Protocol is the run's version of it, or 0 under a coordinator of 0.3.0. From 11 on, extra values travel exactly.
	Protocol int `json:"protocol,omitempty"`
	// ExtraValues has those of each stage's recipe.
	ExtraValues []uint64 `json:"extra_values,omitempty"`
	// NamesDigests has for each stage the SHA-256 of its tensors' names, sorted and joined by newlines, in hexadecimal.
	NamesDigests []string `json:"names_digests,omitempty"`
	// Overlap says that a step may be computed while the one before is open.
	Overlap bool `json:"overlap,omitempty"`
	// Depth is the most steps that may be open. A peer of 0.3.0 leaves it out.
	Depth int `json:"depth,omitempty"`
	// ByPlace says that the run goes by its place, or will if its first recipe says so.
	ByPlace bool `json:"by_place,omitempty"`
	// Trained comes with the answer to a request that has Since, if the run keeps that.
	Trained *Trained `json:"trained,omitempty"`
	// Edition is the number of the one whose recipe it is.
	Edition uint64 `json:"edition,omitempty"`
	// EditionName tells it from any other, though a restore gives numbers out again.
	EditionName string `json:"edition_name,omitempty"`
	// Changed names the settings that were otherwise in the request's Since.
	Changed []string `json:"changed,omitempty"`
	// Earlier has what each of those was then, or "" if it was not set.
	Earlier []string `json:"earlier,omitempty"`
}

// A SketchPart is a few random projections of one kind of tensor in a state, which all trainers of a stage make alike.
type SketchPart struct {
	Name string `json:"name"`
	// Tolerance is the largest relative distance that rounding can explain. With 0, the values must be equal.
	Tolerance float32   `json:"tolerance"`
	Values    []float32 `json:"values"`
}

// A Task is one pass of one microbatch. Its line is followed by Bytes of input.
type Task struct {
	Plan   uint64 `json:"plan"`
	Step   uint64 `json:"step"`
	Stage  int    `json:"stage"`
	Stages int    `json:"stages"`
	// Ring says that the first stage computes the loss, and not the last.
	Ring bool `json:"ring,omitempty"`
	// Microbatch, with the step, chooses the samples: the first stage reads their data, and the last their labels.
	Microbatch uint64 `json:"microbatch"`
	// Before counts the microbatches of all earlier steps, as the organiser may change how many a step has.
	Before uint64 `json:"microbatches_before,omitempty"`
	// Place stands in for Before if the run goes by its place.
	Place *Place `json:"place,omitempty"`
	Bytes int    `json:"bytes"`
	// Shares says that the peer has taken the request's memory. Room, if set, has the input in place of Bytes, and is the
	// trainer's again. So are the rooms that begin at Freed.
	Shares bool  `json:"shares,omitempty"`
	Room   *Room `json:"room,omitempty"`
	Freed  []int `json:"freed,omitempty"`
	// Output is for a Pass to get memory for its output, which spares a copy. It is nil in a peer.
	Output func(bytes int) []byte `json:"-"`
	// MostBytes bounds an answer with nothing Coded. A neighbour's input may lead to a longer one.
	MostBytes int `json:"most_bytes,omitempty"`
	// MostSize, unless it is 0, bounds the input's size: the mean magnitude of its values. Give up a microbatch that is larger.
	MostSize float32 `json:"most_size,omitempty"`
	// Measured is for a Pass to tell that size, whether or not it takes the input. It is nil in a peer.
	Measured func(size float64) `json:"-"`
	// Lose is for a Pass to say that it has given the microbatch up. It is nil in a peer.
	Lose func() `json:"-"`
	// Weightless is for a Pass to say that the microbatch is done, and adds no weight in any stage. It is nil in a peer.
	Weightless func() `json:"-"`
	// Repeatable, RejectInput and Refuse are for a Pass to set an Answer's Repeatable, BadInput and Refused. They are nil in a peer.
	Repeatable  func() `json:"-"`
	RejectInput func() `json:"-"`
	Refuse      func() `json:"-"`
	// Repeat says that the stage has counted this microbatch already. Answer as usual, but add nothing to the sum.
	Repeat bool `json:"repeat,omitempty"`
	// Code is for a Pass to mark the tensors in its output. It is nil in a peer.
	Code func(...Coded) `json:"-"`
	// Forget lists earlier microbatches whose backward pass will never come. Drop them first.
	Forget []uint64 `json:"forget,omitempty"`
}

// AliveEvery is how often a trainer should say that it is alive, while a request for microbatches is open.
const AliveEvery = time.Second

// An Answer ends a task. Its line is followed by Bytes of output.
type Answer struct {
	Bytes int `json:"bytes"`
	// Room, once a task has said Shares, may have the output in place of Bytes. Lent has more rooms for inputs.
	Room *Room  `json:"room,omitempty"`
	Lent []Room `json:"lent,omitempty"`
	// InputSize is that of the task's input, or 0 if it was not measured. A wild one is held against its sender.
	InputSize float64 `json:"input_size,omitempty"`
	Coded     []Coded `json:"coded,omitempty"`
	// Alive makes the line no answer. It only says that the trainer is not frozen, and is sent every AliveEvery.
	Alive bool `json:"alive,omitempty"`
	// Repeatable says that a forward pass has drawn nothing at random, so that another replica's output can stand for this one.
	Repeatable bool `json:"repeatable,omitempty"`
	// Lost says that the microbatch was given up. The pass has added nothing to the sum, and has kept nothing.
	Lost bool `json:"lost,omitempty"`
	// BadInput says the same, and that the task's input is the cause: it is not finite, or is over MostSize.
	BadInput bool `json:"bad_input,omitempty"`
	// Refused says that the pass's own numbers were not finite, and that the sum may be spoilt.
	Refused bool `json:"refused,omitempty"`
	// OtherOutput says that a backward pass was not made, as its gradient is that of an output unlike this trainer's.
	// The forward pass was called Repeatable and is still kept, and a gradient that is made for it follows.
	OtherOutput bool `json:"other_output,omitempty"`
	// Weightless says that it is done, and adds nothing in any stage, as when it is held out.
	Weightless bool `json:"weightless,omitempty"`
	// TookS is how long the pass took, and BesideS how long its input and output spent in the trainer's other threads.
	// A trainer that tells both is given tasks before it has answered the last. It answers them in order.
	TookS   float64 `json:"took_s,omitempty"`
	BesideS float64 `json:"beside_s,omitempty"`
}

// A Tally is what came of a trainer's microbatches in one step.
type Tally struct {
	// InputBytes and OutputBytes are those of all its tasks, as they crossed the links.
	InputBytes  uint64 `json:"input_bytes,omitempty"`
	OutputBytes uint64 `json:"output_bytes,omitempty"`
	// Finished counts its backward passes, but for the lost. It is the weight to hand in.
	Finished int `json:"finished"`
	// Lost lists those that came to this peer and do not count here, because its trainer gave them up.
	Lost []uint64 `json:"lost,omitempty"`
	// Early is never set. Peers once were let go before their stage, where now each contributes as soon as it is done.
	Early bool `json:"early,omitempty"`
}
