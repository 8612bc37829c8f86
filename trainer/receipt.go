package trainer

// A Receipt is the one outcome of a stage's step. With the inputs, it fixes every bit of the result.
type Receipt struct {
	Stage   int    `json:"stage"`
	Step    uint64 `json:"step"`
	Plan    uint64 `json:"plan"`
	Attempt int    `json:"attempt"`
	Epoch   uint64 `json:"epoch"`
	Values  uint64 `json:"values"`
	// ResultBits is the result's bits a value in a run with a target, and 0 in any other.
	ResultBits int `json:"result_bits,omitempty"`
	// ResultRate is the exact figure, of which ResultBits is rounded up. It is 0 if nothing was lost, and in results of whole bits.
	ResultRate float64 `json:"result_rate,omitempty"`
	// Exact are the recipe's extra values, which no coding has touched, and no norm counts. Steps before protocol 11 have none.
	Exact *Span `json:"exact,omitempty"`
	// Count is how many members the average has, and Weight their total.
	Count  int     `json:"count"`
	Weight float64 `json:"weight"`
	// Excerpt says that the lists below have only this peer's group and the keepers, as in a stage of over 256 peers.
	// They then differ from peer to peer, so nothing that changes the model may depend on them.
	Excerpt bool `json:"excerpt,omitempty"`
	// Members are in the order in which they were summed.
	Members     []Member `json:"members"`
	Slices      []Slice  `json:"slices"`
	FirstSlices []Slice  `json:"first_slices"`
	// Guests are the peers of other stages that own some of those slices.
	Guests  []Guest `json:"guests,omitempty"`
	Dropped []Drop  `json:"dropped,omitempty"`
	// Suspended are the peers that this step has put out of the later ones.
	Suspended []Drop `json:"suspended,omitempty"`
	Digest    string `json:"digest"`
	// Deposited says that an archive had the result on disk before the commit.
	Deposited bool   `json:"deposited,omitempty"`
	Aborted   string `json:"aborted,omitempty"`
	// Cause, in a pipeline, is the kind of an abort, in a word or two.
	Cause string `json:"cause,omitempty"`
	// Repairs, in a pipeline, are the peers of the stage whose microbatches others had to take over.
	Repairs []Repair `json:"repairs,omitempty"`
	// CalledOffS has how long each of the stage's earlier rounds had run when it was called off for one of those.
	CalledOffS []float64 `json:"called_off_s,omitempty"`
	// Rollbacks are all that the stage has had so far. The model has none of the steps that they gave up.
	Rollbacks []Rollback `json:"rollbacks,omitempty"`
	ElapsedS  float64    `json:"elapsed_s"`
	ForecastS float64    `json:"forecast_s"`
	// Microbatches, in a pipeline, is how many the step was to have, and MicrobatchesBefore the sum of that over all earlier steps.
	Microbatches       int    `json:"microbatches,omitempty"`
	MicrobatchesBefore uint64 `json:"microbatches_before"`
	// Place, in a pipeline's commit, is where those begin. Unless the run goes by its place, that is MicrobatchesBefore.
	Place *Place `json:"place,omitempty"`
	// LostMicrobatches, in a pipeline, counts those of the step that the stage's average lacks.
	LostMicrobatches int `json:"lost_microbatches,omitempty"`
	// Norm is that of all stages' results together, by which a pipeline clips its gradient. Other runs have none.
	Norm float64 `json:"norm,omitempty"`
	// LearningRateFactor is the organiser's. Multiply the learning rate by it for this one update.
	LearningRateFactor float64 `json:"learning_rate_factor"`
	// FactorAnnounced says that the Status has named it. If local steps have taken it from there, their outer step has none.
	FactorAnnounced bool `json:"factor_announced,omitempty"`
	// Edition is the number of the code and recipe that were in force.
	Edition uint64 `json:"edition,omitempty"`
	// Inherited says that a release without checkpoints has decided the step, and so may have saved its state.
	Inherited bool `json:"inherited,omitempty"`
	// Loss is the weighted mean of those that its members gave, if any did.
	Loss *float64 `json:"loss,omitempty"`
	// History names the stage's results up to this step.
	History string `json:"history"`
}

