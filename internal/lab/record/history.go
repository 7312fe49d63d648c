package record

import (
	"bufio"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/workload"
)

// fields is the JSON object that a client sent or got.
type fields map[string]any

// entry is a line of the history. Its fields are made only when it is written, to save memory.
type entry struct {
	Call
	client, name string
	describe     func() (sent, got fields)
}

// history gathers the lines.
type history struct {
	plan    *workload.Schedule
	run     *Run
	entries []entry
}

func (h *history) add(c Call, client, name string, describe func() (sent, got fields)) {
	h.entries = append(h.entries, entry{c, client, name, describe})
}

func instant(t time.Duration) Call { return Call{Span: workload.Span{Start: t, End: t}} }

func peerName(n int) string { return fmt.Sprint("peer ", n) }

func (h *history) owner(channel int) string { return peerName(h.plan.Channels[channel].Peer) }

// WriteHistory writes what every client sent and got back as JSON Lines, in order of sending.
// The run must have kept its payments.
func WriteHistory(w io.Writer, plan *workload.Schedule, run *Run) error {
	h := &history{plan: plan, run: run}
	h.addChannels()
	h.addPayments()
	h.addSplices()
	h.addDisturbances()
	slices.SortStableFunc(h.entries, func(a, b entry) int { return cmp.Compare(a.Start, b.Start) })

	out := bufio.NewWriter(w)
	encoder := json.NewEncoder(out)
	for _, e := range h.entries {
		line := struct {
			Start  float64 `json:"start_s"`
			End    float64 `json:"end_s"`
			Client string  `json:"client"`
			Call   string  `json:"call"`
			Sent   fields  `json:"sent,omitempty"`
			Result op.Code `json:"result"`
			Got    fields  `json:"got,omitempty"`
		}{Start: e.Start.Seconds(), End: e.End.Seconds(), Client: e.client, Call: e.name, Result: cmp.Or(e.Code, "ok")}
		line.Sent, line.Got = e.describe()
		if e.Code != "" {
			line.Got = nil
		}
		if err := encoder.Encode(line); err != nil {
			return err
		}
	}
	return out.Flush()
}

func (h *history) addChannels() {
	numbers := map[ln.ChannelID]int{}
	for n, c := range h.run.Channels {
		numbers[c.ID] = n
		h.add(instant(0), "hub", "open_channel", func() (_, _ fields) {
			planned := h.plan.Channels[n]
			return fields{"channel": n, "peer": planned.Peer, "each_end_sat": planned.Opening}, fields{"funding": c.Funding.String()}
		})
	}
	for _, s := range slices.Concat(h.run.Samples, h.run.Finals) {
		c := s.Channel
		client := h.owner(numbers[c.ID])
		if s.Hub {
			client = "hub"
		}
		h.add(Call{Span: s.Span}, client, "get_channel", func() (_, _ fields) {
			candidates := []string{}
			for _, candidate := range c.Candidates {
				candidates = append(candidates, candidate.Funding.String())
			}
			return fields{"channel": numbers[c.ID]}, fields{
				"status": c.Status, "funding": c.Funding.String(), "local_msat": c.Local, "remote_msat": c.Remote,
				"in_flight_msat": c.InFlight, "pending_sat": c.Pending, "candidates": candidates,
				"local_number": c.LocalNumber, "remote_number": c.RemoteNumber,
			}
		})
	}
	for _, p := range h.run.Pauses {
		client := h.owner(numbers[p.Channel])
		if p.Hub {
			client = "hub"
		}
		h.add(Call{Span: p.Span}, client, "pause", func() (_, _ fields) { return nil, fields{"channel": numbers[p.Channel]} })
	}
	addWallet := func(client string, funded ln.Sat, w op.Wallet) {
		h.add(instant(h.run.Drained), client, "get_wallet", func() (_, _ fields) {
			return nil, fields{"faucet_sat": funded, "spendable_sat": w.Spendable, "pending_sat": w.Pending, "reserved_sat": w.Reserved}
		})
	}
	addWallet("hub", h.run.Funds.Hub, h.run.HubWallet)
	for _, w := range h.run.Wallets {
		addWallet(peerName(w.Peer), h.run.Funds.Peers[w.Peer], w.Wallet)
	}
}

