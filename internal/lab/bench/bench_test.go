package bench

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/audit"
	"harborlane.example/spliced/internal/lab/peers"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/tier"
	"harborlane.example/spliced/internal/lab/workload"
)

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == proc.Command {
		panic(ServeChild(os.Args[2]))
	}
	tier.Main(m)
}

// small has a little of everything, and no limit that a busy machine could break.
const small = `
seed = 5
duration_s = 8
warmup_s = 1
phones = {count = 8, capacity_sat = 2_000_000, rtt_ms = 10, session_s = [4, 2], wake_s = 0.2}
merchants = {count = 2, channels = 2, capacity_sat = 9_000_000}
flow = [
  {from = "all", to = "all", rate = 10, amount_sat = [500, 20_000, 50_000]},
  {from = "all", to = "merchants", rate = 2, amount_sat = 700, hold_s = 0.2, reject_share = 0.4},
]
splice = [{at_s = 1.5, requests = 6, bumps_s = [2.5], mine_s = 6}]
chain = {block_s = 0.4}
limits = {pause_ms = 60_000, extra_txs = 9}
`

// turns has a place for each core that a hub is given. Every run pins its hub to the same ones.
var turns = make(chan struct{}, defaultHubCores(runtime.NumCPU()))

// takeTurn is t.Parallel for a test that runs a hub. Under the race detector one needs most of a core to keep to a workload's times.
func takeTurn(t *testing.T) {
	t.Parallel()
	if raceEnabled {
		turns <- struct{}{}
		t.Cleanup(func() { <-turns })
	}
}

func newBench(t *testing.T, file string, o Options) (*Bench, error) {
	w, err := workload.Parse([]byte(file))
	require.NoError(t, err)
	o.Scale, o.Load, o.Progress = 1, 1, t.Output()
	return New(w, o)
}

func requireNoChildren(t *testing.T) {
	all, err := procfs.AllProcs()
	require.NoError(t, err)
	for _, p := range all {
		stat, _ := p.Stat()
		require.NotEqual(t, os.Getpid(), stat.PPID, "process %d is still there", p.PID)
	}
}

func TestRealRunPassesAndDoctoredOnesDoNot(t *testing.T) {
	b, err := newBench(t, small, Options{Shape: Shape{HubShards: 3, PeerProcesses: 2, Close: 4}, Keep: true, Dir: t.TempDir()})
	require.NoError(t, err)
	result := b.Run(t.Context())
	require.Empty(t, result.Failures)
	require.True(t, result.Pass)
	require.Equal(t, 6, result.Locked)
	require.GreaterOrEqual(t, result.MaxCandidates, 2)
	require.Equal(t, 4, result.Closed)
	require.Len(t, result.Broadcasts, len(b.Record.Orders))
	require.Equal(t, 6, result.Broadcasts[0].Members)
	require.Equal(t, config.Default(config.Hub).Wallet.AnchorReserveSat, int64(b.Record.HubWallet.AnchorReserve))
	require.Positive(t, result.Scrapes)
	require.Positive(t, result.Wakes)
	require.Greater(t, result.Events, result.Wakes)
	requireNoChildren(t)
	checkHistory(t, b)

	judge := judgeOfCopies(t, b)
	require.Equal(t, audit.Exact, result.Balances)
	checkUndrained(t, judge)
	for _, d := range doctorings {
		result := judge(d.doctor)
		require.False(t, result.Pass, d.want)
		require.Contains(t, strings.Join(result.Failures, "\n"), d.want)
	}
}

// judgeOfCopies returns a function that audits a doctored copy of a run's record.
func judgeOfCopies(t *testing.T, b *Bench) func(doctor func(*record.Run)) *audit.Result {
	var honest bytes.Buffer
	require.NoError(t, gob.NewEncoder(&honest).Encode(b.Record))
	return func(doctor func(*record.Run)) *audit.Result {
		var run record.Run
		require.NoError(t, gob.NewDecoder(bytes.NewReader(honest.Bytes())).Decode(&run))
		doctor(&run)
		return audit.Judge(b.Plan, &run, slices.Values([]record.Page{run.Page}))
	}
}

