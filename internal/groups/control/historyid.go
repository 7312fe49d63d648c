package control

import (
	"fmt"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// storedHistory is the node's history id, which holds for one recovery.Trust.Epoch.
type storedHistory struct {
	ID    string `cbor:"1,keyasint"`
	Epoch uint64 `cbor:"2,keyasint,omitzero"`
}

func init() { keyspace.Declare(keyspace.HistoryID, new(storedHistory)) }

// historyID draws a new id after each sign of a restore. It is random, since one backup may be restored twice.
func (c *control) historyID() *op.HistoryID {
	if data := c.env.Get([]byte(keyspace.HistoryID)); data != nil {
		if stored := codec.Stored[storedHistory](data); stored.Epoch == c.trust.Epoch() {
			return &op.HistoryID{ID: stored.ID}
		}
	}
	fresh := &storedHistory{ID: fmt.Sprintf("%016x", c.env.Rand().Uint64()), Epoch: c.trust.Epoch()}
	c.env.Put([]byte(keyspace.HistoryID), codec.Marshal(fresh))
	return &op.HistoryID{ID: fresh.ID}
}

// storeHistoryID draws the id of a wallet with a vault in the record that begins its history. A read is answered
// while the vault is away, so an id that was drawn for one could be missing from a sealed head.
func (c *control) storeHistoryID() {
	if c.trust.Vaulted {
		c.historyID()
	}
}

// endHistory is for a loss that the control group's own epoch does not show.
func (c *control) endHistory() {
	if c.env.Get([]byte(keyspace.HistoryID)) != nil {
		c.env.Delete([]byte(keyspace.HistoryID))
	}
}
