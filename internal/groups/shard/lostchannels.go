package shard

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/blockcursor"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/groups/slot"
	"harborlane.example/spliced/internal/htlcswitch"
	"harborlane.example/spliced/internal/keys"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/onchain"
	"harborlane.example/spliced/internal/stray"
)

// searchKey holds a search's progress.
var searchKey = []byte(keyspace.RecoverySearch)

// smallPool is the part of the pool that a node uses if it is no hub. It has few channels to tell apart,
// and derives all of its part whenever it starts.
const smallPool = 64

// lostChannels is the service that finds the closes of channels which the store has no record of, and has their peers close the rest.
type lostChannels struct {
	*host
	htlcSwitch *htlcswitch.Switch
	search     *search
	followUps  []*followUp
	claims     strayClaims
	receipts   lostReceipts
	// heardAll says that testifyLate has run.
	heardAll bool
	// disowned has the peer of each channel that counts toward that peer's disowned, if we dial it.
	disowned map[ln.ChannelID]ln.NodeID
}

func (s *lostChannels) start(r *service.Registry) {
	s.htlcSwitch.ProcessBegan(s.Disk.Began)
	r.OnBlock(s.findStrays)
	r.OnBlock(s.noteTip)
	r.OnBlock(s.findAgreedCloses)
	r.OnStep(service.Prepare, s.tickFollowUps)
	r.OnStep(service.Prepare, s.testifyLate)
	service.OnEvent(r, s.rescanned)
	service.OnEvent(r, s.judgeAge)
	s.claims.start(r, s)
	s.receipts.start(r)
	remoteStandIns{s}.start(r)
	s.startSearch()
}

// connected takes a peer's new connection.
func (s *lostChannels) connected(r *remote) {
	if s.search != nil && s.search.leads.open(r.id) > 0 {
		s.followUp(r)
	}
	s.claimFrom(r)
	if s.search != nil {
		remoteStandIns{s}.introduce(s.search.leads.lost(r.id))
	}
}

// foundAll reports whether every close up to a height has been looked at.
func (s *lostChannels) foundAll(height int32) bool {
	return s.search != nil && s.searchIsCurrent() && !s.search.due && len(s.claims.open) == 0 && height <= s.shared.Height
}

// search looks for our money in channels that the store has no record of. Only a node that was restored
// from its seed has one, or one whose records may have gone back.
//
// It knows a stray commitment for ours by a payment key from the pool, by the payment key that an older
// channel derives from its peer's id, or by a backup that a peer has given back.
type search struct {
	progress
	strays *stray.Index
	leads  *leads
	// pool is made when it is first needed.
	pool map[stray.Script]keys.PaymentKey
	// due says that the index has changed, or a peer has come, since they were last compared.
	due bool
	// scanner has asked for the block that a search which is Behind needs next.
	scanner *blockcursor.Scanner
}

type progress struct {
	// From is the first block that the index was given.
	From int32 `cbor:"1,keyasint"`
	// Behind is the last, while it reads blocks that the shard had passed before the search began.
	Behind *blockcursor.Place `cbor:"2,keyasint,omitempty"`
	// LostHTLCs outlasts the stand-in that had some.
	LostHTLCs   bool          `cbor:"3,keyasint,omitzero"`
	Unexplained []unexplained `cbor:"4,keyasint,omitempty"`
	// Lasting says that the shard began on files that may be a copy from before the real first start.
	Lasting bool `cbor:"5,keyasint,omitzero"`
	// Claimed is the last height at which a lost channel was found by a pool key that slots here may have used.
	// Its stand-in may be on another shard.
	Claimed int32 `cbor:"10,keyasint,omitzero"`
	// FromSeed outlasts the setting that says so. Only a single machine stores it.
	FromSeed bool `cbor:"11,keyasint,omitzero"`
}

func (p *progress) save(store group.Store) { store.Put(searchKey, codec.Marshal(p)) }

// merge joins the searches of two shards, whose indexes become one.
func (p *progress) merge(other *progress) error {
	if p.Behind != nil || other.Behind != nil {
		return fmt.Errorf("%w: one is searching earlier blocks for lost channels", keyspace.ErrNotNow)
	}
	p.From, p.Claimed = min(cmp.Or(p.From, other.From), cmp.Or(other.From, p.From)), max(p.Claimed, other.Claimed)
	p.LostHTLCs, p.Lasting, p.FromSeed = p.LostHTLCs || other.LostHTLCs, p.Lasting || other.Lasting, p.FromSeed || other.FromSeed
	p.Unexplained = keyspace.Union(p.Unexplained, other.Unexplained)
	return nil
}

// rescanned is the event that brings a search that is behind its next block.
type rescanned struct {
	by    *blockcursor.Scanner
	block *chain.Block
}

