package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/stray"
)

// Backup is what the seed lacks to spend the delayed outputs of any commitment of ours in one channel.
// No payment or splice changes it, and it is not enough to sign a commitment. Peers keep it for years,
// so its fields and their order are fixed.
type Backup struct {
	_          struct{} `cbor:",toarray"`
	ID         ln.ChannelID
	Salt       [32]byte
	PaymentKey keys.PaymentKey
	WeOpened   bool
	// Delay is ours, and the basepoints are the peer's.
	Delay               uint16
	Revocation, Payment curve.Point
}

func (k *Backup) snapshot(cfg Config, peer ln.NodeID) (*Snapshot, bolt3.Secrets) {
	secrets := cfg.Ring.Channel(peer, k.Salt, k.PaymentKey)
	return &Snapshot{
		Peer: peer, Salt: k.Salt, PaymentKey: k.PaymentKey, WeOpened: k.WeOpened, Behind: true,
		Us:   bolt3.Party{Basepoints: secrets.Basepoints(cfg.Curve), Delay: k.Delay},
		Them: bolt3.Party{Basepoints: bolt3.Basepoints{Revocation: k.Revocation, Payment: k.Payment}},
	}, secrets
}

// First returns bolt3.First of the channel.
func (k *Backup) First(cfg Config, peer ln.NodeID) bolt3.Obscured {
	s, _ := k.snapshot(cfg, peer)
	return bolt3.First(&s.Us, &s.Them, s.WeOpened)
}

// IsTwin reports whether another channel with the same peer has the same First.
func (k *Backup) IsTwin(other Backup) bool {
	return other.PaymentKey == k.PaymentKey && other.Payment == k.Payment && other.WeOpened == k.WeOpened && other.Salt != k.Salt
}

// Found is a commitment that pays us, of a channel that we have no record of.
type Found struct {
	stray.Commitment `cbor:"1,keyasint"`
	// Ours says that we published it. Only then does it have a Point and Keys.
	Ours  bool        `cbor:"2,keyasint"`
	Point curve.Point `cbor:"3,keyasint"`
	Keys  bolt3.Keys  `cbor:"4,keyasint"`
	// HTLCs counts the outputs that surely are HTLCs, but for those of ours that were spent.
	HTLCs int `cbor:"5,keyasint"`
	// IfFixed is the other Point that ours may have, if no delayed output shows which.
	IfFixed curve.Point `cbor:"6,keyasint,omitzero"`
}

// FindOurs returns the snapshot that sweeps a commitment, if it is ours in the channel of the backup and
// has a delayed output left. Otherwise it returns nil.
func FindOurs(cfg Config, peer ln.NodeID, k *Backup, c *stray.Commitment) *Snapshot {
	if s, delayed := k.asOurs(cfg, peer, c); c.Owes(delayed) {
		return s
	}
	return nil
}

// asOurs returns the snapshot and the delayed outputs' script that a commitment has if it is ours.
func (k *Backup) asOurs(cfg Config, peer ln.NodeID, c *stray.Commitment) (s *Snapshot, delayed stray.Script) {
	s, secrets := k.snapshot(cfg, peer)
	secret := bolt3.CommitmentSecret(secrets.Seed, c.Number.Reveal(&s.Us, &s.Them, s.WeOpened))
	f := &Found{Commitment: *c, Ours: true}
	try := func(scheme bolt3.Scheme) bool {
		f.Point = scheme.Point(secret)
		f.Keys = bolt3.DeriveKeys(cfg.Curve, &s.Us.Basepoints, &s.Them.Basepoints, f.Point)
		delayed = stray.ScriptOf(f.Keys.DelayedScript(k.Delay))
		return c.Pays(delayed)
	}
	if !try(bolt3.TowerKeys) && !try(bolt3.FixedKeys) && !try(bolt3.DerivedKeys) {
		f.IfFixed = bolt3.FixedKeys.Point(secret)
	}
	theirs := k.peersPayout()
	f.HTLCs = count(c, func(o stray.Output) bool { return o.SpentAt == 0 && o.Script != delayed && o.Script != theirs })
	s.Found = f
	return s, delayed
}

