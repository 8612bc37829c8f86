package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	// callTimeout covers a handshake and a few raft round trips on the slowest paths.
	callTimeout      = 3 * time.Second
	announceInterval = 250 * time.Millisecond
)

// A caller calls other coordinators' ledger ports.
type caller struct {
	from       string
	client     *http.Client
	announcing *sync.Map
	// formed is the generation of its ledger, or zero while that has never been a run's.
	formed *atomic.Uint64
	// voters are those of its log, when it last looked.
	voters *atomic.Pointer[[]string]
}

func newCaller(f *folder) (caller, error) {
	roundTripper, err := transport.NewTransport(f.tlsInfo(), callTimeout)
	if err != nil {
		return caller{}, err
	}
	secureDials(roundTripper, func(conn net.Conn) net.Conn { return conn })
	roundTripper.MaxIdleConnsPerHost = 2 // Spare each call a handshake.
	return caller{f.address, &http.Client{Transport: roundTripper}, &sync.Map{}, &atomic.Uint64{}, &atomic.Pointer[[]string]{}}, nil
}

func (c caller) call(ctx context.Context, address, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, urlOf(address)+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set(fromHeader, c.from)
	request.Header.Set(generationHeader, fmt.Sprint(c.generationFor(address, path)))
	request.Header.Set("User-Agent", wire.Spoken.String())
	response, err := c.client.Do(request)
	if err != nil || response.StatusCode == http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	why, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
	return nil, refusal{fmt.Sprintf("%s answered: %s", address, strings.TrimSpace(string(why))), refusals[response.StatusCode]}
}

// refusals are the errors that a caller can tell apart, by their HTTP status.
var refusals = map[int]error{
	http.StatusForbidden: errMadeForOne, http.StatusGatewayTimeout: errProposed, http.StatusGone: errNoSuchMember, http.StatusConflict: errStays,
	http.StatusUnauthorized: errDismissed,
}

// A refusal is another coordinator's error, in its own words.
type refusal struct {
	words string
	kind  error
}

func (r refusal) Error() string { return r.words }

func (r refusal) Unwrap() error { return r.kind }

func statusOf(err error) int {
	for status, kind := range refusals {
		if errors.Is(err, kind) {
			return status
		}
	}
	return http.StatusServiceUnavailable
}

// callAll calls the others at once. The channel has the answers of those that gave one, and closes when all are in.
func (c caller) callAll(ctx context.Context, addresses []string, path string) <-chan []byte {
	return c.callAllWithin(ctx, callTimeout, addresses, path)
}

func (c caller) callAllWithin(ctx context.Context, limit time.Duration, addresses []string, path string) <-chan []byte {
	answers := make(chan []byte, len(addresses))
	ctx, cancel := context.WithTimeout(ctx, limit)
	var calls sync.WaitGroup
	for _, address := range addresses {
		if address == c.from {
			continue
		}
		calls.Go(func() {
			response, err := c.call(ctx, address, path)
			if err != nil {
				return
			}
			defer response.Body.Close()
			if answer, err := io.ReadAll(io.LimitReader(response.Body, 1<<20)); err == nil {
				answers <- answer
			}
		})
	}
	go func() {
		calls.Wait()
		cancel()
		close(answers)
	}()
	return answers
}

// announce makes this coordinator known to one whose disk is so old that it has not heard of it. It does not wait, but
// makes only one call at a time to each: more would cost a handshake each, just when that coordinator is slow.
func (c caller) announce(ctx context.Context, addresses []string, path string) {
	for _, address := range addresses {
		if _, busy := c.announcing.LoadOrStore(address, true); !busy {
			go func() {
				<-c.callAll(ctx, []string{address}, path)
				c.announcing.Delete(address)
			}()
		}
	}
}

// survey returns the leader as soon as one says that it leads, or else the reports of all who answer.
func (c caller) survey(ctx context.Context, addresses []string) (leader *report, reports []report) {
	for answer := range c.callAll(ctx, addresses, reportPath) {
		r, err := decodeReport(answer)
		isHeard := func(other report) bool { return other.Address == r.Address }
		if err != nil || r.Address == c.from || slices.ContainsFunc(reports, isHeard) { // Two names may lead to one coordinator.
			continue
		}
		if r.Leader == r.Address {
			return &r, nil
		}
		reports = append(reports, r)
	}
	return nil, reports
}

func decodeReport(data []byte) (r report, err error) {
	if err := json.Unmarshal(data, &r); err != nil {
		return report{}, err
	}
	return r, CheckAddress(r.Address)
}
