package onchain

import (
	"bytes"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// Times, in blocks.
const (
	// ForgetDepth is the depth at which BOLT 5 lets a node stop watching.
	ForgetDepth = 100
	// wordPatience is how long a close stays on record for a peer that has yet to learn, or to say, what
	// became of an HTLC that the chain has not decided.
	wordPatience = 2016
	// commitmentLead is how long before an HTLC's deadline we aim to have the commitment confirmed.
	commitmentLead = 6
	// patience is how long we wait for fees to fall far enough to make a small output worth claiming.
	patience = 1008
)

// Config is what a Monitor needs besides the channel.
type Config struct {
	Ring  *keys.Ring
	Curve *curve.Batch
	// Limits are the channel's. Nil means risk.Default.
	Limits *risk.Policy
	// Tip returns the best height known. It may be nil.
	Tip func() int32
	// Past shows visit some of the HTLCs that may have been in the peer's revoked commitment with that number, until
	// it returns false. It goes on from what its last call returned, which is nil at the end. Extra ones do no harm,
	// and those in the snapshot may be left out. It may be nil.
	Past func(number uint64, from []byte, visit func(PastHTLC) bool) (next []byte)
	// LostForwards lists the PaidOut of all the node's channels, and only grows. It is nil unless the node forwards.
	LostForwards func() []LostForward
	// Timeouts is the same for their Result.Timeouts.
	Timeouts func() []Timeout
	// Collections is nil unless the node forwards.
	Collections Collections
	// Matching paces the trying of the LostForwards. It may be nil.
	Matching *Matching
	// MayFail, if set, is asked before each Outcome with no preimage. After a refusal the caller must Act again soon.
	MayFail func() bool
	// Restored, if set, reports whether the node is known to have lost records. FromSeed says that it has lost all.
	Restored func() bool
	FromSeed bool
	// OnlyNamed, if set, reports whether the funding is only an outpoint that the peer has named. No spend of it is then a close.
	OnlyNamed func() bool
}

// Monitor resolves one channel on the chain. Its methods may wait on Config.Curve.
type Monitor struct {
	cfg      Config
	snap     *Snapshot
	secrets  bolt3.Secrets
	toRemote []byte // the witness script of our balance in the peer's commitments
	state    state
	saved    []byte

	drafts map[draftID]*draft
	// fundingKeys has those of ours that a lost state may have used, as far as they have been derived.
	fundingKeys FundingKeys
	// offered holds the claims that have gone out since the last block, and pricedAt is the market's rate at the first of them, or zero.
	// dearestAt is the first doubted estimate since then.
	offered             map[claimID]bool
	pricedAt, dearestAt ln.FeeRate
	// cappedAt is the ceiling that has held a bid down since then, while no estimate was seconded.
	cappedAt ln.FeeRate
	// askedOnWord is the rate of the last Needs that rested on a lone estimate. asksAgain says that their answers are out of date.
	askedOnWord ln.FeeRate
	asksAgain   bool
	// awaitsServer is for AwaitsServer.
	awaitsServer bool
	// penalizedAt has a height at which each penalty on an HTLC had been offered.
	penalizedAt map[wire.OutPoint]int32
	// Since the last block: watching says that we want to know who spends the fundings in the mempool, and parked
	// has the closes other than ours that do, by funding.
	watching bool
	parked   map[int]*wire.MsgTx
	// pooled says that it has shown any close since then. unrelayed says that the last complete look showed none.
	pooled, unrelayed bool
	// neighbours has the outputs on which it has shown other channels' commitments since then.
	neighbours map[wire.OutPoint]bool
	// tried says that nothing new can be read in an Unread commitment, but with the LostForwards from triedForwards on.
	tried         bool
	triedForwards int
	// peerForgets is state.PeerForgets, which is stored only once an HTLC has been settled.
	peerForgets bool
	// recalledPoints are set by RecallPoints.
	recalledPoints [2]curve.Point
	// late is by index in the snapshot. The peer or the mempool shows them again after a restart.
	late map[int]*lateWord
	// words is the index of the PeerReports.
	words map[wordID]int
	// weighedTimeouts counts the Config.Timeouts that have been set against our own.
	weighedTimeouts int
	arrivals        arrivals
	// unpaid has the Younger that have yet to be collected, which were last repeated at a height.
	unpaid     []PostBackupHTLC
	repeatedAt int32
	expiries   expirySearch
	// reported is the last Result.Stall, and recalled says that the wallet wants its coins.
	reported wallet.Stall
	recalled bool
	// hasClaimed says that this run has offered its claims on the mined close.
	hasClaimed bool
	// child and towerPlan are for a phone's tower.
	child     child
	towerPlan TowerPlan
	allotment
}

// New starts a Monitor, or resumes one from its last Result.State. It must then be given every block
// from the first that could spend one of the fundings, or from where that State left off. Blocks
// may be repeated. The Monitor keeps snapshot, and changes only one that was Found.
func New(cfg Config, snapshot *Snapshot, saved []byte) *Monitor {
	c := &Monitor{cfg: cfg, snap: snapshot, saved: saved, drafts: map[draftID]*draft{}, offered: map[claimID]bool{}, parked: map[int]*wire.MsgTx{}}
	c.neighbours, c.penalizedAt, c.takes = map[wire.OutPoint]bool{}, map[wire.OutPoint]int32{}, map[wallet.Coin]int{}
	c.secrets = cfg.Ring.Channel(snapshot.Peer, snapshot.Salt, snapshot.PaymentKey)
	payment := snapshot.Us.Payment
	if len(snapshot.Fundings) == 0 {
		payment = curve.Public(c.secrets.Payment)
	}
	c.toRemote = bolt3.RemoteScript(payment)
	if saved != nil {
		c.state = *codec.Stored[state](saved)
		c.recalledPoints = c.state.RecalledPoints
		c.Extend()
		c.reopenUndecided()
		return c
	}
	c.state = state{Behind: snapshot.Behind, Bids: map[claimID]bid{}}
	for _, f := range snapshot.Fundings {
		c.state.ConfirmedAt = append(c.state.ConfirmedAt, f.ConfirmedAt)
	}
	c.Extend()
	if snapshot.Found != nil {
		c.startFound()
	}
	return c
}

// Extend takes in the HTLCs that have been appended to the snapshot. They must be in none of its commitments.
func (c *Monitor) Extend() {
	for i := len(c.state.HTLCs); i < len(c.snap.HTLCs); i++ {
		h := &c.snap.HTLCs[i]
		c.state.HTLCs = append(c.state.HTLCs, progress{Preimage: h.Preimage, Reported: h.Reported})
		if preimage := c.shownPreimage(h.Hash, h.Origin); preimage != nil && h.Offered && !c.needsOwnPayout(h) {
			c.accept(i, *preimage)
		}
	}
}

// Failed reports whether the snapshot's offered HTLC with that index has had its last outcome, and no preimage.
func (c *Monitor) Failed(index int) bool {
	p := &c.state.HTLCs[index]
	return p.Reported && p.Preimage == nil
}

// Reported reports whether that HTLC has had its last outcome.
func (c *Monitor) Reported(index int) bool { return c.state.HTLCs[index].Reported }

// Behind reports whether our state is known to be old.
func (c *Monitor) Behind() bool { return c.state.Behind }

// Published reports whether our commitment has ever left us.
func (c *Monitor) Published() bool { return c.state.PublishedAt != 0 }

// MarkBehind stops us from ever publishing our commitment.
func (c *Monitor) MarkBehind() { c.state.Behind = true }

// Back lets our child pay what an unconfirmed splice lacks.
func (c *Monitor) Back(splice chainhash.Hash) {
	if !slices.Contains(c.state.Backs, splice) {
		c.state.Backs = append(c.state.Backs, splice)
	}
}

// View is the chain at the time of an Act.
type View struct {
	// Tagged is the alias by which a LostForward would name the channel, or zero if that is unknown.
	Tagged ln.ShortID
	// Height is that of the last block connected.
	Height int32
	// Tip is the best height known. Nothing is published, and no fee rises, while Height is below it.
	Tip int32
	// Announced is as in chain.Sight. The blocks up to there were mined before any bid that is made now.
	Announced int32
	FeeRate   ln.FeeRate
	// Dearest and Caveats are as in chain.Sight.
	Dearest ln.FeeRate
	Caveats chain.Caveats
	// JustStarted says that the run is so young that a claim can wait for a server.
	JustStarted bool
	Sharers     Sharers
	Now         time.Time
	// Hold keeps our commitment unpublished for now. Whatever confirms is still claimed.
	Hold bool
	// Unseen says that the mempool has yet to show who spends the Contested outputs at this height. Timeouts
	// wait for that, so that none replaces a claim whose preimage is on its way to us.
	Unseen bool
	// Void says that the first funding will never be mined.
	Void bool
	// KeepsReserve says that a wallet which refuses a coin will soon have one.
	KeepsReserve bool
	// SharesFunding says that other channels of ours may be closing on the same unconfirmed splice.
	SharesFunding bool
	// Stays says that the node will still be running at the next block.
	Stays bool
	// MaySleep says that the node is a phone, which may not run again before a deadline.
	MaySleep bool
	// Identified says that a Found commitment fits a backup of ours. Anybody can pay us in the shape of one.
	Identified bool
	// Stale says that the node knows that it has lost records which may concern the channel.
	Stale bool
	// ExpiryDelta is what the node asks for a forward.
	ExpiryDelta uint16
	// Standby is how much to hold in wallet coins, whether or not a transaction needs them yet.
	Standby ln.Sat
	// HasTower says that the node has a watchtower. Underpaid then has the ids of the settled payments whose second stages need a coin.
	HasTower  bool
	Underpaid []uint64
	// Held has the ids of the received HTLCs that we have taken and not decided, in order. Their preimages may yet come.
	Held []uint64
	// Arriving has the ids of the received HTLCs that only a lost state can have locked in.
	Arriving []uint64
}

// Result is what the caller must do after an Act.
type Result struct {
	// State replaces the stored one. It is nil if nothing changed.
	State []byte
	// Broadcast goes out in this order. Refusals are normal: our mempool need not be the miners',
	// so we offer a transaction for each thing that may be in theirs.
	Broadcast []*wire.MsgTx
	// Outcomes has one entry, over the Monitor's life, for each offered HTLC not yet Reported. Only one
	// that is Undecided may be followed by another.
	Outcomes []Outcome
	// Late has, at each block, the forwards whose preimages came when their payers may have been refunded. ConcedeLate answers.
	Late []Outcome
	// Revisions has the HTLCs whose Resolution has changed.
	Revisions []Revision
	// Owed names the forwards that were reported as paid, and have come back to us all the same. The money is the peer's.
	Owed []uint64
	// Unclaimable names, once each, the received HTLCs whose preimages would no longer bring us their money.
	Unclaimable []uint64
	// Payouts has each offered HTLC that the snapshot may lack and the peer has claimed, once.
	Payouts []LostPayout
	// Absent names, at each block, the received HTLCs that were given to Fulfil and that a stale channel's close lacks.
	Absent []uint64
	// Younger names received HTLCs that the snapshot lacks, and that have the hash of one of the LostForwards.
	// Unpaid repeats them at each block, until they are given to CollectYounger.
	Younger, Unpaid []PostBackupHTLC
	// Missed adds up those that were given to CollectYounger, and that the peer has now taken back for good, and our offers
	// that have expired beyond our reach. It is negative for such an offer that is no loss after all.
	Missed ln.Sat
	// BookedDust adds up the lost forwards that have turned out to have no output, and that the books have as a loss already.
	BookedDust ln.Sat
	// Timeouts has each of a stale channel's, once.
	Timeouts []Timeout
	// Collections has each of a stale channel's, once. Kept has each that its peer is owed, once.
	Collections []Collection
	Kept        []KeptForward
	// Awaited has the incoming HTLCs of the paid Outcomes whose timeouts a lost state may have published.
	Awaited []htlc.PaymentID
	// Needs are for wallet.Lend, under one owner. Each must get exactly one Grant.
	Needs []wallet.Need
	// WouldBack names the splices that we would pay for, for wallet.Back. Back is the answer, unless another close pays.
	WouldBack []chainhash.Hash
	// Look says that a timeout or a child is waiting only because the mempool is Unseen.
	Look bool
	// Searching asks for another Act soon, to read more of the Past or of the LostForwards, or to judge by the claims of this one.
	Searching bool
	// Stall, if set, is for wallet.NoteStall.
	Stall *wallet.Stall
	// Returned are for wallet.TakeBack.
	Returned []wallet.Returned
	Status   Status
}

// pass is one Act.
type pass struct {
	*Monitor
	View
	result Result
	// splits has what splitTimeouts has returned for each expiry.
	splits    map[uint32][]*output
	shortages []shortage
	// inUse has the leases whose transactions can pay the market.
	inUse             []lease
	outpriced, heldUp bool
	// toCut has the coins that go back to the wallet although a lease lacks one.
	toCut []wallet.Coin
}

// Act decides what to do about everything that the Monitor has been told.
func (c *Monitor) Act(view View) Result {
	t := &pass{Monitor: c, View: view}
	if c.onlyNamed() && c.state.Close.Height != 0 { // 0.6.0 took any spend for the close.
		c.state.undo(c.state.Close.Height)
	}
	c.notePrices(view)
	if view.Void {
		t.void()
	} else {
		t.resolve()
	}
	if encoded := codec.Marshal(&c.state); !bytes.Equal(encoded, c.saved) {
		c.saved, t.result.State = encoded, encoded
	}
	return t.result
}

func (t *pass) resolve() {
	t.searchPast()
	t.usePreimages()
	if t.snap.Found == nil || t.stale() {
		t.readUnread()
		t.findLostOffers()
		t.reportYounger()
		t.shareTimeouts()
	}
	t.findArriving()
	t.reportStranded()
	t.report()
	t.reportKeptForwards()
	t.reportLate()
	t.reportPayers()
	t.obeyRecall()
	if t.Height >= t.Tip {
		if t.state.Close.Kind == Unspent {
			t.publish()
			t.reportStall()
		} else if t.snap.Sweep != nil {
			t.claim()
			t.notePublished()
			t.hasClaimed = true
		}
		t.Standby = max(t.Standby, t.planForTower())
		if lacks := t.Standby - t.Coins(); lacks > 0 && len(t.shortages) == 0 {
			t.lack(lease{}, wallet.Need{Amount: lacks, FeeRate: t.FeeRate, MaxCoins: maxCoinsPerNeed, ForClose: true, Pressing: true})
		}
		if !t.result.Look && t.Standby == 0 { // or a claim has yet to say which coins it needs
			t.returnCoins()
		}
		t.ask()
	}
	t.result.Status = t.status()
	t.reportOwed()
}

func (t *pass) broadcast(tx *wire.MsgTx) { t.result.Broadcast = append(t.result.Broadcast, tx) }