// paymentKeys returns the whole pool, or the small one.
func (s *lostChannels) paymentKeys(whole bool) channel.PaymentKeys {
	size := smallPool
	if whole {
		size = keys.PoolSize
	}
	return channel.PaymentKeys{Layout: s.slots.Layout, Size: size}
}

func (s *lostChannels) startSearch() {
	if !s.KeysByPeer {
		s.shared.PaymentKeys = s.paymentKeys(s.Coordinator)
	}
	stored := s.env.Get(searchKey)
	height := s.blocks.Height()
	lasting := s.blocks.New && s.MayBeCopy || stored != nil && codec.Stored[progress](stored).Lasting
	if s.Birth == 0 && !s.trust.MayHaveLostRecords() && !lasting {
		if stored != nil {
			s.env.Delete(searchKey) // so that a later search reads the blocks that pass meanwhile
		}
		return
	}
	x := &search{strays: stray.Open(s.env, height), leads: loadLeads(s.env, max(1, s.slots.Share(maxHearsay))), due: true}
	s.search = x
	if s.slots.Version > 0 { // After a merge, each shard's index may have the closes of the other's channels.
		x.strays.RemoveKnown(s.accounted())
	}
	from := height + 1
	if s.Birth > 0 {
		from = s.Birth
	}
	if stored != nil {
		x.progress = *codec.Stored[progress](stored)
	} else {
		// Format 4's stand-ins read the chain by themselves. The search goes on from where they had got to.
		for _, e := range s.table.Active() {
			if e.Recovers() {
				from = min(from, e.Resolution.Rescan.Height+1)
			}
		}
	}
	if stored == nil || from < x.From {
		x.From, x.Behind, x.Lasting = from, nil, lasting
		if from <= height {
			x.Behind = &blockcursor.Place{Cursor: chain.Cursor{Height: from - 1}}
		}
		x.save(s.env)
	}
	if s.Birth > 0 && s.trust.Alone && !x.FromSeed {
		x.FromSeed = true
		x.save(s.env)
	}
	s.rescan()
}

func (s *lostChannels) rescan() {
	if behind := s.search.Behind; behind != nil {
		s.rescanAfter(behind.Cursor)
	}
}

func (s *lostChannels) rescanAfter(after chain.Cursor) {
	env, scanner := s.env, &blockcursor.Scanner{Source: s.Chain, Name: fmt.Sprint("search ", s.env.Self()), Watch: s.watch}
	s.search.scanner = scanner
	scanner.Ask(after, chain.Receipts{}, func(b *chain.Block) { env.Post(&rescanned{scanner, b}) })
}

func (s *lostChannels) rescanned(e *rescanned) {
	x, b := s.search, e.block
	if e.by != x.scanner || !x.scanner.Complete(b) {
		return
	}
	if after, needed := x.Behind.Detour(b); needed {
		s.rescanAfter(after)
		return
	}
	changed := s.index(b)
	x.Behind.MoveTo(b)
	s.blocks.AlsoRead(b)
	if b.Height >= s.shared.Height {
		x.Behind = nil
	}
	if changed || x.Behind == nil || b.Height%1000 == 0 {
		x.save(s.env)
	}
	s.rescan()
}

// findStrays takes a block that the channels have been given, and reports whether it stored anything.
func (s *lostChannels) findStrays(b *chain.Block) bool {
	return s.search != nil && s.search.Behind == nil && s.index(b)
}

func (s *lostChannels) index(b *chain.Block) (changed bool) {
	var known map[chainhash.Hash]bool
	changed = s.search.strays.Connect(b, func(id chainhash.Hash) bool {
		if known == nil {
			known = s.accounted()
		}
		return known[id]
	})
	s.search.due = s.search.due || changed
	return s.explainBy(b) || changed
}

// accounted returns the closes that the shard's channels know as their own.
func (s *lostChannels) accounted() map[chainhash.Hash]bool {
	known := map[chainhash.Hash]bool{}
	for _, e := range s.table.Active() {
		e.Accounts(func(id chainhash.Hash) { known[id] = true })
	}
	return known
}

// searchIsCurrent is false while an output that looks unspent may have been swept by our former self.
func (s *lostChannels) searchIsCurrent() bool {
	return s.search.Behind == nil && s.shared.Height >= s.shared.Tip
}

// claimStrays compares what is new in the index with all that we know.
func (s *lostChannels) claimStrays() {
	x := s.search
	if x == nil || !x.due || !s.searchIsCurrent() {
		return
	}
	x.due = false
	for _, c := range x.strays.News() {
		s.claim(c)
	}
	if !x.strays.Empty() {
		for _, id := range s.peers.ids() {
			s.claimFrom(s.peers[id])
		}
		for _, id := range s.evictedPayees() {
			s.claimFrom(s.pager.peer(id))
		}
	}
}