// checkUndrained sees the audit tell money that was still moving from money that is wrong.
func checkUndrained(t *testing.T, judge func(func(*record.Run)) *audit.Result) {
	// unanswer takes the answer from a payment that went through, and returns its payee's end.
	unanswer := func(r *record.Run) *op.Channel {
		s := paid(r)
		r.Unfinished, lastAttempt(s).Code = "1 payment", record.Undecided
		return &find(r.Finals, func(f record.Snapshot) bool { return !f.Hub && f.Channel.ID == r.Channels[r.Scheduled[s.Number].To].ID }).Channel
	}
	// readEarly has a payee's end read before a payment that ended at some time after the drain.
	readEarly := func(r *record.Run, after time.Duration) {
		s := paid(r)
		end, amount := unanswer(r), r.Scheduled[s.Number].Amount.Msat()
		lastAttempt(s).Code, lastAttempt(s).End = "", r.Drained+after
		end.Local, end.Remote = end.Local-amount, end.Remote+amount
	}
	unlock := func(r *record.Run) {
		r.Unfinished, r.Splices[0].Changes, r.Splices[0].Stored.Status = "1 splice", nil, op.SpliceQueued
	}
	// signAgain gives a peer's end one more commitment each way, and has it read so long after the hub's.
	signAgain := func(r *record.Run, after time.Duration, unfinished string) {
		peer := find(r.Finals, func(f record.Snapshot) bool { return !f.Hub })
		hub := find(r.Finals, func(f record.Snapshot) bool { return f.Hub && f.Channel.ID == peer.Channel.ID })
		r.Unfinished, peer.Span = unfinished, workload.Span{Start: hub.Start + after, End: hub.End + after}
		peer.Channel.LocalNumber++
		peer.Channel.RemoteNumber++
	}
	for i, c := range []struct {
		want   audit.Balances
		doctor func(*record.Run)
	}{
		{audit.Unfinished, func(r *record.Run) { unanswer(r) }},
		{audit.Unfinished, unlock},
		{audit.Unfinished, func(r *record.Run) { readEarly(r, time.Second) }},
		{audit.Exact, func(r *record.Run) { signAgain(r, time.Hour, "1 payment") }},
		{audit.Wrong, func(r *record.Run) { signAgain(r, -time.Hour, "1 payment") }},
		{audit.Wrong, func(r *record.Run) { signAgain(r, time.Hour, "") }},
		{audit.Wrong, func(r *record.Run) { readEarly(r, 0) }},
		{audit.Wrong, func(r *record.Run) { unanswer(r).Local++ }},
		{audit.Wrong, func(r *record.Run) { unanswer(r); r.HubWallet.Spendable-- }},
		{audit.Wrong, func(r *record.Run) { unanswer(r); r.Unfinished = "" }},
		{audit.Wrong, func(r *record.Run) { r.Unfinished = "1 fault"; r.Finals[0].Channel.Local-- }},
	} {
		result := judge(c.doctor)
		require.False(t, result.Pass)
		require.Equal(t, c.want, result.Balances, "case %d: %q", i, result.Failures)
	}
}

// checkHistory balances the peers' channels from the history alone, as another program would.
func checkHistory(t *testing.T, b *Bench) {
	var history bytes.Buffer
	require.NoError(t, record.WriteHistory(&history, b.Plan, b.Record))
	want, got := map[int]int64{}, map[int]int64{}
	payee, spliced := map[int]int{}, map[int]int64{}
	for decoder := json.NewDecoder(&history); decoder.More(); {
		var line struct {
			Client, Call, Result string
			Sent                 struct {
				Channel, Payment int
				EachEnd          int64 `json:"each_end_sat"`
				Msat             int64 `json:"amount_msat"`
				Sat              int64 `json:"amount_sat"`
			}
			Got struct {
				Local   int64 `json:"local_msat"`
				FeeMsat int64 `json:"fee_msat"`
				FeeSat  int64 `json:"fee_sat"`
			}
		}
		require.NoError(t, decoder.Decode(&line))
		switch sent := line.Sent; {
		case line.Result != "ok":
		case line.Call == "open_channel":
			want[sent.Channel] += 1000 * sent.EachEnd
		case line.Call == "add_invoice":
			payee[sent.Payment] = sent.Channel
		case line.Call == "pay":
			want[sent.Channel] -= sent.Msat + line.Got.FeeMsat
			want[payee[sent.Payment]] += sent.Msat
		case line.Call == "request_splice":
			spliced[sent.Channel] = sent.Sat
			want[sent.Channel] += 1000 * sent.Sat
		case line.Call == "get_splice" && spliced[sent.Channel] < 0:
			want[sent.Channel] -= 1000 * line.Got.FeeSat
		case line.Call == "get_channel" && line.Client != "hub":
			got[sent.Channel] = line.Got.Local
		}
	}
	require.Len(t, got, len(b.Plan.Channels))
	require.Equal(t, want, got)
}

