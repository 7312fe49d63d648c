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

	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/peers"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onion"
	"harborlane.example/spliced/internal/op"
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
	identities, err := l.peerIdentities(ctx)
	if err != nil {
		return err
	}
	l.say("funding wallets and connecting")
	opens := planOpens(l.Plan, identities)
	if err := l.fund(ctx, opens, identities); err != nil {
		return err
	}
	l.say("opening %d channels in %s", len(l.Plan.Channels), count(len(opens), "transaction"))
	began := time.Now()
	if _, err := l.reach(ctx, milestone{Stage: connected}); err != nil {
		return err
	}
	if err := poll(ctx, 500*time.Millisecond, func() (bool, error) {
		s, err := l.bury(ctx, confirming)
		return s.Busy == 0, err
	}); err != nil {
		return err
	}
	l.run.Opening = time.Since(began)
	if err := l.listChannels(ctx, identities); err != nil {
		return err
	}
	_, err = l.reach(ctx, milestone{Stage: opened})
	return err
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
		OwnCores: l.OwnCores || l.Role == Lead, Hosts: 1, LonePeers: l.LonePeers, Replicas: min(3, l.HubMachines), OnionBytes: onion.ShortSize,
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

// fund gives the hub a coin for each opening and each settlement and one for all new users, and each splice-in its coin.
func (l *lead) fund(ctx context.Context, opens []*op.Open, identities map[int]peers.Identity) error {
	// Any opening coin can pay for any opening, so it does not matter which the wallet chooses.
	var largest ln.Sat
	for _, open := range opens {
		var sum ln.Sat
		for _, c := range open.Channels {
			sum += c.Capacity
		}
		largest = max(largest, sum)
	}
	hubCoins := append(slices.Repeat([]ln.Sat{largest + feeCoin}, len(opens)), slices.Repeat([]ln.Sat{feeCoin}, spareCoins)...)
	var bought ln.Sat
	for _, n := range l.Plan.Newcomers {
		bought += 2*n.Amount + boughtSpare
	}
	if bought > 0 {
		hubCoins = append(hubCoins, bought+feeCoin)
	}
	var outputs []*wire.TxOut
	l.run.Funds.Peers = map[int]ln.Sat{}
	for _, w := range l.Plan.Waves {
		hubCoins = append(hubCoins, slices.Repeat([]ln.Sat{feeCoin}, w.Settlements())...)
		for _, m := range w.Members {
			if peer := l.Plan.Channels[m.Channel].Peer; m.Amount > 0 {
				coin := 2*m.Amount + peers.FeeLimit(l.Plan.Workload)
				outputs = append(outputs, wire.NewTxOut(int64(coin), identities[peer].Script))
				l.run.Funds.Peers[peer] += coin
			}
		}
	}
	hub, err := hubIs.Await(ctx, l.board, only)
	if err != nil {
		return err
	}
	for _, coin := range hubCoins {
		outputs = append(outputs, wire.NewTxOut(int64(coin), hub.Script))
		l.run.Funds.Hub += coin
	}
	if _, err := miner.Fund.Call(ctx, l.chain, outputs); err != nil {
		return err
	}
	_, err = l.bury(ctx, funded)
	return err
}

// listChannels matches the peers' ends with the hub's aliases, which are in the schedule's order.
func (l *lead) listChannels(ctx context.Context, identities map[int]peers.Identity) error {
	named, namedErr := aliases.Await(ctx, l.board, only)
	ends, err := peerEnds.Gather(ctx, l.board, l.PeerHosts)
	if err := errors.Join(namedErr, err); err != nil {
		return err
	}
	byHint := map[ln.ShortID]record.Channel{}
	for _, c := range slices.Concat(ends...) {
		byHint[c.Hint.Channel] = c
	}
	for i, alias := range named {
		c, ok := byHint[alias]
		if !ok {
			return fmt.Errorf("channel %d is open at the hub, and its peer does not have it", i)
		}
		c.Peer = identities[l.Plan.Channels[i].Peer].ID
		l.run.Channels = append(l.run.Channels, c)
	}
	return channels.Post(ctx, l.board, only, l.run.Channels)
}
