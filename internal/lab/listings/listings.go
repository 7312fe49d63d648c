// Package listings times a hub's lists and its status page through the real API, while a workload runs.
package listings

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/hub"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const (
	// stock is how many invoices and payments the hub is given, since a workload leaves it none of its own.
	stock = 5000
	// rest is the time between two questions.
	rest = 20 * time.Millisecond
)

// question is asked again and again. A list goes on to its next page each time, and then begins anew.
type question struct {
	name string
	ask  func(ctx context.Context, token string) (items int, next string, err error)
	// whole is how many items the list must have, if that is known.
	whole int

	token string
	items int
	took  []time.Duration
}

func questions(a hub.Access, c api.Client, channels int) []*question {
	var some *pb.Channel
	var settlement uint64
	one := func(_ any, err error) (int, string, error) { return 1, "", err }
	return []*question{
		{name: "ListChannels", whole: channels, ask: func(ctx context.Context, token string) (int, string, error) {
			r, err := c.ListChannels(ctx, &pb.ListChannelsRequest{PageToken: token})
			if list := r.GetChannels(); len(list) > 0 {
				some = list[0]
			}
			return len(r.GetChannels()), r.GetNextPageToken(), err
		}},
		{name: "GetChannel by id", ask: func(ctx context.Context, _ string) (int, string, error) {
			return one(c.GetChannel(ctx, &pb.GetChannelRequest{Channel: some.GetChannelId()}))
		}},
		{name: "ListPeers", ask: func(ctx context.Context, token string) (int, string, error) {
			r, err := c.ListPeers(ctx, &pb.ListPeersRequest{PageToken: token})
			return len(r.GetPeers()), r.GetNextPageToken(), err
		}},
		{name: "ListInvoices", whole: stock, ask: func(ctx context.Context, token string) (int, string, error) {
			r, err := c.ListInvoices(ctx, &pb.ListInvoicesRequest{PageToken: token})
			return len(r.GetInvoices()), r.GetNextPageToken(), err
		}},
		{name: "ListPayments", whole: stock, ask: func(ctx context.Context, token string) (int, string, error) {
			r, err := c.ListPayments(ctx, &pb.ListPaymentsRequest{PageToken: token})
			return len(r.GetPayments()), r.GetNextPageToken(), err
		}},
		{name: "ListSplices", ask: func(ctx context.Context, token string) (int, string, error) {
			r, err := c.ListSplices(ctx, &pb.ListSplicesRequest{PageToken: token})
			return len(r.GetSplices()), r.GetNextPageToken(), err
		}},
		{name: "ListSettlements", ask: func(ctx context.Context, token string) (int, string, error) {
			r, err := c.ListSettlements(ctx, &pb.ListSettlementsRequest{PageToken: token})
			for _, s := range r.GetSettlements() {
				settlement = s.SettlementId
			}
			return len(r.GetSettlements()), r.GetNextPageToken(), err
		}},
		{name: "GetSettlement", ask: func(ctx context.Context, _ string) (int, string, error) {
			if settlement == 0 {
				return 0, "", errTooEarly
			}
			return one(c.GetSettlement(ctx, &pb.GetSettlementRequest{SettlementId: settlement}))
		}},
		{name: "GetBalance", ask: func(ctx context.Context, _ string) (int, string, error) {
			return one(c.GetBalance(ctx, &pb.GetBalanceRequest{}))
		}},
		{name: "GetWallet", ask: func(ctx context.Context, _ string) (int, string, error) {
			return one(c.GetWallet(ctx, &pb.GetWalletRequest{}))
		}},
		{name: "GetCluster", ask: func(ctx context.Context, _ string) (int, string, error) {
			return one(c.GetCluster(ctx, &pb.GetClusterRequest{}))
		}},
		{name: "the status page", ask: func(ctx context.Context, _ string) (int, string, error) { return 1, "", a.Get(ctx, "/status") }},
	}
}

var errTooEarly = errors.New("there is nothing to ask about yet")

func fill(ctx context.Context, c api.Client) error {
	stranger := keys.NewRing([32]byte{1}).NodeID().String()
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(32)
	for range stock {
		calls.Go(func() error {
			if _, err := c.Keysend(ctx, &pb.KeysendRequest{IdempotencyKey: rand.Text(), NodeId: stranger, AmountMsat: 1000}); api.Detail(err).GetCode() != string(op.NoRoute) {
				return fmt.Errorf("a payment to a stranger ended with: %w", err)
			}
			_, err := c.CreateInvoice(ctx, &pb.CreateInvoiceRequest{AmountMsat: 1000, Description: "a line of the usual length"})
			return err
		})
	}
	return calls.Wait()
}

func (q *question) time(ctx context.Context) error {
	began := time.Now()
	items, next, err := q.ask(ctx, q.token)
	if errors.Is(err, errTooEarly) {
		return nil
	} else if err != nil {
		return err
	}
	q.took = append(q.took, time.Since(began))
	q.token, q.items = next, q.items+items
	if next != "" {
		return nil
	}
	if q.whole != 0 && q.items != q.whole {
		return fmt.Errorf("its pages hold %d items, not %d", q.items, q.whole)
	}
	q.items = 0
	return nil
}

// Time asks each question in turn until the given time, and returns a line for each. The hub has that many channels.
func Time(ctx context.Context, a hub.Access, channels int, until time.Time) (lines []string, err error) {
	client := a.Client()
	if err := fill(ctx, client); err != nil {
		return nil, err
	}
	questions := questions(a, client, channels)
	for i := 0; time.Now().Before(until); i++ {
		q := questions[i%len(questions)]
		if err := q.time(ctx); err != nil {
			return nil, fmt.Errorf("%s: %w", q.name, err)
		}
		time.Sleep(rest)
	}
	for _, q := range questions {
		if n := len(q.took); n > 0 {
			slices.Sort(q.took)
			lines = append(lines, fmt.Sprintf("%-16s %4d answers: median %d ms, p99 %d ms, slowest %d ms",
				q.name, n, q.took[n/2].Milliseconds(), q.took[n*99/100].Milliseconds(), q.took[n-1].Milliseconds()))
		}
	}
	return lines, nil
}