// evictedPayees lists the evicted peers for which claimFrom would find something.
func (s *lostChannels) evictedPayees() (peers []ln.NodeID) {
	for stub := range s.pager.evicted.All {
		if stub.Payout == (stray.Script{}) {
			stub.Payout = onchain.Payout(s.Ring, stub.Peer, keys.ByPeer)
		}
		if slices.ContainsFunc(s.search.strays.Paying(stub.Payout), func(c *stray.Commitment) bool { return c.Owes(stub.Payout) }) {
			peers = append(peers, stub.Peer)
		}
	}
	return peers
}

// claimFrom is all that a stranger's connection costs the search: one key, and one look-up.
func (s *lostChannels) claimFrom(r *remote) {
	switch x := s.search; {
	case x == nil || r.id == ln.NodeID{}:
	case s.light() && s.Birth > 0 && x.leads.byPeer[r.id] == nil && len(r.addrs) > 0:
		x.leads.suspect(r.id, s.payout(r))
		s.searchAgain()
	case !s.searchIsCurrent():
		x.due = true
	case !x.strays.Empty():
		for _, c := range x.strays.Paying(s.payout(r)) {
			if c.Owes(s.payout(r)) {
				s.standIn(c, onchain.FindTheirs(r.id, keys.ByPeer, c))
			}
		}
	}
}

func (s *lostChannels) deriving() onchain.Config {
	return onchain.Config{Ring: s.Ring, Curve: s.shared.Curve}
}

func (s *lostChannels) payout(r *remote) stray.Script {
	if r.payout == nil {
		r.payout = new(onchain.Payout(s.Ring, r.id, keys.ByPeer))
	}
	return *r.payout
}

// pool has the keys of each founding shard that has slots here.
func (s *lostChannels) pool() map[stray.Script]keys.PaymentKey {
	if x := s.search; x.pool == nil {
		all := s.paymentKeys(s.Coordinator || s.Birth > 0 && !s.light())
		x.pool = map[stray.Script]keys.PaymentKey{}
		for _, shard := range all.Layout.ShardsOf(s.slots.Mine()) {
			for n := range all.Count(shard) {
				x.pool[onchain.Payout(s.Ring, ln.NodeID{}, all.Key(shard, n))] = all.Key(shard, n)
			}
		}
	}
	return s.search.pool
}

// claim makes a stand-in for a commitment, if it owes us anything, or may hold an HTLC.
func (s *lostChannels) claim(c *stray.Commitment) {
	leads, cfg := s.search.leads, s.deriving()
	for _, o := range c.Outputs {
		if o.SpentAt != 0 {
			continue
		}
		if key, ours := s.pool()[o.Script]; ours {
			s.claims.begin(c, key)
			return
		}
		if d := leads.byPayout[o.Script]; d != nil {
			s.standIn(c, onchain.FindTheirs(d.Peer, keys.ByPeer, c))
			return
		}
	}
	for _, lost := range leads.byHint[c.Number.Hint()] {
		found := onchain.FindOurs(cfg, lost.peer, &lost.Backup, c)
		if found == nil && lost.fits(cfg, c) && !s.archived(c.Funding) {
			found = onchain.FindHTLCs(cfg, lost.peer, &lost.Backup, c)
		}
		if found != nil {
			s.standInAs(c, found, lost)
			return
		}
	}
}

// lostRecords reports whether the node is known to have lost some, and lostForwards whether it is also a hub.
func (s *lostChannels) lostRecords() bool {
	return s.search != nil && (s.Birth > 0 || s.trust.Rollbacks > 0)
}

func (s *lostChannels) lostForwards() bool { return s.Coordinator && s.lostRecords() }

// slotFor keeps a stand-in with its peer, if that is known or can be guessed.
func (s *lostChannels) slotFor(c *stray.Commitment, found *onchain.Snapshot) slot.Slot {
	if found.Peer != (ln.NodeID{}) {
		return s.slots.OfKey(found.Peer[:])
	}
	if lost := s.search.leads.fitting(s.deriving(), c, found.PaymentKey); lost != nil {
		return s.slots.OfKey(lost.peer[:])
	}
	return s.paymentKeys(true).Slots(found.PaymentKey).Intersect(s.slots.Mine())[0].First
}

func (s *lostChannels) standIn(c *stray.Commitment, found *onchain.Snapshot) {
	s.standInAs(c, found, nil)
}

