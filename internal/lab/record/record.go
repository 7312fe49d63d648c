// Package record defines what the processes of a run write down, for the audit to judge. It holds
// observations and no verdicts. Times count from the schedule's time 0, so set-up is negative.
package record

import (
	"maps"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/workload"
)

// Run is all that was observed.
type Run struct {
	Rig Rig
	// Policy is what the hub charges to forward, and Trampoline to pay a remote node.
	Policy, Trampoline ln.Policy
	// Channels is in the schedule's order.
	Channels []Channel
	Funds    Funds
	// Opening is how long it took from the first order to open channels until all could be used.
	Opening time.Duration
	// Page has every payment if the run was told to keep them, and is otherwise empty.
	Page
	Watched
	Clients
	Operator
	Chain  Chain
	Faults []Fault
	// Drained is when everything had finished, or when the run stopped waiting for that.
	Drained time.Duration
	// Returned is when the last of the peers had come back after that, if they came in turns.
	Returned time.Duration
	Growth   Growth
	// Unfinished says what was left then, if anything.
	Unfinished string
	// Samples were read while candidates were open, and Finals from both ends of every channel at the end.
	Samples, Finals []Snapshot
	HubWallet       op.Wallet
	Onboarding      Onboarding
	// Closing is nil unless channels were force-closed after all that.
	Closing *Closing
	// Overrides counts the times that the operator told the hub to go on without a machine.
	Overrides int
	// Scrapes counts the readings of the hub's metrics, Events what its stream brought, and Wakes those among them.
	Scrapes, Events, Wakes int
	// Usage has the totals at each whole second.
	Usage   []Usage
	PeakRSS int64
	// Machines and PeerHosts have the parts of those totals.
	Machines, PeerHosts []HostUsage
	// Lone has the memory of each process that ran one peer, after the drain.
	Lone []Memory
	// ClockDoubt is the most by which a host's times may be off the lead's.
	ClockDoubt time.Duration
}

// Rig is what the run was given.
type Rig struct {
	HubMachines, HubCores, HubShards, HubWorkers, PeerProcesses, Replicas int
	Hosts, LonePeers                                                      int
	FileSystem, Curve                                                     string
	// OwnCores says that no two hub machines shared a core.
	OwnCores   bool
	OnionBytes int
}

// Channel is a channel as it was opened.
type Channel struct {
	ID        ln.ChannelID
	Peer      ln.NodeID
	PeerAlias ln.ShortID
	// Hint names the hub's alias.
	Hint    ln.Hop
	Funding wire.OutPoint
	// Beyond is nil unless the channel is public. It is then the one between its routing peer and its remote node.
	Beyond *Channel
}

// Funds is what the faucet paid to each wallet.
type Funds struct {
	Hub   ln.Sat
	Peers map[int]ln.Sat
}

// Usage is what the operating system has charged the hub so far, and the peers.
type Usage struct {
	CPU, Wait, PeerCPU time.Duration
	DiskBytes          int64
	Counters
	// These are the hub's bytes at that moment.
	RSS, Heap, LiveHeap int64
	Standing
}

// Standing is a hub machine's at one moment.
type Standing struct {
	// Checkpoints is 1 while one is under way.
	Leads, Checkpoints int
	RoundTrip, Flush   time.Duration
}

// HostUsage is what one hub machine or peers host used in the second from each time. It lacks those in which the host was down.
type HostUsage map[int]Usage

// Counters is what the hub has counted itself.
type Counters struct {
	Logged, Allocations, Allocated      int64
	Elections, Handovers, SlowHandovers int64
	// These are as in core.Meter.
	StepTime, Events, GateTime, Effects, LoadTime, LongStepTime, StallTime int64
	// Packets and NetworkBytes are the kernel's, in and out, for the interface that has the machine's address.
	Packets, NetworkBytes int64
	// HostBusy and HostStolen are as from proc.HostCPU.
	HostBusy, HostStolen int64
}

