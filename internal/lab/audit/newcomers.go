package audit

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
	export "harborlane.example/spliced/internal/money/ledger"
)

// Onboarded sums up the new users who were paid.
type Onboarded struct {
	Paid    int `json:"paid"`
	Retries int `json:"retries"`
	// Took is from the first one's arrival until the last was paid, and P50 and P99 from each one's own.
	Took float64 `json:"took_s"`
	P50  Millis  `json:"p50_ms"`
	P99  Millis  `json:"p99_ms"`
	// Fundings counts the transactions that opened their channels.
	Fundings int `json:"fundings"`
}

// openingFee is the default of docs/liquidity.md.
func openingFee(amount ln.Msat, rate ln.FeeRate) ln.Msat {
	return max(2_000_000, amount/100, (rate.Fee(4*153)*5/4 + rate.Fee(4*170)).Msat())
}

// checkNewcomers checks that each new user was paid once and in time, over one channel that both ends and the chain agree on.
func (a *auditor) checkNewcomers() {
	if len(a.plan.Newcomers) == 0 {
		return
	}
	hub := a.run.Onboarding
	ends, fees := map[ln.NodeID][]op.Channel{}, map[string][]export.Entry{}
	for _, c := range hub.Channels {
		ends[c.Peer], a.fundings[c.Funding] = append(ends[c.Peer], c), true
	}
	for _, row := range hub.Export.Rows {
		fees[row.Reference] = append(fees[row.Reference], row)
	}
	records := map[int]*record.Newcomer{}
	for i, r := range a.run.Newcomers {
		records[r.Number] = &a.run.Newcomers[i]
	}
	var (
		sum      = &a.result.Newcomers
		waits    histogram
		last     time.Duration
		fundings = map[chainhash.Hash]bool{}
	)
	for _, n := range a.plan.Newcomers {
		r := records[n.Number]
		if r == nil || len(r.Attempts) == 0 || r.Attempts[len(r.Attempts)-1].Code != "" {
			a.fail("New user %d was not paid: %q", n.Number, reasonOf(r))
			continue
		}
		paidAt := r.Attempts[len(r.Attempts)-1].End
		if paidAt > n.Deadline {
			a.fail("New user %d was paid %v too late", n.Number, Millis(paidAt-n.Deadline))
		}
		sum.Paid, sum.Retries, last = sum.Paid+1, sum.Retries+len(r.Attempts)-1, max(last, paidAt)
		waits.add(paidAt - n.At)
		payer := &a.channels[n.From]
		payer.peerGain, payer.hubGain, a.firstPayments = payer.peerGain-n.Amount.Msat(), payer.hubGain+n.Amount.Msat(), a.firstPayments+n.Amount.Msat()
		a.checkFirstPayment(n, r, fees[r.Invoice.Hash.String()])
		if len(r.Channels) != 1 || len(ends[r.ID]) != 1 {
			a.fail("New user %d has %d channels, and the hub has %d with it", n.Number, len(r.Channels), len(ends[r.ID]))
			continue
		}
		a.checkBought(n, r.Invoice.OpeningFee, r.Channels[0], ends[r.ID][0])
		fundings[r.Channels[0].Funding.Hash] = true
	}
	sum.Took, sum.Fundings = max(0, last-a.plan.Newcomers[0].At).Seconds(), len(fundings)
	sum.P50, sum.P99 = waits.percentile(50), waits.percentile(99)
	if len(hub.Channels) != len(a.plan.Newcomers) || len(hub.Export.Rows) != len(a.plan.Newcomers) {
		a.fail("The hub has %d channels and %d opening fees for %d new users", len(hub.Channels), len(hub.Export.Rows), len(a.plan.Newcomers))
	}
	a.checkHubsExport()
}

func reasonOf(r *record.Newcomer) string {
	if r == nil {
		return "it has no record"
	}
	return r.Reason
}

func (a *auditor) checkFirstPayment(n workload.Newcomer, r *record.Newcomer, kept []export.Entry) {
	amount, fee, rates := n.Amount.Msat(), r.Invoice.OpeningFee, a.plan.Chain.FeeRate
	switch p, rows := r.Payment, r.Export.Rows; {
	case fee < openingFee(amount, ln.SatPerVByte(rates.Lowest())) || fee > openingFee(amount, ln.SatPerVByte(rates.Peak())):
		a.fail("New user %d was quoted %d msat, which is not the price at any feerate of the run", n.Number, fee)
	case p.Status != op.PaymentSucceeded || p.Amount != amount || p.Fee != 0 || p.Preimage.Hash() != r.Invoice.Hash:
		a.fail("The payment to new user %d is %s at its payer, for %d msat and a fee of %d, or lacks its proof", n.Number, p.Status, p.Amount, p.Fee)
	case r.Invoice.Status != op.InvoicePaid || r.Invoice.Received != amount-fee:
		a.fail("The invoice of new user %d is %s with %d msat, not paid with %d", n.Number, r.Invoice.Status, r.Invoice.Received, amount-fee)
	case len(kept) != 1 || kept[0].Amount != fee:
		a.fail("The hub does not export one opening fee of %d msat for new user %d", fee, n.Number)
	case !r.Export.Reconciled() || r.Export.Channels != amount-fee || len(rows) != 1 || rows[0].Amount != amount || rows[0].Fee != fee:
		a.fail("The export of new user %d does not come to one receipt of %d msat with a fee of %d", n.Number, amount, fee)
	}
}

func (a *auditor) checkBought(n workload.Newcomer, fee ln.Msat, own, hub op.Channel) {
	received := n.Amount.Msat() - fee
	switch onChain := a.ledger.unspent(own.Funding).Msat(); {
	case !record.Idle(own) || !record.Idle(hub) || hub.Owed != 0:
		a.fail("The channel of new user %d is not open, confirmed, idle and paid for at both ends", n.Number)
	case own.Funding != hub.Funding || own.Local != received || hub.Remote != received || own.Remote != hub.Local || hub.Local+received != onChain:
		a.fail("The channel of new user %d has %d and %d msat at the user and %d and %d at the hub, for %d received and %d on chain",
			n.Number, own.Local, own.Remote, hub.Remote, hub.Local, received, onChain)
	}
}

// checkHubsExport holds the export to the wallet and the channels, which the audit holds to the chain.
func (a *auditor) checkHubsExport() {
	var share ln.Msat
	for _, c := range a.run.Onboarding.Channels {
		share += c.Local
	}
	for i := range a.channels {
		if end := a.channels[i].hub; end != nil {
			share += end.Local
		}
	}
	x, wallet := a.run.Onboarding.Export, total(a.run.HubWallet).Msat()
	if !x.Reconciled() || x.Channels != share || x.Wallet != wallet {
		a.fail("The hub's export comes to %d msat in its wallet and %d in channels, and reports %d and %d, where it holds %d and %d",
			x.Entries.Wallet, x.Entries.Channels, x.Wallet, x.Channels, wallet, share)
	}
}
