package records

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Every deal writes the record again, so it must stay small.
const mostDatasets = 32

// ErrOtherDataset is wrapped by the refusal of a deal.
var ErrOtherDataset = errors.New("this dataset is not the run's")

// Deal gives out the next places in the run's stream of samples. After an error they may be lost, but are never
// given out again. It refuses one for another dataset than the first of that name, whose places would mean other samples.
func (b *Book) Deal(ctx context.Context, count uint32, dataset *pb.Dataset) (*pb.Dealt, error) {
	var refusal error
	dealt, err := update(ctx, b, dealtKey, func(kept *pb.Dealt) *pb.Dealt {
		var datasets []*pb.Dataset
		if datasets, refusal = with(kept.GetDatasets(), dataset); refusal != nil {
			return kept
		}
		return &pb.Dealt{End: kept.GetEnd() + uint64(count), Datasets: datasets}
	})
	if err != nil {
		return nil, err
	}
	return dealt, refusal
}

func with(known []*pb.Dataset, dataset *pb.Dataset) ([]*pb.Dataset, error) {
	i := slices.IndexFunc(known, func(d *pb.Dataset) bool { return d.Name == dataset.GetName() })
	switch {
	case dataset.GetDescription() == "" || (i >= 0 && known[i].Description == dataset.Description):
		return known, nil
	case i >= 0:
		return nil, fmt.Errorf("%w: it has %q, and the first that was drawn from had %q. Use the same data as the others, "+
			"or have everybody give a second dataset a name of its own", ErrOtherDataset, dataset.Description, known[i].Description)
	case len(known) >= mostDatasets:
		return nil, fmt.Errorf("%w, which has %d names already, and can have no more", ErrOtherDataset, mostDatasets)
	}
	return append(slices.Clone(known), &pb.Dataset{Name: dataset.Name, Description: dataset.Description}), nil
}