func (k *Backup) peersPayout() stray.Script { return stray.ScriptOf(bolt3.RemoteScript(k.Payment)) }

// FindTheirs returns the snapshot that sweeps what a peer's commitment pays to one of our payment keys.
// The peer may be zero unless the key is keys.ByPeer.
func FindTheirs(peer ln.NodeID, key keys.PaymentKey, c *stray.Commitment) *Snapshot {
	const balances = 2
	htlcs := count(c, func(stray.Output) bool { return true }) - balances
	return &Snapshot{Peer: peer, PaymentKey: key, Behind: true, Found: &Found{Commitment: *c, HTLCs: max(0, htlcs)}}
}

// FindHTLCs returns the snapshot for either side's commitment in the channel of a backup, if it has an output that may be an
// HTLC, and is unspent or has shown a preimage. Otherwise it returns nil.
func FindHTLCs(cfg Config, peer ln.NodeID, k *Backup, c *stray.Commitment) *Snapshot {
	s, ours := k.asOurs(cfg, peer, c)
	theirs := k.peersPayout()
	if !c.Pays(ours) && !c.Pays(theirs) {
		s, ours = FindTheirs(peer, k.PaymentKey, c), Payout(cfg.Ring, peer, k.PaymentKey)
	}
	mayMatter := func(o stray.Output) bool {
		return o.Script != ours && o.Script != theirs && (o.SpentAt == 0 || o.Spend.Preimage != nil)
	}
	// An unspent balance has a stand-in on the shard of its key. Only a certain HTLC is worth a second.
	if count(c, mayMatter) == 0 || c.Owes(ours) && s.Found.HTLCs == 0 {
		return nil
	}
	return s
}

// Payout returns the script to which a peer's commitments pay our balance.
func Payout(ring *keys.Ring, peer ln.NodeID, key keys.PaymentKey) stray.Script {
	return stray.ScriptOf(bolt3.RemoteScript(curve.Public(ring.Payment(peer, key))))
}

// count looks at the commitment's own outputs.
func count(c *stray.Commitment, match func(stray.Output) bool) (n int) {
	for _, o := range c.Outputs {
		if o.OutPoint.Hash == c.TxID && match(o) {
			n++
		}
	}
	return n
}

// foundClose describes the found commitment, in a block at that height.
func (c *Monitor) foundClose(height int32) closing {
	f := c.snap.Found
	closed := closing{Kind: Theirs, TxID: f.TxID, Height: height, Point: f.Point, Keys: f.Keys, IfFixed: f.IfFixed}
	if f.Ours {
		closed.Kind = Ours
	}
	return closed
}

// foundScript returns the witness script of what the found commitment pays us.
func (c *Monitor) foundScript() ([]byte, role) {
	f := c.snap.Found
	if !f.Ours {
		return c.toRemote, roleToRemote
	}
	keys := &f.Keys
	if closed := &c.state.Close; closed.TxID == f.TxID { // an HTLC may have shown other keys
		keys = &closed.Keys
	}
	return keys.DelayedScript(c.snap.Us.Delay), roleOurDelayed
}

// startFound takes over the outputs from where the index of strays has left them.
func (c *Monitor) startFound() {
	f := c.snap.Found
	c.state.Close = c.foundClose(f.Height)
	script, as := c.foundScript()
	ours := stray.ScriptOf(script)
	for _, o := range f.Outputs {
		if o.Script == ours {
			c.state.Outputs = append(c.state.Outputs, output{OutPoint: o.OutPoint, Amount: o.Amount, Role: as, At: o.At, SpentAt: o.SpentAt, HTLC: noHTLC})
		}
	}
	c.watchFoundRest(f.Height)
	for _, known := range f.Outputs {
		i := slices.IndexFunc(c.state.Outputs, func(o output) bool { return o.OutPoint == known.OutPoint && o.Role == roleOther })
		if i >= 0 && known.SpentAt != 0 {
			o := &c.state.Outputs[i]
			o.SpentAt, o.TimedOut = known.SpentAt, c.seemsToGoBack(o, &known.Spend)
			c.readYounger(o, known.Spend)
		}
	}
}

