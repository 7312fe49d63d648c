package statuspage

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

const (
	// Reading the funds costs every shard a look at its channels, so all viewers share one reading for fundsLife.
	fundsLife     = 15 * time.Second
	fundsPatience = 8 * time.Second
	listedAlarms  = 20
	chartedHours  = 48
)

// funds is what funds.html shows.
type funds struct {
	*node.Census
	Taken time.Time
	// AlarmedChannels has the first few.
	AlarmedChannels []op.Channel
	Hours           []op.Forwards
}

// Funds serves the node's balances, alarms and earnings as HTML.
func Funds(n *node.Node) http.Handler {
	var mu sync.Mutex
	var last *funds
	current := func(ctx context.Context) (_ *funds, err error) {
		mu.Lock()
		defer mu.Unlock()
		if last == nil || time.Since(last.Taken) >= fundsLife {
			last, err = readFunds(ctx, n)
		}
		return last, err
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), fundsPatience)
		defer cancel()
		f, err := current(ctx)
		if err != nil {
			http.Error(w, "The balances and alarms cannot be read: "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		render(w, "funds.html", f)
	})
}

func readFunds(ctx context.Context, n *node.Node) (f *funds, err error) {
	f = &funds{Taken: time.Now()}
	f.Census, err = n.Census(ctx)
	if err != nil {
		return nil, err
	}
	if f.Alarmed > 0 {
		f.AlarmedChannels, err = n.ListChannels(ctx, &op.ListChannels{Alarmed: true, Limit: listedAlarms})
		if err != nil {
			return nil, err
		}
	}
	f.Hours, err = n.HourlyForwards(ctx, chartedHours)
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Alarms words those that are about the whole node.
func (f *funds) Alarms() (alarms []string) {
	if f.Recovery.Halted {
		alarms = append(alarms, "The node runs on a stale backup, and waits for `spliced recover`.")
	}
	if f.Wallet.AnchorReserve < f.WantedReserve {
		alarms = append(alarms, numbers.Sprintf("The wallet keeps only %d sat of the %d that it should for the fees of closes.", f.Wallet.AnchorReserve, f.WantedReserve))
	}
	if f.Wallet.FreeCoins == 0 {
		alarms = append(alarms, "The wallet has no free coin for a settlement or a new channel.")
	}
	balance := node.Balance{Totals: op.Totals{Doubts: f.Doubts}, Wallet: *f.Wallet, UnreadBelow: f.UnreadBelow}
	for _, doubt := range balance.Incomplete() {
		alarms = append(alarms, fmt.Sprintf("The balances may be incomplete: %s.", doubt))
	}
	return alarms
}

// OpenChannels counts them.
func (f *funds) OpenChannels() int { return f.Channels[op.ChannelOpen] }

// chart has a bar for each hour.
type chart struct {
	ID, Title   string
	Total, Peak ln.Msat
	Bars        string
}

// Charts are those of the volume and of the fees.
func (f *funds) Charts() []chart {
	of := func(id, title string, msat func(op.Forwards) ln.Msat) chart {
		var total, peak ln.Msat
		values := make([]uint64, len(f.Hours))
		for i, hour := range f.Hours {
			n := msat(hour)
			values[i], total, peak = uint64(max(n, 0)), total+n, max(peak, n)
		}
		return chart{id, title, total, peak, bars(values)}
	}
	return []chart{
		of("volume", "Forwarded", func(h op.Forwards) ln.Msat { return h.Amount }),
		of("fees", "Forwarding fees", func(h op.Forwards) ln.Msat { return h.Fees }),
	}
}