// Plus returns c with o added so many times.
func (c Counters) Plus(times int64, o Counters) Counters {
	return Counters{
		c.Logged + times*o.Logged, c.Allocations + times*o.Allocations, c.Allocated + times*o.Allocated,
		c.Elections + times*o.Elections, c.Handovers + times*o.Handovers, c.SlowHandovers + times*o.SlowHandovers,
		c.StepTime + times*o.StepTime, c.Events + times*o.Events, c.GateTime + times*o.GateTime, c.Effects + times*o.Effects,
		c.LoadTime + times*o.LoadTime, c.LongStepTime + times*o.LongStepTime, c.StallTime + times*o.StallTime,
		c.Packets + times*o.Packets, c.NetworkBytes + times*o.NetworkBytes, c.HostBusy + times*o.HostBusy, c.HostStolen + times*o.HostStolen,
	}
}

// Memory is a process's resident bytes, and how many of them no other process shares.
type Memory struct{ RSS, Private int64 }

// Add adds another process's figures, or another second's.
func (u *Usage) Add(o Usage) {
	*u = Usage{
		u.CPU + o.CPU, u.Wait + o.Wait, u.PeerCPU + o.PeerCPU, u.DiskBytes + o.DiskBytes, u.Plus(1, o.Counters),
		u.RSS + o.RSS, u.Heap + o.Heap, u.LiveHeap + o.LiveHeap,
		Standing{u.Leads + o.Leads, u.Checkpoints + o.Checkpoints, u.RoundTrip + o.RoundTrip, u.Flush + o.Flush},
	}
}

// Since returns what was charged after an earlier reading, with the memory of now.
func (u Usage) Since(o Usage) Usage {
	u.Add(Usage{CPU: -o.CPU, Wait: -o.Wait, PeerCPU: -o.PeerCPU, DiskBytes: -o.DiskBytes})
	u.Counters = u.Plus(-1, o.Counters)
	return u
}

// Call is one request to a node. Code is empty if it succeeded.
type Call struct {
	workload.Span
	Code op.Code
}

// Undecided is the Code of a call that had no answer by the end of the run.
const Undecided op.Code = "undecided"

// Clients is what the peers did.
type Clients struct {
	Splices      []Splice
	Steps        []Step
	Sleeps       []Sleep
	Episodes     []Episode
	DoubleSpends []DoubleSpend
	Debts        []Debt
	Recounts     []Recount
	Newcomers    []Newcomer
	Remotes      []Remote
	// Drafts has the inputs of every transaction that a member was shown.
	Drafts map[chainhash.Hash][]wire.OutPoint
	// Connections has the start and the end of each connection that was dialled.
	Connections []workload.Span
	Wallets     []Wallet
	// Errors lists calls that should have worked and did not.
	Errors []string
}

// Add merges another process's records.
func (c *Clients) Add(o Clients) {
	c.Splices = append(c.Splices, o.Splices...)
	c.Steps = append(c.Steps, o.Steps...)
	c.Sleeps = append(c.Sleeps, o.Sleeps...)
	c.Episodes = append(c.Episodes, o.Episodes...)
	c.DoubleSpends = append(c.DoubleSpends, o.DoubleSpends...)
	c.Debts = append(c.Debts, o.Debts...)
	c.Recounts = append(c.Recounts, o.Recounts...)
	c.Newcomers = append(c.Newcomers, o.Newcomers...)
	c.Remotes = append(c.Remotes, o.Remotes...)
	if c.Drafts == nil {
		c.Drafts = map[chainhash.Hash][]wire.OutPoint{}
	}
	maps.Copy(c.Drafts, o.Drafts)
	c.Connections = append(c.Connections, o.Connections...)
	c.Wallets = append(c.Wallets, o.Wallets...)
	c.Errors = append(c.Errors, o.Errors...)
}

// Splice is a member's request.
type Splice struct {
	Wave, Channel int
	Asked         Call
	Cancels       []Call
	Changes       []SpliceChange
	// Misbehaved says that the peer stalled or vanished while the request was unfinished, spent its
	// coin, or never asked because it was left out of the wave before.
	Misbehaved bool
	// Stored is what the member's node said at the audit.
	Stored op.Splice
}

// SpliceChange is a new status of a request.
type SpliceChange struct {
	At     time.Duration
	Status op.SpliceStatus
}

// Steps of the hub, which a member sees arrive.
const (
	HubCommitSig workload.Step = "hub_commit_sig"
	HubLocked    workload.Step = "hub_locked"
)