// watchFoundRest watches the commitment's outputs that may be HTLCs.
func (c *Monitor) watchFoundRest(height int32) {
	f := c.snap.Found
	script, _ := c.foundScript()
	ours, theirs := stray.ScriptOf(script), stray.ScriptOf(bolt3.RemoteScript(c.snap.Them.Payment))
	u := &unread{TxID: f.TxID, At: height, Ours: f.Ours}
	for _, o := range f.Outputs {
		if o.OutPoint.Hash == f.TxID && o.Script != ours && o.Script != theirs {
			c.state.Outputs = append(c.state.Outputs, output{OutPoint: o.OutPoint, Amount: o.Amount, Role: roleOther, At: height, HTLC: noHTLC})
			u.Outputs = append(u.Outputs, unreadOutput{Index: o.OutPoint.Index, Script: o.Script.Output()})
		}
	}
	c.state.Unread, c.tried, c.expiries = u, false, expirySearch{}
}

// Identify gives the snapshot of a peer's Found commitment our keys in the channel of a backup.
func (c *Monitor) Identify(peer ln.NodeID, k *Backup) {
	s, secrets := k.snapshot(c.cfg, peer)
	s.Found, s.Sweep = c.snap.Found, c.snap.Sweep
	*c.snap, c.secrets = *s, secrets
}

// TakeBasepoints adds the peer's word for what a Backup lacks, and reports whether the snapshot has changed. A false
// word gives no script of the commitment, so it may be replaced until one has.
func (c *Monitor) TakeBasepoints(htlc, delayed curve.Point, delay uint16) (changed bool) {
	s, closed := c.snap, &c.state.Close
	them := s.Them
	them.HTLC, them.Delayed, them.Delay = htlc, delayed, delay
	proved := closed.Named || len(c.state.Cosigned) > 0
	if s.Found == nil || s.Us.HTLC == (curve.Point{}) || proved || them == s.Them || !curve.Valid(htlc) || !curve.Valid(delayed) {
		return false
	}
	s.Them, c.tried = them, false
	if f := s.Found; f.Ours {
		f.Keys = c.ourKeys(f.Point)
		closed.Point, closed.Keys, closed.IfFixed = f.Point, f.Keys, f.IfFixed
	}
	return true
}

// foundMayHoldHTLC reports whether an output of a Found commitment may yet turn out to be ours.
func (t *pass) foundMayHoldHTLC() bool {
	return t.snap.Found != nil && t.stale() && slices.ContainsFunc(t.state.Outputs, func(o output) bool {
		return t.unexplained(&o) && (t.inDoubt(&o) || o.SpentAt == 0 && t.cfg.LostForwards != nil)
	})
}

// followFound finds the commitment again after a reorg, and the HTLC transactions that we sent before
// we lost them. Those pay the same script as our balance.
func (c *Monitor) followFound(b *chain.Block) {
	f := c.snap.Found
	if b.Tx(f.TxID) != nil {
		c.state.Close = c.foundClose(b.Height)
		c.watchFoundRest(b.Height)
	}
	script, as := c.foundScript()
	for _, at := range b.Paying(bolt3.ScriptOutput(script)) {
		if f.Ours || at.Hash == f.TxID {
			c.watch(b.Tx(at.Hash), int(at.Index), b.Height, as)
		}
	}
}

// foundNothing reports whether a Monitor with no funding has no output either, and none to wait for. If
// its commitment is mined again after all, it is a stray again.
func (t *pass) foundNothing() bool {
	f := t.snap.Found
	return len(t.snap.Fundings) == 0 && len(t.state.Outputs) == 0 && (f == nil || t.Height >= f.Height+ForgetDepth)
}
