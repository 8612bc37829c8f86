package logs_test

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/commonweal/swarmweave/internal/observe/logs"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestEveryLineIsWrittenInOrderOrCountedAsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 100_000
		reader, writer := io.Pipe()
		queue := logs.NewQueue(writer, func(lines int) { fmt.Fprintln(writer, -lines) })
		for i := range lines {
			fmt.Fprintf(queue, "%50d\n", i)
		}
		queue.Flush() // in vain, as nobody reads
		go func() {
			queue.Flush()
			fmt.Fprintln(queue, lines)
			queue.Flush()
			writer.Close()
		}()
		next, gaps := 0, 0
		for _, field := range strings.Fields(string(testkit.Must(io.ReadAll(reader)))) {
			var number int
			if testkit.Must(fmt.Sscan(field, &number)); number < 0 {
				next, gaps = next-number, gaps+1
			} else if next++; number != next-1 {
				t.Fatalf("line %d came in the place of %d", number, next-1)
			}
		}
		if next != lines+1 || gaps == 0 {
			t.Errorf("%d lines are accounted for, with %d gaps", next, gaps)
		}
	})
}

type disk struct{ full bool }

func (d *disk) Write(text []byte) (int, error) {
	if d.full {
		return 0, errors.New("no space")
	}
	return len(text), nil
}

func TestLinesThatAFullDiskRefusedAreCounted(t *testing.T) {
	to, told := &disk{}, 0
	queue := logs.NewQueue(to, func(lines int) { told += lines })
	for _, to.full = range []bool{true, true, false, false} {
		fmt.Fprintln(queue, "a line")
		queue.Flush()
	}
	if told != 2 {
		t.Errorf("told of %d lost lines, want 2", told)
	}
}

func TestRepeatsAreCountedAndOtherSubjectsAreKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var text strings.Builder
		log := slog.New(logs.LimitRepeats(slog.NewTextHandler(&text, nil)))
		for i := range 200 {
			log.Info("results are overdue", "stage", 1, "step", 7, "flows", i)
			log.Info("decided", "stage", i, "step", 7)
			time.Sleep(50 * time.Millisecond)
			synctest.Wait()
		}
		for words, want := range map[string]int{
			`msg="results are overdue"`: 10, `line="results are overdue stage=1 step=7" repeats=95`: 2, "decided": 200,
		} {
			if got := strings.Count(text.String(), words); got != want {
				t.Errorf("%d lines have %s, want %d", got, words, want)
			}
		}
	})
}