func (h *history) addPayments() {
	request := func(pay *workload.Payment, channel int32) fields {
		return fields{
			"payment": pay.Number, "hash": Preimage(h.plan.Seed, pay.Number).Hash().String(), "channel": channel,
			"amount_msat": pay.Amount.Msat(), "scheduled_s": pay.At.Seconds(), "hold_s": pay.Hold.Seconds(),
		}
	}
	for i := range h.run.Sent {
		s := &h.run.Sent[i]
		pay := &h.run.Scheduled[s.Number]
		payer := h.owner(int(pay.From))
		for _, attempt := range s.Attempts {
			h.add(attempt, payer, "pay", func() (_, _ fields) {
				return request(pay, pay.From), fields{"preimage": hex.EncodeToString(s.Preimage[:]), "fee_msat": s.Fee}
			})
		}
		h.add(instant(h.run.Drained), payer, "get_payment", func() (_, _ fields) { return fields{"payment": s.Number}, fields{"status": s.Stored} })
	}
	for i := range h.run.Received {
		r := &h.run.Received[i]
		pay := &h.run.Scheduled[r.Number]
		payee := h.owner(int(pay.To))
		h.add(r.Added, payee, "add_invoice", func() (_, _ fields) { return request(pay, pay.To), nil })
		if answer := "settle_invoice"; r.Answer != (Call{}) {
			if pay.Reject {
				answer = "cancel_invoice"
			}
			h.add(r.Answer, payee, answer, func() (_, _ fields) { return fields{"payment": r.Number}, nil })
		}
		h.add(instant(h.run.Drained), payee, "get_invoice", func() (_, _ fields) {
			return fields{"payment": r.Number}, fields{"status": r.Stored, "received_msat": r.Amount}
		})
	}
}

func (h *history) addSplices() {
	for _, s := range h.run.Splices {
		client, which := h.owner(s.Channel), fields{"wave": s.Wave + 1, "channel": s.Channel}
		if s.Asked == (Call{}) {
			continue
		}
		h.add(s.Asked, client, "request_splice", func() (_, _ fields) {
			return fields{"wave": s.Wave + 1, "channel": s.Channel, "amount_sat": s.Stored.Amount, "fee_limit_sat": s.Stored.FeeLimit}, nil
		})
		for _, cancel := range s.Cancels {
			h.add(cancel, client, "cancel_splice", func() (_, _ fields) { return which, nil })
		}
		for _, change := range s.Changes {
			h.add(instant(change.At), client, "splice_event", func() (_, _ fields) { return which, fields{"status": change.Status} })
		}
		h.add(instant(h.run.Drained), client, "get_splice", func() (_, _ fields) {
			return which, fields{"status": s.Stored.Status, "fee_sat": s.Stored.Fee, "txid": s.Stored.TxID.String()}
		})
	}
	for _, o := range h.run.Orders {
		name := "settle"
		if o.Round > 0 {
			name = "bump_settlement"
		}
		h.add(o.Call, "hub", name, func() (_, _ fields) {
			return fields{"wave": o.Wave + 1, "sat_per_vbyte": o.FeeRate.SatPerVByte()}, fields{"settlements": o.Settlements}
		})
	}
	for _, tx := range h.run.Chain.Txs {
		h.add(instant(tx.At), "chain", "transaction", func() (_, _ fields) {
			return nil, fields{"txid": tx.Tx.TxHash().String(), "height": tx.Height}
		})
	}
	for height, at := range h.run.Chain.MinedAt {
		h.add(instant(at), "chain", "block", func() (_, _ fields) { return nil, fields{"height": height} })
	}
}

func (h *history) addDisturbances() {
	for _, s := range h.run.Sleeps {
		call := "sleep"
		if s.Suspended {
			call = "suspend"
		}
		h.add(Call{Span: s.Span}, peerName(s.Peer), call, func() (_, _ fields) { return nil, nil })
	}
	for _, e := range h.run.Episodes {
		h.add(Call{Span: e.Span}, peerName(e.Peer), string(e.Act), func() (_, _ fields) { return fields{"step": e.Step}, nil })
	}
	for _, d := range h.run.DoubleSpends {
		h.add(instant(d.At), h.owner(d.Channel), string(workload.DoubleSpend), func() (_, _ fields) {
			return fields{"channel": d.Channel, "step": d.Step}, fields{"txid": d.TxID.String()}
		})
	}
	for _, r := range h.run.Chain.Reorgs {
		h.add(instant(r.At), "chain", "reorg", func() (_, _ fields) { return nil, fields{"lost": r.Lost.String(), "won": r.Won.String()} })
	}
	for _, f := range h.run.Faults {
		h.add(Call{Span: f.Span}, "lab", "fault", func() (_, _ fields) { return fields{"kind": f.Kind, "machine": f.Machine, "outside": f.Outside}, nil })
	}
}