// Step is a splice message passing a member's end of the connection.
type Step struct {
	Channel ln.ChannelID
	Step    workload.Step
	At      time.Duration
	// TxID is zero if the message names no candidate.
	TxID chainhash.Hash
	// Reconnecting marks a lock that came as part of channel_reestablish.
	Reconnecting bool
}

// Sleep runs from when a phone left, because of its sessions, until it started to connect or to run again.
type Sleep struct {
	Peer int
	workload.Span
	// Suspended says that it stopped running with its socket open, and Abrupt that it did so at the end of
	// a period online, whatever was unfinished.
	Suspended, Abrupt bool
}

// Dropped is the Act of a phone that lost the network.
const Dropped workload.Act = "drop"

// Episode is a peer's stall, absence or drop.
type Episode struct {
	Peer int
	Act  workload.Act
	Step workload.Step
	workload.Span
}

// DoubleSpend is a member's spend of the coin that it had offered.
type DoubleSpend struct {
	Channel int
	Step    workload.Step
	At      time.Duration
	TxID    chainhash.Hash
}

// Debt runs from the end of a stall until every commitment signed by then had been acknowledged, or Forever.
type Debt struct {
	Channel ln.ChannelID
	workload.Span
}

// Position is how far one end of a channel has got.
type Position struct {
	// Held is the number of its own commitment, and Signed that of the last one it signed for the other end.
	Held, Signed uint64
	// Candidates are those that it must keep, or has kept.
	Candidates []chainhash.Hash
}

// Recount sets what an end's messages had committed it to beside what it turned out to have.
type Recount struct {
	Channel ln.ChannelID
	Hub     bool
	At      time.Duration
	// Restarted says that Stored was read from a node that had just started, before it met the other end.
	// Otherwise it is from channel_reestablish, and Signed is the most that the message allows.
	Restarted    bool
	Told, Stored Position
}

// PositionOf reads an end's account of itself.
func PositionOf(c *op.Channel) Position {
	p := Position{Held: c.LocalNumber, Signed: c.RemoteNumber}
	for _, k := range c.Candidates {
		p.Candidates = append(p.Candidates, k.Funding.Hash)
	}
	return p
}

// Closing is the force-closing of some channels after the rest of the record was taken.
type Closing struct {
	Channels []int
	// Unfinished says what was still not closed when the run stopped waiting, if anything.
	Unfinished string
	// Chain and the wallets are as they were afterwards.
	Chain     Chain
	HubWallet op.Wallet
	Wallets   []Wallet
}

// Wallet is a peer's wallet at the audit.
type Wallet struct {
	Peer int
	op.Wallet
}

// Operator is what the hub's operator ordered, and what came of it.
type Operator struct {
	Orders      []Order
	Settlements []Settlement
}

// FollowUp is the Wave of a settlement that was ordered for members who had been left out.
const FollowUp = -1

// Order is an order to settle if Round is 0, and otherwise to bump the one settlement.
type Order struct {
	Call
	Wave, Round int
	FeeRate     ln.FeeRate
	Settlements []uint64
}

// Settlement is the hub's last word on one.
type Settlement struct {
	Wave int
	op.Settlement
}

// Every is the Machine of a fault that hit them all, or none.
const Every = -2

// Fault is a fault as it happened. The span ends when the machine is started again.
type Fault struct {
	// Zone says that the other machines of its zone have the same fault.
	Zone    bool
	Kind    workload.FaultKind
	Machine int
	workload.Span
	// Answered is when every group had answered again, or zero if that was not seen.
	Answered time.Duration
	// Unflushed counts the bytes that a power cut took.
	Unflushed int64
	// Outside marks one that was done to a real host, and worked out from its silence.
	Outside bool
}

// Chain is what the chain saw after its start.
type Chain struct {
	// Txs has every transaction that it accepted, mined or not, parents before children.
	Txs []Seen
	// MinedAt is when the miner first began on each height, which is before any node could know of it.
	MinedAt map[int32]time.Duration
	Reorgs  []Reorg
}

// Reorg is a settlement's block giving way. Won is the same as Lost if there was no other candidate.
type Reorg struct {
	At        time.Duration
	Lost, Won chainhash.Hash
}

// Seen is a transaction that the chain accepted.
type Seen struct {
	Tx     *wire.MsgTx
	At     time.Duration
	Faucet bool
	// Height is 0 unless it is in the best chain.
	Height int32
}
