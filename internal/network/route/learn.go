package route

import (
	"iter"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// leg is one channel of a path, with the amount that crosses it.
type leg struct {
	hop      int // OwnHop for ours, which has neither from nor channel
	from, to ln.NodeID
	channel  ln.ShortID
	amount   ln.Msat
}

// legs visits a path from the payee back to our own channel.
func (p Path) legs(payee ln.NodeID) iter.Seq[leg] {
	return func(yield func(leg) bool) {
		to, amount := payee, p.Amount
		for i, hop := range slices.Backward(p.Hops) {
			if !yield(leg{hop: i, from: hop.Node, to: to, channel: hop.Channel, amount: amount}) {
				return
			}
			to, amount = hop.Node, amount+hop.Policy.Fee(amount)
		}
		yield(leg{hop: OwnHop, to: to, amount: amount})
	}
}

// Learn moves the beliefs about the public channels that some parts tried. Hints and the policies in failures are
// a payee's or a hop's unverified word, so nothing is kept of them.
func (g *Graph) Learn(now time.Time, results ...Result) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, r := range results {
		if r.Kind != Unreadable {
			g.learn(r, secondsOf(now))
		}
	}
}

func (g *Graph) learn(r Result, now seconds) {
	for l := range r.Path.legs(r.Payee) {
		end := &g.nodes[g.index[l.to]]
		if r.Kind == NodeDown && l.hop == r.Hop-1 {
			end.markDown(now)
			continue
		}
		if at, public := end.position(g.index[l.from], l.channel); public {
			end.in[at].learn(r, l, now)
		}
	}
}

func (l *liquidity) learn(r Result, over leg, now seconds) {
	*l = l.at(now)
	switch {
	case r.Kind == Paid:
		l.carried(over.amount)
		l.spent(over.amount)
	case r.Kind == Arrived || over.hop < r.Hop:
		l.carried(over.amount)
	case over.hop == r.Hop && r.Kind == NoLiquidity:
		l.refused(over.amount)
	case over.hop == r.Hop && r.Kind == ChannelDown:
		l.reliability = 0
	}
}

// markDown makes every way into a node unlikely.
func (n *node) markDown(now seconds) {
	for _, edges := range [][]edge{n.in, n.own} {
		for i := range edges {
			edges[i].liquidity = edges[i].at(now)
			edges[i].reliability = 0
		}
	}
}
