package sim

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/network/peer"
)

// conn is a connection between a peer and one of the hub's machines.
type conn struct {
	ends [2]*link
	// severed loses whatever is still on its way.
	severed bool
	// abandoned says that no fault of the network's did that, but one end's silence.
	abandoned bool
	since     time.Duration
	// proposals holds each open_channel until its funding is known.
	proposals map[ln.ChannelID]*lnwire.OpenChannel
	// reserves has what each proposal's accepter has asked its opener to keep.
	reserves map[ln.ChannelID]ln.Sat
}

func (c *conn) joins(n *node) bool { return c.ends[0].node == n || c.ends[1].node == n }

// link is one end of a conn, and implements peer.Link.
type link struct {
	*life
	conn  *conn
	other *link
	// shard is the group that it was brought to.
	shard group.Index
	// closed stops its writes, and down says that its shard has been told.
	closed, down bool
	// mute says that nothing more that it sends arrives.
	mute bool
	// busy is when the last thing sent will arrive. Nothing overtakes it.
	busy time.Duration
	// heard is when anything last came, and probed says that the shard wants to know of the next thing.
	heard  time.Duration
	probed bool
	talks  map[*channel]*talk
	sent   [][]byte // by a liar, to repeat out of place
	// silenced is set on a thief's end that the simulator plays. The thief's node never hears of it.
	silenced *silence
}

func (k *link) Peer() ln.NodeID { return k.other.ring.NodeID() }

func (k *link) Init() *lnwire.Init {
	init := &lnwire.Init{Features: lnwire.Offered(), Coordinator: k.other.node == k.hub, Version: lnwire.OurVersion}
	if k.network != nil && init.Coordinator {
		init.Trampoline = trampolinePrice
	}
	switch {
	case k.standard || k.other.standard:
		init.Features = lnwire.Features(nil).Offer(lnwire.LargeChannels, lnwire.Anchors, lnwire.Quiesce, lnwire.ScidAlias, lnwire.Splice)
	case k.plain || k.other.plain, k.thief && (k.downgraded || k.other.downgraded):
		init.Features = init.Features.Without(lnwire.ClaimWindow)
	}
	if !k.corner.arrivals {
		init.Features = init.Features.Without(lnwire.SpliceOnArrival)
	}
	if !k.corner.policies { // The other corners have the phones of 0.5.0 in this.
		init.Features = init.Features.Without(lnwire.QueuedPushes).Without(lnwire.SmallReserve)
	}
	if !k.conn.offersFixedKeys() {
		init.Features = init.Features.Without(lnwire.FixedKeys)
	}
	if !k.conn.offersTowerKeys() {
		init.Features = init.Features.Without(lnwire.TowerKeys)
	}
	return init
}

// Send is where messages leave a node, and so where they are checked and where faults lie in wait.
func (k *link) Send(messages ...lnwire.Message) {
	var batch [][]byte
	for _, m := range messages {
		if k.closed || !k.alive() || k.uplinkFailed(m) {
			break
		}
		data := lnwire.Encode(nil, m)
		k.note(data)
		k.describe(k, "> "+k.other.name, m)
		k.readDisks()
		k.checkSent(m)
		batch = append(batch, k.tamper(m, data)...)
		k.trip(k, m)
		// The network may split one write into several reads.
		if k.oneIn(8) {
			k.transmit(batch)
			batch = nil
		}
	}
	k.transmit(batch)
}

func (k *link) Silence() time.Duration { return k.now - k.heard }

// RoundTrip is never known here, so every request is tried.
func (k *link) RoundTrip() time.Duration { return 0 }

func (k *link) Probe() {
	k.probed = true
	k.travel(func() {
		k.other.later(0, func() {
			if !k.other.down {
				k.other.transmit([][]byte{lnwire.Encode(nil, &lnwire.Pong{})})
			}
		})
	})
	asked := k.now
	k.later(pongWithin, func() {
		if k.heard < asked {
			k.giveUp()
		}
	})
}

func (k *link) transmit(batch [][]byte) {
	if len(batch) > 0 {
		k.travel(func() { k.other.receive(batch) })
	}
}

func (k *link) travel(arrive func()) {
	latency := k.latency + k.other.latency
	k.busy = max(k.busy, k.cutOff, k.other.cutOff, k.now+latency) + k.upTo(latency/8)
	k.after(k.busy-k.now, func() {
		if !k.conn.severed {
			arrive()
		}
	})
}

