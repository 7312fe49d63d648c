package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/peers"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

const (
	channelsPerOpen = 400
	opensAtOnce     = 4
	// feeCoin is the size of a coin that pays for a settlement, and the margin on one that opens channels.
	feeCoin ln.Sat = 100_000_000
	// spareCoins are for follow-up settlements and the hub's reserves.
	spareCoins = 16
)

// setUp starts the processes and opens the channels.
func (b *Bench) setUp(ctx context.Context) (err error) {
	ctx, cancel := b.patiently(ctx, "set-up")
	defer cancel()
	b.say("starting the chain, a hub of %s, and %d peers in %s", count(b.HubMachines, "process"), len(b.Plan.Peers), count(b.PeerProcesses, "process"))
	if b.chain, err = b.start("chain", proc.Spec{Role: miner.Role, Cores: b.peerCPUs, Threads: max(2, b.peerThreads)}); err != nil {
		return err
	}
	if b.access, err = miner.Start.Call(ctx, b.chain, miner.Market(b.Plan.Chain, 0)); err != nil {
		return err
	}
	hubID, err := b.startHub(ctx)
	if err != nil {
		return err
	}
	identities, err := b.startPeers(ctx)
	if err != nil {
		return err
	}
	b.say("funding wallets and connecting")
	opens := b.planOpens(identities)
	if err := b.fund(ctx, opens, identities); err != nil {
		return err
	}
	if _, err := askPeers(ctx, b, peers.Connect, peers.Hub{ID: hubID, Addrs: b.doors()}); err != nil {
		return err
	}
	b.say("opening %d channels in %s", len(b.Plan.Channels), count(len(opens), "transaction"))
	began := time.Now()
	defer func() { b.run.Opening = time.Since(began) }()
	aliases := make([][]ln.ShortID, len(opens))
	err = inParallel(ctx, len(opens), opensAtOnce, func(ctx context.Context, i int) error {
		opened, err := askHub(ctx, b, hub.Open, opens[i])
		if err == nil {
			aliases[i] = opened.Channels
		}
		return err
	})
	if err != nil {
		return err
	}
	return b.confirm(ctx, slices.Concat(aliases...), identities)
}

func (b *Bench) startPeers(ctx context.Context) (map[int]peers.Identity, error) {
	for i := range b.PeerProcesses {
		name := fmt.Sprint("peers-", i)
		b.peers = append(b.peers, &hand{name: name, payments: b.dataDir(name + ".payments")})
	}
	holders := make([]*hand, len(b.Plan.Peers))
	for n := range holders {
		holders[n] = b.peers[n%len(b.peers)]
		holders[n].peers = append(holders[n].peers, n)
	}
	if err := deal(b.Plan, b.peers, holders); err != nil {
		return nil, err
	}
	identities := map[int]peers.Identity{}
	return identities, inParallel(ctx, len(b.peers), len(b.peers), func(ctx context.Context, i int) (err error) {
		h := b.peers[i]
		spec := proc.Spec{Role: peers.Role, Cores: b.peerCPUs, Threads: b.peerThreads, Headroom: int64(len(b.peerCPUs)) * peerHeadroom / int64(len(b.peers))}
		if h.child, err = b.start(h.name, spec); err != nil {
			return err
		}
		started, err := peers.Start.Call(ctx, h.child, peers.Config{Part: b.Plan.Part(h.peers), Payments: h.payments, Dir: b.dataDir(h.name), Chain: b.access})
		b.locked(func() { maps.Copy(identities, started) })
		return err
	})
}

func (b *Bench) planOpens(identities map[int]peers.Identity) (opens []*op.Open) {
	for batch := range slices.Chunk(b.Plan.Channels, channelsPerOpen) {
		open := &op.Open{Key: fmt.Sprint("open ", len(opens))}
		for _, c := range batch {
			open.Channels = append(open.Channels, op.NewChannel{Peer: identities[c.Peer].ID, Capacity: 2 * c.Opening, Push: c.Opening.Msat()})
		}
		opens = append(opens, open)
	}
	return opens
}

