package records

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Every deal writes the record again, so it must stay small.
const mostDatasets = 256

// ErrOtherDataset is wrapped by the refusal of a deal.
var ErrOtherDataset = errors.New("this dataset is not the run's")

// Deal gives out the next places in a dataset's stream of samples. After an error they may be lost, but are never
// given out again. It refuses one for another dataset than the first of that name, whose places would mean other samples.
func (b *Book) Deal(ctx context.Context, count uint32, dataset *pb.Dataset) (*pb.Dealt, error) {
	var refusal error
	dealt, err := update(ctx, b, dealtKey, func(kept *pb.Dealt) *pb.Dealt {
		var datasets []*pb.Dataset
		if datasets, refusal = with(kept, dataset); refusal != nil {
			return kept
		}
		for _, other := range datasets {
			if other.Name != dataset.GetName() {
				other.Others += uint64(count)
			}
		}
		return &pb.Dealt{End: kept.GetEnd() + uint64(count), Datasets: datasets}
	})
	if err != nil {
		return nil, err
	}
	return dealt, refusal
}

// EndOf is the place after a dataset's last. The record's own end counts those of all, so that it shows an old ledger.
func EndOf(dealt *pb.Dealt, dataset string) uint64 {
	return dealt.End - named(dealt.Datasets, dataset).GetOthers()
}

func named(datasets []*pb.Dataset, name string) *pb.Dataset {
	if i := slices.IndexFunc(datasets, func(d *pb.Dataset) bool { return d.Name == name }); i >= 0 {
		return datasets[i]
	}
	return nil
}

// with returns a copy of the known datasets that has one more, if it is new.
func with(kept *pb.Dealt, dataset *pb.Dataset) ([]*pb.Dataset, error) {
	known, description := proto.CloneOf(kept).GetDatasets(), dataset.GetDescription()
	switch same := named(known, dataset.GetName()); {
	case same != nil:
		if same.Description = cmp.Or(same.Description, description); description != "" && description != same.Description {
			return nil, fmt.Errorf("%w: it has %q, and the first that was drawn from had %q. Use the same data as the others, "+
				"or have everybody give a second dataset a name of its own", ErrOtherDataset, description, same.Description)
		}
	case len(known) < mostDatasets:
		added := &pb.Dataset{Name: dataset.GetName(), Description: description}
		// Older releases noted no dataset, or only those with a description. Any other may have had every place so far.
		if len(known) > 0 && description != "" {
			added.Others = kept.End
		}
		if len(known) == 0 && kept.GetEnd() > 0 && added.Name != "" { // those were the unnamed one's, which must not begin again
			known = append(known, &pb.Dataset{})
		}
		known = append(known, added)
	case description != "":
		return nil, fmt.Errorf("%w, which has %d names already, and can have no more", ErrOtherDataset, mostDatasets)
	}
	return known, nil
}
