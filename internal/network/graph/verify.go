package graph

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
)

// verifyBatch is how many of one peer's messages are verified before the next peer's turn.
const verifyBatch = 256

// verifier is the one goroutine that judges gossip, so gossip never takes more than a core.
type verifier struct {
	*Graph
	curve    *curve.Batch
	fundings *fundings
}

func newVerifier(g *Graph) *verifier {
	return &verifier{Graph: g, curve: curve.NewBatch(), fundings: newFundings(g)}
}

func (v *verifier) run(ctx context.Context) {
	tick := time.Tick(time.Second)
	for {
		select {
		case <-ctx.Done():
			return
		case <-v.arrived:
			v.serve(v.own)
			for _, in := range v.inboxes {
				v.serve(in)
			}
		case answer := <-v.fundings.answers:
			v.judge(v.fundings.finish(answer))
		case <-tick:
			v.judge(v.fundings.expire())
			v.store.PublishDeferred()
		}
		v.fundings.lookUp(ctx)
		v.counts.evicted.Add(uint64(v.store.Evict()))
	}
}

// serve judges a batch's announcements first, so that their updates find them.
func (v *verifier) serve(in *inbox) {
	batch := in.take(verifyBatch)
	defer in.finish(len(batch))
	if len(batch) == verifyBatch {
		v.arrived.Ring()
	}
	if in != v.own && in.muted() {
		v.counts.dropped.Add(uint64(len(batch)))
		return
	}
	var announcements, others []received
	for _, r := range batch {
		r.decoded, _ = lnwire.Decode(r.data)
		switch {
		case !v.wellFormed(r.decoded):
			v.counts.ignored.Add(1)
		case r.decoded.Type() == lnwire.TypeChannelAnnouncement:
			announcements = append(announcements, r)
		default:
			others = append(others, r)
		}
	}
	v.judge(announcements)
	v.judge(others)
}

// wellFormed is false of what BOLT 7 says to ignore. A peer may have passed that on in good faith.
func (v *verifier) wellFormed(decoded lnwire.Message) bool {
	switch m := decoded.(type) {
	case *lnwire.ChannelAnnouncement:
		return m.Chain == v.cfg.Chain && m.Features.Minimal() && bytes.Compare(m.Nodes[0][:], m.Nodes[1][:]) < 0
	case *lnwire.ChannelUpdate:
		return m.Chain == v.cfg.Chain && m.MessageFlags&lnwire.UpdateDontForward == 0
	case *lnwire.NodeAnnouncement:
		return m.Features.Minimal() && m.Alias.Valid()
	}
	return false
}

// signature is one that a message must bear.
type signature struct {
	key   curve.Point
	value curve.Signature
	valid bool
}

// high is true of the malleated form. lnd relays it, so anyone could have an honest peer muted if it counted as forged.
func (s signature) high() bool {
	var scalar btcec.ModNScalar
	scalar.SetByteSlice(s.value[32:])
	return scalar.IsOverHalfOrder()
}

// signed is an announcement or an update.
type signed interface{ SigHash() [32]byte }

// judge verifies the messages that are news, in one batch.
func (v *verifier) judge(batch []received) {
	signatures := make([][]signature, len(batch))
	for i, r := range batch {
		signatures[i] = v.triage(r)
		if signatures[i] == nil {
			continue
		}
		hash := r.decoded.(signed).SigHash()
		for j := range signatures[i] {
			s := &signatures[i][j]
			v.curve.Verify(s.key, hash, s.value, &s.valid)
		}
	}
	v.curve.Wait()
	for i, r := range batch {
		switch {
		case signatures[i] == nil:
		case slices.ContainsFunc(signatures[i], func(s signature) bool { return !s.valid }):
			v.reject(r)
		case r.decoded.Type() == lnwire.TypeChannelAnnouncement:
			v.fundings.await(r)
		default:
			v.accept(record{Message: r.data}, r)
		}
	}
}

// triage returns the signatures to verify. It returns nil for a message that it has ignored, or left to wait for its channel.
func (v *verifier) triage(r received) []signature {
	var signatures []signature
	switch m := r.decoded.(type) {
	case *lnwire.ChannelAnnouncement:
		if !v.fundings.awaits(m) {
			signatures = []signature{
				{key: m.Nodes[0], value: m.NodeSignatures[0]}, {key: m.FundingKeys[0], value: m.FundingSignatures[0]},
				{key: m.Nodes[1], value: m.NodeSignatures[1]}, {key: m.FundingKeys[1], value: m.FundingSignatures[1]},
			}
		}
	case *lnwire.ChannelUpdate:
		if ends, known := v.store.Ends(m.ShortID); known {
			signatures = []signature{{key: ends[side(m)], value: m.Signature}}
		} else if c := v.fundings.channel(m.ShortID); c != nil {
			v.fundings.hold(&c.updates, r)
			return nil
		} else {
			v.askAbout(m, r.from)
		}
	case *lnwire.NodeAnnouncement:
		if v.store.HasChannels(m.Node) || r.from == v.own {
			signatures = []signature{{key: m.Node, value: m.Signature}}
		} else if n := v.fundings.nodes[m.Node]; n != nil {
			v.fundings.hold(&n.announcements, r)
			return nil
		}
	}
	if signatures == nil || !v.store.IsNews(r.decoded) || slices.ContainsFunc(signatures, signature.high) {
		v.counts.ignored.Add(1)
		return nil
	}
	return signatures
}

// askAbout has a peer queried for a channel of which it has sent only an update.
func (v *verifier) askAbout(m *lnwire.ChannelUpdate, in *inbox) {
	wanted := listing{id: m.ShortID}
	wanted.timestamps[side(m)] = m.Timestamp
	if m.ShortID.Height() <= v.cfg.Blocks.Tip().Height {
		offer(in.missing, wanted)
	}
}

func (g *Graph) accept(verified record, r received) {
	counter := &g.counts.ignored
	news := g.store.Put(verified, r.decoded, r.origin)
	if news {
		counter = &g.counts.accepted
	}
	counter.Add(1)
}

func (g *Graph) reject(r received) {
	g.counts.invalid.Add(1)
	r.from.penalize(forgeryPenalty)
}