func find[T any](list []T, match func(T) bool) *T { return &list[slices.IndexFunc(list, match)] }

func paid(r *record.Run) *record.Sent {
	return find(r.Sent, func(s record.Sent) bool { return s.Stored == op.PaymentSucceeded })
}

func lastAttempt(s *record.Sent) *record.Call { return &s.Attempts[len(s.Attempts)-1] }

func invoice(r *record.Run, status op.InvoiceStatus) *record.Received {
	return find(r.Received, func(in record.Received) bool { return in.Stored == status })
}

// sample is a snapshot that was taken while the second candidate was in the mempool.
func sample(r *record.Run) *record.Snapshot {
	s := find(r.Samples, func(s record.Snapshot) bool { return len(s.Channel.Candidates) == 2 })
	s.Start = r.Drained
	return s
}

func splicing(r *record.Run) *record.State {
	return find(r.States, func(s record.State) bool { return s.Pending != 0 && len(s.Candidates) == 2 && s.Candidates[0].Signed })
}

func hurryLocks(r *record.Run) {
	for i := range r.Chain.Txs {
		if r.Chain.Txs[i].Height > 0 && r.Chain.Txs[i].At > 0 {
			r.Chain.Txs[i].Height += 3
		}
	}
}

// recount adds an end that has told the other something, and has stored nothing.
func recount(told record.Position) func(*record.Run) {
	return func(r *record.Run) {
		r.Recounts = append(r.Recounts, record.Recount{Channel: r.Channels[0].ID, Told: told})
	}
}