// standInAs takes the commitment's channel too, if that is known.
func (s *lostChannels) standInAs(c *stray.Commitment, found *onchain.Snapshot, known *lostChannel) {
	s.search.strays.Remove(c)
	e := s.adopt(channel.Recover(&s.shared, s.newAliasIn(s.slotFor(c, found)), found))
	if e.LostHTLCs() > 0 {
		s.search.LostHTLCs = true
		s.search.save(s.env)
	}
	s.noteOthers(e, found)
	if known != nil {
		s.name(e, known)
	}
	for _, lost := range s.search.leads.byHint[c.Number.Hint()] {
		s.identify(e, lost)
	}
	s.countClosed(e)
	s.Log.Info("found money of a channel that this disk has no record of", "channel", e.Alias, "txid", c.TxID)
}

// identify gives a stand-in its peer and id, which the chain does not show.
func (s *lostChannels) identify(e *entry, lost *lostChannel) {
	if e.ID != (ln.ChannelID{}) || e.Peer != lost.peer && e.Peer != (ln.NodeID{}) || e.PaymentKey != lost.Backup.PaymentKey {
		return
	}
	if c := channel.StandsFor(e.Channel); c != nil && lost.fits(s.deriving(), c) {
		s.name(e, lost)
	}
}

func (s *lostChannels) name(e *entry, lost *lostChannel) {
	from := e.remote
	e.Identify(lost.peer, &lost.Backup)
	s.table.Reassign(e, s.pager.enter(s.holderOf(lost.peer)))
	s.peers.tidy(from)
	s.nameUnexplained(e)
	s.noteYounger(e, &lost.Backup)
	s.recallPoints(e, lost)
}

func (s *lostChannels) recallPoints(e *entry, lost *lostChannel) {
	if lost.Points != nil {
		s.table.Touch(e)
		lost.Points.give(e)
	}
}

// learnOfLost takes the channels in a backup of ours that a peer has given back.
func (s *lostChannels) learnOfLost(r *remote, backups []onchain.Backup) {
	x := s.search
	if x == nil {
		return
	}
	for _, u := range x.Unexplained {
		s.askAbout(r, u)
	}
	defer s.receipts.want(r)
	var news []*lostChannel
	for _, k := range backups {
		if !r.has(&k) && !slices.ContainsFunc(x.leads.lost(r.id), func(lost *lostChannel) bool { return lost.Backup.Salt == k.Salt }) {
			lost := &lostChannel{Backup: k, First: k.First(s.deriving(), r.id)}
			if format.Active() >= 8 {
				lost.Heard, lost.Points = max(s.shared.Height, s.shared.Tip), r.custody.pointsOf(k.ID)
				lost.Keys, lost.Twin = r.custody.hintOf(k.ID), slices.ContainsFunc(backups, k.IsTwin)
			}
			news = append(news, lost)
		}
	}
	if len(news) == 0 {
		return
	}
	x.leads.add(r.id, s.payout(r), news)
	remoteStandIns{s}.introduce(news)
	s.searchAgain()
	x.due = true
	for _, lost := range news {
		x.strays.Revisit(lost.First.Hint())
		for _, holder := range []*remote{r, s.peers[ln.NodeID{}]} {
			if holder != nil {
				for _, e := range slices.Clone(holder.channels) {
					s.identify(e, lost)
				}
			}
		}
	}
}

// standInFor returns the stand-in that a message concerns, or nil. It takes only what the peer says about the close.
func standInFor(r *remote, m lnwire.ChannelMessage) *entry {
	i := slices.IndexFunc(r.channels, func(e *entry) bool { return e.Recovers() && e.ID == m.Channel() && !e.Gone() })
	if i < 0 || m.Channel() == (ln.ChannelID{}) || !describesClose(m) {
		return nil
	}
	return r.channels[i]
}

func describesClose(m lnwire.Message) bool {
	return m.Type() == lnwire.TypePaidHTLCs || m.Type() == lnwire.TypeCloseDetails
}

// disown answers channel_reestablish for a channel that we have no record of.
func (s *lostChannels) disown(r *remote, m *lnwire.ChannelReestablish) {
	answer := channel.Disown(&s.shared, m)
	if answer == nil {
		return
	}
	r.conn.Out = append(r.conn.Out, answer...)
	if !slices.ContainsFunc(r.channels, func(e *entry) bool { return e.Recovers() && e.ID == m.ID }) {
		r.countDisowned(m.NextCommitment > 1 || m.NextRevocation > 0) // the first commitments have no HTLC
		s.watchForAgreedClose(r, m.ID)
		s.receipts.want(r)
	}
	if s.search != nil {
		s.search.leads.suspect(r.id, s.payout(r))
		s.countOpen(r, max(r.disowned, s.search.leads.open(r.id)))
	}
}

// countOpen stores how many lost channels a peer has yet to close. A new connection lowers that only at its follow-up.
func (s *lostChannels) countOpen(r *remote, count int) {
	if s.lostRecords() && (len(r.addrs) > 0 || count == 0) {
		s.search.leads.setOpen(r.id, min(count, maxBackups))
	}
}
