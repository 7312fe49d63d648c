package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/peers"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/sys/gctuner"
)

const (
	// feeCoin is the size of a coin that pays for a settlement, and the margin on one that opens channels.
	feeCoin ln.Sat = 100_000_000
	// spareCoins are for follow-up settlements and the hub's reserves.
	spareCoins = 16
	// boughtSpare is more than a new user's channel takes besides the payment.
	boughtSpare ln.Sat = 300_000
	// joinTime is how long the lead waits for the other hosts to be started.
	joinTime = 10 * time.Minute
)

// setUp sees the processes started and the channels opened.
func (l *lead) setUp(ctx context.Context) error {
	if err := l.gather(ctx); err != nil {
		return err
	}
	ctx, cancel := l.patiently(ctx, "set-up")
	defer cancel()
	l.say("starting a hub of %s, and %d peers in %s", count(l.HubMachines, "process"), len(l.Plan.Peers), count(l.run.Rig.PeerProcesses, "process"))
	if _, err := l.reach(ctx, milestone{Stage: started}); err != nil {
		return err
	}
	if l.gaugesGrowth() {
		var err error
		l.run.Growth.EmptyHeap, err = l.gauge(ctx, weighing)
		if err != nil {
			return err
		}
	}
	if err := l.fundHub(ctx); err != nil {
		return err
	}
	scripts := map[int][]byte{}
	if err := l.openChannels(ctx, scripts); err != nil {
		return err
	}
	if err := l.joinNetwork(ctx, scripts); err != nil {
		return err
	}
	if err := errors.Join(channels.Post(ctx, l.board, only, l.run.Channels), l.fundMembers(ctx, scripts)); err != nil {
		return err
	}
	defer l.keepMining()()
	_, err := l.reach(ctx, milestone{Stage: opened})
	return err
}

// openChannels runs the pipeline of turns. It notes the address of each peer that needs a coin.
func (l *lead) openChannels(ctx context.Context, scripts map[int][]byte) error {
	l.say("opening %d channels in %s", len(l.Plan.Channels), count(l.turns(), "turn"))
	var began time.Time
	for round := range l.turns() + toConfirm {
		if round == toHub {
			began = time.Now()
		}
		s, err := l.reach(ctx, milestone{Stage: opening, Round: round})
		if err == nil && round >= toHub {
			_, err = miner.Confirm.Call(ctx, l.chain, s.Fundings)
		}
		if turn := round - toConfirm; err == nil && turn >= 0 {
			err = l.listChannels(ctx, turn, scripts)
			l.sayTurn(turn, "have their channels")
		}
		if err != nil {
			return err
		}
	}
	l.run.Opening = time.Since(began)
	return nil
}

// sayTurn reports each tenth of the turns.
func (l *lead) sayTurn(turn int, what string) {
	if l.inTurns() && (turn+1)%ceilDiv(l.turns(), 10) == 0 {
		l.say("%d peers %s", l.turnOf(turn).End, what)
	}
}

// gather starts the chain, and waits for the other hosts.
func (l *lead) gather(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, joinTime, fmt.Errorf("not every host was started within %v", joinTime))
	defer cancel()
	l.chain, err = l.start("chain", proc.Spec{Role: miner.Role, Cores: l.peerCPUs, Threads: max(2, min(8, len(l.peerCPUs))), Headroom: gctuner.ForHub(1)})
	if err != nil {
		return err
	}
	access, err := miner.Start.Call(ctx, l.chain, miner.Config{Addr: cmp.Or(l.Listen, anyLoopbackPort), Market: miner.Market(l.Plan.Chain, 0)})
	if err != nil {
		return err
	}
	if l.Role == Lead {
		l.say("waiting for %s and %s", count(l.HubMachines, "hub host"), count(l.PeerHosts, "peers host"))
	}
	postErr := chainAt.Post(ctx, l.board, only, access)
	hubs, hubsErr := l.hubs(ctx)
	crowds, err := peerHosts.Gather(ctx, l.board, l.PeerHosts)
	if err := cmp.Or(postErr, hubsErr, err); err != nil {
		return err
	}
	// Hosts may differ, and then each kind is named.
	kinds := func(of func(hubHost) string) string {
		var all []string
		for _, h := range hubs {
			all = append(all, of(h))
		}
		slices.Sort(all)
		return strings.Join(slices.Compact(all), ", ")
	}
	l.run.Rig = record.Rig{
		HubMachines: l.HubMachines, HubCores: l.hubCores(hubs), HubShards: l.HubShards, HubWorkers: l.HubWorkers,
		OwnCores: l.OwnCores || l.Role == Lead, Hosts: 1, LonePeers: l.LonePeers, Replicas: min(max(3, l.file.Hub.Replicas), l.HubMachines), OnionBytes: onion.ShortSize,
		FileSystem: kinds(func(h hubHost) string { return h.FileSystem }), Curve: kinds(func(h hubHost) string { return h.Curve }),
	}
	if l.FullOnions {
		l.run.Rig.OnionBytes = onion.PaymentSize
	}
	if l.Role == Lead {
		l.run.Rig.Hosts += l.HubMachines + l.PeerHosts
	}
	for _, c := range crowds {
		l.run.Rig.PeerProcesses += c.Processes
	}
	return nil
}