// A Rollback says that a stage's state after AtStep is that after ToStep, as the results in between were lost.
type Rollback struct {
	ToStep uint64 `json:"to_step"`
	AtStep uint64 `json:"at_step"`
}

// A Member is one peer's part in an average.
type Member struct {
	ID     string `json:"id"`
	Name   string `json:"name"`
	Group  int    `json:"group"`
	HandIn string `json:"hand_in"`
	// Weight is that with which it was averaged. ClaimedWeight is what it had handed in, if an earlier release cut that.
	Weight        float64 `json:"weight"`
	ClaimedWeight float64 `json:"claimed_weight,omitempty"`
	// In a training run: its norm over the most that is usual for its weight, and its cosine to the others' gradients.
	Size        float32  `json:"size,omitempty"`
	Agreement   *float32 `json:"agreement,omitempty"`
	Unconfirmed bool     `json:"unconfirmed,omitempty"`
	OnDisk      bool     `json:"on_disk,omitempty"`
	// With a target: how it was coded, and the mean of that in bits a value, without the chunks' heads.
	Coding []Range `json:"coding,omitempty"`
	Bits   float64 `json:"bits,omitempty"`
	// Contributions, in a pipeline, are those that its peer has folded into the hand-in, in order. Any after the first is a repair.
	Contributions []Contribution `json:"contributions,omitempty"`
}

// A Contribution is one sum that a trainer has handed in.
type Contribution struct {
	Serial uint64  `json:"serial"`
	Weight float64 `json:"weight"`
	// Microbatches counts them. In a ring's first stage, each loss counts as one more.
	Microbatches int `json:"microbatches"`
}

// Claim is the weight that the member handed in.
func (m Member) Claim() float64 { return max(m.Weight, m.ClaimedWeight) }

// A Range is the chunks whose turns are from its own to the next range's, and the bits a value in which they were sent.
// docs/coding.md says what a chunk's turn is.
type Range struct {
	FromTurn uint32 `json:"from_turn"`
	Bits     int    `json:"bits"`
	// Rate is to Bits as a receipt's ResultRate is to its ResultBits.
	Rate float64 `json:"rate,omitempty"`
}

// A Slice is the values [From, To) that one owner reduced for one group.
type Slice struct {
	Group int    `json:"group"`
	Owner string `json:"owner"` // an ID
	From  uint64 `json:"from"`
	To    uint64 `json:"to"`
}

// A Repair is a peer that lost its place in a step. Its Fault is absence, failure, undelivered, refusal or contradiction.
type Repair struct {
	ID           string `json:"id"`
	Name         string `json:"name"`
	Fault        string `json:"fault"`
	Microbatches int    `json:"microbatches"`
}

// A Guest is no member. It has only reduced a slice.
type Guest struct {
	ID   string `json:"id"`
	Name string `json:"name"`
}

// A Drop says why a peer is not in an average.
type Drop struct {
	ID     string `json:"id"`
	Name   string `json:"name"`
	Reason string `json:"reason"`
	Detail string `json:"detail"`
	// Reserve says that its peer was called on to own, as no member and no guest could.
	Reserve bool `json:"reserve,omitempty"`
	// OnDisk says that its peer has kept the result all the same.
	OnDisk bool `json:"on_disk,omitempty"`
}

// A Plan lists, for each stage in order, its groups of peer IDs.
type Plan struct {
	Version   uint64       `json:"version"`
	FirstStep uint64       `json:"first_step"`
	Stages    [][][]string `json:"stages"`
	// Idled get no microbatches, as steps are faster without their uploads.
	Idled []string `json:"idled,omitempty"`
	// StageFirstSteps are there if the plan's seats begin before FirstStep in a stage that is far behind.
	StageFirstSteps []uint64 `json:"stage_first_steps,omitempty"`
}

// A Span is the values of a vector from one index up to, but without, another.
type Span struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
}
