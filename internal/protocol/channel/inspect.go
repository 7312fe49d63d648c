package channel

import (
	"encoding/binary"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel/base"
)

// Commitments rebuilds our commitments from the stored records alone.
func (c *Channel) Commitments() *op.Commitments {
	c.Save()
	return Decode(c.env, c.Alias).commitments()
}

func (c *Channel) commitments() *op.Commitments {
	list := &op.Commitments{Channel: *c.View()}
	for _, f := range c.fundings()[len(c.Retired):] {
		if tx, toLocal := c.commits.Signed(&f.Funding); tx != nil {
			list.Commitments = append(list.Commitments, op.Commitment{Funding: f.OutPoint, FundingOutput: f.TxOut(), Tx: tx, ToLocal: toLocal})
		}
	}
	return list
}

// Inspect returns what a restart on env's store would hold for a channel, or nil if it is closed or unknown.
func Inspect(env *Env, alias ln.ShortID) *op.Commitments {
	c := Decode(env, alias)
	if c == nil || c.Recovers() {
		return nil
	}
	c.forgetSession()
	return c.commitments()
}

// AliasOfKey returns the channel, if any, whose Inspect a write to that key can change.
func AliasOfKey(key []byte) (alias ln.ShortID, ok bool) {
	if key[0] != keyspace.Channels[0] {
		return 0, false
	}
	return ln.ShortID(binary.BigEndian.Uint64(key[1:])), true
}

// StoredBalance counts the channels in a shard's rows that are not closed, and our share of them.
func StoredBalance(rows group.Store, ring *keys.Ring) (channels int, balance ln.Msat) {
	env := envOfRows(rows, ring)
	for _, alias := range Aliases(rows) {
		if stored := Inspect(env, alias); stored != nil {
			channels, balance = channels+1, balance+stored.Channel.Local
		}
	}
	return channels, balance
}

// UnconfirmStored is Unconfirm for each channel in a shard's rows, which no shard has loaded yet.
func UnconfirmStored(rows group.Store, ring *keys.Ring) {
	env := envOfRows(rows, ring)
	for _, alias := range Aliases(rows) {
		c := Decode(env, alias)
		c.Unconfirm()
		rows.Put(c.key(slowKind), codec.Marshal(&c.slowState))
	}
}

func envOfRows(rows group.Store, ring *keys.Ring) *Env {
	return &Env{Node: base.Node{Store: rows, Curve: curve.NewBatch(), Ring: ring, Txs: base.LoadTxWatcher(rows), Trust: new(recovery.Trust)}}
}
