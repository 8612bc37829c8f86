package trainer

import "context"

// OpModel compares the trainer's model with its stage's. The first that fits the run becomes the stage's, for good.
const OpModel = "model"

// A Model says what a stage's vector is made of.
type Model struct {
	Stage   uint32   `json:"stage"`
	Tensors []Tensor `json:"tensors"`
	// Start is any digest of the weights before step 1. A trainer that does not start from there leaves it out.
	Start string `json:"start,omitempty"`
}

// A Tensor is one run of values in the vector. Its name is for messages, and is not compared.
type Tensor struct {
	Name  string   `json:"name"`
	Shape []uint64 `json:"shape"`
}

// CheckModel returns an *Error with CodeWrongModel unless the model is its stage's.
func (c Client) CheckModel(ctx context.Context, model Model) error {
	_, err := c.call(ctx, Request{Op: OpModel, Model: &model})
	return err
}