// fund gives the hub a coin for each opening and each settlement, and each splice-in its coin.
func (b *Bench) fund(ctx context.Context, opens []*op.Open, identities map[int]peers.Identity) error {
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
	var outputs []*wire.TxOut
	b.run.Funds.Peers = map[int]ln.Sat{}
	for _, w := range b.Plan.Waves {
		hubCoins = append(hubCoins, slices.Repeat([]ln.Sat{feeCoin}, w.Settlements())...)
		for _, m := range w.Members {
			if peer := b.Plan.Channels[m.Channel].Peer; m.Amount > 0 {
				coin := 2*m.Amount + peers.FeeLimit(b.Plan.Workload)
				outputs = append(outputs, wire.NewTxOut(int64(coin), identities[peer].Script))
				b.run.Funds.Peers[peer] += coin
			}
		}
	}
	address, err := askHub(ctx, b, hub.NewAddress, &op.NewAddress{})
	if err != nil {
		return err
	}
	for _, coin := range hubCoins {
		outputs = append(outputs, wire.NewTxOut(int64(coin), address.Script))
		b.run.Funds.Hub += coin
	}
	if _, err := miner.Fund.Call(ctx, b.chain, outputs); err != nil {
		return err
	}
	_, err = b.bury(ctx)
	return err
}

// bury makes final all that can be mined, and waits until every wallet has seen that. It returns the hub's.
func (b *Bench) bury(ctx context.Context) (atHub op.Wallet, err error) {
	height, err := miner.Bury.Call(ctx, b.chain, proc.None{})
	if err != nil {
		return atHub, err
	}
	if _, err := askPeers(ctx, b, peers.Synced, height); err != nil {
		return atHub, err
	}
	err = poll(ctx, retryEvery, func() (bool, error) {
		wallet, err := askHub(ctx, b, hub.GetWallet, &op.GetWallet{})
		if err != nil {
			return false, err
		}
		atHub = *wallet
		return wallet.Height >= height, nil
	})
	return atHub, err
}

// confirm mines until both ends can use every channel, and records them. The aliases are the hub's.
func (b *Bench) confirm(ctx context.Context, aliases []ln.ShortID, identities map[int]peers.Identity) error {
	return poll(ctx, 500*time.Millisecond, func() (bool, error) {
		if _, err := b.bury(ctx); err != nil {
			return false, err
		}
		atPeers, busy, err := b.survey(ctx)
		if err != nil || busy != "" {
			return false, err
		}
		byHint := map[ln.ShortID]op.Channel{}
		for _, c := range atPeers {
			byHint[c.Hint.Channel] = c
		}
		b.run.Channels = nil
		for i, alias := range aliases {
			c, ok := byHint[alias]
			if !ok {
				return false, nil
			}
			b.run.Channels = append(b.run.Channels, record.Channel{
				ID: c.ID, Peer: identities[b.Plan.Channels[i].Peer].ID, PeerAlias: c.Alias, Hint: c.Hint, Funding: c.Funding,
			})
		}
		return true, nil
	})
}

func (b *Bench) listEnds(ctx context.Context) (atPeers, atHub []op.Channel, err error) {
	lists, err := askPeers(ctx, b, peers.ListChannels, proc.None{})
	if err == nil {
		atHub, err = askHub(ctx, b, hub.ListChannels, &op.ListChannels{})
	}
	return slices.Concat(lists...), atHub, err
}

// survey returns the peers' ends of the channels, and describes the ends that are not idle, if any.
func (b *Bench) survey(ctx context.Context) (atPeers []op.Channel, busy string, err error) {
	atPeers, atHub, err := b.listEnds(ctx)
	if left := slices.DeleteFunc(slices.Concat(atPeers, atHub), record.Idle); len(left) > 0 {
		c := left[0]
		busy = fmt.Sprintf("%s not idle, such as that of %v (%s, online %t, paused %t, settled %t, %d payments, %d candidates)",
			count(len(left), "channel end"), c.ID, c.Status, c.Online, c.Paused, c.Settled, c.HTLCs, len(c.Candidates))
	}
	return atPeers, busy, err
}

func count[N int | int64](n N, noun string) string {
	if n != 1 && strings.HasSuffix(noun, "s") {
		noun += "es"
	} else if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}
