package phone_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

var measureHistory = flag.Bool("measure-history", false, "print the figures of journal/one-history.md")

// TestMeasureAPageOfHistory times the first page of 20 after 20 payments, and after 20,000. Each comes with an invoice that is never paid.
func TestMeasureAPageOfHistory(t *testing.T) {
	if !*measureHistory {
		t.Skip("needs -measure-history")
	}
	w := newWallet(t)
	w.chain.Vault, w.chain.VaultToken = "", ""
	p := w.create(w.door)
	defer p.Close()
	made := 0
	for _, payments := range []int{20, 20_000} {
		var paying errgroup.Group
		for paying.SetLimit(16); made < payments; made++ {
			request := &pb.KeysendRequest{IdempotencyKey: fmt.Sprint(made), NodeId: w.hub.ID, AmountMsat: 1000}
			paying.Go(func() error {
				_, err := p.Keysend(w.ctx, request)
				for phone.Failure(err).GetRetryable() && w.ctx.Err() == nil {
					_, err = p.Keysend(w.ctx, request)
				}
				if err == nil {
					_, err = p.CreateInvoice(w.ctx, &pb.CreateInvoiceRequest{AmountMsat: 1000})
				}
				return err
			})
		}
		require.NoError(t, paying.Wait())
		require.NoError(t, p.HandleWake(w.ctx))
		var times []time.Duration
		for range 501 {
			began := time.Now()
			page, err := p.ListHistory(w.ctx, &pb.ListHistoryRequest{PageSize: 20})
			times = append(times, time.Since(began))
			require.NoError(t, err)
			require.Len(t, page.Entries, 20)
		}
		slices.Sort(times)
		t.Logf("%d payments: median %v, p99 %v", payments, times[250], times[495])
	}
}
