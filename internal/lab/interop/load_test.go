package interop

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/lab/proc"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// loadAmounts are in millisatoshis. Two in five are below the dust limit, as in harbor.toml.
var loadAmounts = []int64{30_000, 100_000, 8_000_000, 10_000_000, 15_000_000}

// tally is what the clients of one load have seen.
type tally struct {
	mu        sync.Mutex
	latencies []time.Duration
	// refusals counts the retries by their error code.
	refusals map[string]int
}

// play warms up for each of the loads, measures it, and checks the books.
func (m *market) play(name string, payers, payees []*trader) {
	for load := range strings.SplitSeq(*loads, ",") {
		first, second, capped := strings.Cut(load, "@")
		clients, err := strconv.Atoi(first)
		require.NoError(m, err, "-loads")
		pace := rate.NewLimiter(rate.Inf, 1)
		if capped {
			perSecond, err := strconv.Atoi(second)
			require.NoError(m, err, "-loads")
			pace = rate.NewLimiter(rate.Limit(perSecond), 1)
		}
		span := cmp.Or(*measure, time.Second/2)
		m.load(span/10, clients, pace, payers, payees)
		m.check()
		hubBefore, phonesBefore := m.usage()
		endProfiles := m.profile(name + "-" + load)
		began := time.Now()
		t := m.load(span, clients, pace, payers, payees)
		took := time.Since(began)
		hub, phones := m.usage()
		endProfiles()
		m.check()

		paid := int64(len(t.latencies))
		m.Logf("%s %s: %.0f a second, p50 %v, p99 %v; for each, phones %d us, hub %d us, %d bytes to disk, %d written; "+
			"retries %v; hub memory %d MB; load average %.0f",
			name, load, float64(paid)/took.Seconds(), t.percentile(0.5), t.percentile(0.99),
			(phones.CPU-phonesBefore.CPU).Microseconds()/paid, (hub.CPU-hubBefore.CPU).Microseconds()/paid,
			(hub.DiskBytes-hubBefore.DiskBytes)/paid, (hub.Written-hubBefore.Written)/paid, t.refusals, hub.RSS>>20, m.loadAverage())
	}
}

// load has each client make one payment after another for span. It lets the last ones finish, so
// that a hub which works in bursts is charged for whole payments only.
func (m *market) load(span time.Duration, clients int, pace *rate.Limiter, payers, payees []*trader) *tally {
	t, end := &tally{refusals: map[string]int{}}, time.Now().Add(span)
	group, ctx := errgroup.WithContext(m.Context())
	for client := range clients {
		group.Go(func() error {
			draw, from := rand.New(rand.NewPCG(1, uint64(client))), payers[client%len(payers)]
			for more := true; more; more = time.Now().Before(end) {
				to := from
				for to == from {
					to = payees[draw.IntN(len(payees))]
				}
				time.Sleep(pace.Reserve().Delay())
				if err := t.pay(ctx, from, to, loadAmounts[draw.IntN(len(loadAmounts))]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(m, group.Wait())
	slices.Sort(t.latencies)
	return t
}

func (m *market) usage() (hub, phones proc.Usage) {
	add := func(total *proc.Usage, pid int) {
		usage, err := proc.UsageOf(pid)
		require.NoError(m, err)
		total.CPU += usage.CPU
		total.DiskBytes += usage.DiskBytes
		total.Written += usage.Written
		total.RSS += usage.RSS
	}
	for _, pid := range m.hub {
		add(&hub, pid)
	}
	for _, phone := range m.phones {
		add(&phones, phone.PID())
	}
	return hub, phones
}

func (m *market) loadAverage() float64 {
	system, err := procfs.NewDefaultFS()
	require.NoError(m, err)
	average, err := system.LoadAvg()
	require.NoError(m, err)
	return average.Load1
}

// percentile is by nearest rank, of a tally that load has sorted.
func (t *tally) percentile(q float64) time.Duration {
	return t.latencies[int(math.Ceil(q*float64(len(t.latencies))))-1].Round(time.Millisecond)
}

// pay makes an invoice and pays it, checks the proof and the fee, and enters it in the books. Its
// latency is that of the paying alone.
func (t *tally) pay(ctx context.Context, from, to *trader, msat int64) error {
	ctx, cancel := context.WithTimeout(ctx, 3*clitest.Patience)
	defer cancel()
	made, err := insist(ctx, t, to.CreateInvoice, &pb.CreateInvoiceRequest{AmountMsat: msat})
	if err != nil {
		return fmt.Errorf("making an invoice at %s: %w", to.Dir, err)
	}
	hash, began := made.Invoice.PaymentHash, time.Now()
	paid, err := insist(ctx, t, from.PayInvoice, &pb.PayInvoiceRequest{IdempotencyKey: hash, Invoice: made.Invoice.Text})
	if err != nil {
		return fmt.Errorf("paying from %s: %w", from.Dir, err)
	}
	took, fee := time.Since(began), int64(0)
	if from.book != nil && to.book != nil {
		fee = 1000 + msat*100/1_000_000
	}
	preimage, _ := hex.DecodeString(paid.Payment.Preimage) // What is not hex has the wrong hash.
	if p := paid.Payment; fmt.Sprintf("%x", sha256.Sum256(preimage)) != hash || p.AmountMsat != msat || p.FeeMsat != fee {
		return fmt.Errorf("%d msat to %s for a fee of %d came back as %v", msat, hash, fee, p)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.latencies = append(t.latencies, took)
	if from.book != nil {
		from.book.local -= msat + fee
	}
	if to.book != nil {
		to.book.local += msat
	}
	return nil
}

// insist repeats a call for as long as it is refused as retryable.
func insist[R, A any](ctx context.Context, t *tally, call func(context.Context, *R) (*A, error), request *R) (*A, error) {
	for {
		answer, err := call(ctx, request)
		if !api.Detail(err).GetRetryable() || ctx.Err() != nil {
			return answer, err
		}
		t.mu.Lock()
		t.refusals[api.Detail(err).GetCode()]++
		t.mu.Unlock()
		time.Sleep(100 * time.Millisecond)
	}
}