func (k *link) receive(batch [][]byte) {
	var messages []lnwire.Message
	room := new(lnwire.Room)
	for _, data := range batch {
		if k.down || !k.alive() {
			return
		}
		m, _, err := room.Decode(slices.Clone(data))
		if err != nil {
			if !k.other.liar {
				k.fail("%v sent a message that does not decode: %v", k.other, err)
			}
			defer k.Close()
			break
		}
		switch m.(type) {
		case *lnwire.Init, *lnwire.Ping, *lnwire.Pong, *lnwire.Redirect, *lnwire.Relay, *lnwire.Unknown: // package peer's own
		case *lnwire.ChannelAnnouncement, *lnwire.NodeAnnouncement: // the graph's
		default:
			if k.silenced != nil {
				k.impersonate(m)
				continue
			}
			k.noteReceived(m)
			messages = append(messages, m)
		}
	}
	if len(messages) > 0 || k.probed {
		k.deliver(&peer.Received{Link: k, Messages: messages, Done: room.Clear})
	}
	k.heard, k.probed = k.now, false
}

func (k *link) deliver(event any) {
	if k.silenced == nil {
		k.Submit(core.GroupID{Index: k.shard}, event)
	}
}

func (k *link) Close() {
	if !k.closed && k.alive() {
		k.say(k, "hangs up on %v", k.other)
		k.travel(k.other.goDown)
		k.goDown()
	}
}

func (k *link) goDown() {
	if k.down {
		return
	}
	k.closed, k.down = true, true
	k.conns = slices.DeleteFunc(k.conns, func(c *conn) bool { return c == k.conn && k.other.down })
	if peerNode := k.other.node; k.alive() && k.links[peerNode] == k {
		k.say(k, "loses its link to %v", k.other)
		delete(k.links, peerNode)
		k.deliver(&peer.Down{Link: k})
		k.redial(peerNode)
	}
}

// pongWithin is how long a ping may go unanswered.
const pongWithin = 8 * time.Second

// giveUp ends a link whose other end has gone quiet. The news may be lost on the way, and that end then
// finds out only after it runs again.
func (k *link) giveUp() {
	if k.down || k.conn.severed || k.oneIn(2) {
		k.Close()
		return
	}
	k.conn.severed, k.conn.abandoned = true, true
	k.goDown()
	k.after(0, k.other.noticeLoss)
}

func (k *link) noticeLoss() {
	if k.alive() && k.asleep() {
		k.after(surveyEvery, k.noticeLoss)
	} else {
		k.after(k.upTo(2*time.Second), k.goDown)
	}
}

// sever breaks a connection. Each end finds out in its own time: by a reset, or by an unanswered ping.
func (w *world) sever(c *conn) {
	if !c.severed {
		c.severed = true
		for _, k := range c.ends {
			w.after(w.upTo(pick(w, 50*ms, 50*ms, 4*time.Second)), k.goDown)
		}
	}
}

func (l *life) severAll() {
	for _, c := range l.conns {
		if c.ends[0].life == l || c.ends[1].life == l {
			l.sever(c)
		}
	}
}

// Keep implements peer.Dialer.
func (l *life) Keep(id ln.NodeID, _ []string) {
	if n := l.nodeByID(id); !l.keeps[n] {
		l.keeps[n] = true
		l.redial(n)
	}
}

// Forget implements peer.Dialer.
func (l *life) Forget(id ln.NodeID) { delete(l.keeps, l.nodeByID(id)) }

func (l *life) redial(to *node) {
	l.later(l.between(20*ms, 600*ms), func() {
		if l.keeps[to] && l.links[to] == nil && !l.dial(to) {
			l.redial(to)
		}
	})
}

// dial reaches any machine that believes that it leads our shard, which a deposed leader may.
func (l *life) dial(to *node) bool {
	m := pick(l.world, where(to.machines, func(m *machine) bool {
		return m.life != nil && m.life.leads(to.shardOfPeer(l.node)) && l.now >= max(m.frozen, l.cutOff)
	})...)
	if m == nil || l.now < max(m.cutOff, l.offline) || !l.mayDial() {
		return false
	}
	l.say(l, "connects to %v", m)
	c := &conn{since: l.now, proposals: map[ln.ChannelID]*lnwire.OpenChannel{}, reserves: map[ln.ChannelID]ln.Sat{}}
	c.ends = [2]*link{{life: l, conn: c}, {life: m.life, conn: c}}
	c.ends[0].other, c.ends[1].other = c.ends[1], c.ends[0]
	l.conns = append(l.conns, c)
	for _, k := range c.ends {
		if old := k.links[k.other.node]; old != nil {
			old.Close()
		}
		k.links[k.other.node], k.talks = k, map[*channel]*talk{}
		k.shard = k.shardOfPeer(k.other.node)
		if k.thief {
			k.silenced = cmp.Or(k.silence, k.other.silence)
		}
		k.deliver(&peer.Up{Link: k})
	}
	return true
}
