package records

import (
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const maxStages = 1024

// CheckSettings says whether a run can have these, in the words of `swarmweave init`.
func CheckSettings(s *pb.Settings) error {
	switch {
	case s.Stages < 1 || s.Stages > maxStages:
		return fmt.Errorf("--stages must be from 1 to %d", maxStages)
	case s.Values > allreduce.MaxValues:
		return fmt.Errorf("--values may be %d at most: use more --stages", uint64(allreduce.MaxValues))
	case s.GroupMin < 1 || s.GroupMin > s.GroupMax:
		return errors.New("--group-min must be from 1 to --group-max")
	case s.DeadlineMs == 0 || s.DeadlineMs == math.MaxUint32:
		return errors.New("--deadline must be from 1ms to 49 days")
	case s.TargetMs > s.DeadlineMs:
		return errors.New("--target must not be longer than --deadline")
	case s.Noise != 0 && !(s.Noise >= controls.LeastNoise && s.Noise <= 1):
		return errors.New("--noise must be a share from 0.001 to 1, such as 0.05, or 0 to lose nothing")
	case s.Noise > 0 && s.TargetMs > 0:
		return errors.New("--noise and --target both choose the precision: give one of them")
	case !(s.Bounds.GetWeight() >= 0 && s.Bounds.GetNorm() >= 0):
		return errors.New("--max-weight and --max-norm must be positive, or 0 for no bound")
	case s.Pipeline.GetOverlap() && s.Pipeline.GetMicrobatches() == 0:
		return errors.New("--overlap is for a pipeline: give --microbatches too")
	case !(s.Pipeline.GetForgo() >= 0 && s.Pipeline.GetForgo() <= 0.5):
		return errors.New("--forgo must be a share from 0 to 0.5")
	case s.Pipeline.GetMicrobatches() > controls.MostMicrobatches || s.Pipeline.RoomBytes() > 1e9:
		return errors.New("--microbatches may be a million at most, and --uncoded-bytes and --activation-bytes a billion")
	}
	return controls.CheckGrowth(s.Pipeline)
}

// ReadSettings is given a way to look up one key.
func ReadSettings(get func(key string) ([]byte, error)) (*pb.Settings, error) {
	encoded, err := get(settingsKey)
	if err != nil {
		return nil, err
	}
	return decode[pb.Settings](encoded)
}

// ErrNoRecord is what a Database says of a key that it lacks.
var ErrNoRecord = errors.New("the database holds no run")

// A Database is a ledger that no coordinator runs yet.
type Database interface {
	Get(key string) ([]byte, error)
	// Range is without its end.
	Range(from, to string) (map[string][]byte, error)
	// Revision is the latest at which a record of a range was written.
	Revision(from, to string) (int64, error)
	Put(key, value string)
	Delete(key string)
}

// Found writes what a new run begins with. Settings never pass through the log, so no record's bound is theirs.
func Found(database Database, settings *pb.Settings) error {
	encoded, err := proto.Marshal(settings)
	if err != nil {
		return err
	}
	first, err := encode(controls.First(wire.Spoken.Newest))
	if err != nil {
		return err
	}
	database.Put(settingsKey, string(encoded))
	database.Put(controlsKey, first)
	database.Put(epochKey, number(0))
	database.Put(firstStepKey(1), number(never))
	for stage := range settings.Stages {
		database.Put(earliestKey(stage), number(0))
		database.Put(latestKey(stage), number(never))
	}
	return nil
}