// doctorings each plant one kind of wrong in an honest record.
var doctorings = []struct {
	want   string
	doctor func(*record.Run)
}{
	{"was never started", func(r *record.Run) { r.Sent = r.Sent[1:] }},
	{"The audit saw", func(r *record.Run) { r.Scheduled = r.Scheduled[:len(r.Scheduled)-1] }},
	{"where the schedule has none", func(r *record.Run) { r.Sent[0].Number = len(r.Scheduled) }},
	{"two outcomes", func(r *record.Run) { r.Sent = append(r.Sent, r.Sent[0]) }},
	{"left in flight", func(r *record.Run) { lastAttempt(paid(r)).Code = record.Undecided }},
	{"left in flight", func(r *record.Run) { invoice(r, op.InvoiceCancelled).Stored = op.InvoiceHeld }},
	{"answered otherwise", func(r *record.Run) { paid(r).Stored = op.PaymentFailed }},
	{`"open" at its payee`, func(r *record.Run) { invoice(r, op.InvoicePaid).Stored = op.InvoiceOpen }},
	{`"paid" at its payee`, func(r *record.Run) { invoice(r, op.InvoiceCancelled).Stored = op.InvoicePaid }},
	{"refused for good", func(r *record.Run) { invoice(r, op.InvoiceCancelled).Stored = op.InvoiceOpen }},
	{"brought its payee", func(r *record.Run) { invoice(r, op.InvoicePaid).Amount *= 2 }},
	{"without its proof", func(r *record.Run) { paid(r).Preimage[0]++ }},
	{"cost a fee", func(r *record.Run) { paid(r).Fee++ }},
	{"sent during a pause", func(r *record.Run) {
		for _, c := range r.Channels {
			r.Pauses = append(r.Pauses, record.Pause{Channel: c.ID, Span: workload.Span{End: r.Drained}})
		}
	}},

	{"has balances of", func(r *record.Run) { r.Finals[0].Channel.Local++ }},
	{"by forwarding", func(r *record.Run) { find(r.Finals, func(s record.Snapshot) bool { return s.Hub }).Channel.Local-- }},
	{"missing at one end", func(r *record.Run) { r.Finals = r.Finals[1:] }},
	{"commitment numbers", func(r *record.Run) { r.Finals[0].Channel.LocalNumber++ }},
	{"wallet of the hub shows", func(r *record.Run) { r.HubWallet.Spendable-- }},
	{"wallet of the hub shows", func(r *record.Run) { r.Splices[0].Stored.Fee++ }},
	{"coins of the hub", func(r *record.Run) { r.HubWallet.Coins[0].OutPoint = r.HubWallet.Coins[1].OutPoint }},
	{"wallet of the hub shows", func(r *record.Run) { r.HubWallet.AnchorReserve++ }},
	{"has not released", func(r *record.Run) { r.HubWallet.Spendable--; r.HubWallet.Reserved++ }},
	{"wallet of peer", func(r *record.Run) { r.Wallets[0].Pending++ }},

	{"was not valid", func(r *record.Run) { r.Finals[0].Commitments.Commitments[0].Tx.TxIn[0].Witness[1][9]++ }},
	{"was not valid", func(r *record.Run) { sample(r).Commitments.Commitments[2].Tx.LockTime++ }},
	{"the chain has another output", func(r *record.Run) { r.Finals[0].Commitments.Commitments[0].FundingOutput.Value++ }},
	{"has outputs of", func(r *record.Run) { r.Finals[0].Commitments.Commitments[0].ToLocal = 330 }},
	{"on a candidate of channel", func(r *record.Run) { sample(r).Commitments.Commitments[1].ToLocal = 330 }},
	{"nobody asked for", func(r *record.Run) { c := &sample(r).Channel.Candidates[0]; c.LocalDelta++; c.RemoteDelta-- }},
	{"had no commitment", func(r *record.Run) { s := sample(r); s.Commitments.Commitments = s.Commitments.Commitments[:2] }},
	{"held nothing for", func(r *record.Run) { s := sample(r); s.Channel.Candidates = s.Channel.Candidates[1:] }},
	{"gave up a signed candidate", func(r *record.Run) {
		forgetful := *splicing(r)
		forgetful.Candidates = forgetful.Candidates[1:]
		r.States = append(r.States, forgetful)
	}},
	{"went back to an earlier commitment", func(r *record.Run) { splicing(r).LocalNumber += 1000 }},
	{"before both commitment signatures", func(r *record.Run) {
		r.Steps = slices.DeleteFunc(r.Steps, func(s record.Step) bool { return s.Step == record.HubCommitSig })
	}},
	{"before both commitment signatures", func(r *record.Run) {
		find(r.Steps, func(s record.Step) bool { return s.Step == workload.StepInputSig }).TxID[0]++
	}},
	{"which it had revoked", recount(record.Position{Held: 1})},
	{"whose signature had left it", recount(record.Position{Signed: 1})},
	{"had lost candidate", recount(record.Position{Candidates: []chainhash.Hash{{1}}})},

	{"as pending", func(r *record.Run) { splicing(r).Pending = 0 }},
	{"locked channel", hurryLocks},
	{"stopped showing as pending", hurryLocks},
	{"before the other end had announced", func(r *record.Run) {
		r.Steps = slices.DeleteFunc(r.Steps, func(s record.Step) bool { return s.Step == workload.StepLocked })
	}},
	{"began to close", func(r *record.Run) { splicing(r).Status = op.ChannelForceClosing }},
	{"is no settlement", func(r *record.Run) {
		closing := &wire.MsgTx{TxIn: []*wire.TxIn{{PreviousOutPoint: r.Channels[0].Funding}}}
		r.Chain.Txs = append(r.Chain.Txs, record.Seen{Tx: closing, At: r.Drained})
	}},
	{"was not broadcast by mine_s", func(r *record.Run) { find(r.Orders, func(o record.Order) bool { return o.Round == 1 }).FeeRate *= 2 }},
	{"was not broadcast by mine_s", func(r *record.Run) {
		for i := range r.Chain.Txs {
			r.Chain.Txs[i].At += 6 * time.Second
		}
	}},
	{"Only 5 of the 6", func(r *record.Run) { r.Splices[0].Changes = nil }},
	{"drain did not end", func(r *record.Run) { r.Unfinished = "1 payment" }},

	{"force-close did not finish", func(r *record.Run) { r.Closing.Unfinished = "1 channel" }},
	{"after the closes shows", func(r *record.Run) { r.Closing.Wallets[0].Spendable-- }},
	{"the hub after the closes shows", func(r *record.Run) { r.Closing.HubWallet.Spendable++ }},
	{"pays no wallet", func(r *record.Run) { r.Closing.HubWallet.Coins = nil }},
	{"its funding is unspent", func(r *record.Run) { r.Closing.Chain = r.Chain }},
}