// fundHub gives the hub a coin for each opening and each settlement, and one for all new users.
func (l *lead) fundHub(ctx context.Context) error {
	// Any opening coin can pay for any opening, so it does not matter which the wallet chooses.
	var largest ln.Sat
	opens := 0
	for turn := range l.turns() {
		for _, batch := range l.openings(l.Plan, turn) {
			var sum ln.Sat
			for _, n := range batch {
				sum += 2 * l.Plan.Channels[n].Opening
			}
			largest, opens = max(largest, sum), opens+1
		}
	}
	coins := append(slices.Repeat([]ln.Sat{largest + feeCoin}, opens), slices.Repeat([]ln.Sat{feeCoin}, spareCoins)...)
	var bought ln.Sat
	for _, n := range l.Plan.Newcomers {
		bought += 2*n.Amount + boughtSpare
	}
	if bought > 0 {
		coins = append(coins, bought+feeCoin)
	}
	for _, w := range l.Plan.Waves {
		coins = append(coins, slices.Repeat([]ln.Sat{feeCoin}, w.Settlements())...)
	}
	hub, err := hubIs.Await(ctx, l.board, only)
	if err != nil {
		return err
	}
	var outputs []*wire.TxOut
	for _, coin := range coins {
		outputs = append(outputs, wire.NewTxOut(int64(coin), hub.Script))
		l.run.Funds.Hub += coin
	}
	_, err = l.fund(ctx, outputs, funded)
	return err
}

// fundMembers gives each splice-in its coin.
func (l *lead) fundMembers(ctx context.Context, scripts map[int][]byte) error {
	var outputs []*wire.TxOut
	for _, w := range l.Plan.Waves {
		for _, m := range w.Members {
			if peer := l.Plan.Channels[m.Channel].Peer; m.Amount > 0 {
				coin := 2*m.Amount + peers.FeeLimit(l.Plan.Workload)
				outputs = append(outputs, wire.NewTxOut(int64(coin), scripts[peer]))
				l.run.Funds.Peers[peer] += coin
			}
		}
	}
	_, err := l.fund(ctx, outputs, membersFunded)
	return err
}

func (l *lead) fund(ctx context.Context, outputs []*wire.TxOut, then stage) (stock, error) {
	if _, err := miner.Fund.Call(ctx, l.chain, outputs); err != nil {
		return stock{}, err
	}
	return l.bury(ctx, then)
}

// listChannels matches the ends of a turn's peers with the hub's aliases, which are in the schedule's order.
func (l *lead) listChannels(ctx context.Context, turn int, scripts map[int][]byte) error {
	known, knownErr := l.peerIdentities(ctx, turn)
	named, namedErr := aliases.Await(ctx, l.board, turn)
	ends, err := peerEnds.Of(turn).Gather(ctx, l.board, l.PeerHosts)
	if err := errors.Join(knownErr, namedErr, err); err != nil {
		return err
	}
	for peer, identity := range known {
		if identity.Script != nil {
			scripts[peer] = identity.Script
		}
	}
	byHint := map[ln.ShortID]record.Channel{}
	for _, c := range slices.Concat(ends...) {
		byHint[c.Hint.Channel] = c
	}
	for _, alias := range named {
		c, ok := byHint[alias]
		if n := len(l.run.Channels); !ok || c.Peer != known[l.Plan.Channels[n].Peer].ID {
			return fmt.Errorf("channel %d is open at the hub, and its peer does not have it", n)
		}
		l.run.Channels = append(l.run.Channels, c)
	}
	return errors.Join(identities.Of(turn).Drop(ctx, l.board), peerEnds.Of(turn).Drop(ctx, l.board))
}
