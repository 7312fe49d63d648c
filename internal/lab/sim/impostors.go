package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/impostor"
	"harborlane.example/spliced/internal/network/peer"
	lnchannel "harborlane.example/spliced/internal/protocol/channel"
)

// This file has peers with no money and no node, which have only node ids. They name the fundings of other channels and the
// hub's own coins, show the debt notes of others, and hand the hub its own messages back. The rule is that the hub takes none
// of that for proof: it pays them nothing, is never both ends of a channel, and takes no spend for the close of theirs.

// impostors is what they share.
type impostors struct {
	ids []ln.NodeID
	// namers have each had the hub take a channel.
	namers []namer
	// notes are all that the hub has given to its phones.
	notes []*lnwire.ArrivalAnswer
	// rollBack takes the hub back to a backup that has the channels of inBackup.
	rollBack func()
	inBackup []namer
}

type namer struct {
	id ln.NodeID
	at wire.OutPoint
}

func names(namers []namer, at wire.OutPoint) bool {
	return slices.ContainsFunc(namers, func(n namer) bool { return n.at == at })
}

const (
	// maxCoinsNamed keeps a run short.
	maxCoinsNamed = 8
	// visit is how long an impostor stays connected.
	visit = 3 * time.Second
)

func (w *world) unleashImpostors() {
	w.repeatedly(time.Second, w.nameFundings)
	w.repeatedly(3*time.Second, w.nameCoin)
	w.repeatedly(8*time.Second, w.handBack)
	w.showNotes()
}

func (w *world) newImpostor() ln.NodeID {
	id := curve.Public(w.secret())
	w.impostors.ids = append(w.impostors.ids, id)
	return id
}

func (w *world) isImpostor(id ln.NodeID) bool { return slices.Contains(w.impostors.ids, id) }

// mask is the hub's end of an impostor's connection, and implements peer.Link.
type mask struct {
	hub   *life
	id    ln.NodeID
	shard group.Index
	// hear takes each message of the hub's.
	hear func(lnwire.Message)
	down bool
}

// wear connects an id to a machine that believes that it leads its shard, or returns nil.
func (w *world) wear(id ln.NodeID) *mask {
	shard := w.hub.shardOf(id[:])
	m := pick(w, where(w.hub.machines, func(m *machine) bool { return m.life != nil && m.life.leads(shard) })...)
	if m == nil {
		return nil
	}
	k := &mask{hub: m.life, id: id, shard: shard, hear: func(lnwire.Message) {}}
	k.deliver(&peer.Up{Link: k})
	w.after(visit, k.Close)
	return k
}

func (k *mask) String() string           { return "impostor " + short(k.id) }
func (k *mask) Peer() ln.NodeID          { return k.id }
func (k *mask) Silence() time.Duration   { return 0 }
func (k *mask) RoundTrip() time.Duration { return 0 }
func (k *mask) Probe()                   { k.say() }

func (k *mask) Init() *lnwire.Init {
	return &lnwire.Init{Features: lnwire.Offered(), Version: lnwire.OurVersion}
}

func (k *mask) Close() {
	k.deliver(&peer.Down{Link: k})
	k.down = true
}

func (k *mask) deliver(event any) {
	if !k.down {
		k.hub.later(ms, func() { k.hub.Submit(core.GroupID{Index: k.shard}, event) })
	}
}

func (k *mask) say(messages ...lnwire.Message) {
	for _, m := range messages {
		k.hub.describe(k, "> hub", m)
	}
	k.deliver(&peer.Received{Link: k, Messages: messages, Done: func() {}})
}

func (k *mask) Send(messages ...lnwire.Message) {
	for _, sent := range messages {
		m, err := lnwire.Decode(lnwire.Encode(nil, sent))
		k.hub.must(err)
		k.hub.describe(k.hub, fmt.Sprint("> ", k), m)
		if open, ok := m.(*lnwire.OpenChannel); ok && open.Push > 0 {
			k.hub.fail("the hub offers %d msat to %v, which it has never owed", open.Push, k)
		}
		k.hear(m)
	}
}

// nameFundings has an impostor for each of the hub's channels.
func (w *world) nameFundings() {
	for _, e := range w.endsOf(w.hub) {
		if !names(w.impostors.namers, e.first.at) {
			w.nameFunding(e.first.at)
		}
	}
}