func TestInterruptedRunLeavesNothingBehind(t *testing.T) {
	b, err := newBench(t, small, Options{})
	require.NoError(t, err)
	ctx, interrupt := context.WithCancel(t.Context())
	b.Progress = onLine{"ready", interrupt}
	require.False(t, b.Run(ctx).Pass)
	requireNoChildren(t)
	require.NoDirExists(t, b.Dir)
}

func TestChildThatDiesFailsTheRunByName(t *testing.T) {
	b, err := newBench(t, small, Options{Shape: Shape{PeerProcesses: 1}, Dir: t.TempDir()})
	require.NoError(t, err)
	b.Progress = onLine{"ready", func() { killChild(t, peers.Role) }}
	require.Contains(t, b.Run(t.Context()).Failures[0], "process peers-0 ended")
	requireNoChildren(t)
}

// killChild ends this process's child of the given role.
func killChild(t *testing.T, role string) {
	all, err := procfs.AllProcs()
	require.NoError(t, err)
	for _, p := range all {
		stat, _ := p.Stat()
		if args, _ := p.CmdLine(); stat.PPID == os.Getpid() && slices.Contains(args, role) {
			require.NoError(t, syscall.Kill(p.PID, syscall.SIGKILL))
		}
	}
}

// onLine acts when a line of progress holds a word.
type onLine struct {
	word string
	act  func()
}

func (o onLine) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(o.word)) {
		o.act()
	}
	return io.Discard.Write(line)
}

func TestWhatCannotRunIsRefusedByName(t *testing.T) {
	for want, c := range map[string]struct {
		file string
		Options
	}{
		"one-machine fault":   {small + `fault = [{at_s = 1, kind = "wipe"}]`, Options{Shape: Shape{HubMachines: 1}}},
		"force-close:":        {small, Options{Shape: Shape{Close: -1}}},
		"hub-machines:":       {small, Options{Shape: Shape{HubMachines: 2}}},
		"hub-cores:":          {small, Options{Shape: Shape{HubCores: 1 << 20}}},
		"peer-processes:":     {small, Options{Shape: Shape{PeerProcesses: 11}}},
		"descriptors":         {strings.Replace(small, "count = 8", "count = 19000", 1), Options{Shape: Shape{HubMachines: 1}}},
		"turn-size:":          {small, Options{Shape: Shape{TurnSize: 11}}},
		"own-cores:":          {small, Options{Shape: Shape{HubCores: 1, OwnCores: true}}},
		"lone-peers:":         {small, Options{Shape: Shape{LonePeers: 11}}},
		"role: must be given": {small, Options{Shape: Shape{Outside: true}}},
		"role: must be lead":  {small, Options{Role: "boss"}},
		"index:":              {small, Options{Role: Hub, Index: 3, Lead: "127.0.0.1:1"}},
		"lead:":               {small, Options{Role: Peers, Lead: "127.0.0.1"}},
		"listen: is needed":   {small, Options{Role: Hub, Lead: "lead.invalid:1"}},
		"dir: is needed":      {small, Options{Shape: Shape{Outside: true}, Role: Hub, Lead: "127.0.0.1:1"}},
		"is not empty":        {small, Options{Dir: "."}},
	} {
		_, err := newBench(t, c.file, c.Options)
		require.ErrorContains(t, err, want)
	}
}
