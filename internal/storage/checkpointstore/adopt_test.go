package checkpointstore_test

import (
	"os"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestADepositIsAdoptedWhileItIsOpen(t *testing.T) {
	deposits, results := checkpointstore.Store{Dir: t.TempDir()}, checkpointstore.Store{Dir: t.TempDir()}
	input := testkit.Must(os.CreateTemp(t.TempDir(), ""))
	defer input.Close()
	deposit, _, err := deposits.Save(input, int64(testkit.Must(input.WriteAt([]byte("average"), 0))), &pb.Mark{Step: 3}, nil, func() error { return nil })
	testkit.Check(t, err)
	defer deposit.Close()
	testkit.Check(t, results.Adopt(deposit, deposit.Snapshot))
	if len(deposits.List()) != 0 || len(results.List()) != 1 || !deposit.Inspect().Sound {
		t.Errorf("the deposits are %v, and the results %v", deposits.List(), results.List())
	}
}