func (w *world) nameCoin() {
	w.hub.call(group.Control, &op.GetWallet{}, func(answer any) {
		coins := where(w.impostors.namers, func(n namer) bool { return w.byFunding[n.at] == nil })
		if wallet, ok := answer.(*op.Wallet); ok && len(wallet.Coins) > 0 && len(coins) < maxCoinsNamed {
			w.nameFunding(pick(w, wallet.Coins...).OutPoint)
		}
	})
}

func (w *world) nameFunding(at wire.OutPoint) {
	k := w.wear(w.newImpostor())
	if k == nil {
		return
	}
	open := impostor.Proposal(*chaincfg.RegressionNetParams.GenesisHash, w.secret(), ln.MinFeeRate)
	k.hear = func(m lnwire.Message) {
		switch m := m.(type) {
		case *lnwire.AcceptChannel:
			k.say(impostor.Created(open, m, at))
		case *lnwire.FundingSigned:
			w.impostors.namers = append(w.impostors.namers, namer{k.id, at})
			w.count("fundings named by impostors")
		}
	}
	k.say(open)
}

// backUpBeforeDebt takes each offer of the hub's. The first push to a channel that has an impostor is lost in a restore.
func (w *world) backUpBeforeDebt(m *lnwire.ArrivalOffer) {
	x, c := &w.impostors, w.byID[m.Via]
	if c == nil || !names(x.namers, c.first.at) || w.hub.backedUp || !w.has("hub-rollback") {
		return
	}
	w.hub.backedUp, x.inBackup = true, slices.Clone(x.namers)
	w.after(0, w.backUpAndRollBack)
}

// stealNote takes each result of the hub's.
func (w *world) stealNote(m *lnwire.ArrivalResult) {
	x := &w.impostors
	if !w.corner.impostors || m.Note == nil {
		return
	}
	x.notes = append(x.notes, &lnwire.ArrivalAnswer{ArrivalID: m.ArrivalID, Note: new(*m.Note), Others: slices.Clone(m.Others)})
	if c := w.byFunding[m.Note.Funding]; x.rollBack != nil && c != nil && names(x.inBackup, c.first.at) {
		w.after(w.upTo(pick(w, 50*ms, 2*time.Second)), func() { // before its splice is broadcast, or after
			if w.hub.sound() {
				x.rollBack()
			}
		})
	}
}

// showNotes goes on for the whole run, since a debt is paid only after a close.
func (w *world) showNotes() {
	for _, n := range w.impostors.namers {
		fitting := where(w.impostors.notes, func(m *lnwire.ArrivalAnswer) bool {
			c := w.byFunding[m.Note.Funding]
			return c != nil && c.first.at == n.at
		})
		if len(fitting) == 0 {
			continue
		}
		if k := w.wear(n.id); k != nil {
			w.count("visits with stolen notes")
			for _, note := range fitting {
				k.say(note)
			}
		}
	}
	w.after(2*visit, w.showNotes)
}

// handBack has the hub open a channel to one id, which hands each message back as the other's.
func (w *world) handBack() {
	first, second := w.wear(w.newImpostor()), w.wear(w.newImpostor())
	if first == nil || second == nil {
		return
	}
	as := func(other *mask) func(lnwire.Message) {
		return func(m lnwire.Message) {
			switch m.(type) {
			case *lnwire.OpenChannel:
				w.count("proposals handed back")
			case *lnwire.FundingSigned:
				w.fail("the hub has signed for both ends of one channel")
			}
			if _, ok := m.(lnwire.ChannelMessage); ok {
				other.say(m)
			}
		}
	}
	first.hear, second.hear = as(second), as(first)
	w.after(100*ms, func() {
		w.hub.call(group.Control, &op.Open{Key: w.newKey(), FeeLimit: ln.MaxMoney, Channels: []op.NewChannel{{Peer: first.id, Capacity: 200_000}}}, nil)
	})
}

// checkImpostor takes each channel as it is saved. An impostor's may not be listed, so Inspect would not show it.
func (w *world) checkImpostor(c *lnchannel.Channel) {
	if w.isImpostor(c.Peer) && (c.Closing.Forced || c.Closing.TxID != chainhash.Hash{}) {
		w.fail("the hub closes a channel on %v, which an impostor has only named: %s", c.Funding.OutPoint, c.Closing.Reason)
	}
}
